package quorum

import (
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Shelf says which three nodes store the closed days of a key range. Shelves are cut
// independently of shards, and are many, so that a lost disk is rebuilt by many nodes.
//
// Keepers never vouch: a shard's members still know every write. A stale or wrong shelf
// therefore costs time, and never an answer. It never changes once published; edit a Clone.
type Shelf struct {
	Keys extent.Range `cbor:"1,keyasint"`
	// Version is drawn from the same counter as shards' epochs.
	Version Epoch `cbor:"2,keyasint"`
	// Keepers has an empty id in the place of a keeper that was forgotten and is not yet replaced.
	Keepers [Replicas]NodeID `cbor:"3,keyasint"`
	// Former lists other nodes that may hold some of the rows (rule H8).
	Former []NodeID `cbor:"4,keyasint,omitempty"`
	// Unsure says that control was rebuilt, and that a node which it has not heard
	// since may hold rows that nobody else has (rule H10).
	Unsure bool `cbor:"5,keyasint,omitempty"`
}

func (s *Shelf) String() string { return fmt.Sprintf("shelf %v@%d", s.Keys, s.Version) }

// Ref returns the shelf's name.
func (s *Shelf) Ref() Ref { return Ref{Keys: s.Keys, Epoch: s.Version} }

// Clone returns a copy that may be edited.
func (s *Shelf) Clone() *Shelf {
	c := *s
	c.Former = slices.Clone(s.Former)
	return &c
}

// Keeps reports whether n is a keeper.
func (s *Shelf) Keeps(n NodeID) bool { return slices.Contains(s.Keepers[:], n) }

// Involves reports whether n is a keeper or a former one.
func (s *Shelf) Involves(n NodeID) bool { return s.Keeps(n) || slices.Contains(s.Former, n) }

// Shrinks reports whether s is old with fewer former keepers, and no other change.
func (s *Shelf) Shrinks(old *Shelf) bool {
	return s.Keys == old.Keys && s.Keepers == old.Keepers && s.Unsure == old.Unsure && len(s.Former) < len(old.Former) &&
		!slices.ContainsFunc(s.Former, func(n NodeID) bool { return !old.Involves(n) })
}

// Owners returns the keepers, less any that is not yet replaced.
func (s *Shelf) Owners() []NodeID {
	return slices.DeleteFunc(slices.Clone(s.Keepers[:]), func(n NodeID) bool { return n == "" })
}

// Holders returns the keepers, and then the former ones.
func (s *Shelf) Holders() []NodeID { return append(s.Owners(), s.Former...) }

// Shelves is the newest shelf that a node has seen for each key: sorted and disjoint. It is immutable.
type Shelves []*Shelf

func (t Shelves) span(keys extent.Range) (from, to int) {
	return spanOf(t, keys, func(s *Shelf) extent.Range { return s.Keys })
}

// Overlapping returns the shelves that overlap keys, in order.
func (t Shelves) Overlapping(keys extent.Range) Shelves {
	from, to := t.span(keys)
	return t[from:to:to]
}

// Same reports whether two tables are one value. A table never changes, so its address identifies it.
func (t Shelves) Same(o Shelves) bool { return len(t) == len(o) && (len(t) == 0 || &t[0] == &o[0]) }

// At returns the shelf of a key, or nil.
func (t Shelves) At(key extent.Key) *Shelf {
	if found := t.Overlapping(extent.Range{First: key, Last: key}); len(found) > 0 {
		return found[0]
	}
	return nil
}

// Involving returns the shelves of which n is a keeper or a former one.
func (t Shelves) Involving(n NodeID) (shelves Shelves) {
	for _, s := range t {
		if s.Involves(n) {
			shelves = append(shelves, s)
		}
	}
	return shelves
}

// Keys returns the keys that the shelves cover.
func (t Shelves) Keys() extent.Ranges {
	keys := make([]extent.Range, len(t))
	for i, s := range t {
		keys[i] = s.Keys
	}
	return extent.RangesOf(keys...)
}

// KeptBy returns the keys of the shelves of which n is a keeper.
func (t Shelves) KeptBy(n NodeID) extent.Ranges {
	var keys []extent.Range
	for _, s := range t {
		if s.Keeps(n) {
			keys = append(keys, s.Keys)
		}
	}
	return extent.RangesOf(keys...)
}

// Current reports whether s is the newest version seen on all of its keys.
func (t Shelves) Current(s *Shelf) bool {
	found := t.Overlapping(s.Keys)
	return len(found) == 1 && found[0].Version == s.Version && found[0].Keys.Covers(s.Keys)
}

// IsNews reports whether s is newer than what the table has for any of its keys.
func (t Shelves) IsNews(s *Shelf) bool { return !t.Current(s) && len(t.outdatedBy(s)) > 0 }

// outdatedBy returns the keys of s for which the table has nothing as new.
func (t Shelves) outdatedBy(s *Shelf) extent.Ranges {
	keys := extent.Ranges{s.Keys}
	for _, old := range t.Overlapping(s.Keys) {
		if old.Version >= s.Version {
			keys = keys.Subtract(extent.Ranges{old.Keys})
		}
	}
	return keys
}

// Adopt returns the table with the newest version for each key. A shelf that is newer on only
// some of its keys is cut down to those, as is a parent of which one half has been heard of.
func (t Shelves) Adopt(shelves ...*Shelf) Shelves {
	t = slices.Clone(t)
	for _, s := range shelves {
		for _, keys := range t.outdatedBy(s) {
			from, to := t.span(keys)
			with := Shelves{s.on(keys)}
			if from < to && t[from].Keys.First.Less(keys.First) {
				with = slices.Insert(with, 0, t[from].on(extent.Range{First: t[from].Keys.First, Last: keys.First.Prev()}))
			}
			if from < to && keys.Last.Less(t[to-1].Keys.Last) {
				with = append(with, t[to-1].on(extent.Range{First: keys.Last.Next(), Last: t[to-1].Keys.Last}))
			}
			t = slices.Replace(t, from, to, with...)
		}
	}
	return t
}

// on returns the shelf, cut down to some of its keys.
func (s *Shelf) on(keys extent.Range) *Shelf {
	if keys == s.Keys {
		return s
	}
	cut := *s
	cut.Keys = keys
	return &cut
}

// PastDays says where the rows of past days belong. A day is closed some time after it ends. Its
// rows then belong with the keepers of their shelves, and until then with the members of their shards.
type PastDays struct {
	// Open is the first day that is not closed. It only advances.
	Open extent.Day
	// Shelves tile the keys, or else there are none and no day is closed.
	Shelves Shelves
}

// NoPastDays is what a node goes by until it has heard of a shelf.
var NoPastDays = PastDays{Open: extent.MinDay}

// Closed reports whether a day's rows belong with the keepers.
func (h PastDays) Closed(day extent.Day) bool { return day < h.Open }
