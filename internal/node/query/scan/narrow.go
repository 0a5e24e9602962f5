package scan

import (
	"context"
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
)

// indexed is a label index, and sources of its day that it covers.
type indexed struct {
	*labelindex.Index
	sources []*source
}

// read reads a page of keys, at only those keys that the label indexes leave.
func (sc *scan) read(ctx context.Context, keys extent.Range) *Page {
	if sc.sel.readsWords() {
		return sc.readWords(ctx, keys)
	}
	if !slices.ContainsFunc(sc.sel.Matchers, narrows) || rows.IsAnnex(sc.sel.Tenant) { // an annex's labels are long texts
		sc.open(ctx)
		return sc.sweep(ctx, keys)
	}
	sc.narrowByFiles(ctx)
	sc.open(ctx)
	for _, index := range sc.indexes(ctx) {
		if candidates, ok := index.Keys(ctx, sc.sel.Matchers); ok {
			narrow(index.sources, candidates)
		}
		for _, src := range index.sources {
			if src.reader != nil && !src.reader.SharesKeys(sc.sel.Tenant) {
				src.index = index.Index
			}
		}
	}
	return sc.sweep(ctx, keys)
}

// narrows reports whether a matcher says more than the selection's keys do.
func narrows(m *labels.Matcher) bool { return len(metricsNamed(m)) == 0 }

// readWords takes what words it can from label files, and reads one series for each other that an index lists.
// Where that series has no row in range, it reads all the others with the word.
func (sc *scan) readWords(ctx context.Context, keys extent.Range) *Page {
	filed := sc.takeWordsFromFiles(ctx)
	sc.open(ctx)
	indexes := sc.indexes(ctx)
	wording := labelindex.Wording{Matchers: sc.sel.Matchers, Name: sc.sel.Label, Found: sc.foundWords.sorted()}
	choose := func(all bool) (some bool) {
		some = filed.chooseWitnesses(ctx, all)
		for _, index := range indexes {
			wording.Within = nil
			for _, src := range index.sources {
				wording.Within = wording.Within.Union(src.keys)
			}
			witnesses := index.Witnesses(ctx, wording, all)
			narrow(index.sources, witnesses)
			some = some || len(witnesses) > 0
		}
		sc.open(ctx)
		return some
	}
	choose(false)
	p := sc.sweep(ctx, keys)
	narrow(sc.sources, nil)
	if wording.Found = p.Words; choose(true) {
		p.Merge(sc.sweep(ctx, keys))
	}
	return p
}

func narrow(sources []*source, candidates []extent.Key) {
	for _, src := range sources {
		src.narrowed, src.candidates = true, candidates
	}
}

// indexes returns each day's label index in memory with the sources that it covers, after
// a short wait for it to take in the others. It leaves out those that label files cover.
func (sc *scan) indexes(ctx context.Context) (all []indexed) {
	scope := labelindex.Scope{Tenant: sc.sel.Tenant, Keys: rows.TenantRange(sc.sel.Tenant)}
	if keys := sc.sel.Keys(); len(keys) == 1 {
		scope.Keys = keys[0]
	}
	var behind []indexed
	for day := range byDay(slices.DeleteFunc(slices.Clone(sc.sources), func(src *source) bool { return src.filed })) {
		scope.Day = day[0].day
		index := sc.labels.Get(scope)
		if index == nil || slices.ContainsFunc(day, func(src *source) bool { return !scope.Keys.Covers(src.keys.Hull()) }) {
			continue
		}
		var uncovered []*source
		for _, src := range day {
			if !index.Covers(src.extent) && !sc.follow(ctx, index, src) {
				uncovered = append(uncovered, src)
			}
		}
		sc.labels.Keep(index)
		if all = append(all, indexed{index, day}); len(uncovered) > 0 {
			behind = append(behind, indexed{index, uncovered})
		}
	}
	if sc.abandoned(ctx) {
		return nil
	}
	if len(behind) == 0 {
		return all
	}
	sc.fill(ctx, behind)
	for i, index := range all {
		all[i].sources = slices.DeleteFunc(slices.Clone(index.sources), func(src *source) bool { return !index.Covers(src.extent) })
		if sc.optional && len(all[i].sources) < len(index.sources) {
			sc.abandon(errCold)
		}
	}
	// Searching an index that covers nothing would only hold up its fill.
	return slices.DeleteFunc(all, func(index indexed) bool { return len(index.sources) == 0 })
}

// follow brings an index up to date with a head, unless that is work for a fill.
// A warm index has most of a head's series already, and those cost little.
func (sc *scan) follow(ctx context.Context, index *labelindex.Index, src *source) bool {
	if src.head == nil || sc.abandoned(ctx) || (index.Filling() && !index.Follows(src.head)) {
		return false
	}
	return index.Follow(src.head, src.extent, max(fewSeries, index.Len()))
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
