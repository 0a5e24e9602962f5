package keep

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// judgedAtOnce is how many shelves are judged side by side when a repair waits for them.
const judgedAtOnce = 4

// verdict is what the answers about a shelf leave this node to do.
type verdict struct {
	// shortfall is empty unless it is a keeper.
	shortfall
	// lacking is the other keepers that lack rows which it holds or knows of.
	lacking []quorum.NodeID
	// leaving says that it is no keeper, and still has rows or is still listed.
	leaving bool
	// unripe says that it has only late rows which the keepers will not take until it has flushed them.
	unripe bool
	// unkept says that, as a member, it knows of writes that neither it nor any keeper holds.
	unkept bool
}

// examine judges the shelves that are due, and returns the uptime at which more will be.
func (k *Keeper) examine() (next time.Duration) {
	now, pastDays, shards := k.rt.Uptime(), k.View.PastDays(), k.View.Table()
	next = never
	var rest time.Duration
	due := k.snapshot(extent.All, func(s *shelf) bool {
		if s.examineAt != never || s.askAt != never || len(s.asking) > 0 {
			rest = min(rest+2*restPerShelf, k.SyncInterval)
		}
		if s.examineAt > now {
			next = min(next, s.examineAt)
			return false
		}
		s.examineAt, s.pending = never, s.awaited()
		if len(s.landed) > 0 && !slices.ContainsFunc(s.answers, func(a answer) bool { return !a.failing && a.asked < s.landedAt }) {
			s.delivered, s.landed = s.landed, nil
		}
		return true
	})
	var wanting, unkept bool
	backfilling := len(due) > 0 && k.backfilling(pastDays)
	verdicts, width := make([]verdict, len(due)), 1
	if k.Fetcher.Repairing() {
		width = judgedAtOnce
	}
	_ = sched.Each(k.rt, len(due), width, func(i int) error {
		verdicts[i] = k.judge(pastDays, due[i])
		return nil
	})
	for i, h := range due {
		v := verdicts[i]
		wanting, unkept = wanting || len(v.wants) > 0, unkept || v.unkept
		k.update(h.Keys, func(s *shelf) {
			s.noteShortfall(now, v.shortfall, patienceIntervals*k.SyncInterval)
			s.pause, s.surveyed = max(s.pause, rest), h.Keeps(k.View.Self()) && len(h.answers) > 0 && !h.unsure()
			if !s.wanting() && (v.lengthy || v.unripe || backfilling && len(s.lacking) > 0) {
				s.pause = k.SyncInterval
			}
			s.plan(now, v, k.View.Self(), shards)
		})
	}
	if len(due) > 0 {
		k.chores.Notify()
	}
	if wanting {
		k.Fetcher.Work().Notify()
	}
	if unkept {
		k.Untidy.Notify()
	}
	return next
}

func (k *Keeper) judge(pastDays quorum.PastDays, h heard) (v verdict) {
	self, own := k.View.Self(), k.held(pastDays, h.Keys)
	vouched := k.vouched(pastDays, h.Keys)
	expected, kept := extent.UnionByDay(own, vouched), h.kept(self, own)
	for i, node := range h.Keepers {
		if node != "" && len(expected.Subtract(kept[i])) > 0 {
			v.lacking = append(v.lacking, node)
		}
	}
	v.unkept = len(h.answers) > 0 && len(vouched.Subtract(own).Subtract(extent.UnionByDay(kept[:]...))) > 0
	if h.Keeps(self) {
		v.shortfall = k.shortfallOf(h, own)
	} else {
		v.leaving = h.Involves(self) || len(k.owed(pastDays, h.Keys)) > 0
		if len(own) > 0 && len(vouched) > 0 && len(h.answers) > 0 && len(v.lacking) == quorum.Replicas && !v.unkept && !h.Involves(self) {
			v.unripe = len(own.Subtract(k.Store.Unflushed(h.Keys, pastDays.Open))) == 0
		}
	}
	return v
}

// vouched returns the closed writes on keys that this node knows as a member, and that have not been given up for lost.
func (k *Keeper) vouched(pastDays quorum.PastDays, keys extent.Range) (writes extent.ByDay) {
	for _, rec := range k.View.Shards(keys) {
		if shared, _ := rec.Keys.Intersect(keys); rec.Member(k.View.Self()) != nil {
			writes = extent.UnionByDay(writes, rec.Unaccepted(k.Store.Known(shared, k.View.PurgeLine(), pastDays.Open-1)))
		}
	}
	return writes
}

// noteShortfall keeps what a keeper lacks. Its patience starts afresh once it has caught up with the members' parts.
func (s *shelf) noteShortfall(now time.Duration, short shortfall, patience time.Duration) {
	if caughtUp := s.impatient && len(short.wants) == 0; caughtUp || !s.waiting {
		s.waitingSince = now
	}
	s.wants, s.waiting, s.impatient = short.wants, short.waiting, now-s.waitingSince >= patience
	s.noteBacklog(now, backlogOf(short.wants))
	if !short.waiting && len(short.wants) == 0 {
		s.landed, s.delivered = nil, nil
	} else if len(s.landed) == 0 {
		s.landed, s.landedAt = short.landed, now
		// Answers are not simultaneous, so only a second round shows a shortage. Most find none, so no third follows.
		if s.rechecking = short.suspect && !s.rechecking; s.rechecking {
			s.askEveryone(now)
		}
	}
}

// plan decides whom to ask next, if anyone.
func (s *shelf) plan(now time.Duration, v verdict, self quorum.NodeID, shards quorum.Table) {
	respondents := s.respondents(self, shards)
	s.due = slices.DeleteFunc(s.due, func(node quorum.NodeID) bool { return s.fails(node) && !slices.Contains(respondents, node) })
	s.answers = slices.DeleteFunc(slices.Clone(s.answers), func(a answer) bool { return !slices.Contains(respondents, a.node) })
	s.unkept = v.unkept
	// A keeper that has not answered yet is only asked.
	s.lacking = slices.DeleteFunc(slices.Clone(v.lacking), func(node quorum.NodeID) bool { return s.of(node).version == 0 })
	// Nothing can be deleted until all three keepers answer, so while one does not, the others are left alone.
	mayLeave := v.leaving && !slices.ContainsFunc(s.Keepers[:], s.fails)
	switch {
	case s.wanting() || s.waiting || mayLeave || slices.Contains(v.lacking, self):
		s.askAgain(now, respondents...)
	case len(v.lacking) > 0:
		s.askAgain(now, v.lacking...)
	}
	for _, a := range s.answers {
		if a.failing {
			s.askAgain(now, a.node)
		}
	}
	if len(s.toAsk)+len(s.asking) == 0 {
		s.pause = firstPause
	}
}

// Progress reports whether this node, as a keeper of a shelf, has rows to fetch, or else is waiting for late rows to end.
func (k *Keeper) Progress(keys extent.Range) (lagging, waiting bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range k.overlapping(keys) {
		lagging, waiting = lagging || s.wanting(), waiting || s.waiting
	}
	return lagging, waiting && !lagging
}

// Lacking has a bit for each place among the keepers whose node is not known to hold all of e,
// which is some writes of a closed day. It is zero if they all do.
func (k *Keeper) Lacking(day extent.Day, e extent.Extent) (mask uint32) {
	const all = 1<<quorum.Replicas - 1
	self := k.View.Self()
	for _, h := range k.snapshot(e.Hull(), func(*shelf) bool { return true }) {
		for i, held := range h.kept(self, k.Store.Held(h.Keys, day, day)) {
			if !held.On(day).Contains(e.Clip(h.Keys)) {
				mask |= 1 << i
			}
		}
		e = e.Without(h.Keys)
	}
	if !e.IsEmpty() {
		return all
	}
	return mask
}

// Unkept reports whether this node knows of closed writes on keys that it has seen on no keeper, and does not hold.
func (k *Keeper) Unkept(keys extent.Range) bool {
	return len(k.snapshot(keys, func(s *shelf) bool { return s.unkept })) > 0
}
