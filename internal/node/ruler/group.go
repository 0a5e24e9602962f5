package ruler

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/lease"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// wakeEvery is what the start of an evaluation is rounded up to, so that the writes of many groups share a commit.
	wakeEvery = 100 * time.Millisecond
	// finishWithin is how long an evaluation may go on once its group has moved. The next evaluator waits for it.
	finishWithin = 10 * time.Second
)

// group is one that this node evaluates or holds. One task runs it.
type group struct {
	groups.ID
	r   *Ruler
	key extent.Key
	// life lasts while the group is this node's, and outer while the ruler runs.
	life, outer context.Context //nolint:containedctx // they are the task's
	stop        context.CancelFunc
	// listed is its version by the shard's heads, and changed is notified when that changes.
	listed  atomic.Uint64
	changed sched.Signal
	// deleted says why it was stopped.
	deleted atomic.Bool
	// interruption, if set, stops the present evaluation.
	interruption atomic.Pointer[func()]
	// ran says that the task has evaluated it.
	ran   atomic.Bool
	lease *lease.Lease

	// confirmed is the version that the last whole reading of the group found. That may miss a listed one that is not yet saved.
	confirmed groups.Version
	// recalled says that its state is from a whole reading, and has been kept up since.
	recalled bool
	// recalledAt is the uptime of the last attempt at that, and hasState says that it has any, if only from a short reading.
	recalledAt time.Duration
	hasState   bool
	// done is the latest slot that is evaluated or missed. A slot is an instant at which the group is due, in Unix milliseconds.
	done int64
	// evaluated is the last that this task has evaluated, or 0.
	evaluated int64
	// finished is the last of those that was not interrupted.
	finished int64
	// written is the time up to which a version with a shorter query_offset has dated rows. Its recordings are not saved for those times again.
	written int64
	// inherited is the slot that was due when it took the group over.
	inherited int64
	// excused is that slot, if it is not missed by ending before this task comes to it: it is settled already, or the group is new.
	excused int64
	// wait is that of all its rules after an outage, and sourcesWait the end of the last that has held a recording which they read.
	wait        lease.Wait
	sourcesWait int64
	replay      replay
	// outage is the last of its tenant that its wait has allowed for.
	outage outage
	// ranAt is the last slot with a sign of it, by a recall that its wait has yet to allow for.
	ranAt *int64
	// ended has the series of rules that are gone, which have yet to be marked stale.
	ended   []seriesSet
	orphans []*orphans
	// heldBytes is what it is charged for.
	heldBytes int64

	// mu guards the following, and the state of the rules. Only the task changes them.
	mu sync.Mutex
	// stored has no Group until it has been read.
	stored groups.Stored
	rules  []*rule
	// known says that its state has been recalled whole, at some time.
	known bool
	// trouble is why it cannot be evaluated, and warnings are those of reading it.
	trouble  error
	warnings []string
	// reportedWait is its waitEnd.
	reportedWait int64
	// began and took are of its last evaluation.
	began time.Time
	took  time.Duration
}

func newGroup(ctx context.Context, r *Ruler, h groups.Head) *group {
	g := &group{ID: h.ID, r: r, key: h.Key, lease: r.leases.On(h.Key), outer: ctx, changed: sched.NewSignal()}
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

func scheduleOf(key extent.Key, g *rulefile.Group) schedule {
	interval := g.Every().Milliseconds()
	return schedule{interval, int64(key.Lo % uint64(interval)), g.Offset().Milliseconds()}
}

func (g *group) schedule() schedule { return scheduleOf(g.key, g.stored.Group) }

// dates reports whether a time is that of a slot's rows.
func (s schedule) dates(at int64) bool { return s.slotAt(at+s.offset) == at+s.offset }

// slotAt returns the last slot at or before a time.
func (s schedule) slotAt(t int64) int64 { return t - ((t-s.phase)%s.interval+s.interval)%s.interval }

func (g *group) slotAt(t int64) int64 { return g.schedule().slotAt(t) }

// rowTime returns the time of a slot's queries and rows.
func (g *group) rowTime(slot int64) int64 { return slot - g.stored.Offset().Milliseconds() }

// noteOffset notes that a version with some query_offset has run until a time, with some of the present rules.
func (g *group) noteOffset(until, offset int64, with []*rule) {
	if offset < g.stored.Offset().Milliseconds() {
		g.written = max(g.written, until-offset)
		for _, r := range with {
			if r.recording != nil {
				r.written = max(r.written, until-offset)
			}
		}
	}
}

// interrupt stops the present evaluation, if there is one.
func (g *group) interrupt() {
	if stop := g.interruption.Load(); stop != nil {
		(*stop)()
	}
}

func (g *group) run() {
	defer g.forget()
	defer g.lease.Release()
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
	if g.deleted.Load() {
		g.endShortfalls(nil)
	}
}

// step does what is due, and returns how long there is nothing more to do.
func (g *group) step(ctx context.Context) time.Duration {
	// An evaluation is finished even if the group moves, since its next evaluator may come too late for the slot.
	evaluating, stopEvaluating := context.WithCancel(g.outer)
	defer stopEvaluating()
	unchanged, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	g.interruption.Store(new(func() { stopWaiting(); stopEvaluating() }))

	chosen := g.r.isEvaluator(g.key, g.r.wallTime().UnixMilli())
	if !chosen {
		g.lease.Release()
	}
	leased := chosen && g.lease.Await(ctx, tick)
	// A node that is outvoted follows the rows, since it may be the only one that a report reaches.
	if g.lease.Overtaken.Swap(false) || (g.recalled && g.lease.IsOutvoted() && g.r.rt.Uptime()-g.recalledAt > max(g.stored.Every(), silenceLimit)) {
		g.recalled = false
	}
	err := g.prepare(ctx)
	now, doubt := g.r.View.Clock.Now()
	if g.setTrouble(cmp.Or(err, doubt)); !g.recalled || doubt != nil {
		return sched.Jitter(g.r.rt, retryEvery)
	}
	switch {
	case !chosen:
		return min(tick, g.stored.Every()/2)
	case !leased:
		return 0
	}
	defer g.noteProgress()
	g.heedOutages(now.UnixMilli())
	g.watchSenders(unchanged, now.UnixMilli())
	g.evaluateDue(unchanged, evaluating)
	g.noteProgress()
	g.endOrphans(unchanged, g.untilNext())
	if err != nil || g.confirmed != groups.Version(g.listed.Load()) {
		return min(g.untilNext(), retryEvery)
	}
	return g.untilNext()
}

// untilNext returns how long it is until the next slot, retry or look.
func (g *group) untilNext() time.Duration {
	now := g.r.wallTime()
	next := g.done + g.interval()
	next = min(next, cmp.Or(g.nextRetry(), next), cmp.Or(g.nextLook(now.UnixMilli()), next))
	return max(min(time.UnixMilli(next).Add(wakeEvery).Truncate(wakeEvery).Sub(now), rereadEvery), 0)
}

// evaluateDue evaluates the slot that is due, or those of its rules that are to be tried again.
// That slot goes with the group, so it is evaluated however often the group has moved since.
func (g *group) evaluateDue(ctx, evaluating context.Context) {
	now := g.r.wallTime().UnixMilli()
	slot := g.slotAt(now)
	if g.done > slot+max(g.interval(), time.Minute.Milliseconds()) { // the time has been set back
		g.skipTo(slot)
		g.done, g.written, g.sourcesWait = slot, 0, 0
		g.extendWait(now, lease.Wait{})
	}
	if slot > g.done {
		g.skipTo(slot - g.interval())
	} else if retry := g.nextRetry(); retry == 0 || retry > now {
		return
	}
	place, err := g.r.evaluating.Take(ctx, g.Tenant)
	if err != nil {
		return // the group has changed or moved, with this slot
	}
	defer place.Leave()
	if ctx.Err() == nil && g.lease.IsHeld() {
		g.evaluate(evaluating, max(slot, g.done))
	}
}

func (g *group) setTrouble(err error) { g.locked(func() { g.trouble = err }) }

// prepare reads the group if it has changed, and its state if that is not known. After an error it goes on as it was.
func (g *group) prepare(ctx context.Context) error {
	listed := groups.Version(g.listed.Load())
	if g.confirmed == listed && g.recalled {
		return nil
	}
	return g.inLoadingPlace(ctx, func(ctx context.Context) error { return g.read(query.ByKnownPolicies(ctx), listed) })
}

func (g *group) inLoadingPlace(ctx context.Context, f func(context.Context) error) error {
	place, err := g.r.loading.Take(ctx, g.Tenant)
	if err != nil {
		return err
	}
	defer place.Leave()
	ctx, cancel := g.r.rt.WithTimeout(ctx, readTimeout)
	defer cancel()
	return f(ctx)
}

func (g *group) read(ctx context.Context, listed groups.Version) (err error) {
	if g.confirmed != listed {
		if err = g.load(ctx); err == nil {
			g.confirmed = g.stored.Version
		}
	}
	if g.stored.Group == nil || g.recalled {
		return err
	}
	unsure := g.recall(ctx)
	g.recalled, g.recalledAt = unsure == nil && g.confirmed != 0, g.r.rt.Uptime()
	g.locked(func() { g.known = g.known || g.recalled })
	return cmp.Or(err, unsure)
}

var errGone = errors.New("the group is deleted, or its rules are lost")

// load reads the group. A reading that may be short replaces no other, and serves only to keep the alerts firing.
func (g *group) load(ctx context.Context) error {
	var doubts groups.Doubts
	heads, err := g.r.HeadsOf(ctx, g.ID, &doubts)
	if err != nil {
		return err
	}
	found, err := g.r.ReadGroups(ctx, heads, &doubts)
	switch {
	case err != nil || (doubts.Refusal != nil && (len(found) == 0 || g.stored.Group != nil)):
		return cmp.Or(err, doubts.Refusal)
	case len(found) == 0:
		g.endShortfalls(nil)
		g.forget()
		g.locked(func() { g.stored, g.rules, g.warnings = groups.Stored{}, nil, doubts.Warnings })
		return errGone
	case found[0].Version != g.stored.Version:
		if err := g.adopt(ctx, found[0]); err != nil {
			return err
		}
	}
	g.locked(func() { g.warnings = doubts.Warnings })
	return doubts.Refusal
}

// adopt changes the group's rules. As in Prometheus, one keeps its state if its name and labels stay the same.
func (g *group) adopt(ctx context.Context, stored groups.Stored) error {
	rules, err := compile(stored.Group)
	if err != nil {
		return err
	}
	g.nameNotes(rules)
	g.match(ctx, func(m matching) { m.link(rules) })
	if err := cmp.Or(ctx.Err(), g.r.memory.change(g.Tenant, &g.heldBytes, compiledBytes(stored.Group))); err != nil {
		return err
	}
	g.emptyNotes(rules)
	g.endShortfalls(rules)
	changed, was := min(g.r.wallTime().UnixMilli(), stored.Version.Time()), g.stored
	running := g.done != 0
	if running {
		g.skipTo(g.slotAt(changed))
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	old := map[string][]int{}
	for j, r := range g.rules {
		old[r.identity] = append(old[r.identity], j)
	}
	var staying []*rule
	for _, r := range rules {
		if same := old[r.identity]; len(same) > 0 {
			r.inherit(g.rules[same[0]])
			old[r.identity], staying = same[1:], append(staying, r)
		}
	}
	for _, r := range g.rules {
		if len(r.series) > 0 {
			g.ended = append(g.ended, r.series)
		}
		g.r.memory.release(g.Tenant, &r.heldBytes)
	}
	g.stored, g.rules = stored, rules
	if g.replay = (replay{}); running {
		g.noteOffset(g.done, was.Offset().Milliseconds(), staying)
		g.done = g.slotAt(max(g.done, changed))
	}
	return nil
}

// forget releases the group's memory, and leaves it with no state.
func (g *group) forget() {
	for _, r := range g.rules {
		g.r.memory.release(g.Tenant, &r.heldBytes)
	}
	g.r.memory.release(g.Tenant, &g.heldBytes)
	g.recalled, g.hasState, g.evaluated, g.done = false, false, 0, 0
}
