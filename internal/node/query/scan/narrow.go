package scan

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// coldSeries take longer to check one by one than another replica takes to answer.
	coldSeries = 16 << 10
	// manyNewSeries of a head take a few milliseconds, whether one scan checks them or several check some each. fewNewSeries are not worth a wait.
	manyNewSeries, fewNewSeries = 8 << 10, 256
)

// ErrCold sends a read on to another replica while this one has yet to index or to replay the rows.
var ErrCold = errors.New("the rows are not indexed yet")

// search is a scan's use of one label file, which many of its sources may share.
type search struct {
	*labelindex.Stored
	day extent.Day
	// keys are where those sources are read.
	keys extent.Ranges
	// found is sorted. If the search has failed, or found too much, the sources are read whole.
	found  []labelfile.Entry
	failed bool
	// unsettled has the sections whose words must be borne out by rows.
	unsettled []labelfile.Section
}

// finder is a search that a source depends on.
type finder struct {
	*search
	// sure says that at a key which it finds, the source's rows in range can only be those of that very series.
	sure bool
}

// read reads a page of keys, at only those keys that the label index leaves.
func (sc *scan) read(ctx context.Context, keys extent.Range) *Page {
	switch {
	case rows.IsAnnex(sc.sel.Tenant): // whose labels are long texts
	case sc.sel.readsWords():
		return sc.readWords(ctx, keys)
	case slices.ContainsFunc(sc.sel.Matchers, narrows):
		// The keys say as much as the other matchers, barring collisions.
		matchers := slices.DeleteFunc(slices.Clone(sc.sel.Matchers), func(m *labels.Matcher) bool { return !narrows(m) })
		sc.findFiles(ctx)
		sc.narrow(ctx, func(s *search, from *searcher) ([]labelfile.Entry, error) {
			sel := labelfile.Selector{Tenant: sc.sel.Tenant, Matchers: matchers, Within: s.keys, Err: from.pausing(ctx), Judge: sc.judge}
			return s.File().Search(from, sel, sc.allowed.take)
		})
		sc.declineIfCold(ctx)
	}
	sc.open(ctx)
	return sc.sweep(ctx, keys)
}

// narrows reports whether a matcher says more than the selection's keys do.
func narrows(m *labels.Matcher) bool { return len(metricsNamed(m)) == 0 }

// findFiles gives each source that the label index covers its finders.
func (sc *scan) findFiles(ctx context.Context) {
	sc.awaitIndex(ctx)
	var unopened []*source
	for day := range byDay(sc.sources) {
		if sc.days++; day[0].part != nil && !sc.index.Opened(ctx, day[0].day) {
			unopened = append(unopened, day[0])
		}
	}
	_ = sched.Each(sc.rt, len(unopened), openWidth, func(i int) error { // side by side, since this reads footers
		sc.index.Cover(ctx, unopened[i].part)
		return nil
	})
	byFile := map[*labelindex.Stored]*search{}
	for _, src := range sc.sources {
		files, sure := sc.filesOf(ctx, src)
		for i, file := range files {
			s := byFile[file]
			if s == nil {
				s = &search{Stored: file, day: src.day}
				byFile[file], sc.searches = s, append(sc.searches, s)
			}
			s.keys = append(s.keys, src.keys...)
			src.finders = append(src.finders, finder{s, sure != nil && sure[i]})
		}
	}
	for _, s := range sc.searches {
		s.keys = extent.RangesOf(s.keys...)
	}
}

// filesOf returns the files that list a source's series with rows in range, and which of them are sure. It marks the source if there are such.
func (sc *scan) filesOf(ctx context.Context, src *source) (files []*labelindex.Stored, sure []bool) {
	if src.head != nil {
		return sc.filesOfHead(ctx, src), nil
	}
	var distinctIn []int // for each file, how many distinct listings have it
	var listings int
	for _, l := range sc.index.Cover(ctx, src.part) {
		if src.indexed = true; !src.keys.Overlaps(l.Keys) || l.MinTime > sc.sel.MaxTime || l.MaxTime < sc.sel.earliest() {
			continue
		}
		listings++
		for _, file := range l.Files {
			i := slices.Index(files, file)
			if i < 0 {
				i, files, distinctIn = len(files), append(files, file), append(distinctIn, 0)
			}
			if l.Distinct {
				distinctIn[i]++
			}
		}
	}
	for _, n := range distinctIn {
		sure = append(sure, n == listings)
	}
	return files, sure
}

// filesOfHead is filesOf for a head, and also checks the series that those files do not list yet.
//
// In a flood of new series that can take all of a node's processors, and leave none to index them. So only one scan at a time checks many,
// and only if no other replica can be read. After a flush every series is new to the head, but seldom on two replicas at once.
func (sc *scan) filesOfHead(ctx context.Context, src *source) []*labelindex.Stored {
	listing := sc.index.OfHead(src.head)
	if sc.abandoned(ctx) || (listing.Cursor == 0 && len(sc.quickMatchers()) == 0) {
		return nil
	}
	unlisted := src.head.CountSince(listing.Cursor, src.keys.Hull())
	listing.NoteMissed(unlisted)
	if unlisted > fewNewSeries && unlisted*sc.Scans(sc.sel.Tenant) > manyNewSeries {
		if sc.optional {
			sc.abandon(ErrCold)
			return nil
		}
		defer sc.index.Hurry()()
		turn, err := sc.checking.Take(ctx, sc.sel.Tenant)
		if err != nil {
			return nil // ctx has ended
		}
		defer turn.Leave()
		listing = sc.index.OfHead(src.head)
	}
	newest, _ := src.head.HandlesSince(listing.Cursor, src.keys.Hull())
	src.indexed, src.newest = true, sc.keysMatching(newest)
	return listing.During(sc.sel.earliest(), sc.sel.MaxTime)
}

// narrow runs find for each search, and has the indexed sources read only at the keys that were found for them.
func (sc *scan) narrow(ctx context.Context, find func(*search, *searcher) ([]labelfile.Entry, error)) {
	const filesPerTask = 32 // of one day, which are usually in memory
	_ = sched.Each(sc.rt, len(sc.searches), min(openWidth, sc.days+len(sc.searches)/filesPerTask), func(i int) error {
		s := sc.searches[i]
		if s.failed = s.failed || sc.abandoned(ctx); s.failed {
			return nil
		}
		file := s.Reader()
		from := &searcher{file, sc.cfg.Shares.Turn(sc.sel.Tenant)}
		defer from.turn.End()
		found, err := find(s, from)
		file.Close(err)
		slices.SortFunc(found, func(a, b labelfile.Entry) int { return a.Key.Compare(b.Key) })
		s.found, s.failed = slices.CompactFunc(found, func(a, b labelfile.Entry) bool { return a.Key == b.Key }), err != nil
		return nil
	})
	for _, src := range sc.sources {
		src.indexed = src.indexed && !slices.ContainsFunc(src.finders, func(f finder) bool { return f.failed })
		if src.narrowed, src.candidates = src.indexed, nil; src.indexed {
			src.candidates, src.sure = candidatesOf(src.confirmedFinders(ctx), src.keys.Hull())
			src.candidates = mergeEntries(src.candidates, src.newest, src.sure, false)
		}
	}
}

// candidatesOf merges what some finders have in keys, and reports whether the prints that it has count.
func candidatesOf(finders []finder, keys extent.Range) (_ []labelfile.Entry, sure bool) {
	switch len(finders) {
	case 0:
		return nil, false
	case 1:
		return keysIn(finders[0].found, keys), finders[0].sure
	}
	a, aSure := candidatesOf(finders[:len(finders)/2], keys)
	b, bSure := candidatesOf(finders[len(finders)/2:], keys)
	switch {
	case len(a) == 0:
		return b, bSure
	case len(b) == 0:
		return a, aSure
	}
	return mergeEntries(a, b, aSure, bSure), true
}

// mergeEntries merges two sorted lists. Unless b is empty, it keeps only the prints of those that are sure.
func mergeEntries(a, b []labelfile.Entry, aSure, bSure bool) []labelfile.Entry {
	if len(b) == 0 {
		return a
	}
	merged := make([]labelfile.Entry, 0, len(a)+len(b))
	for len(a)+len(b) > 0 {
		if len(a) == 0 || (len(b) > 0 && b[0].Key.Less(a[0].Key)) {
			a, b, aSure, bSure = b, a, bSure, aSure
		}
		if len(merged) == 0 || merged[len(merged)-1].Key != a[0].Key {
			merged = append(merged, labelfile.Entry{Key: a[0].Key})
		}
		if aSure && a[0].Print != 0 {
			merged[len(merged)-1].Print = a[0].Print
		}
		a = a[1:]
	}
	return merged
}

// keysMatching returns the sorted keys of those series that pass the matchers which are quick to check.
func (sc *scan) keysMatching(series []*rows.Handle) (entries []labelfile.Entry) {
	var text []byte
	const prefetched = 32
	for group := range slices.Chunk(series, prefetched) {
		rows.Prefetch(group)
		for _, s := range group {
			if text = s.AppendLabels(text[:0]); Match(sc.quickMatchers(), fields.View(text)) {
				entries = append(entries, labelfile.Entry{Key: s.Key})
			}
		}
	}
	slices.SortFunc(entries, func(a, b labelfile.Entry) int { return a.Key.Compare(b.Key) })
	return entries
}

// declineIfCold abandons an optional scan that would have to check many series which another replica has probably indexed.
func (sc *scan) declineIfCold(ctx context.Context) {
	if !sc.optional || sc.abandoned(ctx) {
		return
	}
	sc.open(ctx)
	var series int64
	for _, src := range sc.sources {
		if !src.indexed && len(src.finders) == 0 {
			series += sc.seriesIn(src, coldSeries-series)
		}
		if series > coldSeries {
			sc.abandon(ErrCold)
			return
		}
	}
}

// seriesIn counts the series that a scan of a whole source would check, until they are more than most.
func (sc *scan) seriesIn(src *source, most int64) (series int64) {
	if src.head != nil && src.head.SeriesCount() > most {
		return int64(src.head.CountSince(0, src.keys.Hull()))
	}
	for section, keys := range sc.sections(src, extent.All) {
		blocks, _ := src.reader.Blocks(section, keys) // the scan meets any error too, and reports it
		for _, b := range blocks {
			if keys.Covers(b.Keys) { // any replica would read those at the edges
				series += b.Series
			}
		}
		if series > most {
			break
		}
	}
	return series
}

// byDay yields each day's run of sources.
func byDay(sources []*source) iter.Seq[[]*source] {
	return func(yield func([]*source) bool) {
		for rest := sources; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].day == rest[0].day {
				n++
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// searcher is one task's access to a label file. It holds the tenant's turn from its first match until it next waits for the disk.
type searcher struct {
	file io.ReaderAt
	turn pace.Turn
}

// ReadAt implements io.ReaderAt.
func (s *searcher) ReadAt(p []byte, offset int64) (int, error) {
	s.turn.End()
	return s.file.ReadAt(p, offset)
}

// pausing returns a labelfile.Selector's Err.
func (s *searcher) pausing(ctx context.Context) func() error {
	return func() error {
		_ = s.turn.Begin(ctx) // fails only if ctx has ended
		s.turn.Yield(ctx)
		return ctx.Err()
	}
}
