package pushdown

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/schema"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Series of several metrics may have the same labels once a function has dropped their names, which is an error if they
// have a step in common. They lie on different replicas, so those evaluate only the function, and the asker does the rest.

// ErrSameLabels has the engine's words.
var ErrSameLabels = errors.New("vector cannot contain metrics with the same labelset")

// Named returns the plan of the function alone, whose series keep their names.
func (p *Plan) Named() *Plan {
	named := *p
	named.Op, named.Grouping, named.Without, named.KeepName = None, nil, false, true
	return &named
}

// AddNamed evaluates the table's plan, given the groups of its Named one. It empties them.
func (acc *Accumulator) AddNamed(groups []*Group) error {
	byLabels := map[string]*Group{}
	var merged []*Group
	for _, g := range groups {
		g.Labels = rows.EncodeLabels(rows.DecodeLabels(g.Labels).DropReserved(schema.IsMetadataLabel))
		same := byLabels[g.Labels]
		if same == nil {
			byLabels[g.Labels], merged = g, append(merged, g)
			continue
		}
		if same.merge(None, g.From, g.Aggregates); slices.ContainsFunc(same.Aggregates, func(c Aggregate) bool { return c.Count > 1 }) {
			return ErrSameLabels
		}
	}
	e := acc.NewEvaluator(nil)
	defer e.Flush()
	for _, g := range merged {
		e.labels, _ = acc.plan.appendGroup(e.labels[:0], g.Labels) // fails only for a type or a unit
		e.aggregates, g.Aggregates = g.Aggregates, nil
		if err := e.collect(g.From); err != nil {
			return err
		}
	}
	return nil
}
