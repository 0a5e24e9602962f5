package sealfile

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// maxGaps is how many runs of skipped writes are kept for one stream. Older ones were decided long ago.
const maxGaps = 64

// Promise says that Last may be reported as saved, and that no later write of its stream, which is one of this start's, has been.
type Promise struct {
	Day  extent.Day
	Keys extent.Range
	Last extent.WriteID
}

// Skipped is writes that a promise has overtaken. None has been reported as saved, unless a promise for it follows.
type Skipped struct{ IDs extent.IDs }

// promised is the highest Promise of a stream, and some of the earlier writes that have none.
type promised struct {
	Promise
	skipped extent.IDs
}

// abandoned returns the writes that have not been reported as saved.
func (p promised) abandoned() extent.Extent {
	ids := p.skipped
	if p.Last.Seq < math.MaxUint32 {
		ids = ids.Union(extent.IDsOf(extent.Run{Stream: p.Last.Stream, First: p.Last.Seq + 1, Last: math.MaxUint32}))
	}
	return extent.Of(p.Keys, ids)
}

type promises map[extent.StreamID]promised

// overtaken returns the writes between the highest promise of p's stream and p.
func (ps promises) overtaken(p Promise) (s Skipped) {
	if old, ok := ps[p.Last.Stream]; ok && p.Last.Seq > old.Last.Seq && p.Last.Seq-old.Last.Seq > 1 {
		s.IDs = extent.IDsOf(extent.Run{Stream: p.Last.Stream, First: old.Last.Seq + 1, Last: p.Last.Seq - 1})
	}
	return s
}

func (ps promises) skip(s Skipped) {
	for _, run := range s.IDs.Runs() {
		if p, ok := ps[run.Stream]; ok {
			runs := p.skipped.Union(extent.IDsOf(run)).Runs()
			p.skipped = extent.IDsOf(runs[max(len(runs)-maxGaps, 0):]...)
			ps[run.Stream] = p
		}
	}
}

func (ps promises) raise(p Promise) {
	all := ps[p.Last.Stream]
	if p.Last.Seq >= all.Last.Seq {
		all.Promise = p
	}
	if all.skipped.Has(p.Last) {
		all.skipped = all.skipped.Subtract(extent.IDs{}.Add(p.Last))
	}
	ps[p.Last.Stream] = all
}

func (ps promises) sorted() []promised {
	return slices.SortedFunc(maps.Values(ps), func(a, b promised) int { return cmp.Compare(a.Last.Stream, b.Last.Stream) })
}
