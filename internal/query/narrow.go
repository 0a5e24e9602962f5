package query

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/labelindex"
	"github.com/corvane-telemetry/stemma/internal/part"
	"github.com/corvane-telemetry/stemma/internal/rows"
)

var errIndexDropped = errors.New("the label index was dropped")

// indexed is a label index, and sources of its day that it covers.
type indexed struct {
	*labelindex.Index
	sources []*source
}

// read reads a page of keys, at only those keys that the label indexes leave.
func (sc *scan) read(ctx context.Context, keys extent.Range) *page {
	if sc.sel.Yield == yieldNames || sc.sel.Yield == yieldValues {
		return sc.readWords(ctx, keys)
	}
	if slices.ContainsFunc(sc.sel.Matchers, narrows) {
		for _, index := range sc.indexes(ctx) {
			if candidates, ok := index.Keys(sc.sel.Matchers); ok {
				narrow(index.sources, candidates)
			}
		}
	}
	return sc.sweep(ctx, keys)
}

// narrows reports whether a matcher says more than the selection's keys do.
func narrows(m *labels.Matcher) bool { return len(metricsNamed(m)) == 0 }

// readWords reads one series for each label name or value that an index lists.
// Where that series has no row in range, it reads all the others with the word.
func (sc *scan) readWords(ctx context.Context, keys extent.Range) *page {
	indexes := sc.indexes(ctx)
	wording := labelindex.Wording{Matchers: sc.sel.Matchers, Name: sc.sel.Label}
	choose := func(all bool) {
		for _, index := range indexes {
			wording.Within = nil
			for _, src := range index.sources {
				wording.Within = wording.Within.Union(src.keys)
			}
			narrow(index.sources, index.Witnesses(wording, all))
		}
	}
	choose(false)
	p := sc.sweep(ctx, keys)
	if len(indexes) > 0 {
		narrow(sc.sources, nil)
		wording.Found = p.words
		choose(true)
		p.merge(sc.sweep(ctx, keys))
	}
	return p
}

func narrow(sources []*source, candidates []extent.Key) {
	for _, src := range sources {
		src.narrowed, src.candidates = true, candidates
	}
}

// indexes brings each day's label index up to date, as far as it can.
func (sc *scan) indexes(ctx context.Context) (all []indexed) {
	scope := labelindex.Scope{Tenant: sc.sel.Tenant, Keys: rows.TenantRange(sc.sel.Tenant)}
	if keys := sc.sel.keys(); len(keys) == 1 {
		scope.Keys = keys[0]
	}
	for day := range byDay(sc.sources) {
		scope.Day = day[0].day
		index := indexed{Index: sc.labels.Get(scope)}
		if index.Index == nil {
			continue
		}
		for _, src := range day {
			if scope.Keys.Covers(hull(src.keys)) && (index.Covers(src.extent) || sc.index(ctx, index.Index, src)) {
				index.sources = append(index.sources, src)
			}
		}
		sc.labels.Keep(index.Index)
		all = append(all, index)
	}
	return all
}

// index adds a source's series to an index, and reports whether that now covers it.
func (sc *scan) index(ctx context.Context, index *labelindex.Index, src *source) bool {
	if src.head != nil {
		index.Follow(src.head, src.extent)
		return true
	}
	return src.reader != nil && index.Fill(src.extent, func() bool {
		var blocks []part.Block
		for _, keys := range src.keys {
			blocks = append(blocks, src.reader.Footer().BlocksIn(keys)...)
		}
		return sc.crew.each(len(blocks), func(i int) error {
			if ctx.Err() != nil || !sc.labels.Keep(index) {
				return errIndexDropped
			}
			// A failure is reported by the scan itself, if it needs the block.
			series, err := seriesOf(src.reader, blocks[i], hull(src.keys))
			index.Add(series)
			return err
		}) == nil
	})
}

func seriesOf(reader *part.Reader, b part.Block, keys extent.Range) ([]*rows.Series, error) {
	block, err := reader.Block(b)
	if err != nil {
		return nil, err
	}
	hits := appendHits(nil, block, keys)
	series := make([]*rows.Series, len(hits))
	for i := range hits {
		if series[i], err = hits[i].identify(); err != nil {
			return nil, err
		}
	}
	return series, nil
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
