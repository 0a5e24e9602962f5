package keep

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// daySize is the size of what a node holds of a shelf on one day.
type daySize struct {
	_     struct{} `cbor:",toarray"`
	Day   extent.Day
	Bytes int64
}

// Left is about how many bytes a keeper has yet to copy of one shelf.
type Left struct {
	Keys extent.Range
	// Short is those of rows that have fewer than three copies without it, and Moving the rest.
	Short, Moving int64
	// Whole is the same estimate for the fullest copy. It can be far out if the shelf has just been cut from another.
	Whole int64
}

// Left lists the shelves on which this node still lacks some of what it last found to want, in key order. It asks nobody.
func (k *Keeper) Left() (shelves []Left) {
	pastDays := k.View.PastDays()
	for _, h := range k.snapshot(extent.All, func(s *shelf) bool { return s.wanting() }) {
		sched.Yield(k.rt)
		if !h.Keeps(k.View.Self()) {
			continue
		}
		own, left := k.held(pastDays, h.Keys), Left{Keys: h.Keys}
		for _, w := range k.stillWanted(h.wants, own) {
			if bytes := k.sizeOf(w, h.answers, own.On(w.Day)); w.Urgency == fetch.Bulk {
				left.Moving += bytes
			} else {
				left.Short += bytes
			}
		}
		if left.Whole = h.fullest(); left.Short+left.Moving > 0 {
			shelves = append(shelves, left)
		}
	}
	return shelves
}

// Copying tells control what this node has yet to copy of the rows that are short of a copy.
func (k *Keeper) Copying() shelving.Copying {
	copying := shelving.Copying{Seen: 1}
	for _, record := range k.View.MyShelves() {
		var examined bool
		k.update(record.Keys, func(s *shelf) { examined = s.surveyed && slices.ContainsFunc(s.answers, isAnswering) })
		if !examined && record.Keeps(k.View.Self()) {
			copying.Seen = 0
			break
		}
		copying.Seen = max(copying.Seen, record.Version)
	}
	for _, left := range k.Left() {
		if left.Short > 0 && left.Whole > 0 {
			copying.Shelves = append(copying.Shelves, shelving.Short{Keys: left.Keys, Share: min(float32(left.Short)/float32(left.Whole), 1)})
		}
	}
	return copying
}

func (h heard) fullest() (most int64) {
	for _, a := range h.answers {
		var bytes int64
		for _, size := range a.sizes {
			bytes += max(size.Bytes, 1)
		}
		most = max(most, bytes)
	}
	return most
}

// sizeOf estimates a want as the holders' copies that have it, less this node's share of those. It is at least 1.
func (k *Keeper) sizeOf(w fetch.Want, answers []answer, own extent.Extent) (bytes int64) {
	// The largest goes first: a holder whose parts are far wider than the shelf may put it at nothing.
	answers = slices.SortedStableFunc(slices.Values(answers), func(a, b answer) int { return cmp.Compare(b.sizeOn(w.Day), a.sizeOn(w.Day)) })
	for _, a := range answers {
		theirs, size := a.held.On(w.Day), a.sizeOn(w.Day)
		if !theirs.Overlaps(w.Extent) {
			continue
		}
		if both := theirs.Intersect(own); !both.IsEmpty() {
			size -= k.Store.SizeOn(both.Hull(), w.Day, w.Day)
		}
		bytes, w.Extent = bytes+max(size, 0), w.Extent.Subtract(theirs)
	}
	return max(bytes, 1)
}

func (a answer) sizeOn(day extent.Day) int64 {
	if i := slices.IndexFunc(a.sizes, func(s daySize) bool { return s.Day == day }); i >= 0 {
		return a.sizes[i].Bytes
	}
	return 0
}

// sizesOf returns the size of each day of what this node holds on keys.
func (k *Keeper) sizesOf(keys extent.Range, held extent.ByDay) []daySize {
	sizes := make([]daySize, len(held))
	for i, d := range held {
		sizes[i] = daySize{Day: d.Day, Bytes: k.Store.SizeOn(keys, d.Day, d.Day)}
	}
	return sizes
}

func isAnswering(a answer) bool { return !a.failing }
