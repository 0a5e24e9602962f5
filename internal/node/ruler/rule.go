package ruler

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

// The metrics that alerting rules record.
const alertsMetric, alertsSinceMetric = "ALERTS", "ALERTS_FOR_STATE"

// rule is one of a group's, with its state.
type rule struct {
	*rulefile.Rule
	// expr is its query as Prometheus prints it, and labels has the group's too.
	expr   string
	labels labels.Labels
	// identity is the same in the rule that takes its place when the group changes.
	identity string
	// reads has the earlier rules whose series it may select.
	reads []int
	// reach has, for those of them whose earlier slots it may select, how far back in milliseconds.
	reach map[int]int64
	// One of these two is set.
	recording *rules.RecordingRule
	alerting  *alerting

	// series are those that it last recorded, and heldBytes what it is charged for.
	series    seriesSet
	heldBytes int64
	// answered is the slot of its last whole answer, or 0. Until the slot resumes, its alerts stay as they are.
	answered, resumes int64
	outcome
}

// outcome is that of a rule's last evaluation.
type outcome struct {
	began    time.Time
	took     time.Duration
	err      error
	warnings []string
}

// given stands for a rule's query in Prometheus's rules, which print theirs for each evaluation. They are handed the answer.
var given parser.Expr = &parser.NumberLiteral{}

func compile(g *rulefile.Group) (compiled []*rule, _ error) {
	for i := range g.Rules {
		def := &g.Rules[i]
		expr, err := rulefile.Parser.ParseExpr(string(def.Expr))
		if err != nil {
			return nil, err
		}
		r := &rule{Rule: def, expr: expr.String(), labels: labels.FromMap(g.LabelsOf(def))}
		r.identity = string(def.Record) + "\x00" + string(def.Alert) + r.labels.String()
		if def.Alert == "" {
			r.recording = rules.NewRecordingRule(string(def.Record), given, r.labels)
		} else if r.alerting, err = newAlerting(def, r.labels); err != nil {
			return nil, err
		}
		selectors := parser.ExtractSelectors(expr)
		for j, earlier := range compiled {
			if (r.alerting != nil && r.alerting.queries) || slices.ContainsFunc(selectors, earlier.mayMatch) {
				r.reads = append(r.reads, j)
			}
		}
		r.noteReach(expr, compiled)
		compiled = append(compiled, r)
	}
	return compiled, nil
}

// noteReach sets the rule's reach, given its query and the rules before it.
func (r *rule) noteReach(expr parser.Expr, earlier []*rule) {
	const always = math.MaxInt64 / 2
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		selector, ok := node.(*parser.VectorSelector)
		if !ok {
			return nil
		}
		back, unknown := selector.OriginalOffset, selector.Timestamp != nil || selector.OriginalOffsetExpr != nil
		for _, outer := range path {
			switch n := outer.(type) {
			case *parser.MatrixSelector:
				back, unknown = back+n.Range, unknown || n.RangeExpr != nil
			case *parser.SubqueryExpr:
				back, unknown = back+n.Range+n.OriginalOffset, unknown || n.Timestamp != nil || n.RangeExpr != nil || n.OriginalOffsetExpr != nil
			}
		}
		reach := back.Milliseconds()
		if unknown {
			reach = always
		}
		for _, j := range r.reads {
			if reach > r.reach[j] && earlier[j].mayMatch(selector.LabelMatchers) {
				if r.reach == nil {
					r.reach = map[int]int64{}
				}
				r.reach[j] = reach
			}
		}
		return nil
	})
}

// compiledBytes estimates the memory of a group's rules, without their state.
func compiledBytes(g *rulefile.Group) (bytes int64) {
	const ruleBytes, perTextByte = 1024, 4
	for i := range g.Rules {
		r := &g.Rules[i]
		text := len(r.Expr) + int(labels.FromMap(rulefile.Strings(g.Labels, r.Labels)).ByteSize()+labels.FromMap(rulefile.Strings(r.Annotations)).ByteSize())
		bytes += int64(ruleBytes + perTextByte*text)
	}
	return bytes
}

func (r *rule) name() string { return string(cmp.Or(r.Record, r.Alert)) }

// mayMatch reports whether a selector may match a metric that the rule records.
func (r *rule) mayMatch(selector []*labels.Matcher) bool {
	return !slices.ContainsFunc(selector, func(m *labels.Matcher) bool {
		if r.recording != nil {
			return m.Name == rows.MetricName && !m.Matches(r.name())
		}
		return m.Name == rows.MetricName && !m.Matches(alertsMetric) && !m.Matches(alertsSinceMetric)
	})
}

// inherit takes the state of the rule that it replaces.
func (r *rule) inherit(old *rule) {
	r.series, r.heldBytes, r.answered, r.resumes, r.outcome = old.series, old.heldBytes, old.answered, old.resumes, old.outcome
	old.series, old.heldBytes = nil, 0
	if r.alerting != nil {
		r.alerting.restore(old.alerting.all())
	}
}

// seriesSet has series by their labels' bytes. It never changes.
type seriesSet map[string]labels.Labels

// seriesOf returns the series of some samples. That is usually the last set again.
func seriesOf(samples promql.Vector, last seriesSet) seriesSet {
	var buf [512]byte
	isNew := func(s promql.Sample) bool {
		_, known := last[string(s.Metric.Bytes(buf[:]))]
		return !known
	}
	if len(samples) == len(last) && !slices.ContainsFunc(samples, isNew) {
		return last
	}
	set := make(seriesSet, len(samples))
	for _, s := range samples {
		set.add(s.Metric)
	}
	return set
}

func (set seriesSet) add(series labels.Labels) { set[string(series.Bytes(nil))] = series }

// mark appends a stale marker for each series that is not in another set. A marker is right wherever a rule
// has no value: if another rule has one at that time, queries see the value.
func (set seriesSet) mark(samples promql.Vector, unless seriesSet, at int64) promql.Vector {
	var gone []string
	for key := range maps.Keys(set) {
		if _, stays := unless[key]; !stays {
			gone = append(gone, key)
		}
	}
	slices.Sort(gone)
	for _, key := range gone {
		samples = append(samples, promql.Sample{Metric: set[key], T: at, F: math.Float64frombits(value.StaleNaN)})
	}
	return samples
}

func (set seriesSet) bytes() (bytes int64) {
	const entryBytes = 64
	for key := range set {
		bytes += entryBytes + 2*int64(len(key))
	}
	return bytes
}
