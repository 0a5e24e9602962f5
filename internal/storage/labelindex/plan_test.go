package labelindex

import (
	"strings"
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

var lastID labelfile.ID

func fileFor(parts ...*store.Part) *Stored {
	s, sections := &Stored{}, []labelfile.Section{{Series: int(seriesIn(parts))}}
	lastID++
	s.file.Store(&labelfile.File{Footer: labelfile.Footer{Extent: extentOf(parts), Sections: sections}, ID: lastID})
	return s
}

func deltaFor(p *store.Part, needs ...*Stored) *Stored {
	s, delta := fileFor(p), &labelfile.Delta{}
	for _, other := range needs {
		delta.Needs = append(delta.Needs, other.File().ID)
	}
	s.File().Delta = delta
	return s
}

func TestWhatADayNeeds(t *testing.T) {
	type (
		parts = []*store.Part
		files = []*Stored
	)
	var (
		day, tiny, late, later = partWith(extent.All, 1, 9, 10_000), partWith(extent.All, 10, 10, 5),
			partWith(extent.All, 10, 11, 200), partWith(extent.All, 12, 12, 100)
		low, high, merged = partWith(halves[0], 1, 9, 5000), partWith(halves[1], 1, 9, 5000), partWith(extent.All, 1, 11, 10_100)
		ofDay, ofLate     = fileFor(day), fileFor(late)
		ofLayers, ofLow   = fileFor(day, day, day), fileFor(low)
		base              = deltaFor(day)
		next              = deltaFor(late, base)
	)
	for name, c := range map[string]struct {
		files files
		held  parts
		owned extent.Ranges
		want  plan
	}{
		"a day with no file":                 {nil, parts{high, late, low}, allKeys, plan{parts: parts{late, low, high}}},
		"deltas on a closed day":             {files{base, next}, parts{merged}, allKeys, plan{parts: parts{merged}}},
		"deltas beside whole files":          {files{base, next, ofDay, ofLate}, parts{merged}, allKeys, plan{drop: files{base, next}}},
		"deltas of rows on their way out":    {files{base, next}, parts{merged}, nil, plan{}},
		"open: a merge of two flushes":       {files{base, next}, parts{merged}, allKeys, plan{}},
		"open: a delta that is only needed":  {files{base, next}, parts{late}, allKeys, plan{}},
		"open: a need is missing":            {files{next}, parts{late}, allKeys, plan{parts{late}, files{next}}},
		"open: a few fetched rows":           {files{base}, parts{day, tiny}, allKeys, plan{parts: parts{tiny}}},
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
		got := planDay(dayView{c.files, listingsOf(c.files), c.held, extentOf(c.held), c.owned, !strings.HasPrefix(name, "open")}, worthAFile)
		require.ElementsMatch(t, c.want.parts, got.parts, name)
		require.ElementsMatch(t, c.want.drop, got.drop, name)
	}
}

func TestPartsAreIndexedALayerAtATime(t *testing.T) {
	low, high, whole := partWith(halves[0], 1, 1, 1), partWith(halves[1], 1, 1, 1), partWith(extent.All, 2, 2, 1)
	require.Equal(t, []*store.Part{low, high, whole}, inLayers([]*store.Part{high, low, whole}))
}

func TestWhichFilesAFlushGoesOnNeeding(t *testing.T) {
	for name, c := range map[string]struct {
		want  []use
		fresh int
		brief bool
	}{
		"nothing is new":              {[]use{{1000, 1000, true}, {0, 0, false}}, 0, false},
		"most of a file is dead":      {[]use{{1000, 400, false}, {100, 100, false}}, 0, false},
		"a brief flush shows no dead": {[]use{{1000, 40, true}, {100, 0, true}}, 5, true},
		"small files are folded":      {[]use{{1000, 900, true}, {50, 50, false}, {20, 20, false}}, 10, false},
	} {
		got, series := make([]use, len(c.want)), c.fresh
		for i, u := range c.want {
			got[i], series = use{listed: u.listed, live: u.live}, series+u.live
		}
		keepUseful(got, series, c.brief)
		require.Equal(t, c.want, got, name)
	}
}
