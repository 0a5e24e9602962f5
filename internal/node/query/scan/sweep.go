package scan

import (
	"context"
	"slices"
	"sync"
	"unsafe"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

const (
	// seriesRows is the cost of a series itself, in rows, both to read and to hold.
	seriesRows = 24
	// blockRows is the cost of finding the first series in a block, which is mostly cache misses.
	blockRows = 512
	// openSeriesBytes is the memory of a series in an open block: its key, its expanded labels and its hit.
	openSeriesBytes = 100
	// stepRows is the cost of one step of a plan for one series.
	stepRows = 4
	// headRows is a guess at the rows that a head has for one series.
	headRows = 40
	// seriesPerEstimate is how many of a head's series share an estimate.
	seriesPerEstimate = 256
	// minSliceRows is the least work that is worth a task of its own.
	minSliceRows = 16 << 10
	// maxSlices ends a page, so that no page takes long however little it finds.
	maxSlices = 512
	// pageSlack times Limits.PageRows is where a page is cut even though more was read.
	pageSlack = 4
	// pageOverrun times Limits.PageRows is what a page is expected to hold once the slices under way have ended.
	pageOverrun = 2
)

// sweep reads the sources in slices of keys, several at a time, until the page is full.
func (sc *scan) sweep(ctx context.Context, keys extent.Range) *Page {
	if sc.abandoned(ctx) {
		return &Page{}
	}
	keys, blocks := sc.reach(keys)
	if blocks*locatedBytes > sc.cfg.ScanBytes/fewLocatedShare && sc.place.take(ctx, sc.pool.large) != nil {
		return &Page{}
	}
	sc.eachSource(func(src *source) { sc.locate(ctx, src, keys) })
	cuts, work := sc.slice(keys)
	if work >= largeRows && sc.place.take(ctx, sc.pool.large) != nil {
		return &Page{}
	}
	taskBytes := sc.taskBytes()
	bytes := taskBytes + locatedBytes*sc.located() + rowBytes*min(work, pageOverrun*sc.pageRows)
	if sc.borrowed != nil {
		bytes += sc.borrowed.lentBytes
	}
	release, err := sc.pool.budget.reserve(ctx, sc.place.tenant, bytes)
	if err != nil {
		return &Page{}
	}
	defer release()
	sc.eachSource(func(src *source) {
		if len(src.blocks) == 0 || sc.abandoned(ctx) {
			return
		}
		// Side by side. A failure recurs when the block is read, but a scan that has been hedged meanwhile reads no more.
		if _, err := sc.openBlock(src, src.blocks[0], nil); err != nil && ctx.Err() != nil {
			sc.fail(ctx, src, src.blocks[0].Keys, err)
		}
	})
	var (
		mu   sync.Mutex
		done = make([]*gather, len(cuts))
		// Slices are begun in order, so that whatever reaches the table is part of the page.
		begun int
		held  int64
	)
	next := func() (int, bool) {
		mu.Lock()
		defer mu.Unlock()
		if begun == len(cuts) || held+sc.tableRows() >= sc.pageRows || sc.abandoned(ctx) {
			return 0, false
		}
		begun++
		return begun - 1, true
	}
	most := len(cuts)
	if sc.long {
		most = 1
	}
	sc.pool.work(most, taskBytes, func() bool {
		i, ok := next()
		if !ok {
			return false
		}
		done[i] = sc.gather(ctx, cuts[i])
		mu.Lock()
		defer mu.Unlock()
		held += max(done[i].held, done[i].work()/rolledRows)
		return begun < len(cuts)
	})
	return sc.assemble(done[:begun], cuts)
}

// taskBytes estimates what one task holds while it gathers: a block of each source.
func (sc *scan) taskBytes() (bytes int64) {
	var opening int64
	for _, src := range sc.sources {
		var largest, reading int64
		for _, b := range src.blocks {
			held := b.Size
			if !sc.holds(b) {
				held, reading = min(held, sc.store.BlockBytes()), part.OpeningBytes
			}
			largest = max(largest, held+b.Series*openSeriesBytes)
		}
		bytes, opening = bytes+largest, opening+reading
	}
	return bytes + min(opening, int64(sc.width())*part.OpeningBytes)
}

// tableRows returns the memory of what has been rolled up, in units of rowBytes.
func (sc *scan) tableRows() int64 {
	if sc.table == nil {
		return 0
	}
	_, bytes := sc.table.Size()
	return bytes / rowBytes
}

// assemble joins slices into a page, up to the first that was cut short.
func (sc *scan) assemble(done []*gather, cuts []extent.Range) *Page {
	p := &Page{Words: sc.foundWords.sorted()} // of all slices, since each passes over what the others found
	if sc.table != nil {
		groups := sc.table.GroupsYielding(sc.cfg.Shares.Yielder(sc.sel.Tenant))
		p.Rolled = &Rolled{Groups: groups, Conflicts: sc.table.Conflicts(), Samples: sc.table.Count(pushdown.Counts{})}
	}
	var size int64
	for i, g := range done {
		p.Last, size = g.last, size+g.held
		p.Series = append(p.Series, g.series...)
		if p.Rolled != nil {
			p.Rolled.Series += g.evaluated
		}
		if g.last != cuts[i].Last || size >= pageSlack*sc.pageRows {
			break
		}
	}
	return p
}

// estimate is the work, in rows, that one source has from a key up to its next estimate.
type estimate struct {
	key          extent.Key
	rows, series int64
}

// slice tiles keys, or their lower end, with ranges of about equal work. It also estimates the work in all.
func (sc *scan) slice(keys extent.Range) (cuts []extent.Range, total int64) {
	var estimates []estimate
	for _, src := range sc.sources {
		estimates = sc.appendEstimates(estimates, src)
	}
	if sc.borrowed != nil {
		estimates = sc.appendEstimates(estimates, sc.borrowed)
	}
	// No source has more series than this between two estimates. Finer slices would be empty, and still read blocks.
	var series int64
	for _, m := range estimates {
		total, series = total+m.rows, max(series, m.series)
	}
	workers, pageRows := int64(sc.cfg.Workers), sc.pageRows
	share := total / (4 * workers)
	if sc.table != nil {
		pageRows *= rolledRows
		share = min(share, pageRows/workers/(1+sc.sel.Plan.Passes()/pointsPerRow))
	}
	target := max(1, min(max(minSliceRows, share), pageRows/workers))
	if plan := sc.sel.Plan; sc.table != nil && (plan.Op == pushdown.None || plan.Without || len(plan.Grouping) > 0) {
		// Each series may add a group, and a slice that has reached the table cannot be cut short.
		groups := sc.pageRows * rowBytes / workers / (int64(plan.Steps) * int64(unsafe.Sizeof(pushdown.Aggregate{})))
		target = min(target, max(groups, 1)*sc.seriesOverhead())
	}
	if total < 2*target {
		return []extent.Range{keys}, total
	}
	slices.SortFunc(estimates, func(a, b estimate) int { return a.key.Compare(b.key) })

	var work int64
	for _, m := range estimates {
		if work >= target && keys.First.Less(m.key) && !keys.Last.Less(m.key) {
			cuts = append(cuts, evenly(extent.Range{First: keys.First, Last: m.key.Prev()}, min(work/target, series))...)
			if keys.First, work = m.key, 0; len(cuts) >= maxSlices {
				return cuts, total
			}
		}
		work += m.rows
	}
	return append(cuts, evenly(keys, min(work/target, series))...), total
}

// evenly cuts keys into about n ranges. Within one metric, keys are spread evenly.
func evenly(keys extent.Range, n int64) []extent.Range {
	return keys.Split(int(min(max(n, 1), maxSlices/8)))
}

// seriesOverhead is the work for a series beside its rows.
func (sc *scan) seriesOverhead() int64 {
	if sc.table == nil {
		return seriesRows
	}
	return seriesRows + stepRows*int64(sc.sel.Plan.Steps)
}

func (sc *scan) appendEstimates(estimates []estimate, src *source) []estimate {
	overhead := sc.seriesOverhead()
	for run := range slices.Chunk(src.series, seriesPerEstimate) {
		estimates = append(estimates, estimate{run[0].Key, int64(len(run)) * (overhead + headRows), int64(len(run))})
	}
	perBlock := min(blockRows, sc.pageRows/maxSlices) // it takes time, but no room in the page
	for _, b := range src.blocks {
		series, perSeries := b.Series, overhead
		if src.narrowed {
			series = int64(len(keysIn(src.candidates, b.Keys)))
		}
		if sc.sel.readsRows() {
			during := min(b.MaxTime, sc.sel.MaxTime) - max(b.MinTime, sc.sel.MinTime) + 1
			perSeries += b.Rows / max(b.Series, 1) * during / (b.MaxTime - b.MinTime + 1)
		}
		estimates = append(estimates, estimate{b.Keys.First, perBlock + series*perSeries, series})
	}
	return estimates
}

// rolledRows is how many rows a page may roll up for each row that it could hold.
const rolledRows = 16
