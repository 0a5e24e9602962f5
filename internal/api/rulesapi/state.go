package rulesapi

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/api/extralabel"
	"github.com/corvane-telemetry/stemma/internal/api/prom"
	"github.com/corvane-telemetry/stemma/internal/core/pattern"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

// Reply is that of /api/v1/rules, or of /api/v1/alerts.
type Reply[Data any] struct {
	Status string `json:"status"`
	// Partial says that groups or alerts may be missing, and Warnings say why.
	Partial  bool     `json:"isPartial,omitempty"`
	Data     Data     `json:"data"`
	Warnings []string `json:"warnings,omitempty"`
}

// Groups is the data of /api/v1/rules.
type Groups struct {
	Groups    []Group `json:"groups"`
	NextToken string  `json:"groupNextToken,omitempty"`
}

// Alerts is the data of /api/v1/alerts.
type Alerts struct {
	Alerts []Alert `json:"alerts"`
}

// Group is a group as Prometheus shows it. File is its namespace.
type Group struct {
	Name           string    `json:"name"`
	File           string    `json:"file"`
	Rules          []Rule    `json:"rules"`
	Interval       float64   `json:"interval"`
	Limit          int       `json:"limit"`
	EvaluationTime float64   `json:"evaluationTime"`
	LastEvaluation time.Time `json:"lastEvaluation"`
	// Evaluator is Stemma's own.
	Evaluator string `json:"evaluator,omitempty"`
}

// Rule is a rule as Prometheus shows it.
type Rule struct {
	Type   string            `json:"type"`
	Name   string            `json:"name"`
	Query  string            `json:"query"`
	Labels map[string]string `json:"labels"`
	*Alerting
	Health         string    `json:"health"`
	LastError      string    `json:"lastError,omitempty"`
	EvaluationTime float64   `json:"evaluationTime"`
	LastEvaluation time.Time `json:"lastEvaluation"`
	// Warnings are Stemma's own.
	Warnings []string `json:"warnings,omitempty"`
}

// Alerting is what only an alerting rule has.
type Alerting struct {
	State         string            `json:"state"`
	Duration      float64           `json:"duration"`
	KeepFiringFor float64           `json:"keepFiringFor"`
	Annotations   map[string]string `json:"annotations"`
	Alerts        []Alert           `json:"alerts"`
}

// Alert is an alert as Prometheus shows it.
type Alert struct {
	Labels          map[string]string `json:"labels"`
	Annotations     map[string]string `json:"annotations"`
	State           string            `json:"state"`
	ActiveAt        time.Time         `json:"activeAt"`
	KeepFiringSince time.Time         `json:"keepFiringSince,omitzero"`
	Value           string            `json:"value"`
}

func timeAt(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}

// filter is the parameters of a call.
type filter struct {
	form url.Values
	// selectors are alternatives for a rule's own labels.
	selectors       []pattern.Selector
	partial, hidden bool
	limit           int
}

// maxFilterBytes bounds the compiled selectors of a filter, which each of maxCalls may hold.
const maxFilterBytes = 2 << 20

func parseFilter(w http.ResponseWriter, r *http.Request) (f filter, err error) {
	r.Body = http.MaxBytesReader(w, r.Body, prom.MaxRequestBytes)
	if err := r.ParseForm(); err != nil {
		return f, err
	}
	f.form = r.Form
	for name, into := range map[string]*bool{"partial_response": &f.partial, "exclude_alerts": &f.hidden} {
		if text := r.Form.Get(name); text != "" {
			if *into, err = strconv.ParseBool(text); err != nil {
				return f, fmt.Errorf("invalid parameter %q: %.60q is neither true nor false", name, text)
			}
		}
	}
	if text := r.Form.Get("group_limit"); text != "" {
		if f.limit, err = strconv.Atoi(text); err != nil || f.limit <= 0 {
			return f, fmt.Errorf(`invalid parameter "group_limit": %.60q is not a count`, text)
		}
	}
	if kind := strings.ToLower(r.Form.Get("type")); kind != "" && kind != "alert" && kind != "record" {
		return f, fmt.Errorf(`invalid parameter "type": %.60q is neither alert nor record`, kind)
	}
	if err := engine.CheckQuery(strings.Join(f.values("match"), " ")); err != nil {
		return f, err
	}
	if tally, err := pattern.Check(f.values("match")...); err != nil || pattern.TermBytes*tally.Terms() > maxFilterBytes {
		return f, fmt.Errorf("the regular expressions of match[] exceed the limit of %d MiB for compiling them", maxFilterBytes>>20)
	}
	selectors, err := rulefile.Parser.ParseMetricSelectors(f.values("match"))
	for _, matchers := range selectors {
		f.selectors = append(f.selectors, pattern.GuardAll(matchers))
	}
	return f, err
}

// values returns those of a parameter. The form with brackets takes precedence.
func (f filter) values(name string) []string {
	if values := f.form[name+"[]"]; len(values) > 0 {
		return values
	}
	return f.form[name]
}

func (f filter) allows(name, value string) bool {
	return len(f.values(name)) == 0 || slices.Contains(f.values(name), value)
}

// shows reports whether a rule passes the filter. After a payment has failed, its answer means nothing.
func (f filter) shows(r ruler.RuleState, pay pattern.Pay) bool {
	kind := strings.ToLower(f.form.Get("type"))
	matches := func(selector pattern.Selector) bool {
		matches, err := selector.Matches(func(name string) string { return r.Labels[name] }, pay)
		return matches || cmp.Or(err, pay(0)) != nil
	}
	return f.allows("rule_name", r.Name) && (kind == "" || r.Alerting == (kind == "alert")) && (len(f.selectors) == 0 || slices.ContainsFunc(f.selectors, matches))
}

// narrowsRules reports whether a group is left out if none of its rules is shown.
func (f filter) narrowsRules() bool {
	return f.form.Get("type") != "" || len(f.values("rule_name")) > 0 || len(f.selectors) > 0
}

func (s *server) report(w http.ResponseWriter, r *http.Request) (groups []ruler.GroupState, doubts groups.Doubts, f filter, err error) {
	if f, err = parseFilter(w, r); err != nil {
		return nil, doubts, f, badRequest(err)
	}
	// A gateway that confines a client to some series must not show it alerts about the others.
	if f.form.Has(extralabel.Param) || len(f.values("extra_filters")) > 0 {
		return nil, doubts, f, nil
	}
	groups, doubts, err = s.ruler.Report(r.Context(), tenant.From(r.Context()))
	return groups, doubts, f, err
}

func respond[Data any](w http.ResponseWriter, data Data, doubts groups.Doubts) {
	reply := Reply[Data]{Status: "success", Data: data, Warnings: doubts.Warnings}
	if doubts.Refusal != nil {
		reply.Warnings = append(reply.Warnings, doubts.Refusal.Error())
	}
	reply.Partial = len(reply.Warnings) > 0
	respondJSON(w, http.StatusOK, reply)
}

// rules answers even if it is partial, since a rule's health matters most when its shard is in trouble.
func (s *server) rules(w http.ResponseWriter, r *http.Request) error {
	groups, doubts, f, err := s.report(w, r)
	if err != nil {
		return err
	}
	first, err := base64.RawURLEncoding.DecodeString(f.form.Get("group_next_token"))
	if err != nil {
		return badRequest(errors.New(`invalid parameter "group_next_token": it is not from an earlier answer`))
	}
	turn := s.shares.Turn(tenant.From(r.Context()))
	if err := turn.Begin(r.Context()); err != nil {
		return err
	}
	defer turn.End()
	pay := func(int) error {
		turn.Yield(r.Context())
		return r.Context().Err()
	}
	data := Groups{Groups: []Group{}}
	for _, g := range groups {
		position := g.Namespace + "\x00" + g.Name
		if position < string(first) || !f.allows("file", g.Namespace) || !f.allows("rule_group", g.Name) {
			continue
		}
		shown := Group{
			Name: g.Name, File: g.Namespace, Rules: []Rule{}, Interval: g.Interval.Seconds(), Limit: g.Limit,
			EvaluationTime: g.Took.Seconds(), LastEvaluation: timeAt(g.Evaluated), Evaluator: string(g.Node),
		}
		for _, rule := range g.Rules {
			if err := pay(0); err != nil {
				return err
			}
			if f.shows(rule, pay) {
				shown.Rules = append(shown.Rules, showRule(rule, g.Known, f.hidden))
			}
		}
		if len(shown.Rules) == 0 && f.narrowsRules() {
			continue
		}
		if f.limit > 0 && len(data.Groups) == f.limit {
			data.NextToken = base64.RawURLEncoding.EncodeToString([]byte(position))
			break
		}
		data.Groups = append(data.Groups, shown)
	}
	if turn.End(); r.Context().Err() != nil {
		return r.Context().Err()
	}
	respond(w, data, doubts)
	return nil
}

func (s *server) alerts(w http.ResponseWriter, r *http.Request) error {
	groups, doubts, f, err := s.report(w, r)
	if err != nil {
		return err
	}
	if doubts.Refusal != nil && !f.partial {
		return doubts.Refusal
	}
	data := Alerts{Alerts: []Alert{}}
	for _, g := range groups {
		for _, rule := range g.Rules {
			data.Alerts = append(data.Alerts, showAlerts(rule)...)
		}
	}
	respond(w, data, doubts)
	return nil
}

func orEmpty(set map[string]string) map[string]string {
	if set == nil {
		return map[string]string{}
	}
	return set
}

func showRule(r ruler.RuleState, known, hideAlerts bool) Rule {
	shown := Rule{
		Type: "recording", Name: r.Name, Query: r.Query, Labels: orEmpty(r.Labels), Health: "ok", LastError: r.Error,
		EvaluationTime: r.Took.Seconds(), LastEvaluation: timeAt(r.Evaluated), Warnings: r.Warnings,
	}
	if r.Error != "" {
		shown.Health = "err"
	} else if r.Evaluated == 0 {
		shown.Health = "unknown"
	}
	if !r.Alerting {
		return shown
	}
	a := &Alerting{State: "inactive", Duration: r.For.Seconds(), KeepFiringFor: r.KeepFiringFor.Seconds(), Annotations: orEmpty(r.Annotations), Alerts: []Alert{}}
	switch {
	case slices.ContainsFunc(r.Alerts, func(a ruler.AlertState) bool { return a.Firing }):
		a.State = "firing"
	case len(r.Alerts) > 0:
		a.State = "pending"
	case !known:
		a.State = "unknown"
	}
	if !hideAlerts {
		a.Alerts = append(a.Alerts, showAlerts(r)...)
	}
	shown.Type, shown.Alerting = "alerting", a
	return shown
}

func showAlerts(r ruler.RuleState) (alerts []Alert) {
	for _, a := range r.Alerts {
		state := "pending"
		if a.Firing {
			state = "firing"
		}
		alerts = append(alerts, Alert{
			Labels: orEmpty(a.Labels), Annotations: orEmpty(a.Annotations), State: state, ActiveAt: timeAt(a.ActiveAt),
			KeepFiringSince: timeAt(a.KeepFiringSince), Value: strconv.FormatFloat(a.Value, 'e', -1, 64),
		})
	}
	return alerts
}
