package repair

import (
	"maps"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
)

// Counting the copies of closed days, for Check. A node's shards lie on hundreds of shelves, so it
// cannot ask their keepers at every poll. It remembers which writes it has seen on three keepers,
// and relies on that for as long as their stamps, which every poll collects afresh, stay the same.

// sightings has what was last seen of the closed days of each of this node's shards.
type sightings struct {
	mu   sync.Mutex
	last map[extent.Range]*sighting
}

// sighting is what is remembered of one shard. It does not change once it is stored.
type sighting struct {
	// kept is the writes that were seen on all three keepers.
	kept extent.ByDay
	// pieces says, by their keys, what kept rests on.
	pieces map[extent.Range]*sightedPiece
	// losses is the number of the shard's accepted holes.
	losses int
}

// sightedPiece is the keepers of one piece when it was last counted.
type sightedPiece struct {
	keepers [quorum.Replicas]quorum.NodeID
	stamps  [quorum.Replicas]uint64
	// short says that some rows were short of a copy, so that nothing in kept rests on it.
	short bool
	// stuck is set, in the place of anything in kept, if a keeper was away. It holds at one version, until an uptime.
	stuck   *Past
	version quorum.Epoch
	until   time.Duration
	// whole is set while a keeper is away or lacks late rows. It is from before that, and kept
	// rests on it, so that neither the shortage nor its end has all the days counted again.
	whole *sightedPiece
}

// of returns what is remembered of a shard, or nil. Around a doubt
// the keepers may hold rows that no member knows of, and only asking finds those.
func (s *sightings) of(rec *quorum.Record) *sighting {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seen := s.last[rec.Keys]; seen != nil && len(rec.Doubts) == 0 && seen.losses == acceptedHoles(rec) {
		return seen
	}
	return nil
}

// stillKept reports whether the keepers on which a piece was seen, if it was, still hold all that they did, and count.
func (r *Repairer) stillKept(t *Terms, seen *sightedPiece) bool {
	return seen != nil && !seen.short && seen.stamps == t.stampsOf(seen.keepers) && r.sound(t, seen.keepers[:])
}

// stillStuck reports whether a piece was found short of a keeper, and nothing can have changed that.
func (r *Repairer) stillStuck(t *Terms, seen *sightedPiece, shelf *quorum.Shelf) bool {
	return seen != nil && seen.stuck != nil && seen.stamps == t.stampsOf(seen.keepers) &&
		seen.version == shelf.Version && r.rt.Uptime() < seen.until && t.routine()
}

// recall returns a copy of what is remembered of a shard, less what the terms have put out of date.
// It marks as Sized the pieces that were short of a copy, unless that was for lack of a keeper which is back.
func (r *Repairer) recall(t *Terms, rec *quorum.Record, pieces []keep.Piece) *sighting {
	old := r.sightings.of(rec)
	s := &sighting{pieces: make(map[extent.Range]*sightedPiece, len(pieces)), losses: acceptedHoles(rec)}
	if old == nil || len(t.Nodes) == 0 {
		return s
	}
	var valid []extent.Range
	for i, p := range pieces {
		seen := old.pieces[p.Keys]
		whole := seen
		if seen != nil && seen.whole != nil {
			whole = seen.whole
		}
		switch stuck := r.stillStuck(t, seen, p.Shelf); {
		case r.stillKept(t, whole):
			s.pieces[p.Keys], valid = whole, append(valid, p.Keys)
		case t.lacksOnlyKeepers(whole, p.Shelf):
			if !stuck {
				seen = &sightedPiece{keepers: whole.keepers, short: true, whole: whole}
			}
			s.pieces[p.Keys], valid, pieces[i].Sized = seen, append(valid, p.Keys), true
		case stuck && seen.whole == nil:
			s.pieces[p.Keys] = seen
		default:
			pieces[i].Sized = seen != nil && seen.short && (seen.stuck == nil || !r.sound(t, seen.keepers[:]))
		}
	}
	if s.kept = old.kept.Since(r.view.PurgeLine()); len(valid) < len(pieces) {
		s.kept = s.kept.ClipTo(extent.RangesOf(valid...))
	}
	return s
}

func (t *Terms) stampsOf(nodes [quorum.Replicas]quorum.NodeID) (stamps [quorum.Replicas]uint64) {
	for i, node := range nodes {
		stamps[i] = t.stamp(node)
	}
	return stamps
}

// remember stores the sightings of some shards, and forgets those of shards that the node has left.
func (r *Repairer) remember(tallies []*pastTally) {
	mine := quorum.Table(r.view.Mine())
	r.sightings.mu.Lock()
	defer r.sightings.mu.Unlock()
	if r.sightings.last == nil {
		r.sightings.last = map[extent.Range]*sighting{}
	}
	for _, pt := range tallies {
		r.sightings.last[pt.record.Keys] = pt.seen
	}
	maps.DeleteFunc(r.sightings.last, func(keys extent.Range, _ *sighting) bool {
		rec := mine.At(keys.First)
		return rec == nil || rec.Keys != keys
	})
}
