package labelindex

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// Listing is some files that between them list every series of an extent: a whole file, or a delta and those that it needs.
type Listing struct {
	Extent extent.Extent
	// Keys is the extent's hull, and MinTime and MaxTime bound its rows.
	Keys             extent.Range
	MinTime, MaxTime int64
	// Files ends with the one whose extent it is. All have been opened.
	Files []*Stored
	// Distinct says that the files have prints, and that no two of their series share a key.
	Distinct bool
}

func (l *Listing) own() *Stored { return l.Files[len(l.Files)-1] }

func (l *Listing) isDelta() bool { return l.own().File().Delta != nil }

// listingsOf returns a Listing for each of some opened files, unless it needs one that is not among them.
// Deltas come first, and the latest of those before the others.
func listingsOf(files []*Stored) []*Listing {
	byID := map[labelfile.ID]*Stored{}
	for _, s := range files {
		byID[s.File().ID] = s
	}
	var deltas, wholes []*Listing
	for _, s := range slices.Backward(files) {
		f := s.File()
		if f.Extent.IsEmpty() || byID[f.ID] != s {
			continue
		}
		l := &Listing{Extent: f.Extent, Keys: f.Extent.Hull(), MinTime: math.MaxInt64, MaxTime: math.MinInt64}
		if f.Delta == nil {
			for _, section := range f.Sections {
				l.MinTime, l.MaxTime = min(l.MinTime, section.MinTime), max(l.MaxTime, section.MaxTime)
			}
			l.Files, wholes = []*Stored{s}, append(wholes, l)
			continue
		}
		l.MinTime, l.MaxTime, l.Distinct = f.Delta.MinTime, f.Delta.MaxTime, f.Delta.Distinct
		for _, id := range f.Delta.Needs {
			l.Files = append(l.Files, byID[id])
		}
		if l.Files = append(l.Files, s); !slices.Contains(l.Files, nil) {
			deltas = append(deltas, l)
		}
	}
	slices.SortStableFunc(deltas, func(a, b *Listing) int { return cmp.Compare(b.MaxTime, a.MaxTime) })
	return append(deltas, wholes...)
}

// choose returns those of the listings that it takes to cover an extent, and what they leave of it.
func choose(listings []*Listing, e extent.Extent) (chosen []*Listing, left extent.Extent) {
	for _, l := range listings {
		if !e.IsEmpty() && l.Keys.Overlaps(e.Hull()) && l.Extent.Overlaps(e) {
			chosen, e = append(chosen, l), e.Subtract(l.Extent)
		}
	}
	return chosen, e
}

func extentListed(listings []*Listing) extent.Extent {
	extents := make([]extent.Extent, len(listings))
	for i, l := range listings {
		extents[i] = l.Extent
	}
	return extent.UnionAll(extents...)
}

// dayFiles is a day's files at one moment, and what has been worked out from them.
type dayFiles struct {
	stored []*Stored

	mu sync.Mutex
	// listings is valid once covers is not nil.
	listings []*Listing
	covers   map[lineage.PartID]cover
}

// cover is the listings that were chosen for an extent, or none if they left some of it.
type cover struct {
	extent   extent.Extent
	listings []*Listing
}

// open returns the day's listings. With an error, they are those of the files that could be opened.
func (d *dayFiles) open() (listings []*Listing, err error) {
	d.mu.Lock()
	listings, opened := d.listings, d.covers != nil
	d.mu.Unlock()
	if opened {
		return listings, nil
	}
	listings = listingsOf(slices.DeleteFunc(slices.Clone(d.stored), func(s *Stored) bool {
		failure := s.open()
		err = cmp.Or(err, failure)
		return failure != nil
	}))
	d.mu.Lock()
	defer d.mu.Unlock()
	if err == nil && d.covers == nil {
		d.listings, d.covers = listings, map[lineage.PartID]cover{}
	}
	return listings, err
}

// Cover returns listings that have every series of a part between them, or none.
func (x *Index) Cover(ctx context.Context, p *store.Part) []*Listing {
	d := x.on(ctx, p.Day)
	d.mu.Lock()
	c, known := d.covers[p.ID]
	d.mu.Unlock()
	if len(d.stored) == 0 || (known && c.extent.Equal(p.Extent)) {
		return c.listings
	}
	listings, err := d.open()
	chosen, left := choose(listings, p.Extent)
	if !left.IsEmpty() {
		chosen = nil
	}
	if err == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.covers[p.ID] = cover{p.Extent, chosen}
	}
	return chosen
}

// Opened reports whether Cover would read nothing for the parts of a day.
func (x *Index) Opened(ctx context.Context, day extent.Day) bool {
	d := x.on(ctx, day)
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.stored) == 0 || d.covers != nil
}

// latest returns the listing of a day's last flush on some keys, or nil.
func (x *Index) latest(ctx context.Context, day extent.Day, keys extent.Range) *Listing {
	listings, _ := x.on(ctx, day).open() // an earlier one does as well
	for _, l := range listings {
		if l.isDelta() && l.Keys.Overlaps(keys) {
			return l
		}
	}
	return nil
}
