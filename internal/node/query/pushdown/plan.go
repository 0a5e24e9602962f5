// Package pushdown evaluates the commonest shape of PromQL where the rows are:
//
//	aggregate by (labels) (function(selector[window]))
//
// Either the aggregate or the function may be absent. A series lives in one
// shard, so a replica can evaluate the function alone, and the partial aggregates
// of disjoint keys can be merged. Results are the upstream engine's, but for the
// order in which floats are added. The package is pure.
package pushdown

import (
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/schema"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// ErrDeclined says that the rows need the upstream engine: they hold native
// histograms, series that may clash once their names are dropped, or values whose aggregate depends on their order.
var ErrDeclined = errors.New("the rows cannot be rolled up")

// ErrPaired says that a series comes from a pair of agents, and cannot be evaluated without its twins.
var ErrPaired = errors.New("the rows have twins elsewhere")

// MaxSteps bounds the steps of a plan that is sent to a replica.
const MaxSteps = 1 << 16

// Op is an aggregation, by its name in PromQL.
type Op string

// The aggregations whose partial results can be merged.
const (
	None    Op = ""
	Sum     Op = "sum"
	Avg     Op = "avg"
	Min     Op = "min"
	Max     Op = "max"
	Count   Op = "count"
	Present Op = "group"
)

// Plan says what to compute from a selector's rows. Times are milliseconds.
type Plan struct {
	// Start is the time of the first step, less the selector's offset.
	Start int64 `cbor:"1,keyasint"`
	Step  int64 `cbor:"2,keyasint"`
	Steps int   `cbor:"3,keyasint"`
	// Window is how far a step looks back: the selector's range, or else the lookback.
	Window int64 `cbor:"4,keyasint"`
	// Func is a function of one range vector. If it is empty, each step takes the latest sample.
	Func     string   `cbor:"5,keyasint,omitempty"`
	Op       Op       `cbor:"6,keyasint,omitempty"`
	Grouping []string `cbor:"7,keyasint,omitempty"`
	Without  bool     `cbor:"8,keyasint,omitempty"`
	// ReplicaLabel, if set, is the label by which twins are joined; see package pairs.
	ReplicaLabel string `cbor:"9,keyasint,omitempty"`
	// Sliced says that the plan has only some of its query's steps.
	Sliced bool `cbor:"10,keyasint,omitempty"`
	// MayJoin lets a replica join twins. ForReplicas sets it.
	MayJoin bool `cbor:"11,keyasint,omitempty"`
	// Param is the function's other argument, if it has one.
	Param float64 `cbor:"12,keyasint,omitempty"`
	// Offset is the selector's. It says how long after its window each step is.
	Offset int64 `cbor:"13,keyasint,omitempty"`
	// KeepName leaves each series the name, type and unit that the function would drop.
	KeepName bool `cbor:"14,keyasint,omitempty"`
	// Summary asks for a summary of each window in place of the function's result.
	Summary bool `cbor:"15,keyasint,omitempty"`
	// MayJoinPeaks means the same as MayJoin. Release 0.7.1 sets it for some functions.
	MayJoinPeaks bool `cbor:"16,keyasint,omitempty"`
}

// Valid reports whether the plan can be evaluated. Its other methods require that.
func (p *Plan) Valid() bool {
	const maxMillis = math.MaxInt64 / 1_000_000 // what a time.Duration holds, and the engine with it
	within := func(v, low, high int64) bool { return low <= v && v <= high }
	return within(int64(p.Steps), 1, MaxSteps) && within(p.Step, 1, maxMillis) && within(p.Window, 1, maxMillis) &&
		within(p.Start, -2*maxMillis, 2*maxMillis) &&
		slices.Contains([]Op{None, Sum, Avg, Min, Max, Count, Present}, p.Op) &&
		(p.Func == "" || slices.Contains(functions, p.Func)) &&
		(p.Func != "quantile_over_time" || 0 <= p.Param && p.Param <= 1)
}

// Times returns the inclusive bounds of the rows that the plan reads.
func (p *Plan) Times() (minT, maxT int64) { return p.Start - p.Window + 1, p.at(p.Steps - 1) }

// DropsName reports whether the function drops the metric name. Series of
// different metrics could then clash, so such a plan is only for a single metric.
func (p *Plan) DropsName() bool { return p.Func != "" && p.Func != "last_over_time" && !p.KeepName }

// Passes returns how often the function may look at each row.
func (p *Plan) Passes() int64 {
	switch p.Func {
	case "sum_over_time", "avg_over_time", "quantile_over_time", "stddev_over_time", "stdvar_over_time", "deriv", "predict_linear":
		return min((p.Window+p.Step-1)/p.Step, int64(p.Steps))
	}
	return 1
}

func (p *Plan) at(step int) int64 { return p.Start + int64(step)*p.Step }

// StepsBefore counts the steps that come before t.
func (p *Plan) StepsBefore(t int64) int {
	return int(min(max(t-p.Start+p.Step-1, 0)/p.Step, int64(p.Steps)))
}

// Slice returns the plan for the steps from one up to, but not including, another.
func (p *Plan) Slice(from, to int) *Plan {
	part := *p
	part.Start, part.Steps, part.Sliced = p.at(from), to-from, true
	return &part
}

// appendGroup appends the encoded labels of the result that a series counts toward.
func (p *Plan) appendGroup(buf []byte, labels string) ([]byte, error) {
	dropsName := p.DropsName()
	for {
		name, _, rest, ok := rows.CutLabel(labels)
		if !ok {
			return buf, nil
		}
		metadata := schema.IsMetadataLabel(name)
		if metadata && dropsName && name != rows.MetricName {
			return nil, ErrDeclined
		}
		dropped := metadata && (dropsName || p.Without)
		if !dropped && (p.Op == None || slices.Contains(p.Grouping, name) != p.Without) {
			buf = append(buf, labels[:len(labels)-len(rest)]...)
		}
		labels = rest
	}
}

// ForReplicas returns the plan as it is sent. A replica may join twins only if it has all the query's steps.
func (p *Plan) ForReplicas() *Plan {
	sent := *p
	sent.MayJoin = !p.Sliced
	return &sent
}
