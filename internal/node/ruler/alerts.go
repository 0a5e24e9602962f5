package ruler

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

const (
	// maxRuleCost bounds what the templates of one evaluation of a rule write and compute, in bytes.
	maxRuleCost = 64 << 20
	// maxRuleQueries bounds their different queries.
	maxRuleQueries = 1024
	// maxRefusedQueries is how many of those may be refused before annotations ask no more, since each may take seconds.
	maxRefusedQueries = 3
	// alertBytes is the memory of an alert and its two series, beside their labels and its annotations.
	alertBytes = 512
)

// alerting is an alerting rule. Its templates are expanded here, within bounds, and Prometheus's rule gets the
// finished labels. That also lets it be given the alerts that another node has left.
type alerting struct {
	def                 *rulefile.Rule
	labels, annotations []field
	// queries says that a template may ask for rows.
	queries bool
	state   *rules.AlertingRule
	// doubted has the recalled alerts that may be another rule's, until the next answer.
	doubted []*rules.Alert
}

type field struct {
	name string
	*rulefile.Template
}

func newAlerting(def *rulefile.Rule, set labels.Labels) (_ *alerting, err error) {
	a := &alerting{def: def}
	fields := func(set labels.Labels) (fields []field) {
		set.Range(func(l labels.Label) {
			t, mistake := rulefile.NewTemplate(l.Value)
			fields, err = append(fields, field{l.Name, t}), cmp.Or(err, mistake)
			a.queries = a.queries || (mistake == nil && t.Queries)
		})
		return fields
	}
	a.labels, a.annotations = fields(set), fields(labels.FromMap(rulefile.Strings(def.Annotations)))
	a.restore(nil)
	return a, err
}

var (
	noLog = slog.New(slog.DiscardHandler)
	noURL = new(url.URL)
)

// restore replaces the rule's alerts.
func (a *alerting) restore(alerts []*rules.Alert) {
	none := labels.EmptyLabels()
	a.state = rules.NewAlertingRule(string(a.def.Alert), given, time.Duration(a.def.For), time.Duration(a.def.KeepFiringFor), none, none, none, "", true, noLog)
	byLabels, samples := make(map[uint64]*rules.Alert, len(alerts)), make(promql.Vector, 0, len(alerts))
	for _, alert := range alerts {
		if hash := alert.Labels.Hash(); byLabels[hash] == nil {
			byLabels[hash], samples = alert, append(samples, promql.Sample{Metric: alert.Labels})
		}
	}
	_, _ = a.state.Eval(context.Background(), 0, time.Time{}, answer(samples), noURL, 0) // fails only if labels repeat
	a.state.ForEachActiveAlert(func(alert *rules.Alert) { *alert = *byLabels[alert.Labels.Hash()] })
}

// all returns copies of the alerts in order, with those that have lately resolved.
func (a *alerting) all() (alerts []*rules.Alert) {
	a.state.ForEachActiveAlert(func(alert *rules.Alert) { alerts = append(alerts, new(*alert)) })
	slices.SortFunc(alerts, byLabels)
	return alerts
}

// activeAnnotations returns those of the alerts that are pending or firing, by the hash of their labels.
func (a *alerting) activeAnnotations() map[uint64]labels.Labels {
	annotations := map[uint64]labels.Labels{}
	for _, alert := range a.state.ActiveAlerts() {
		annotations[alert.Labels.Hash()] = alert.Annotations
	}
	return annotations
}

func byLabels(a, b *rules.Alert) int { return labels.Compare(a.Labels, b.Labels) }

// expansion is the expanding of one rule's templates at one time.
type expansion struct {
	*group
	at      time.Time
	answers map[string]promql.Vector
	cost    int
	// unable, if set, is the error of every query.
	unable error
	// awaits, if set, returns why a query would be short of what the group's earlier rules record.
	awaits func(ctx context.Context, text string) error
	// refusals has those of queries, and lastRefusal is the last of the clusterRefusals that came from no wait.
	refusals        map[string]error
	lastRefusal     error
	clusterRefusals int
	// annotating says that the template is an annotation's, and incomplete that one of the last annotations has met a refusal.
	annotating, incomplete bool
	// err fails the rule. Any other mistake shows in the text, as in Prometheus.
	err error
}

func (g *group) expansionAt(slot int64) *expansion {
	return &expansion{group: g, at: time.UnixMilli(slot), refusals: map[string]error{}}
}

func (e *expansion) query(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
	if samples, asked := e.answers[text]; asked || e.unable != nil {
		return samples, e.unable
	}
	refusal := e.refusals[text]
	if refusal == nil && e.annotating && e.clusterRefusals >= maxRefusedQueries {
		refusal = e.lastRefusal
	}
	if refusal != nil {
		e.err = refusal
		return nil, refusal
	}
	if len(e.answers) == maxRuleQueries {
		e.err = fmt.Errorf("the rule's templates are over the limit of %d queries for all its alerts", maxRuleQueries)
		return nil, e.err
	}
	samples, _, err := e.group.query(ctx, text, at)
	if isRefusal(err) {
		e.lastRefusal, e.clusterRefusals = err, e.clusterRefusals+1
	} else if err == nil && e.awaits != nil {
		err = e.awaits(ctx, text)
	}
	if isRefusal(err) {
		e.err, e.refusals[text] = err, err // in a label, the error would resolve the alert and fire another
	}
	if e.answers == nil {
		e.answers = map[string]promql.Vector{}
	}
	if e.cost += len(text); err == nil {
		e.answers[text] = samples
	} else {
		e.cost += maxRuleCost / maxRuleQueries
	}
	for _, s := range samples {
		e.cost += int(s.Metric.ByteSize())
	}
	return samples, err
}

// expand sets each field to its template's text for a sample.
func (e *expansion) expand(ctx context.Context, fields []field, s promql.Sample, set func(name, text string)) {
	for _, f := range fields {
		if e.err != nil {
			return
		}
		text, cost, err := e.expandCharged(ctx, f.Template, s)
		if err != nil {
			text, e.err = fmt.Sprintf("<error expanding template: %.500s>", err), cmp.Or(e.err, ctx.Err())
		}
		if e.cost += cost; e.cost > maxRuleCost {
			e.err = fmt.Errorf("the rule's templates are over the limit of %d MiB for all its alerts", maxRuleCost>>20)
		}
		set(f.name, text)
	}
}

// annotations expands an alert's. One whose query is refused has the error as its text, since the alert must not wait for it.
func (e *expansion) annotations(ctx context.Context, a *alerting, s promql.Sample) labels.Labels {
	built := labels.NewScratchBuilder(len(a.annotations))
	e.annotating, e.incomplete = true, false
	defer func() { e.annotating = false }()
	for k := 0; k < len(a.annotations) && e.err == nil; k++ {
		if e.expand(ctx, a.annotations[k:k+1], s, built.Add); isRefusal(e.err) {
			e.err, e.incomplete = nil, true
		}
	}
	return built.Labels()
}

// evaluateAlerts moves a rule's alerts on by its query's answer, and returns their rows. After an error they are as they were,
// unless they are over the group's limit: Prometheus then drops them.
func (p *pass) evaluateAlerts(ctx context.Context, i int, samples promql.Vector) (promql.Vector, error) {
	r, e := p.rules[i], p.expansionAt(p.slot)
	a, annotations := r.alerting, make(map[uint64]labels.Labels, len(samples))
	if a.queries && len(samples) > 0 {
		p.save()
		e.awaits = func(ctx context.Context, text string) error { return p.templateAwaits(ctx, i, text) }
	}
	held, err := e.label(ctx, a, samples, annotations)
	if err = cmp.Or(p.interrupted(ctx), err); err != nil {
		return nil, err
	}
	p.locked(func() { a.settleDoubts(annotations) })
	a.state.ForEachActiveAlert(func(alert *rules.Alert) {
		if _, stays := annotations[alert.Labels.Hash()]; !stays {
			held += bytesOf(alert.Labels, alert.Annotations)
		}
	})
	if err := p.r.memory.change(p.Tenant, &r.heldBytes, held); err != nil {
		p.locked(func() { a.forgetResolved() }) // or they would never make room
		return nil, err
	}
	p.unnoted = append(p.unnoted, r)
	p.mu.Lock()
	defer p.mu.Unlock()
	samples, err = a.state.Eval(ctx, p.stored.Offset(), time.UnixMilli(p.slot).UTC(), answer(samples), noURL, p.stored.Limit)
	a.state.ForEachActiveAlert(func(alert *rules.Alert) {
		if set, found := annotations[alert.Labels.Hash()]; found {
			alert.Annotations = set
		}
	})
	slices.SortFunc(samples, func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) })
	return samples, err
}

// templateAwaits is awaits for the earlier rules that a query of a rule's template reads. The engine has taken its text.
func (p *pass) templateAwaits(ctx context.Context, i int, text string) error {
	if !slices.ContainsFunc(p.results[:i], func(r result) bool { return r.lack() != nil }) {
		return nil
	}
	var err error
	p.match(ctx, func(m matching) {
		var expr parser.Expr
		if expr, err = rulefile.Parser.ParseExpr(text); err != nil {
			return
		}
		selectors := selectorsOf(expr)
		for j, earlier := range p.rules[:i] {
			if m.reads(selectors, earlier.output) {
				err = cmp.Or(err, p.awaits(j))
			}
		}
	})
	return err
}

func (a *alerting) forgetResolved() {
	a.restore(slices.DeleteFunc(a.all(), func(alert *rules.Alert) bool { return alert.State == rules.StateInactive }))
}

// label gives each sample its alert's labels, fills in the annotations by their hash, and returns the memory of it all.
func (e *expansion) label(ctx context.Context, a *alerting, samples promql.Vector, annotations map[uint64]labels.Labels) (bytes int64, _ error) {
	if len(samples) == 0 {
		return 0, nil
	}
	turn := e.r.Shares.Turn(e.Tenant)
	if !a.queries { // nothing holds a turn while it waits for rows
		if err := turn.Begin(ctx); err != nil {
			return 0, err
		}
		defer turn.End()
	}
	builder, active := labels.NewBuilder(labels.EmptyLabels()), sync.OnceValue(a.activeAnnotations)
	for i, s := range samples {
		turn.Yield(ctx)
		builder.Reset(s.Metric)
		e.expand(ctx, a.labels, s, func(name, text string) { builder.Set(name, text) })
		set := builder.Del(rows.MetricName).Set(labels.AlertName, string(a.def.Alert)).Labels()
		if _, repeated := annotations[set.Hash()]; repeated {
			return 0, rules.ErrDuplicateAlertLabelSet
		}
		notes := e.annotations(ctx, a, s)
		if e.incomplete {
			if last, found := active()[set.Hash()]; found {
				notes = last
			}
		}
		annotations[set.Hash()], samples[i].Metric = notes, set
		if bytes += bytesOf(set, notes); e.err != nil || bytes > e.r.memory.most {
			return 0, cmp.Or(e.err, errNoMemory)
		}
	}
	return bytes, nil
}

func bytesOf(set, annotations labels.Labels) int64 {
	return alertBytes + int64(5*set.ByteSize()+annotations.ByteSize())
}
