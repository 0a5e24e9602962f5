package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// owedPatience is how long a query tries to check a cached result. It then reads the rows, or says why it cannot.
const owedPatience = 500 * time.Millisecond

var errNotWhole = errors.New("the selection may have a gap")

// owed is what a whole answer to a selection must have.
type owed struct {
	// from is the earliest of its times that is not hidden.
	from int64

	mu     sync.Mutex
	shards []owedShard
}

type owedShard struct {
	want extent.ByDay
	// heard has the members' time bounds for that.
	heard answers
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
	s.prepare(s.rec.Voters(), true)
	s.poll.ask(ctx, true)
	heard, err := s.hear(ctx, answers.quorate)
	want, vouched := heard.required()
	if err != nil || !vouched || len(s.recordedGaps(heard)) > 0 {
		return cmp.Or(err, errNotWhole)
	}
	want = want.Subtract(heard.unrelated())
	isHeld := func(heard answers) bool { return len(want.Subtract(heard.held())) == 0 }
	if !isHeld(heard) {
		s.poll.add(ctx, s.unasked(heard))
		if holders, err := s.hear(ctx, isHeld); err != nil || !isHeld(holders) {
			return cmp.Or(err, errNotWhole)
		}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.from = s.sel.MinTime
	all.shards = append(all.shards, owedShard{want, slices.DeleteFunc(heard, func(a answer) bool { return !a.vouched() })})
	return nil
}

// beyond returns the times at which the writes that are owed, and not covered, may have rows.
func (o *owed) beyond(covered extent.ByDay) (times extent.Periods) {
	for _, s := range o.shards {
		for _, d := range s.want.Subtract(covered) {
			times = times.Union(s.heard.periods(d.Day, d.Extent))
		}
	}
	return times
}

// covered returns the writes that are owed, less those that any of the readings may have passed over.
// A reading has its own poll, which need not have heard of a write that was not yet saved.
func (o *owed) covered(readings []*reading) extent.ByDay {
	each := make([]extent.ByDay, len(o.shards))
	for i, s := range o.shards {
		each[i] = s.want.Apply(func(day extent.Day, want extent.Extent) extent.Extent {
			for _, r := range readings {
				if day < extent.DayOf(r.minT) || extent.DayOf(r.maxT) < day {
					continue
				}
				if unread := want.Subtract(r.read.On(day)); !unread.IsEmpty() {
					times := unionFor(unread, s.heard.knownOn(day)).Times
					want = want.Subtract(extent.Known{Extent: unread, Times: times}.During(r.minT, r.maxT))
				}
			}
			return want
		})
	}
	return extent.UnionByDay(each...)
}

// reading is the writes of which a leg has read every selected row, between two times.
type reading struct {
	minT, maxT int64
	read       extent.ByDay
}
