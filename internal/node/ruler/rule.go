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
	selectors []selector
	// reads has the earlier rules whose series it may select, and readsAhead the others, itself included.
	reads, readsAhead []int
	// laterSources has those of readsAhead whose series it names, and that do not depend on it.
	laterSources []int
	// One of these two is set.
	recording *rules.RecordingRule
	alerting  *alerting

	// series are those that it last recorded, and heldBytes what it is charged for.
	series    seriesSet
	heldBytes int64
	// done is a slot that the group's last evaluator has evaluated it for, or 0.
	done int64
	// failedThen says that it failed at that slot, and untold that nothing shows whether it did.
	failedThen, untold bool
	// lacks is why it has no answer for the group's last slot, or nil. It was last tried at a time, and mayRetry says that it can be again.
	lacks    *RefusedError
	tried    int64
	mayRetry bool
	// wrote is the last slot for which it may have rows, and unconfirmed says that its last write may yet be stored.
	wrote       int64
	unconfirmed bool
	// written is group.written, if that version had this recording rule.
	written int64

	refusals refusals
	// sourcesResumed is the end of the last outage after which it has found that its sources have.
	sourcesResumed int64
	// next, held and resumed are those of its standing.
	next, resumed int64
	held          bool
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
	r.series, r.heldBytes, r.done, r.refusals, r.outcome = old.series, old.heldBytes, old.done, old.refusals, old.outcome
	r.next, r.resumed, r.held, r.written = old.next, old.resumed, old.held, old.written
	r.sourcesResumed = old.sourcesResumed
	old.series, old.heldBytes = nil, 0
	if r.alerting != nil {
		r.alerting.restore(old.alerting.all())
		r.alerting.doubted = old.alerting.doubted
	}
}
