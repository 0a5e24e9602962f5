package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// Failed work is tried again at pauses that double from firstRetry. Work that
	// proof or a want waits for stops doubling at urgentRetry.
	firstRetry  = 10 * time.Millisecond
	urgentRetry = time.Second
	// retryPerFailing is the least pause for each other partner of the same zone that is failing too.
	retryPerFailing = 250 * time.Millisecond
	// idleIntervals, times the sync interval, is how often two partners that agree, and commit nothing, survey each other.
	// It is within liveFor. In a congested fleet, all partners may do so that seldom.
	idleIntervals = 3
)

// partner is another holder of this node's shards. Repairer.mu guards the fields that change.
type partner struct {
	// abandon ends the survey that is under way, if any is.
	abandon context.CancelFunc
	id      quorum.NodeID
	life    context.Context //nolint:containedctx // ends when the two share no shard
	part    context.CancelFunc
	// wake asks for a survey now, and silence for a cut.
	wake, silence sched.Signal

	shared []*quorum.Record
	// holdings is its last answer for each shard. It outlasts the partner's absence.
	holdings map[extent.Range]*holding
	contact  contact
	followUp followUp
	// untold is what the next survey will tell it.
	untold news
	// cut is what this node held when the partner last began to miss writes.
	cut []store.Cell
	// commits is this node's count at the last survey. idle says that the count had not changed, and that the two agreed.
	commits uint64
	idle    bool
}

func newPartner(ctx context.Context, id quorum.NodeID) *partner {
	p := &partner{
		id: id, wake: sched.NewSignal(), silence: sched.NewSignal(),
		holdings: map[extent.Range]*holding{}, untold: news{Poke: true},
	}
	p.life, p.part = context.WithCancel(ctx)
	return p
}

// follow surveys a partner whenever an event calls for it, and on a slow timer.
func (r *Repairer) follow(p *partner) {
	wait, retry, pace := sched.Forever, sched.Backoff(0), cadence{ended: -surveyGap}
	var records []*quorum.Record
	for r.awaitTurn(p, wait); p.life.Err() == nil; r.awaitTurn(p, wait) {
		r.awaitReunion(p)
		r.mu.Lock()
		newRecords := !slices.Equal(records, p.shared)
		records = p.shared
		r.mu.Unlock()
		if early := pace.wait(r.rt.Uptime(), newRecords); early > 0 {
			sched.Sleep(p.life, r.rt, early)
		}
		r.mu.Lock()
		next := p.followUp
		p.followUp = onTimer
		r.mu.Unlock()
		settled := r.sync(p)
		r.mu.Lock()
		p.idle = p.idle && settled && next == onTimer
		idle := p.idle
		r.mu.Unlock()
		if pace.ended = r.rt.Uptime(); settled {
			skipped := min(r.cfg.Endpoint.Congestion(), idleIntervals) - 1
			wait, retry = r.untilTimer(), 0
			if !idle { // awaitTurn skips as many for an idle one
				wait += time.Duration(skipped) * r.cfg.SyncInterval
			}
			if next == soon {
				wait = min(wait, urgentRetry)
			}
		} else {
			pause := max(retry.Next(firstRetry, r.longestRetry(p)), r.leastRetry(p))
			wait = sched.Jitter(r.rt, min(r.cfg.Endpoint.Stretch(pause), r.cfg.SyncInterval))
		}
	}
}

// awaitTurn waits for an event or the timer, and lets the timer pass a few times while there can be no news.
// A partner that has committed something says so when it surveys this node, which is an event.
func (r *Repairer) awaitTurn(p *partner, wait time.Duration) {
	for turns := 1; !r.rt.Wait(p.life, p.wake, wait) && turns < idleIntervals; turns++ {
		commits := r.store.Commits()
		r.mu.Lock()
		idle := p.idle && p.commits == commits
		r.mu.Unlock()
		if !idle {
			return
		}
		wait = r.untilTimer()
	}
}

// untilTimer returns the time until the next interval. All partners fall due together: waking an idle process costs more than a survey.
func (r *Repairer) untilTimer() time.Duration {
	return r.cfg.SyncInterval - (r.rt.Uptime()+r.phase)%r.cfg.SyncInterval
}

func (r *Repairer) longestRetry(p *partner) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.awaitsAny(p.shared, p.id) || r.followsAny(p.shared, p.id) {
		return min(urgentRetry, r.cfg.SyncInterval)
	}
	return r.cfg.SyncInterval
}

// leastRetry spaces the surveys of a failing partner that is one of many. Each may cost a new connection,
// and the first of a zone to answer has the others surveyed at once.
func (r *Repairer) leastRetry(p *partner) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.contact.state != failing || !r.cfg.Endpoint.Unreachable(p.id) {
		return 0
	}
	return time.Duration(len(r.failingBeside(p))) * retryPerFailing
}

// awaitsAny reports whether this node has yet to catch up from n on any of the shards.
func (r *Repairer) awaitsAny(records []*quorum.Record, n quorum.NodeID) bool {
	return slices.ContainsFunc(records, func(rec *quorum.Record) bool { return slices.Contains(r.view.Awaited(rec), n) })
}

// sync surveys a partner, inherits what is due, and reports whether nothing is left to ask it.
func (r *Repairer) sync(p *partner) bool {
	r.mu.Lock()
	shared := p.shared
	r.mu.Unlock()

	holdings, err := r.surveyPartner(p, shared)
	if err != nil {
		return false
	}
	r.fetchMissedLate(p.life, holdings)
	catchUps := r.bequests(holdings)
	if err = r.fetchUndecided(p.life, catchUps); err != nil {
		r.cfg.Log.Info("could not fetch the writes that a peer is still sending", "peer", p.id, "error", err)
		holdings, err = r.outwait(p, shared, catchUps)
	} else {
		err = r.inherit(p.life, catchUps)
	}
	if err != nil {
		r.cfg.Log.Warn("could not catch up", "peer", p.id, "error", err)
		return false
	}
	return !slices.Contains(holdings, nil) && !r.awaitsAny(shared, p.id)
}

// surveyPartner asks a partner once, tells it the news, and files the outcome.
func (r *Repairer) surveyPartner(p *partner, shared []*quorum.Record) ([]*holding, error) {
	commits := r.store.Commits()
	ctx, cancel := context.WithCancel(p.life)
	defer cancel()
	r.mu.Lock()
	p.abandon = cancel
	tell := p.untold
	tell.Busy = tell.Busy || commits != p.commits
	p.untold, p.commits = news{}, commits
	r.mu.Unlock()

	holdings, err := r.ask(ctx, p.id, shared, func(rec *quorum.Record) purpose { return r.purposeOf(rec, p.id) }, tell)
	r.file(p, holdings, err, tell)
	r.cfg.Keeper.Survey(r.closedNews(holdings))
	return holdings, err
}

// closedNews returns the keys on which just one of two members knows of some closed writes.
// One of them has missed late rows, which are then short of a copy until the keepers have them.
func (r *Repairer) closedNews(holdings []*holding) (keys extent.Ranges) {
	for _, h := range holdings {
		sched.Yield(r.rt)
		if h == nil || !r.bothKnowAll(h) {
			continue
		}
		inFlight := sync.OnceValue(func() extent.IDs { return h.inFlight.Union(r.sending(h.record)) })
		for _, c := range h.differing {
			if c.Day < h.open {
				own, theirs := r.store.Known(h.record.Keys, c.Day, c.Day).On(c.Day), c.Known.Extent
				unshared := own.Subtract(theirs).Union(theirs.Subtract(own))
				keys = keys.Union(unshared.WithoutIDs(inFlight()).Keys())
			}
		}
	}
	return keys
}

// knowsAll reports whether a node is a member that has inherited the closed days.
func knowsAll(rec *quorum.Record, node quorum.NodeID) bool {
	seat := rec.Member(node)
	return seat != nil && !seat.Partial
}

// file keeps the outcome of a survey, and wakes the fetch loop if it may have work.
func (r *Repairer) file(p *partner, holdings []*holding, err error, told news) {
	defer r.surveyed.Notify()
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		p.untold.Poke, p.untold.Busy = p.untold.Poke || told.Poke, told.Busy
		if p.contact.state != failing {
			// Its writes in flight will not arrive by themselves.
			for _, rec := range p.shared {
				r.markDirty(rec.Keys)
			}
		}
		p.contact.fail()
		return
	}
	if p.contact.state == failing {
		r.retryZoneOf(p)
	}
	p.contact.answer(r.rt.Uptime())
	p.idle = !told.Busy && !slices.ContainsFunc(holdings, func(h *holding) bool { return h == nil || len(h.differing) > 0 })
	kept := map[extent.Range]*holding{}
	for _, rec := range p.shared {
		if h := p.holdings[rec.Keys]; h != nil {
			kept[rec.Keys] = h
		}
	}
	for _, h := range holdings {
		if h == nil {
			continue
		}
		keys := h.record.Keys
		if _, lagging := r.lagging[keys]; lagging || r.following[keys] == catchingUp || len(since(h.differing, h.open)) > 0 || kept[keys] == nil || h.followed != kept[keys].followed {
			r.markDirty(keys)
		}
		kept[keys] = h
	}
	p.holdings = kept
}

// retryZoneOf has the failing partners in the zone of one that is back surveyed now. They
// have probably returned with it, and their pauses have grown long. The caller holds r.mu.
func (r *Repairer) retryZoneOf(back *partner) {
	for _, p := range r.failingBeside(back) {
		p.wake.Notify()
	}
}

// failingBeside returns, in no order, the other partners of one's zone that are failing. The caller holds r.mu.
func (r *Repairer) failingBeside(one *partner) (others []*partner) {
	zone := r.view.Zone(one.id)
	for _, p := range r.partners {
		if p != one && p.contact.state == failing && r.view.Zone(p.id) == zone {
			others = append(others, p)
		}
	}
	return others
}

// heard acts on a survey from another node.
func (r *Repairer) heard(from quorum.NodeID, told news) {
	r.cfg.Writes.Heard(from)
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.partners[from]; p != nil && (told.Poke || (told.Busy && p.idle) || p.contact.state == failing) {
		p.wake.Notify()
	}
	for _, n := range told.Silent {
		if p := r.partners[n]; p != nil {
			p.silence.Notify()
		}
	}
}

const (
	// surveyGap is the least time between two surveys of one partner.
	surveyGap = 5 * time.Millisecond
	// Once surveyBurst have come in a row, the next come busyGap apart.
	surveyBurst = 20
	busyGap     = 100 * time.Millisecond
)

// cadence spaces the surveys of one partner. Each write that a node refuses calls for one, so a
// node with a full disk would otherwise survey its partners hundreds of times a second, to no end.
type cadence struct {
	// ended is the uptime at which the last survey did, and paidAt that at which a whole burst is allowed again.
	ended, paidAt time.Duration
}

// wait returns how long the next survey must be put off. New records cannot wait, since a move does.
func (c *cadence) wait(now time.Duration, newRecords bool) time.Duration {
	if newRecords {
		return c.ended + surveyGap - now
	}
	c.paidAt = max(c.paidAt, now) + busyGap
	return max(c.ended+surveyGap, c.paidAt-surveyBurst*busyGap) - now
}
