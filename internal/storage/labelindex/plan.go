package labelindex

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

const (
	// A file is replaced once it lists staleFactor times as many series as the parts that it is of use to.
	// That happens when their layers are merged, or when most of them have moved away.
	staleFactor = 2
	// A new file takes the place of any that is at most growthFactor times its size, so that a day has few.
	growthFactor = 4
)

// plan is what to do about one day: write a whole file for some parts, if there are any, and then drop some files.
type plan struct {
	parts []*store.Part
	drop  []*Stored
}

// dayView is what a plan depends on.
type dayView struct {
	// files have been opened, and listings are theirs.
	files    []*Stored
	listings []*Listing
	parts    []*store.Part
	// held has the writes of the parts, and those that are being flushed.
	held   extent.Extent
	owned  extent.Ranges
	closed bool
}

// planDay keeps the files that are of use to the parts, and indexes the owned ones that those do not cover,
// once they add up to minBytes. On a closed day deltas serve only until whole files take their place.
func planDay(v dayView, minBytes int64) (p plan) {
	deltas, wholes := splitListings(slices.Clone(v.listings))
	wholes = slices.DeleteFunc(wholes, func(l *Listing) bool {
		served := slices.DeleteFunc(slices.Clone(v.parts), func(part *store.Part) bool { return !part.Extent.Overlaps(l.Extent) })
		return len(served) == 0 || seriesListed(l) > staleFactor*seriesIn(served)
	})
	wanted, owned := v.held, overlapping(v.parts, v.owned)
	if v.closed {
		wanted = wanted.Subtract(extentListed(wholes))
	}
	deltas = slices.DeleteFunc(deltas, func(l *Listing) bool { return !l.Extent.Overlaps(wanted) })
	if !v.closed && len(deltas) > 0 {
		owned, minBytes = uncovered(owned, extentListed(deltas)), 1 // before a merge makes a large part of a small one
	}
	if p.parts = uncovered(owned, extentListed(wholes)); bytesIn(p.parts) < minBytes {
		p.parts = nil
	}
	slices.SortStableFunc(wholes, func(a, b *Listing) int { return cmp.Compare(seriesListed(a), seriesListed(b)) })
	for v.closed && len(p.parts) > 0 && len(wholes) > 0 && seriesListed(wholes[0]) <= growthFactor*seriesIn(p.parts) {
		wholes = wholes[1:]
		p.parts = uncovered(owned, extentListed(wholes))
	}
	kept := map[*Stored]bool{}
	for _, s := range filesOf(append(deltas, wholes...)) {
		kept[s] = true
	}
	p.drop = slices.DeleteFunc(slices.Clone(v.files), func(s *Stored) bool { return kept[s] })
	return p
}

func seriesListed(whole *Listing) int64 { return whole.own().File().Series() }

// overlapping returns the parts that have some of the keys.
func overlapping(parts []*store.Part, keys extent.Ranges) []*store.Part {
	return slices.DeleteFunc(slices.Clone(parts), func(p *store.Part) bool { return !keys.Overlaps(p.Extent.Hull()) })
}

// uncovered returns the parts that have writes outside an extent.
func uncovered(parts []*store.Part, listed extent.Extent) []*store.Part {
	return slices.DeleteFunc(slices.Clone(parts), func(p *store.Part) bool { return listed.Contains(p.Extent) })
}

// inLayers orders parts into as few runs of ascending keys as it can, since each run begins a section.
func inLayers(parts []*store.Part) []*store.Part {
	slices.SortStableFunc(parts, func(a, b *store.Part) int { return a.Extent.Hull().First.Compare(b.Extent.Hull().First) })
	var layers [][]*store.Part
	for _, p := range parts {
		i := slices.IndexFunc(layers, func(layer []*store.Part) bool {
			return layer[len(layer)-1].Extent.Hull().Last.Less(p.Extent.Hull().First)
		})
		if i < 0 {
			i, layers = len(layers), append(layers, nil)
		}
		layers[i] = append(layers[i], p)
	}
	return slices.Concat(layers...)
}

func seriesIn(parts []*store.Part) (n int64) {
	for _, p := range parts {
		n += p.Series
	}
	return n
}

func bytesIn(parts []*store.Part) (n int64) {
	for _, p := range parts {
		n += p.Size
	}
	return n
}
