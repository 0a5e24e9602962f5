package ruler

import (
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

// The metrics that alerting rules record, and the label that the first adds to an alert's.
const alertsMetric, alertsSinceMetric, stateLabel = "ALERTS", "ALERTS_FOR_STATE", "alertstate"

var alertMetrics = []string{alertsMetric, alertsSinceMetric}

// rule is one of a group's, with its state.
type rule struct {
	*rulefile.Rule
	// expr is its query as Prometheus prints it, and labels has the group's too.
	expr   string
	labels labels.Labels
	// identity is the same in the rule that takes its place when the group changes.
	identity string
	// noteID names it in notes.
	noteID uint64
	output
	// inputs are the selectors of a recording rule, less those that name alerts or what its group records.
	selectors, inputs []selector
	// reads has the earlier rules whose series it may select, and readsAhead the others, itself included. readsAlerts says that it names their metrics.
	reads, readsAhead []int
	readsAlerts       bool
	// reach has, for the earlier rules whose earlier slots it may select, how far back in milliseconds.
	reach map[int]int64
	// One of these two is set.
	recording *rules.RecordingRule
	alerting  *alerting

	// series are those that it last recorded, and heldBytes what it is charged for.
	series    seriesSet
	heldBytes int64
	// done is a slot that the group's last evaluator has evaluated it for, or 0.
	done    int64
	outage  outage
	backlog backlog
	// untold says that nothing shows whether it failed at that slot, or had an empty answer.
	untold bool
	// failedThen says that it failed at that slot, and limited is the last at which one of its tenant's limits has refused it.
	failedThen bool
	limited    int64
	// lastRefusal is the last that an evaluation of it has met, or nil.
	lastRefusal *RefusedError
	// written is group.written, if that version had this recording rule.
	written int64
	// blocked is the slot since which it has waited for recordings to be made up, or 0.
	blocked int64
	// owedFrom and held are those of its standing.
	owedFrom int64
	held     bool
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
		r := &rule{Rule: def, expr: expr.String(), labels: labels.FromMap(g.LabelsOf(def)), output: outputOf(g, def), selectors: selectorsOf(expr)}
		r.identity = string(def.Record) + "\x00" + string(def.Alert) + r.labels.String()
		if def.Alert == "" {
			r.recording = rules.NewRecordingRule(string(def.Record), given, r.labels)
		} else if r.alerting, err = newAlerting(def, r.labels); err != nil {
			return nil, err
		}
		compiled = append(compiled, r)
	}
	return compiled, nil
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

// inherit takes the state of the rule that it replaces.
func (r *rule) inherit(old *rule) {
	r.series, r.heldBytes, r.done, r.outage, r.lastRefusal, r.outcome = old.series, old.heldBytes, old.done, old.outage, old.lastRefusal, old.outcome
	r.owedFrom, r.written, old.series, old.heldBytes = old.owedFrom, old.written, nil, 0
	if r.alerting != nil {
		r.alerting.restore(old.alerting.all())
		r.alerting.doubted = old.alerting.doubted
	}
}
