package engine

import (
	"fmt"
	"reflect"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// If several places in a query raise the same note, the engine cites the one that it evaluates last. A query that is
// cut has its places evaluated in another order, and some of them in only a few of its parts.

// noteOrder says when the engine would raise a note that cites a place.
type noteOrder map[posrange.PositionRange]int

// orderNotes numbers the places of an expression. A function's note cites an argument, and any other the operator itself.
func orderNotes(expr parser.Expr) noteOrder {
	order, evaluated := noteOrder{}, 0
	var visit func(parser.Node)
	visit = func(node parser.Node) {
		for child := range parser.ChildrenIter(node) {
			visit(child)
		}
		evaluated++
		order[node.PositionRange()] = evaluated
		switch node.(type) {
		case *parser.Call, *parser.AggregateExpr:
			for child := range parser.ChildrenIter(node) {
				order[child.PositionRange()] = evaluated
			}
		}
	}
	visit(expr)
	return order
}

// of returns a note's number. The engine's types for notes are private, but for this field.
func (o noteOrder) of(note error) int {
	if fields := reflect.Indirect(reflect.ValueOf(note)); fields.Kind() == reflect.Struct {
		if place := fields.FieldByName("PositionRange"); place.IsValid() {
			return o[place.Interface().(posrange.PositionRange)]
		}
	}
	return 0
}

func (c *Call) orderOf(q promql.Query) noteOrder {
	if c.noteOrder == nil {
		expr, _ := c.engine.Parser().ParseExpr(q.String()) // again, since evaluation changes the query's own
		c.noteOrder = orderNotes(expr)
	}
	return c.noteOrder
}

// mergeNotes adds the notes of one part of a query to those of others.
func (c *Call) mergeNotes(q promql.Query, into *annotations.Annotations, more annotations.Annotations) {
	for text, note := range more {
		if earlier := (*into)[text]; earlier != nil && c.orderOf(q).of(earlier) > c.orderOf(q).of(note) {
			(*into)[text], note = note, earlier
		}
		into.Merge(annotations.Annotations{text: note})
	}
}

func newConflictCounter(metrics prometheus.Registerer) prometheus.Counter {
	return promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "stemma_query_conflicting_values_total",
		Help: "Values that PromQL passed over, because their series has a different one at the same time.",
	})
}

func (c *Call) noteConflicts(conflicts rows.Conflicts) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.conflicts.Merge(conflicts)
}

// reportConflicts says so if a query has passed over values. That usually means
// that two senders write one series, and that its sums and rates are wrong.
func (c *Call) reportConflicts() {
	if c.conflicts.Count == 0 {
		return
	}
	c.engine.conflicts.Add(float64(c.conflicts.Count))
	c.warnings = append(c.warnings, fmt.Sprintf(
		"conflicting values: a series has two different values at one time, and only one is used, as in %.500s at %s; "+
			"if two senders write it, give each a label of its own",
		rows.DecodeLabels(string(c.conflicts.Labels)), time.UnixMilli(c.conflicts.Time).UTC().Format(time.RFC3339Nano)))
}
