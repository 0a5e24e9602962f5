package ruler

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// wakeEvery is what the start of an evaluation is rounded up to, so that the writes of many groups share a commit.
	wakeEvery = 100 * time.Millisecond
	// lookback is how long queries see a series that has not been marked stale.
	lookback = 5 * time.Minute
)

// group is one that this node evaluates or holds. One task runs it.
type group struct {
	ID
	r   *Ruler
	key extent.Key
	// life lasts while the group is this node's, and outer while the ruler runs.
	life, outer context.Context //nolint:containedctx // they are the task's
	stop        context.CancelFunc
	// listed is its version by the shard's heads, and changed is notified when that changes.
	listed  atomic.Uint64
	changed sched.Signal
	// overtaken says that another node may have evaluated it since its state was recalled.
	overtaken atomic.Bool
	// deleted says why it was stopped.
	deleted atomic.Bool

	// confirmed is the version that the last whole reading of the group found. That may miss a listed one that is not yet saved.
	confirmed version
	// recalled says that its state is from a whole reading, and has been kept up since.
	recalled bool
	// stoodBy says that the node has not always been its evaluator since then.
	stoodBy bool
	// done is the latest slot that is evaluated or owed. A slot is an instant at which the group is due, in Unix milliseconds.
	done  int64
	debts []debt
	// ended has the series of rules that are gone, which have yet to be marked stale.
	ended []seriesSet
	// heldBytes is what it is charged for.
	heldBytes int64

	// mu guards the following, and the state of the rules. Only the task changes them.
	mu sync.Mutex
	// stored has no Group until it has been read.
	stored Stored
	rules  []*rule
	// known says that its state has been recalled whole, at some time.
	known bool
	// trouble is why it cannot be evaluated, and warnings are those of reading it.
	trouble  error
	warnings []string
	// began and took are of its last evaluation.
	began time.Time
	took  time.Duration
}

func newGroup(ctx context.Context, r *Ruler, h head) *group {
	g := &group{ID: h.ID, r: r, key: h.key, outer: ctx, changed: sched.NewSignal()}
	g.life, g.stop = context.WithCancel(ctx)
	return g
}

func (g *group) locked(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f()
}

func (g *group) interval() int64 { return g.stored.Every().Milliseconds() }

// schedule says when a group is due, and how far its rows lie behind that, in milliseconds.
// It depends only on the group's name and text, so all nodes have the same.
type schedule struct{ interval, phase, offset int64 }

func (g *group) scheduleOf(s Stored) schedule {
	interval := s.Every().Milliseconds()
	return schedule{interval, int64(g.key.Lo % uint64(interval)), s.Offset().Milliseconds()}
}

// slotAt returns the last slot at or before a time.
func (s schedule) slotAt(t int64) int64 { return t - ((t-s.phase)%s.interval+s.interval)%s.interval }

func (g *group) slotAt(t int64) int64 { return g.scheduleOf(g.stored).slotAt(t) }

// rowTime returns the time of a slot's queries and rows.
func (g *group) rowTime(slot int64) int64 { return slot - g.stored.Offset().Milliseconds() }

func (g *group) run() {
	defer g.end()
	for g.life.Err() == nil {
		wait := retryEvery
		// A bug in one tenant's evaluation must not take the node down, and then each that takes over.
		if err := sched.Catch(sched.Catching(g.r.rt), func() error { wait = g.step(g.life); return nil }); err != nil {
			g.r.Log.Error("a rule group met a bug", "tenant", g.Tenant, "namespace", g.Namespace, "group", g.Name, "error", err)
			g.setTrouble(err)
			wait = rereadEvery
		}
		g.r.rt.Wait(g.life, g.changed, wait)
	}
}

// step does what is due, and returns how long there is nothing more to do.
func (g *group) step(ctx context.Context) time.Duration {
	if g.overtaken.Swap(false) {
		g.recalled = false
	}
	err := g.prepare(ctx)
	now, doubt := g.r.View.Clock.Now()
	if g.setTrouble(cmp.Or(err, doubt)); !g.recalled || doubt != nil {
		return sched.Jitter(g.r.rt, retryEvery)
	}
	slot := g.slotAt(now.UnixMilli())
	if g.done > slot+max(g.interval(), time.Minute.Milliseconds()) { // the time has been set back
		g.done = slot
	}
	if slot > g.done {
		g.skipTo(slot - g.interval())
		g.done = slot - g.interval()
	}
	// The slot that is due goes with the group, so it is evaluated however often the group has moved since.
	// A node that is about to lose the group leaves it too, or the next would recall the state before this slot's rows are saved.
	soon := min(tick, g.stored.Every()/2)
	if !g.r.isEvaluator(g.key, now.UnixMilli()) || !g.r.isEvaluator(g.key, now.Add(soon).UnixMilli()) {
		g.stoodBy = true
		return soon
	}
	if g.stoodBy { // a member whose offer began a moment sooner may have evaluated it
		g.stoodBy, g.recalled = false, false
		return 0
	}
	if slot > g.done {
		g.evaluateInTurn(ctx, slot)
		g.done = slot
	}
	untilNext := func() time.Duration {
		now, _ := g.r.View.Clock.Now()
		return min(time.UnixMilli(g.done+g.interval()).Add(wakeEvery).Truncate(wakeEvery).Sub(now), rereadEvery)
	}
	g.makeUp(ctx, untilNext())
	if err != nil || g.confirmed != version(g.listed.Load()) {
		return max(min(untilNext(), retryEvery), 0)
	}
	return max(untilNext(), 0)
}

func (g *group) evaluateInTurn(ctx context.Context, slot int64) {
	place, err := g.r.evaluating.Take(ctx, g.Tenant)
	if err != nil {
		return // the group has moved, with this slot
	}
	defer place.Leave()
	g.makeUpFirst(ctx, slot)
	g.evaluate(g.outer, slot) // it is finished even if the group moves, since its next evaluator may come too late for this slot
}

func (g *group) setTrouble(err error) { g.locked(func() { g.trouble = err }) }

// prepare reads the group if it has changed, and its state if that is not known. After an error it goes on as it was.
func (g *group) prepare(ctx context.Context) error {
	listed := version(g.listed.Load())
	if g.confirmed == listed && g.recalled {
		return nil
	}
	place, err := g.r.loading.Take(ctx, g.Tenant)
	if err != nil {
		return err
	}
	defer place.Leave()
	ctx, cancel := g.r.rt.WithTimeout(ctx, readTimeout)
	defer cancel()
	if g.confirmed != listed {
		if err = g.load(ctx); err == nil {
			g.confirmed = g.stored.version
		}
	}
	if g.stored.Group == nil || g.recalled {
		return err
	}
	unsure := g.recall(ctx)
	g.recalled = unsure == nil && g.confirmed != 0
	g.locked(func() { g.known = g.known || g.recalled })
	return cmp.Or(err, unsure)
}

var errGone = errors.New("the group is deleted, or its rules are lost")

// load reads the group. A reading that may be short replaces no other, and serves only to keep the alerts firing.
func (g *group) load(ctx context.Context) error {
	var doubts Doubts
	heads, err := g.r.headsOf(ctx, g.ID, &doubts)
	if err != nil {
		return err
	}
	found, err := g.r.readGroups(ctx, heads, &doubts)
	switch {
	case err != nil || (doubts.Refusal != nil && (len(found) == 0 || g.stored.Group != nil)):
		return cmp.Or(err, doubts.Refusal)
	case len(found) == 0:
		g.locked(func() { g.stored, g.rules, g.warnings = Stored{}, nil, doubts.Warnings })
		g.recalled = false
		return errGone
	case found[0].version != g.stored.version:
		if err := g.adopt(found[0]); err != nil {
			return err
		}
	}
	g.locked(func() { g.warnings = doubts.Warnings })
	return doubts.Refusal
}

// adopt changes the group's rules. As in Prometheus, one keeps its state if its name and labels stay the same.
func (g *group) adopt(stored Stored) error {
	rules, err := compile(stored.Group)
	if err != nil {
		return err
	}
	if err := g.r.memory.change(g.Tenant, &g.heldBytes, compiledBytes(stored.Group)); err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	old := map[string][]*rule{}
	for _, r := range g.rules {
		old[r.identity] = append(old[r.identity], r)
	}
	for _, r := range rules {
		if same := old[r.identity]; len(same) > 0 {
			r.inherit(same[0])
			old[r.identity] = same[1:]
		}
	}
	for _, r := range g.rules {
		if len(r.series) > 0 {
			g.ended = append(g.ended, r.series)
		}
		g.r.memory.release(g.Tenant, &r.heldBytes)
	}
	// Earlier slots were the old rules'.
	g.stored, g.rules = stored, rules
	g.forgetDebts()
	if now, _ := g.r.View.Clock.Now(); g.recalled {
		g.done = g.slotAt(max(g.done, min(now.UnixMilli(), stored.version.time())))
	}
	return nil
}

// end releases what the group holds, once the series of a deleted one are marked stale. Its alerts run out in Alertmanager, as those of Prometheus do.
func (g *group) end() {
	g.r.metrics.owed.Sub(float64(len(g.debts)))
	if g.deleted.Load() {
		_ = g.markEnded(g.outer) // without markers, the series end with the lookback
	}
	for _, r := range g.rules {
		g.r.memory.release(g.Tenant, &r.heldBytes)
	}
	g.r.memory.release(g.Tenant, &g.heldBytes)
}

// markEnded marks the group's series stale. As Prometheus does, it first waits two intervals, and spares those that another group has gone on with.
func (g *group) markEnded(ctx context.Context) error {
	series, continued := seriesSet{}, seriesSet{}
	for _, r := range g.rules {
		maps.Copy(series, r.series)
	}
	now, doubt := g.r.View.Clock.Now()
	if len(series) == 0 || doubt != nil {
		return doubt
	}
	at, wait := g.rowTime(now.UnixMilli()), min(2*g.stored.Every(), lookback)
	if !sched.Sleep(ctx, g.r.rt, wait) {
		return ctx.Err()
	}
	recorded, _ := g.names()
	metrics := named(append(recorded, alertsMetric, alertsSinceMetric)...)
	req := query.Request{Tenant: g.Tenant, Matchers: []*labels.Matcher{metrics}, MinTime: at, MaxTime: now.Add(wait).UnixMilli()}
	_, err := g.r.Reader.Stream(ctx, req, func(s query.Series) error {
		if own, found := series[string(rows.DecodeLabels(s.Labels).Bytes(nil))]; found {
			continued.add(own)
		}
		return nil
	})
	if markers := series.mark(nil, continued, at); err == nil && len(markers) > 0 {
		return g.r.Record(ctx, g.Tenant, markers)
	}
	return err
}
