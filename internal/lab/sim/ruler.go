package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// Ruled is the tenant that has rule groups.
	Ruled = "ruled"
	// RuleInterval is that of its groups.
	RuleInterval = 5 * time.Second
	// RuleFor is how long their alerts are pending.
	RuleFor = time.Minute

	ruleNamespace = "sim"
	// resolveTimeout is how long Alertmanager keeps an alert that names no end.
	resolveTimeout = 5 * time.Minute
)

// Rulers runs the real ruler on every node, and stands for its tenant and its Alertmanager.
//
// Each group records a signal, and alerts while that is on. PromQL does not run here: a rule's query reads the tenant's
// rows, so that it is refused when a real one would be, and then gives the signal.
type Rulers struct {
	c       *Cluster
	onNode  map[*node.Node]*ruler.Ruler
	metrics map[*node.Node]*prometheus.Registry
	// adapt changes each ruler's configuration, for a story that brings its own queries or Alertmanager.
	adapt []func(*Host, *ruler.Config)
	// flips has the times at which the signal has gone on and off.
	flips []time.Time
	// changes has each group's, in order.
	changes map[string][]*groupChange
	// seen has each group's revision in the last listing.
	seen map[string]int
	// Evaluations has those of alerting rules that got an answer.
	Evaluations []Evaluation
	// Alerts has what Alertmanager knows of each group's alert.
	Alerts map[string]*Alert
	// Refused has the texts of queries that are refused, as if their rows were in a hole.
	Refused []string
	// halted refuses them all.
	halted bool
	// Interval and Offset are those of the groups that are loaded from now on.
	Interval, Offset time.Duration
	// Slow is how long each query takes.
	Slow time.Duration
	// Running counts the queries that are under way.
	Running int
	// AnnexWrites counts the writes that changes of groups have begun.
	AnnexWrites int
}

// A groupChange is a revision of a group, or with revision 0 its deletion.
type groupChange struct {
	revision int
	// ended is when it was confirmed, or never.
	ended time.Duration
}

// Evaluation is one of a group, for a slot.
type Evaluation struct {
	Group string
	Slot  time.Time
	Node  quorum.NodeID
}

// Alert is one in Alertmanager.
type Alert struct {
	// Heard is when it last began to fire there, and Until when it resolves or has resolved.
	Heard, Until time.Time
	// ActiveAt is when it began to be pending, as last heard.
	ActiveAt time.Time
	// Starts counts how often it has begun.
	Starts int
}

// StartRulers gives each start of a node its ruler, from now on.
func (c *Cluster) StartRulers(adapt ...func(*Host, *ruler.Config)) *Rulers {
	r := &Rulers{c: c, adapt: adapt, metrics: map[*node.Node]*prometheus.Registry{}, onNode: map[*node.Node]*ruler.Ruler{}, changes: map[string][]*groupChange{}, Alerts: map[string]*Alert{}, Interval: RuleInterval}
	attach := func() {
		for _, h := range c.Hosts {
			if h.Serving() && r.onNode[h.Node] == nil {
				r.attach(h, h.Node)
			}
		}
	}
	attach()
	c.main.Go(func() {
		for sched.Sleep(context.Background(), c.main, 100*time.Millisecond) {
			attach()
		}
	})
	return r
}

func (r *Rulers) attach(h *Host, n *node.Node) {
	p, w := h.Process, ledgerWriter{r, n}
	r.metrics[n] = prometheus.NewRegistry()
	cfg := ruler.Config{
		Runtime: p, Endpoint: n.Endpoint, View: n.View, Store: n.Store, Reader: n.Reader, Writer: w, Shares: n.Budget.Shares, Dir: n.Dir,
		Record: w.record, RecordState: w.record, Notify: r.receive, Log: r.c.logger(h.Addr), Metrics: r.metrics[n],
		Query: func(ctx context.Context, _, text string, at time.Time) (promql.Vector, []string, error) {
			return r.query(ctx, p, n, text, at)
		},
	}
	for _, adapt := range r.adapt {
		adapt(h, &cfg)
	}
	r.onNode[n] = ruler.New(cfg)
	p.Go(func() { r.onNode[n].Run(context.Background()) })
}

// ledgerWriter enters a ruler's rows in the ledger, so that the promises about rows are checked for them too.
type ledgerWriter struct {
	*Rulers
	n *node.Node
}

func (w ledgerWriter) Write(ctx context.Context, batch *rows.Batch) error {
	if batch.Len() == 0 || rows.IsAnnex(batch.Series[0].Tenant()) {
		w.AnnexWrites++
	}
	sent := make([]*Row, batch.Len())
	for i, s := range batch.Series {
		sent[i] = w.c.ledger.enter(s.Series(), sampleAt(&batch.Samples, i))
		sent[i].struck |= w.c.harm.unreliable
	}
	if err := w.n.Router.Write(ctx, batch); err != nil {
		return err
	}
	for _, r := range sent {
		r.saved = min(r.saved, w.c.World.Elapsed())
	}
	return nil
}

func (w ledgerWriter) record(ctx context.Context, tenant string, samples promql.Vector) error {
	if err := w.Write(ctx, w.batchOf(tenant, samples)); err != nil {
		return &ruler.RefusedError{Err: err}
	}
	return nil
}

func (w ledgerWriter) batchOf(tenant string, samples promql.Vector) *rows.Batch {
	batch := rows.NewBatch(len(samples))
	for _, s := range samples {
		batch.Add(w.n.Table.Intern(tenant, rows.EncodeLabels(s.Metric)), s.T, math.Float64bits(s.F), "")
	}
	return batch
}

// Send saves samples through a node as one of the tenant's senders does, which waits for 10 s at most.
func (r *Rulers) Send(via *Host, samples promql.Vector) error {
	return r.Do(via, func(ctx context.Context, own *ruler.Ruler) error {
		ctx, cancel := own.Runtime.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		w := ledgerWriter{r, via.Node}
		return own.Watching(w).Write(ctx, w.batchOf(Ruled, samples))
	})
}

// Flip turns the signal on, or off again.
func (r *Rulers) Flip() { r.flips = append(r.flips, r.c.World.Now()) }

func (r *Rulers) isOn(at time.Time) bool {
	passed, _ := slices.BinarySearchFunc(r.flips, at, time.Time.Compare)
	return passed%2 == 1
}

func (r *Rulers) query(ctx context.Context, rt sched.Runtime, n *node.Node, text string, at time.Time) (promql.Vector, []string, error) {
	r.Running++
	defer func() { r.Running-- }()
	if r.halted || slices.Contains(r.Refused, text) || (r.Slow > 0 && !sched.Sleep(ctx, rt, r.Slow)) {
		return nil, nil, &ruler.RefusedError{Err: errors.New("the story refuses it, or it was cancelled")}
	}
	kind, group, _ := strings.Cut(text, ":")
	if metric, found := strings.CutPrefix(strings.TrimSuffix(text, "[1m])"), "count_over_time("); found {
		return r.count(ctx, n, metric, at)
	}
	req := query.Request{Tenant: Ruled, MinTime: at.UnixMilli(), MaxTime: at.UnixMilli(), Matchers: metricNamed(kind)}
	answer, err := n.Reader.Select(ctx, req)
	if err != nil {
		return nil, nil, &ruler.RefusedError{Err: err}
	}
	if kind == "on" {
		r.Evaluations = append(r.Evaluations, Evaluation{group, at, n.View.Self()})
		if !r.isOn(at) {
			return nil, answer.Gaps.Strings(), nil
		}
	}
	return promql.Vector{{T: at.UnixMilli(), F: 1}}, answer.Gaps.Strings(), nil
}

// count is count_over_time(metric[1m]).
func (r *Rulers) count(ctx context.Context, n *node.Node, metric string, at time.Time) (samples promql.Vector, _ []string, _ error) {
	req := query.Request{Tenant: Ruled, MinTime: at.Add(-time.Minute).UnixMilli() + 1, MaxTime: at.UnixMilli(), Matchers: metricNamed(metric)}
	answer, err := n.Reader.Select(ctx, req)
	if err != nil {
		return nil, nil, &ruler.RefusedError{Err: err}
	}
	for _, s := range answer.Series {
		samples = append(samples, promql.Sample{T: at.UnixMilli(), F: float64(len(s.Times))})
	}
	return samples, nil, nil
}

func metricNamed(name string) []*labels.Matcher {
	return []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, rows.MetricName, name)}
}

// receive is Alertmanager. An alert must begin and end at times when its signal says so.
func (r *Rulers) receive(_, _ string, alerts []*rules.Alert) {
	now := r.c.World.Now()
	for _, a := range alerts {
		group := a.Labels.Get(labels.AlertName)
		r.c.World.Tracef("Alertmanager hears of %s: %v since %v", group, a.State, a.ActiveAt)
		switch {
		case !r.isOn(a.ActiveAt) || a.FiredAt.Sub(a.ActiveAt) < RuleFor:
			r.c.Failf("the alert of %s fires from %v, and its signal was not on from %v", group, a.FiredAt, a.ActiveAt)
		case a.State == rules.StateInactive && r.isOn(a.ResolvedAt):
			r.c.Failf("the alert of %s has resolved at %v, when its signal was on", group, a.ResolvedAt)
		case r.Alerts[group] == nil:
			r.Alerts[group] = new(Alert)
		}
		known := r.Alerts[group]
		if a.State != rules.StateFiring {
			known.Until = a.ResolvedAt
			continue
		}
		if known.Until.Before(now) {
			known.Heard, known.Starts = now, known.Starts+1
		}
		known.ActiveAt, known.Until = a.ActiveAt, cmp.Or(a.ValidUntil, now.Add(resolveTimeout))
	}
}

// Firing reports whether Alertmanager has a group's alert as firing.
func (r *Rulers) Firing(group string) bool {
	return r.Alerts[group] != nil && r.Alerts[group].Until.After(r.c.World.Now())
}

// Held adds up how many groups each node evaluates or holds.
func (r *Rulers) Held() (groups int) {
	for _, h := range r.c.Hosts {
		families, _ := r.metrics[h.Node].Gather() // the ruler's metrics cannot fail
		for _, f := range families {
			if f.GetName() == "stemma_ruler_groups" {
				groups += int(f.GetMetric()[0].GetGauge().GetValue())
			}
		}
	}
	return groups
}

// Counted adds up one of the rulers' counters, over all starts of all nodes.
func (r *Rulers) Counted(name string) (sum float64) {
	for _, registry := range r.metrics {
		families, _ := registry.Gather() // the ruler's metrics cannot fail
		for _, f := range families {
			if f.GetName() == "stemma_ruler_"+name+"_total" {
				sum += f.GetMetric()[0].GetCounter().GetValue()
			}
		}
	}
	return sum
}

// Do calls a node's ruler.
func (r *Rulers) Do(via *Host, f func(context.Context, *ruler.Ruler) error) error {
	return via.Do(func(ctx context.Context, n *node.Node) error {
		if r.onNode[n] == nil {
			r.attach(via, n)
		}
		return f(ctx, r.onNode[n])
	})
}

func (r *Rulers) change(via *Host, group string, revision int, f func(context.Context, *ruler.Ruler) error) error {
	change := &groupChange{revision, never}
	r.changes[group] = append(r.changes[group], change)
	err := r.Do(via, f)
	if r.c.World.Tracef("changed %s to revision %d via %s: %v", group, revision, via, err); err == nil {
		change.ended = r.c.World.Elapsed()
	}
	return err
}

// Load loads a new revision of a group. A group's changes must not overlap.
func (r *Rulers) Load(via *Host, group string) error {
	return r.LoadRevision(via, group, len(r.changes[group])+1)
}

// LoadRevision loads a group as it is at some revision. Its first is 1.
func (r *Rulers) LoadRevision(via *Host, group string, revision int) error {
	name := rulefile.Text(group)
	g := rulefile.Group{Name: name, Interval: model.Duration(r.Interval), QueryOffset: new(model.Duration(r.Offset)), Limit: 100 + revision, Rules: []rulefile.Rule{
		{Record: "copy:" + name, Expr: "signal:" + name},
		{Alert: name, Expr: "on:" + name, For: model.Duration(RuleFor)},
	}}
	return r.change(via, group, revision, func(ctx context.Context, own *ruler.Ruler) error {
		return own.Put(ctx, Ruled, ruleNamespace, []rulefile.Group{g}, 1000)
	})
}

// LoadRules loads a group whose changes are not checked.
func (r *Rulers) LoadRules(via *Host, group string, list ...rulefile.Rule) error {
	g := rulefile.Group{Name: rulefile.Text(group), Interval: model.Duration(RuleInterval), Rules: list}
	return r.Do(via, func(ctx context.Context, own *ruler.Ruler) error {
		return own.Put(ctx, Ruled, ruleNamespace, []rulefile.Group{g}, 1000)
	})
}

// Delete deletes a group.
func (r *Rulers) Delete(via *Host, group string) error {
	return r.change(via, group, 0, func(ctx context.Context, own *ruler.Ruler) error {
		if err := own.Delete(ctx, groups.ID{Tenant: Ruled, Namespace: ruleNamespace, Name: group}); !errors.Is(err, groups.ErrNotFound) {
			return err
		}
		return nil
	})
}

// ForgetChanges tells the check that the tenant has been purged, with all its groups.
func (r *Rulers) ForgetChanges() {
	clear(r.changes)
	r.c.ledger.fateOf(rows.AnnexOf(Ruled)).purgeable = math.MaxInt64
}

// Groups lists the groups through a node. Unless that has warnings, each must be as its last confirmed change or an unconfirmed one left it.
func (r *Rulers) Groups(via *Host) (names []string, err error) {
	err = r.Do(via, func(ctx context.Context, own *ruler.Ruler) error {
		asked := r.c.World.Elapsed()
		groups, warnings, err := own.Groups(ctx, groups.ID{Tenant: Ruled})
		if err != nil {
			return err
		}
		revisions := map[string]int{}
		for _, g := range groups {
			names, revisions[g.ID.Name] = append(names, g.ID.Name), g.Limit-100
		}
		if r.seen = revisions; len(warnings) > 0 {
			return fmt.Errorf("%w: %q", errPartial, warnings)
		}
		for _, name := range slices.Concat(names, slices.Sorted(maps.Keys(r.changes))) {
			if !mayBeAt(r.changes[name], revisions[name], asked) {
				r.c.Failf("%s has the group %s at revision %d, which a confirmed change has ended or nobody has loaded", via, name, revisions[name])
			}
		}
		return nil
	})
	return names, err
}

// mayBeAt reports whether a reading may find a revision. A change that failed may take effect until a later one is confirmed.
func mayBeAt(changes []*groupChange, revision int, asked time.Duration) bool {
	superseded := false
	for _, c := range slices.Backward(changes) {
		if c.revision == revision && !superseded {
			return true
		}
		superseded = superseded || c.ended < asked
	}
	return revision == 0 && !superseded
}

// Recorded returns the times of a group's recorded rows, and of its stale markers. A time that has two is listed twice.
func (r *Rulers) Recorded(via *Host, group string) (times, markers []time.Time) {
	err := via.Do(func(ctx context.Context, n *node.Node) error {
		answer, err := n.Reader.Select(ctx, query.Request{Tenant: Ruled, MaxTime: math.MaxInt64, Matchers: metricNamed("copy:" + group)})
		for _, s := range answer.Series {
			for i, t := range s.Times {
				if s.Values[i] == value.StaleNaN {
					markers = append(markers, time.UnixMilli(t))
				} else {
					times = append(times, time.UnixMilli(t))
				}
			}
		}
		return err
	})
	if err != nil {
		r.c.Failf("reading what %s has recorded: %w", group, err)
	}
	return times, markers
}

// QueryAsRules makes selections that share their polls, as the rules of a group do, and checks each answer against the ledger.
func (c *Cluster) QueryAsRules(via *Host, requests ...query.Request) error {
	return via.Do(func(ctx context.Context, n *node.Node) error {
		asked, ctx := c.World.Elapsed(), query.AsOfNow(ctx)
		for _, req := range requests {
			answer, err := n.Reader.Select(ctx, req)
			if err != nil {
				return err
			}
			if err := c.ledger.checkAnswer(req, asked, c.horizon(), answer); err != nil {
				c.Failf("query %+v via %s, which shares a poll since %.6f: %w", req, via, asked.Seconds(), err)
			}
		}
		return nil
	})
}

// queryLatest has each node ask about the latest rows that clients have sent.
func (c *Cluster) queryLatest() {
	var requests []query.Request
	for _, r := range c.ledger.rows[max(len(c.ledger.rows)-4, 0):] {
		if rows.OwnerOf(r.series.Tenant) != Ruled {
			requests = append(requests, c.randomQuery(r))
		}
	}
	for _, h := range slices.Clone(c.Hosts) {
		_ = c.QueryAsRules(h, requests...) // a refusal breaks no promise
	}
}

// CheckCalm waits for some intervals, in which each group must be evaluated for each slot, by one node, and no other group at all.
func (r *Rulers) CheckCalm(groups []string) {
	const intervals = 4
	r.Evaluations = nil
	r.c.Sleep(intervals*RuleInterval + time.Second)
	slots := map[string][]time.Time{}
	for _, e := range r.Evaluations {
		if !slices.Contains(groups, e.Group) || slices.ContainsFunc(slots[e.Group], e.Slot.Equal) {
			r.c.Failf("%s has evaluated %s for %v, which is deleted or has been evaluated", e.Node, e.Group, e.Slot)
		}
		slots[e.Group] = append(slots[e.Group], e.Slot)
	}
	for _, group := range groups {
		if len(slots[group]) < intervals {
			r.c.Failf("in %d intervals, %s was evaluated only for %v", intervals, group, slots[group])
		}
	}
}

// ExploreRules is Explore with a tenant that changes its rule groups through the storm. Afterwards they must run as they are stored.
func ExploreRules(seed uint64, opts Options) (Stats, error) {
	settings := randomSettings(rand.New(rand.NewPCG(seed, 0))) //nolint:gosec // a run must be repeatable
	return Play(seed, settings, opts, func(c *Cluster) {
		r := c.StartRulers()
		ctx, cancel := context.WithCancel(context.Background())
		awaitTenant := c.Go(func() {
			for c.rest(ctx, 2*time.Second) {
				via, group := c.anyServing(), fmt.Sprint("g", c.rand.IntN(4))
				if via == nil {
					continue
				}
				switch c.rand.IntN(8) { // each checks what it may, and any may fail
				case 0:
					r.Flip()
				case 1:
					_ = r.Delete(via, group)
				case 2, 3:
					_ = r.Load(via, group)
				case 4:
					groups, _ := r.Groups(via)
					if slices.Contains(groups, group) {
						_ = r.LoadRevision(via, group, r.seen[group])
					}
				default:
					_, _ = r.Groups(via)
				}
			}
		})
		awaitReader := c.Go(func() {
			for c.rest(ctx, time.Second) {
				c.writeOnce(ctx)
				c.queryLatest()
			}
		})
		c.Sleep(15 * time.Second)
		newStorm(c, c.anyMachine()).rage()
		cancel()
		awaitReader()
		awaitTenant()
		r.halted = true // or the disks would go on filling, and small shelves would never come to rest
		c.Settle()
		r.halted = false
		groups, err := r.Groups(c.anyServing())
		if err != nil && !errors.Is(err, errPartial) {
			c.Failf("the groups cannot be read: %w", err)
		}
		c.Await("every node knows the time", func() bool {
			return !slices.ContainsFunc(c.Hosts, func(h *Host) bool {
				now, doubt := h.Now()
				return doubt != nil || now.Sub(c.World.Now()).Abs() > time.Second
			})
		})
		c.Sleep(90 * time.Second)
		r.CheckCalm(groups)
	})
}
