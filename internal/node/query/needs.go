package query

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// Needs is what a query of all tenants and times would have to read on some keys, beyond what the asker has.
type Needs struct {
	Cells []Need
	// Gaps are the stretches in which the members cannot say what was saved, and the accepted losses.
	Gaps []Lack
	// Unvouched says that two proven members of some shard did not answer, so Cells has only what others hold.
	Unvouched bool
}

// Lack is a Gap, with the missing writes if they are known. Those are of the day of its MinTime.
type Lack struct {
	Gap
	Writes extent.Extent
	// Settled and RecordedAt are those of the quorum.Loss.
	Settled    bool  `cbor:",omitempty"`
	RecordedAt int64 `cbor:",omitempty"`
}

// Need is some writes of one day, on the keys of one shard and, if the day is closed, one shelf.
type Need struct {
	Day    extent.Day
	Extent extent.Extent
	// Accepted is those of the writes whose loss an operator has accepted.
	Accepted extent.Extent
	// Periods are the times at which the writes may have rows.
	Periods extent.Periods
	// Holders are the nodes that may have the rows, the owners first.
	Holders []quorum.NodeID
	// Logged has a reading take the writes only from a log. Release 0.8.0 ignores it.
	Logged bool `cbor:",omitempty"`
}

// Needs polls the members of the shards on keys, as a query does, about the days from first on, hidden or not.
func (r *Reader) Needs(ctx context.Context, keys extent.Range, first extent.Day, have extent.ByDay) (*Needs, error) {
	_, purgeLine := r.lines()
	q := &run{Reader: r, sel: &scan.Selection{MinTime: max(first, purgeLine).Start(), MaxTime: math.MaxInt64}, askedFrom: first.Start()}
	needs, unplaced := new(Needs), extent.Ranges{keys}
	if first < purgeLine {
		needs.Gaps = []Lack{{Gap: Gap{Shard: keys, MinTime: first.Start(), MaxTime: purgeLine.Start() - 1, Cause: "they have been purged"}}}
	}
	for _, rec := range r.cfg.View.Shards(keys) {
		s := &shardRead{run: q, rec: rec, keys: unplaced.Intersect(extent.Ranges{rec.Keys})}
		if err := s.addNeeds(ctx, needs, have); err != nil {
			return nil, err
		}
		unplaced = unplaced.Subtract(s.keys)
	}
	if len(unplaced) > 0 {
		r.cfg.View.Refresh()
		return nil, errors.New("this node has not yet learnt the shard's members from control")
	}
	return needs, nil
}

func (s *shardRead) addNeeds(ctx context.Context, needs *Needs, have extent.ByDay) error {
	s.prepare(s.rec.Voters(), true)
	s.poll.ask(ctx, true)
	heard, err := s.hear(ctx, answers.quorate)
	if err != nil {
		return err
	}
	needs.Gaps = append(needs.Gaps, s.recordedLacks()...)
	want, vouched := heard.required()
	if !vouched {
		needs.Gaps, needs.Unvouched = append(needs.Gaps, Lack{Gap: s.unvouchedGap(heard)}), true
		want = heard.held()
	}
	pastDays := s.history(heard)
	for _, d := range want.Subtract(have) {
		add := func(writes extent.Extent, holders []quorum.NodeID) {
			if !writes.IsEmpty() {
				accepted := writes.Intersect(s.rec.Accepted(d.Day))
				needs.Cells = append(needs.Cells, Need{Day: d.Day, Extent: writes, Accepted: accepted, Periods: heard.periods(d.Day, writes), Holders: holders})
			}
		}
		// Turning the owners by the day spreads a long read over all of them.
		members := appendNew(turned(s.rec.Voters(), d.Day), s.rec.Holders())
		if !pastDays.Closed(d.Day) {
			add(d.Extent, members)
			continue
		}
		for _, shelf := range pastDays.Shelves {
			add(d.Extent.Clip(shelf.Keys), appendNew(turned(inTurn(shelf), d.Day), slices.Concat(shelf.Former, members)))
		}
		add(d.Extent.ClipTo(s.keys.Subtract(pastDays.Shelves.Keys())), members)
	}
	return nil
}

// recordedLacks is recordedGaps for a backup, which is not whole while a restore has not ended.
func (s *shardRead) recordedLacks() (lacks []Lack) {
	add := func(doubts []quorum.Doubt, losses ...quorum.Loss) {
		only := shardRead{run: s.run, keys: s.keys, rec: &quorum.Record{Keys: s.rec.Keys, Doubts: doubts, Losses: losses}}
		for _, gap := range only.recordedGaps(nil) {
			lack := Lack{Gap: gap}
			for _, loss := range losses {
				lack.Writes, lack.Accepted = loss.Extent.ClipTo(s.keys), !loss.IsMark() || !loss.Unrestored.Pending
				lack.Settled, lack.RecordedAt = loss.Settled, loss.RecordedAt()
				if loss.IsMark() && loss.Unrestored.Restore.Source == s.cfg.Endpoint.Cluster() {
					lack.Writes = loss.Unrestored.Writes.ClipTo(s.keys)
				}
			}
			lacks = append(lacks, lack)
		}
	}
	add(s.rec.Doubts)
	for _, loss := range s.rec.Losses {
		add(nil, loss)
	}
	return lacks
}

func turned(nodes []quorum.NodeID, day extent.Day) []quorum.NodeID {
	first := int(uint32(day) % uint32(max(len(nodes), 1)))
	return slices.Concat(nodes[first:], nodes[:first])
}

func appendNew(nodes, more []quorum.NodeID) []quorum.NodeID {
	for _, n := range more {
		if !slices.Contains(nodes, n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// periods returns the times at which one day's writes may have rows. A member that has learnt
// of them from a keeper knows only the day, so the member with the finest bounds is believed.
func (as answers) periods(day extent.Day, writes extent.Extent) extent.Periods {
	each := as.knownOn(day)
	finest := unionFor(writes, each).Periods(writes, day)
	for _, known := range each {
		own := known.Periods(writes, day)
		if known.Extent.Contains(writes) && own.ShareOf(day.Start(), day.End()) < finest.ShareOf(day.Start(), day.End()) {
			finest = own
		}
	}
	return finest
}
