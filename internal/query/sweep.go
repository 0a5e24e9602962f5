package query

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/sched"
)

const (
	// seriesRows is the cost of a series itself, in rows, both to read and to hold.
	seriesRows = 24
	// headRows is a guess at the rows that a head has for one series.
	headRows = 40
	// headMarkSeries is how many of a head's series share a mark.
	headMarkSeries = 256
	// minSliceRows is the least work that is worth a task of its own.
	minSliceRows = 16 << 10
	// maxSlices ends a page, so that no page takes long however little it finds.
	maxSlices = 512
	// pageSlack times Config.PageRows is where a page is cut even though more was read.
	pageSlack = 4
)

// sweep reads the sources in slices of keys, several at a time, until the page is full.
func (sc *scan) sweep(ctx context.Context, keys extent.Range) *page {
	sc.eachSource(func(src *source) {
		if sc.locate(src); len(src.blocks) > 0 {
			_, _ = src.reader.Block(src.blocks[0]) // warms the cache; a failure recurs when the block is read
		}
	})
	cuts := sc.slice(keys)
	done := make([]*gather, len(cuts))
	var held atomic.Int64
	_ = sched.Each(sc.rt, len(cuts), sc.cfg.Workers, func(i int) error {
		if i == 0 || held.Load() < sc.cfg.PageRows {
			done[i] = sc.gather(ctx, cuts[i])
			held.Add(done[i].held)
		}
		return nil
	})

	p := &page{}
	var size int64
	for i, g := range done {
		if g == nil || size >= pageSlack*sc.cfg.PageRows {
			break
		}
		p.last, size = g.last, size+g.held
		p.series = append(p.series, g.series...)
		for word := range g.words {
			p.words = append(p.words, word)
		}
		if g.last != cuts[i].Last {
			break
		}
	}
	slices.Sort(p.words)
	p.words = slices.Compact(p.words)
	return p
}

// mark estimates the work, in rows, that one source has from a key up to its next mark.
type mark struct {
	key  extent.Key
	rows int64
}

// slice tiles keys, or their lower end, with ranges of about equal work.
func (sc *scan) slice(keys extent.Range) []extent.Range {
	var marks []mark
	var total int64
	for _, src := range sc.sources {
		marks = sc.appendMarks(marks, src)
	}
	for _, m := range marks {
		total += m.rows
	}
	workers := int64(sc.cfg.Workers)
	target := max(minSliceRows, min(total/(4*workers), sc.cfg.PageRows/workers))
	if total < 2*target {
		return []extent.Range{keys}
	}
	slices.SortFunc(marks, func(a, b mark) int { return a.key.Compare(b.key) })

	var cuts []extent.Range
	var work int64
	for _, m := range marks {
		if work >= target && keys.First.Less(m.key) && !keys.Last.Less(m.key) {
			cuts = append(cuts, evenly(extent.Range{First: keys.First, Last: m.key.Prev()}, work/target)...)
			if keys.First, work = m.key, 0; len(cuts) >= maxSlices {
				return cuts
			}
		}
		work += m.rows
	}
	return append(cuts, evenly(keys, work/target)...)
}

// evenly cuts keys into about n ranges. Within one metric, keys are spread evenly.
func evenly(keys extent.Range, n int64) []extent.Range {
	return keys.Split(int(min(max(n, 1), maxSlices/8)))
}

func (sc *scan) appendMarks(marks []mark, src *source) []mark {
	for run := range slices.Chunk(src.series, headMarkSeries) {
		marks = append(marks, mark{run[0].Key, int64(len(run)) * (seriesRows + headRows)})
	}
	for _, b := range src.blocks {
		series, perSeries := b.Series, int64(seriesRows)
		if src.narrowed {
			series = int64(len(keysIn(src.candidates, b.Keys)))
		}
		if sc.sel.readsRows() {
			during := min(b.MaxTime, sc.sel.MaxTime) - max(b.MinTime, sc.sel.MinTime) + 1
			perSeries += b.Rows / max(b.Series, 1) * during / (b.MaxTime - b.MinTime + 1)
		}
		marks = append(marks, mark{b.Keys.First, series * perSeries})
	}
	return marks
}
