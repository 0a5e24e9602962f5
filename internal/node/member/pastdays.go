package member

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// shelving is a View's knowledge of where closed days belong. It is apart from the records of
// shards, so that a change of seats costs nothing here, and a change of shelves holds up no commit.
type shelving struct {
	pastDays atomic.Pointer[quorum.PastDays]
	changed  sched.Broadcast
	// revision counts changes to mine, and stored those that are on the disk.
	revision, stored atomic.Uint64
	storedChanged    sched.Broadcast
	// left is what ShelvesLeft returns.
	left atomic.Uint64
	// letGo is the epoch of the last answer to a heartbeat in which control did not count this node as given up.
	letGo atomic.Uint64

	mu sync.Mutex
	// mine has the shelves that involve this node, and newest is the highest version of any shelf.
	mine   quorum.Shelves
	newest quorum.Epoch
}

// PastDays returns the newest shelves seen, and the first day that is not closed.
func (v *View) PastDays() quorum.PastDays {
	if h := v.shelving.pastDays.Load(); h != nil {
		return *h
	}
	return quorum.NoPastDays
}

// PastDaysChanged returns a channel that is closed when PastDays next changes.
func (v *View) PastDaysChanged() <-chan struct{} { return v.shelving.changed.Next() }

// AdoptPastDays takes whatever of a peer's history is newer than this node's. A node that has
// no shelves takes nothing: only control can give it all of them.
func (v *View) AdoptPastDays(open extent.Day, shelves ...*quorum.Shelf) {
	if len(v.PastDays().Shelves) > 0 {
		v.adoptPastDays(open, shelves)
	}
}

func (v *View) adoptPastDays(open extent.Day, shelves quorum.Shelves) {
	old := v.PastDays()
	if open <= old.Open && !slices.ContainsFunc(shelves, old.Shelves.IsNews) {
		return
	}
	s := &v.shelving
	s.mu.Lock()
	defer s.mu.Unlock()
	old = v.PastDays()
	next := quorum.PastDays{Open: max(old.Open, open), Shelves: old.Shelves.Adopt(shelves...)}
	if len(old.Shelves) == 0 && !next.Shelves.Keys().Covers(extent.All) {
		return
	}
	for _, shelf := range shelves {
		s.newest = max(s.newest, shelf.Version)
	}
	// The revision rises first, so that whoever sees the new shelves also waits for them to be stored.
	if mine := involving(v.Self(), s.mine, old.Shelves, next.Shelves, shelves); !slices.Equal(mine, s.mine) {
		if len(s.mine.KeptBy(v.Self()).Subtract(mine.KeptBy(v.Self()))) > 0 {
			s.left.Add(1)
		}
		s.mine = mine
		s.revision.Add(1)
	}
	s.pastDays.Store(&next)
	s.changed.Notify()
}

// involving returns the shelves of next that involve a node, given those of old that did.
// It looks only where the adopted ones lie, since a large fleet has tens of thousands.
func involving(node quorum.NodeID, mine, old, next, adopted quorum.Shelves) quorum.Shelves {
	touched := make([]extent.Range, 0, 3*len(adopted))
	for _, shelf := range adopted {
		touched = append(touched, shelf.Keys)
		if cut := old.Overlapping(shelf.Keys); len(cut) > 0 {
			touched = append(touched, cut[0].Keys, cut[len(cut)-1].Keys)
		}
	}
	keys := extent.RangesOf(touched...)
	mine = slices.DeleteFunc(slices.Clone(mine), func(shelf *quorum.Shelf) bool { return keys.Overlaps(shelf.Keys) })
	for _, r := range keys {
		mine = append(mine, next.Overlapping(r).Involving(node)...)
	}
	slices.SortFunc(mine, func(a, b *quorum.Shelf) int { return a.Keys.First.Compare(b.Keys.First) })
	return mine
}

// MyShelves returns the shelves of which this node is a keeper or a former one.
func (v *View) MyShelves() quorum.Shelves {
	v.shelving.mu.Lock()
	defer v.shelving.mu.Unlock()
	return v.shelving.mine
}

// ShelvesLeft returns a count that rises before this node ceases to be the keeper of any keys.
func (v *View) ShelvesLeft() uint64 { return v.shelving.left.Load() }

// MayGetBack reports whether this node is a former keeper of a shelf, and control has yet to say that it will stay one (rule H5).
// Peers may tell it of the shelf's new keepers first, so an earlier word does not count.
func (v *View) MayGetBack(s *quorum.Shelf) bool {
	return slices.Contains(s.Former, v.Self()) && uint64(s.Version) > v.shelving.letGo.Load()
}

// newestShelf returns the highest version that this node has seen of any shelf.
func (v *View) newestShelf() quorum.Epoch {
	v.shelving.mu.Lock()
	defer v.shelving.mu.Unlock()
	return v.shelving.newest
}

// AwaitShelvesStored returns once this node's own shelves, as adopted so far, are on its disk.
func (v *View) AwaitShelvesStored(ctx context.Context) error {
	s := &v.shelving
	revision := s.revision.Load()
	return s.storedChanged.Until(ctx, v.rt, func() bool { return s.stored.Load() >= revision })
}

// rememberShelves keeps the node's own shelves on its disk, so that control can be rebuilt from them (rule H10).
func (s *Session) rememberShelves(ctx context.Context) {
	v := &s.View.shelving
	for v.changed.Until(ctx, s.rt, func() bool { return v.stored.Load() < v.revision.Load() }) == nil {
		revision := v.revision.Load()
		encoded, err := cbor.Marshal([]*quorum.Shelf(s.View.MyShelves()))
		if err == nil {
			err = s.persevere(ctx, "store the shelves", func() error { return s.Store.SetShelves(ctx, encoded) })
		}
		if err != nil {
			return // the node is stopping
		}
		v.stored.Store(revision)
		v.storedChanged.Notify()
	}
}

// recallShelves returns what an earlier start stored. Like its shard records, it is only evidence for a rebuild.
func (s *Session) recallShelves(encoded []byte) (shelves []*quorum.Shelf) {
	if len(encoded) == 0 {
		return nil
	}
	if err := cbor.Unmarshal(encoded, &shelves); err != nil || slices.Contains(shelves, nil) {
		s.Log.Warn("ignoring the stored shelves", "error", err)
		return nil
	}
	return shelves
}

// StaysForZone reports whether this node must keep a copy that its three owners have too:
// two of them share a zone, and none is in this node's (rule 11).
func (v *View) StaysForZone(owners ...quorum.NodeID) bool {
	var zones []string
	for _, id := range owners {
		if zone := v.Zone(id); !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	return len(zones) < quorum.Replicas && !slices.Contains(zones, v.Zone(v.Self())) && !v.spared.Load()
}
