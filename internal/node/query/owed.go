package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/results"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// owedPatience is how long a query tries to check a cached result. It then reads the rows, or says why it cannot.
const owedPatience = 500 * time.Millisecond

var errNotWhole = errors.New("the selection may have a gap")

// owed is what a whole answer to a selection must have.
type owed struct {
	// from is the earliest of its times that is not hidden.
	from int64
	// deleted is the sum of the tenant's deletions of series.
	deleted uint64

	mu     sync.Mutex
	shards []*shardRead
}

// findOwed polls the shards as a read does, and reads nothing. It returns nil unless a read would be whole:
// each shard is vouched for, has no doubt or loss there, and somebody holds each write.
func (r *Reader) findOwed(ctx context.Context, req Request) *owed {
	ctx, cancel := r.rt.WithTimeout(ctx, owedPatience)
	defer cancel()
	all := new(owed)
	req.owed, req.Partial = all, true
	if gaps, err := r.run(ctx, req, req.selection(), shardWidth, nil); err != nil || !gaps.IsEmpty() || len(all.shards) == 0 {
		return nil
	}
	return all
}

// addOwed takes the place of read.
func (s *shardRead) addOwed(ctx context.Context, all *owed) error {
	if s.hidden {
		return errNotWhole
	}
	s.prepare(s.rec.Voters(), false)
	s.askTwo(ctx)
	heard, err := s.hear(ctx, answers.quorate)
	want, vouched := heard.required()
	if err != nil || !vouched || len(s.recordedGaps(heard)) > 0 {
		return cmp.Or(err, errNotWhole)
	}
	want = want.Subtract(heard.unrelated())
	isHeld := func(heard answers) bool { return len(want.Subtract(heard.held())) == 0 }
	if unheld := want.Subtract(heard.held()); len(unheld) > 0 && !isHeld(s.askKeepers(ctx, heard, unheld.Keys())) {
		s.poll.ask(ctx, true)
		s.poll.add(ctx, s.unasked(s.poll.answers()))
		if holders, err := s.hear(ctx, isHeld); err != nil || !isHeld(holders) {
			return cmp.Or(err, errNotWhole)
		}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	s.want, all.from, all.shards = want, s.sel.MinTime, append(all.shards, s)
	all.deleted = s.sight.deleted.Sum()
	return nil
}

// askKeepers asks one keeper of each shelf on keys, and returns the answers so far.
func (s *shardRead) askKeepers(ctx context.Context, heard answers, keys extent.Ranges) answers {
	var keepers []quorum.NodeID
	for _, shelf := range s.closedShelves(heard) {
		if !keys.Overlaps(shelf.Keys) {
			continue
		}
		if n := s.chooseKeeper(shelf, func(n quorum.NodeID) bool { return slices.Contains(keepers, n) }); n != "" {
			keepers = appendNew(keepers, []quorum.NodeID{n})
		}
	}
	s.poll.hearSome(ctx, keepers...)
	return s.poll.answers()
}

// eachDay calls f for each day of some writes of each shard, with the members' time bounds. Those of all days would
// cost more than the rest of a refresh, so it asks only for these. Where nobody answers, a write may lie at any time of its day.
func (o *owed) eachDay(ctx context.Context, some func(*shardRead) extent.ByDay, f func(extent.DayExtent, answers)) {
	const fewDays = 8
	rt := o.shards[0].rt
	ctx, cancel := rt.WithTimeout(ctx, owedPatience)
	defer cancel()
	_ = sched.Each(rt, len(o.shards), shardWidth, func(i int) error {
		s, together := o.shards[i], 1
		writes := some(s)
		if len(writes) > fewDays {
			together = len(writes)
		}
		for days := range slices.Chunk(writes, together) {
			req := s.poll.req
			req.MinTime, req.MaxTime, req.Times = days[0].Day.Start(), days[len(days)-1].Day.End(), true
			p := s.newPoll(s.rec, req, s.rec.Voters())
			knowsAll := func(heard answers) bool { return len(days.Subtract(heard.known())) == 0 }
			if p.hearSome(ctx, s.whoKnows(days)...); !knowsAll(p.answers()) {
				p.ask(ctx, true)
				p.await(ctx, func(heard answers) bool { return heard.quorate() && knowsAll(heard) })
			}
			heard := slices.DeleteFunc(p.answers(), func(a answer) bool { return !a.vouched() })
			o.mu.Lock()
			for _, d := range days {
				f(d, heard)
			}
			o.mu.Unlock()
		}
		return nil
	})
}

// whoKnows returns a member that knows all of some writes of open days, if the poll has one, and this node if it can.
// Of closed days, one member may have far coarser bounds than another.
func (s *shardRead) whoKnows(writes extent.ByDay) (one []quorum.NodeID) {
	for _, a := range s.poll.answers() {
		if a.vouched() && a.reply.Open <= writes[0].Day && (one == nil || a.node == s.cfg.View.Self()) && len(writes.Subtract(a.reply.Known)) == 0 {
			one = []quorum.NodeID{a.node}
		}
	}
	return one
}

// known returns what any proven member knows.
func (as answers) known() (known extent.ByDay) {
	for _, a := range as {
		if a.vouched() {
			known = extent.UnionByDay(known, a.reply.Known)
		}
	}
	return known
}

// changes returns the times at which a result may lack rows, or have too many. The first are those of writes that are owed and not covered.
// The second are those of its sources that are not owed: they lie at other times, or were never saved and may have vanished with a disk.
func (o *owed) changes(ctx context.Context, old *results.Basis) (times extent.Periods) {
	differing := func(s *shardRead) extent.ByDay {
		sources := old.Sources.Since(extent.DayOf(s.sel.MinTime)).Before(extent.DayOf(s.sel.MaxTime) + 1).ClipTo(s.keys)
		return extent.UnionByDay(s.want.Subtract(old.Covered), sources.Subtract(s.want))
	}
	o.eachDay(ctx, differing, func(d extent.DayExtent, heard answers) { times = times.Union(heard.periods(d.Day, d.Extent)) })
	return times
}

func (o *owed) writes() extent.ByDay {
	wants := make([]extent.ByDay, len(o.shards))
	for i, s := range o.shards {
		wants[i] = s.want
	}
	return extent.UnionByDay(wants...)
}

// covered returns the writes that are owed, less those that any of the readings may have passed over.
// A reading has its own poll, which need not have heard of a write that was not yet saved.
func (o *owed) covered(ctx context.Context, readings []*reading) extent.ByDay {
	unread := func(s *shardRead) (all extent.ByDay) {
		for _, r := range readings {
			all = extent.UnionByDay(all, r.unread(s.want))
		}
		return all
	}
	var missed []extent.ByDay
	o.eachDay(ctx, unread, func(d extent.DayExtent, heard answers) {
		times := unionFor(d.Extent, heard.knownOn(d.Day)).Times
		for _, r := range readings {
			known := extent.Known{Extent: r.unread(extent.ByDay{d}).On(d.Day), Times: times}
			missed = append(missed, extent.ByDay{}.With(d.Day, known.During(r.minT, r.maxT)))
		}
	})
	return o.writes().Subtract(extent.UnionByDay(missed...))
}
