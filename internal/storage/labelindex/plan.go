package labelindex

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

const (
	// A file is replaced once it lists staleFactor times as many series as the parts that it is of use to.
	// That happens when their layers are merged, or when most of them have moved away.
	staleFactor = 2
	// A new file takes the place of any that is at most growthFactor times its size, so that a day has few.
	growthFactor = 4
)

// plan is what to do about one day: write a file for some parts, if there are any, and then drop some files.
type plan struct {
	parts []*store.Part
	drop  []*labelfile.File
}

// planDay keeps the files that are of use to the held parts, and indexes the
// owned ones that those do not cover, once they add up to minBytes.
func planDay(files []*labelfile.File, held []*store.Part, owned extent.Ranges, minBytes int64) (p plan) {
	var kept []*labelfile.File
	for _, f := range files {
		served := slices.DeleteFunc(slices.Clone(held), func(part *store.Part) bool { return !part.Extent.Overlaps(f.Extent) })
		if len(served) > 0 && f.Series() <= staleFactor*seriesIn(served) {
			kept = append(kept, f)
		} else {
			p.drop = append(p.drop, f)
		}
	}
	if p.parts = uncovered(held, owned, kept); bytesIn(p.parts) < minBytes {
		return plan{drop: p.drop}
	}
	slices.SortStableFunc(kept, func(a, b *labelfile.File) int { return cmp.Compare(a.Series(), b.Series()) })
	for len(kept) > 0 && kept[0].Series() <= growthFactor*seriesIn(p.parts) {
		p.drop, kept = append(p.drop, kept[0]), kept[1:]
		p.parts = uncovered(held, owned, kept)
	}
	p.parts = inLayers(p.parts)
	return p
}

// uncovered returns the parts with owned keys whose series the files do not all list.
func uncovered(parts []*store.Part, owned extent.Ranges, files []*labelfile.File) []*store.Part {
	covered := Covered(files)
	return slices.DeleteFunc(slices.Clone(parts), func(p *store.Part) bool {
		return !owned.Overlaps(p.Extent.Hull()) || covered.Contains(p.Extent)
	})
}

// Covered returns the writes whose series some files list between them.
func Covered(files []*labelfile.File) extent.Extent {
	extents := make([]extent.Extent, len(files))
	for i, f := range files {
		extents[i] = f.Extent
	}
	return extent.UnionAll(extents...)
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
