package labelindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

const worthAFile = 100

var (
	allKeys = extent.Ranges{extent.All}
	halves  = extent.All.Split(2)
)

// partWith returns a part of the writes from first to last, with a byte for each series.
func partWith(keys extent.Range, first, last uint32, series int64) *store.Part {
	ids := extent.IDsOf(extent.Run{Stream: 1, First: first, Last: last})
	return &store.Part{Info: part.Info{Keys: keys, Extent: extent.Of(keys, ids), Series: series, Size: series}}
}

func fileFor(parts ...*store.Part) *labelfile.File {
	sections := []labelfile.Section{{Series: int(seriesIn(parts))}}
	return &labelfile.File{Footer: labelfile.Footer{Extent: extentOf(parts), Sections: sections}}
}

func TestWhatADayNeeds(t *testing.T) {
	type (
		parts = []*store.Part
		files = []*labelfile.File
	)
	var (
		day, tiny, late, later = partWith(extent.All, 1, 9, 10_000), partWith(extent.All, 10, 10, 5),
			partWith(extent.All, 10, 11, 200), partWith(extent.All, 12, 12, 100)
		low, high, merged = partWith(halves[0], 1, 9, 5000), partWith(halves[1], 1, 9, 5000), partWith(extent.All, 1, 11, 10_100)
		ofDay, ofLate     = fileFor(day), fileFor(late)
		ofLayers, ofLow   = fileFor(day, day, day), fileFor(low)
	)
	for name, c := range map[string]struct {
		files files
		held  parts
		owned extent.Ranges
		want  plan
	}{
		"a day with no file":                 {nil, parts{high, late, low}, allKeys, plan{parts: parts{late, low, high}}},
		"a day that is open":                 {nil, parts{day}, nil, plan{}},
		"rows on their way out":              {nil, parts{low, high}, halves[:1], plan{parts: parts{low}}},
		"a split":                            {files{ofDay}, parts{low, high}, allKeys, plan{}},
		"a merge of what two files cover":    {files{ofDay, ofLate}, parts{merged}, allKeys, plan{}},
		"a merge with uncovered rows":        {files{ofDay}, parts{merged}, allKeys, plan{parts{merged}, files{ofDay}}},
		"a few late rows":                    {files{ofDay}, parts{day, tiny}, allKeys, plan{}},
		"more late rows":                     {files{ofDay}, parts{day, late}, allKeys, plan{parts: parts{late}}},
		"yet more late rows":                 {files{ofDay, ofLate}, parts{day, late, later}, allKeys, plan{parts{late, later}, files{ofLate}}},
		"layers that have since been merged": {files{ofLayers}, parts{day}, allKeys, plan{parts{day}, files{ofLayers}}},
		"a shelf that has left":              {files{ofLow, fileFor(high)}, parts{high}, allKeys, plan{drop: files{ofLow}}},
	} {
		got := planDay(c.files, c.held, c.owned, worthAFile)
		require.ElementsMatch(t, c.want.parts, got.parts, name)
		require.ElementsMatch(t, c.want.drop, got.drop, name)
	}
}

func TestPartsAreIndexedALayerAtATime(t *testing.T) {
	low, high, whole := partWith(halves[0], 1, 1, 1), partWith(halves[1], 1, 1, 1), partWith(extent.All, 2, 2, 1)
	require.Equal(t, []*store.Part{low, high, whole}, inLayers([]*store.Part{high, low, whole}))
}
