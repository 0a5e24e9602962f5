package ruler

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// reportTimeout is how long a report waits for the evaluators, and reportPatience for a silent node once it has every group.
	reportTimeout, reportPatience = 3 * time.Second, 100 * time.Millisecond
	// newFor is how long a group that has just been loaded may have no evaluator.
	newFor = 3 * silenceLimit
)

var reportMethod = rpc.NewMethod[string, []GroupState]("ruler.report").On(rpc.Rows)

// GroupState is a group as its evaluator has it. Times are Unix milliseconds, or 0.
type GroupState struct {
	Namespace, Name string
	Interval        time.Duration
	Limit           int
	Rules           []RuleState
	// Node is its evaluator. It is empty if none is known.
	Node quorum.NodeID
	// Known says that its alerts are, from its own evaluations or from the rows of earlier ones.
	Known     bool
	Evaluated int64
	Took      time.Duration
	Version   uint64
	// WaitEnd is the end of its last wait for senders, or that of a group which it depends on. It is 1 if there was none, since release 0.8.0 takes 0 for a wait that goes on.
	WaitEnd int64 `cbor:",omitempty"`
}

// RuleState is a rule with the outcome of its last evaluation.
type RuleState struct {
	Name, Query         string
	Alerting            bool
	For, KeepFiringFor  time.Duration
	Labels, Annotations map[string]string
	Alerts              []AlertState
	Evaluated           int64
	Took                time.Duration
	Error               string
	Warnings            []string
	// OwedFrom, Held and Resumed are next, held and resumed of its standing.
	OwedFrom int64 `cbor:",omitempty"`
	Held     bool  `cbor:",omitempty"`
	Resumed  int64 `cbor:",omitempty"`
}

// AlertState is an alert that is pending or firing.
type AlertState struct {
	Labels, Annotations       map[string]string
	Firing                    bool
	ActiveAt, KeepFiringSince int64
	Value                     float64
}

func millis(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

func (r *Ruler) serveReport(_ context.Context, tenant *string) (*[]GroupState, error) {
	var own []*group
	r.locked(func() { own = slices.Collect(maps.Values(r.groups[*tenant])) })
	slices.SortFunc(own, func(a, b *group) int { return a.Compare(b.ID) })
	var states []GroupState
	for _, g := range own {
		g.locked(func() {
			if g.stored.Group != nil {
				states = append(states, g.state())
			}
		})
	}
	return &states, nil
}

// state describes the group. The caller holds g.mu.
func (g *group) state() GroupState {
	s := describe(g.stored, g.rules)
	s.Node, s.Known, s.Evaluated, s.Took, s.WaitEnd = g.r.View.Self(), g.known, millis(g.began), g.took, max(g.reportedWait, 1)
	for i, r := range g.rules {
		state := &s.Rules[i]
		state.Evaluated, state.Took, state.Warnings = millis(r.began), r.took, slices.Concat(g.warnings, r.warnings)
		state.OwedFrom, state.Held, state.Resumed = r.next, r.held, r.resumed
		if err := cmp.Or(r.err, g.trouble); err != nil {
			state.Error = err.Error()
		}
		if r.alerting == nil {
			continue
		}
		for _, a := range r.alerting.all() {
			if a.State != rules.StateInactive {
				state.Alerts = append(state.Alerts, AlertState{
					Labels: a.Labels.Map(), Annotations: a.Annotations.Map(), Firing: a.State == rules.StateFiring,
					ActiveAt: millis(a.ActiveAt), KeepFiringSince: millis(a.KeepFiringSince), Value: a.Value,
				})
			}
		}
	}
	return s
}

func describe(stored groups.Stored, compiled []*rule) GroupState {
	s := GroupState{Namespace: stored.Namespace, Name: stored.ID.Name, Interval: stored.Every(), Limit: stored.Limit, Version: uint64(stored.Version)}
	for _, r := range compiled {
		s.Rules = append(s.Rules, RuleState{
			Name: r.name, Query: r.expr, Alerting: r.alerting != nil, For: time.Duration(r.For), KeepFiringFor: time.Duration(r.KeepFiringFor),
			Labels: r.labels.Map(), Annotations: labels.FromMap(rulefile.Strings(r.Annotations)).Map(),
		})
	}
	return s
}

// Report returns the state of a tenant's groups, in order. If it has a Refusal, groups or alerts may be missing.
func (r *Ruler) Report(ctx context.Context, tenant string) ([]GroupState, groups.Doubts, error) {
	var doubts groups.Doubts
	heads, err := r.HeadsOf(ctx, groups.ID{Tenant: tenant}, &doubts)
	if err != nil || (len(heads) == 0 && doubts.Refusal == nil) {
		return nil, doubts, err
	}
	states := r.askEvaluators(ctx, tenant, heads)
	if doubts.Refusal == nil { // the heads say which groups there are
		maps.DeleteFunc(states, func(id groups.ID, _ GroupState) bool {
			i, found := slices.BinarySearchFunc(heads, id, func(h groups.Head, id groups.ID) int { return h.Compare(id) })
			return !found || heads[i].Version.Deleted()
		})
	}
	if doubts.Refusal == nil && len(doubts.Warnings) == 0 { // a group keeps the warnings of its last reading, which may have ended
		for _, state := range states {
			for i, rule := range state.Rules {
				state.Rules[i].Warnings = slices.DeleteFunc(rule.Warnings, func(w string) bool { return strings.HasPrefix(w, groups.LostChanges) })
			}
		}
	}
	unknown, err := r.ReadGroups(ctx, slices.DeleteFunc(heads, func(h groups.Head) bool { return states[h.ID].Known }), &doubts)
	if err != nil {
		return nil, doubts, err
	}
	isNew := map[groups.ID]bool{}
	for _, stored := range unknown {
		compiled, err := compile(stored.Group)
		if err != nil {
			return nil, doubts, err
		}
		if isNew[stored.ID] = r.isNew(ctx, stored, compiled); states[stored.ID].Node == "" {
			states[stored.ID] = describe(stored, compiled)
		}
	}
	var list []GroupState
	for _, id := range slices.SortedFunc(maps.Keys(states), groups.ID.Compare) {
		s := states[id]
		if list = append(list, s); !s.Known && !isNew[id] && doubts.Refusal == nil {
			doubts.Refusal = fmt.Errorf("no node has the state of %v: its evaluator is away, and another has yet to take over", id)
		}
	}
	return list, doubts, nil
}

// isNew reports whether a group has just been loaded and has recorded no alert, so that it has no state to lack.
func (r *Ruler) isNew(ctx context.Context, stored groups.Stored, compiled []*rule) bool {
	now := r.wallTime()
	if now.Sub(time.UnixMilli(stored.Version.Time())).Abs() >= newFor {
		return false
	}
	g := &group{ID: stored.ID, r: r, key: stored.Series().Key, stored: stored, rules: compiled}
	t, err := g.newTrace(ctx, now.UnixMilli())
	if err != nil {
		return false
	}
	alerting := slices.DeleteFunc(slices.Clone(compiled), func(r *rule) bool { return r.alerting == nil })
	return len(alerting) == 0 || (g.readTrace(ctx, t, alerting) == nil && t.Refusal == nil && t.latest == 0)
}

// askEvaluators asks the members of a tenant's shards, and returns the latest state of each group.
func (r *Ruler) askEvaluators(ctx context.Context, tenant string, heads []groups.Head) map[groups.ID]GroupState {
	nodes := r.votersOn(rows.TenantRange(tenant))
	ctx, cancel := r.rt.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var mu sync.Mutex
	states := map[groups.ID]GroupState{}
	// take notes an answer, and reports whether every group has one.
	take := func(answer []GroupState) bool {
		mu.Lock()
		defer mu.Unlock()
		for _, s := range answer {
			id := groups.ID{Tenant: tenant, Namespace: s.Namespace, Name: s.Name}
			if old := states[id]; !old.Known || (s.Known && cmp.Or(cmp.Compare(s.Version, old.Version), cmp.Compare(s.Evaluated, old.Evaluated)) > 0) {
				states[id] = s
			}
		}
		return !slices.ContainsFunc(heads, func(h groups.Head) bool { return !h.Version.Deleted() && !states[h.ID].Known })
	}
	_ = sched.Each(r.rt, len(nodes), len(nodes), func(i int) error {
		if answer, err := reportMethod.Call(ctx, r.Endpoint, r.View.Addr(nodes[i]), &tenant); err == nil && take(*answer) {
			r.rt.Go(func() {
				sched.Sleep(ctx, r.rt, reportPatience)
				cancel()
			})
		}
		return nil
	})
	return states
}
