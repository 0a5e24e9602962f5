package scan

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// leadInMillis is how far before the time range a lead-in is looked for.
const leadInMillis = 5 * 60 * 1000

// yieldKeys is how many keys are read between looks at the clock.
const yieldKeys = 16

// longLabelBytes is the size of a series' labels from which matching them may take as long as all those.
const longLabelBytes = 512

// gather merges the sources on one slice of keys, a series at a time.
type gather struct {
	*scan
	turn pace.Turn
	// found is the hits of the current key that have not been merged yet.
	found []sourceHit
	// print is that of printed, the last series that needed one.
	printed *rows.Series
	print   uint64
	// deleting has the deletions that select the series which is being taken. Between two series it has none.
	deleting tenant.Scopes
	*scratch
	// histograms is set once a series has needed a lead-in, since its neighbours will too.
	histograms bool

	// last is the key up to which the slice was read.
	last   extent.Key
	series []Series
	words  map[string]struct{}
	// held is the size of what was gathered, in rows.
	held int64
	// With a plan, series go to the evaluator, and are only counted here.
	evaluator *pushdown.Evaluator
	evaluated int64
	// decoded counts the rows that were read, whether or not they were kept, and visited the points of windows.
	decoded, visited int64
}

// scratch has the current series' rows in merged, and one more source's in next.
type scratch struct{ merged, next rows.Samples }

// scratches spares each slice the growing of buffers, which for a long series costs as much as reading a few.
var scratches = sync.Pool{New: func() any { return new(scratch) }}

type sourceHit struct {
	*hit
	src *source
}

// gather reads a slice until it ends or fills a page by itself.
func (sc *scan) gather(ctx context.Context, slice extent.Range) *gather {
	g := &gather{scan: sc, scratch: scratches.Get().(*scratch), last: slice.Last, words: map[string]struct{}{}}
	g.turn = sc.cfg.Shares.Turn(sc.sel.Tenant)
	_ = g.turn.Begin(ctx) // if ctx has ended, so does the loop
	defer g.turn.End()
	if sc.table != nil {
		g.evaluator = sc.table.NewEvaluator(func(points int64) error {
			g.turn.Yield(ctx)
			g.visited += points
			return cmp.Or(ctx.Err(), sc.checkPace(sc.sel, g.visited, g.decoded))
		})
		defer g.evaluator.Flush()
	}
	cursors := make([]*cursor, len(sc.sources))
	for i, src := range sc.sources {
		cursors[i] = src.cursor(slice)
	}
	if sc.borrowed != nil {
		cursors = append(cursors, sc.borrowed.cursor(slice))
	}
	ended := func(c *cursor) bool { return len(c.hits) == 0 && !g.advance(ctx, c) }
	cursors = slices.DeleteFunc(cursors, ended)
	for n := 0; len(cursors) > 0 && !sc.abandoned(ctx); n++ {
		key := cursors[0].hits[0].key
		for _, c := range cursors[1:] {
			if c.hits[0].key.Less(key) {
				key = c.hits[0].key
			}
		}
		g.found = g.found[:0]
		for _, c := range cursors {
			for ; len(c.hits) > 0 && c.hits[0].key == key; c.hits = c.hits[1:] {
				g.found = append(g.found, sourceHit{&c.hits[0], c.src})
			}
		}
		before := g.held
		if sc.sel.needs(key) {
			g.takeKey(ctx)
		}
		if sc.keepSmall(g.held - before); n%yieldKeys == yieldKeys-1 {
			g.turn.Yield(ctx)
		}
		if cursors = slices.DeleteFunc(cursors, ended); g.held >= sc.pageRows && len(cursors) > 0 {
			g.last = key
			break
		}
	}
	sc.foundWords.add(g.words)
	if g.merged.Reset(); !g.long {
		scratches.Put(g.scratch)
	}
	g.words, g.found, g.scratch = nil, nil, nil // the gather outlives its slice, and its blocks must not
	return g
}

// takeKey takes the series of one key. There is one, unless hashes collide.
func (g *gather) takeKey(ctx context.Context) {
	before := len(g.series)
	for rest := g.found; len(rest) > 0; {
		series, err := g.identifyFirst(ctx, rest)
		if !g.check(ctx, rest[0], err) {
			rest = rest[1:]
			continue
		} else if series == nil {
			break
		}
		same := 1
		for i := 1; i < len(rest); i++ {
			if g.isSeries(rest[i], series) {
				rest[same], rest[i] = rest[i], rest[same]
				same++
			}
		}
		if len(series.Labels) >= longLabelBytes {
			g.turn.Yield(ctx)
		}
		if g.sel.covers(series) && g.matches(ctx, series) {
			g.findDeletions(series)
			g.take(ctx, series, rest[:same])
			g.deleting = nil
		}
		rest = rest[same:]
	}
	slices.SortFunc(g.series[before:], func(a, b Series) int { return rows.Compare(a.Series, b.Series) })
}

// matches applies the selection's matchers, and abandons the scan if it cannot.
func (g *gather) matches(ctx context.Context, series *rows.Series) bool {
	ok, err := MatchGuarded(g.guarded, series.Labels, func(int) error {
		g.turn.Yield(ctx)
		return ctx.Err()
	})
	if err != nil {
		g.abandon(err)
	}
	return ok
}

// identifyFirst returns the series of the first of the hits of one key, or nil if that does not matter. Expanding
// a block's labels is most of a narrow read, so it takes a series that is in memory if it can.
func (g *gather) identifyFirst(ctx context.Context, hits []sourceHit) (series *rows.Series, err error) {
	first, recent := hits[0], hits[len(hits)-1].series
	// An index also lists series of other times, and most of those are in only one source.
	if first.src.narrowed && len(hits) == 1 && !g.hasRows(ctx, hits) {
		return series, err
	}
	if first.print != 0 && recent == nil && !first.block.Expanded() {
		recent = g.store.RecentSeries(first.key)
	}
	if first.print != 0 && recent != nil {
		if series = recent.Series(); g.indexShows(first, series) {
			return series, nil
		}
	}
	return first.identify()
}

func (g *gather) isSeries(h sourceHit, s *rows.Series) bool {
	if g.indexShows(h, s) {
		return true
	}
	is, _ := h.is(s) // an error recurs in identify
	return is
}

// indexShows reports whether a hit on the key of s can be no other series.
func (g *gather) indexShows(h sourceHit, s *rows.Series) bool {
	if h.print == 0 {
		return false
	}
	if s != g.printed {
		g.printed, g.print = s, labelfile.PrintOf(s)
	}
	return h.print == g.print
}

func (g *gather) take(ctx context.Context, series *rows.Series, hits []sourceHit) {
	switch g.sel.Yield {
	case YieldRows:
		switch g.merge(ctx, hits); {
		case g.merged.Len() == 0:
		case g.evaluator == nil:
			g.held += sizeInRows(series, &g.merged)
			g.series = append(g.series, Series{series, g.takeMerged()})
		default:
			g.evaluated++
			if err := g.evaluator.Add(series.Labels, &g.merged); err != nil {
				g.abandon(err)
			}
		}
	case YieldSeries:
		if g.hasRows(ctx, hits) {
			g.series = append(g.series, Series{Series: series})
			g.held += sizeInRows(series, &rows.Samples{})
		}
	case YieldNames, YieldValues:
		g.takeWords(ctx, series, hits)
	}
}

// takeMerged returns the current series' rows, to keep. A long one is not copied.
func (g *gather) takeMerged() (kept rows.Samples) {
	if rowBytes*int64(g.merged.Len()) < g.longBytes() {
		return g.merged.Clone()
	}
	kept, g.merged = g.merged, rows.Samples{}
	return kept
}

func (g *gather) takeWords(ctx context.Context, series *rows.Series, hits []sourceHit) {
	live := false
	for word := range g.sel.wordsIn(series.Labels) {
		if _, seen := g.words[word]; seen {
			continue
		}
		if live = live || g.hasRows(ctx, hits); !live {
			return
		}
		g.words[strings.Clone(word)] = struct{}{}
		g.held += 1 + int64(len(word)/rowBytes)
	}
}

// merge leaves in g.merged the set union of the hits' selected rows.
func (g *gather) merge(ctx context.Context, hits []sourceHit) {
	if !g.histograms {
		g.mergeSince(ctx, hits, g.sel.MinTime)
		if g.histograms = g.sel.LeadIn && g.merged.Len() > 0 && rows.IsHistogram(g.merged.Extra(0)); !g.histograms {
			return
		}
	}
	g.mergeSince(ctx, hits, min(g.sel.MinTime, max(g.sel.MinTime-leadInMillis, g.sel.Floor)))
	first, _ := slices.BinarySearch(g.merged.Times, g.sel.MinTime)
	if first > 0 && first < g.merged.Len() && rows.IsHistogram(g.merged.Extra(first)) {
		g.merged.Trim(g.merged.Times[first-1], g.sel.MaxTime)
	} else {
		g.merged.Trim(g.sel.MinTime, g.sel.MaxTime)
	}
}

// mergeSince abandons the scan as soon as the series has more than it may hold.
func (g *gather) mergeSince(ctx context.Context, hits []sourceHit, minT int64) {
	g.merged.Reset()
	most := g.seriesLimit()
	var size int64 // at least that of g.merged
	for _, h := range hits {
		g.eachRun(ctx, h, minT, func(run *rows.Samples) bool {
			if size += run.Bytes(); g.merged.Len() == 0 {
				g.merged, *run = *run, g.merged
			} else {
				g.merged.Merge(run)
			}
			if size > most {
				size = g.merged.Bytes() // copies have collapsed
			}
			return size <= most
		})
		if size > most {
			g.abandon(g.overLimit(h.key, &g.merged))
			g.merged.Reset()
			return
		}
	}
}

func (g *gather) hasRows(ctx context.Context, hits []sourceHit) (found bool) {
	for _, h := range hits {
		if len(g.deleting) > 0 { // no bounds say which rows are left
			break
		}
		if h.block != nil && g.sel.MinTime <= h.block.Block.MinTime && h.block.Block.MaxTime <= g.sel.MaxTime {
			return true
		}
		if h.src.head != nil && !g.sel.Windows.sparse() && h.src.head.EndsWithin(h.series, g.sel.MinTime, g.sel.MaxTime) {
			return true
		}
	}
	return slices.ContainsFunc(hits, func(h sourceHit) bool {
		g.eachRun(ctx, h, g.sel.MinTime, func(run *rows.Samples) bool {
			found = run.Len() > 0
			return !found
		})
		return found
	})
}

// eachRun passes a hit's selected rows to take, some at a time, for as long as it asks for more. It may change them.
func (g *gather) eachRun(ctx context.Context, h sourceHit, minT int64, take func(*rows.Samples) (more bool)) {
	var previous rows.Row
	first, hasPrevious := true, false
	thinned := func(run *rows.Samples) bool {
		g.decoded += int64(run.Len())
		if !first {
			g.turn.Yield(ctx)
		}
		if g.dropDeleted(h.src, run); g.sel.Windows.sparse() && run.Len() > 0 {
			if hasPrevious {
				run.Merge(samplesOf(previous)) // it may be the row before a histogram
			}
			previous, hasPrevious = run.Row(run.Len()-1), true
			g.sel.Windows.thin(run)
		}
		more := take(run) && (first || !g.abandoned(ctx))
		first = false
		return more
	}
	switch {
	case h.src.lent != nil:
		g.next.Reset()
		g.next.Merge(h.src.lent[h.series])
		thinned(&g.next)
	case h.block == nil:
		h.src.head.Runs(h.series, minT, g.sel.MaxTime, &g.next)(thinned)
	default:
		var wanted func(minT, maxT int64) bool
		if g.evaluator != nil && g.sel.Windows.sparse() { // only the engine needs the row before a histogram
			wanted = g.sel.Windows.touch
		}
		for run, err := range h.block.RunsWhere(h.index, minT, g.sel.MaxTime, wanted, &g.next) {
			if !g.check(ctx, h, err) || !thinned(run) {
				return
			}
		}
	}
}

func samplesOf(r rows.Row) *rows.Samples {
	s := new(rows.Samples)
	s.Append(r.Time, r.Value, r.Extra)
	return s
}

// check reports whether a hit was decoded, and fails its block if not.
func (g *gather) check(ctx context.Context, h sourceHit, err error) bool {
	if err != nil {
		g.fail(ctx, h.src, h.block.Block.Keys, err)
	}
	return err == nil
}

// rowBytes is the memory that a row takes, without its extra.
const rowBytes = 16

// sizeInRows returns the memory that a series takes, in units of rowBytes.
func sizeInRows(series *rows.Series, samples *rows.Samples) int64 {
	const seriesBytes = 144
	return (int64(seriesBytes+len(series.Labels)) + samples.Bytes()) / rowBytes
}
