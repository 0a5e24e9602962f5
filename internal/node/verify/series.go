package verify

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/head"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// This file joins the copies that a replica has of each series. A long series is read a run of time at a time.

// source is one copy of a series, in a head or in a block.
type source struct {
	key extent.Key
	// series is set only once its key is reached, since labels may expand a hundredfold.
	series *rows.Series
	// minT and maxT bound its rows.
	minT, maxT int64
	// Either head and handle are set, or the rest.
	handle   *rows.Handle
	head     *head.Head
	contents *part.Contents
	part     *openPart
	index    int
}

// runs yields the rows from minT to maxT, some at a time.
func (c *source) runs(minT, maxT int64, into *rows.Samples) iter.Seq2[*rows.Samples, error] {
	if c.head == nil {
		return c.contents.Runs(c.index, minT, maxT, into)
	}
	return func(yield func(*rows.Samples, error) bool) {
		c.head.Runs(c.handle, minT, maxT, into)(func(run *rows.Samples) bool { return yield(run, nil) })
	}
}

// each visits every series that has rows from minT to maxT, in order, with the union of its copies.
// A long series is visited several times, with one run of its rows after another.
func (s *scan) each(ctx context.Context, minT, maxT int64, visit func(*rows.Series, *rows.Samples) (more bool)) error {
	// Oldest first, a series' copies mostly join up in order, and need no sorting.
	slices.SortStableFunc(s.parts, func(a, b openPart) int { return cmp.Compare(a.MinTime, b.MinTime) })
	var sources []source
	for i, p := range s.parts {
		if p.MaxTime < minT || maxT < p.MinTime {
			continue
		}
		more, err := s.partSources(&s.parts[i])
		if err != nil {
			return s.fail(ctx, p.Part, err)
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		sources = append(sources, more...)
	}
	sources = append(sources, s.headSources()...)
	slices.SortStableFunc(sources, func(a, b source) int { return a.key.Compare(b.key) })
	var one, all rows.Samples
	var purges tenant.Purges
	for len(sources) > 0 {
		n, err := s.nextSeries(ctx, sources)
		if err != nil {
			return err
		}
		series := sources[0].series
		purges = s.purgesOf[series.Tenant].Selecting(series, purges)
		for from := max(minT, purges.Floor()); from <= maxT; {
			to, err := s.readRun(ctx, sources[:n], from, maxT, &one, &all)
			if err != nil {
				return err
			}
			if purges.Drop(&all); all.Len() > 0 && !visit(series, &all) {
				return nil
			}
			from = to + 1
		}
		clear(sources[:n])
		sources = sources[n:]
	}
	return nil
}

// nextSeries moves the copies of the least series to the front of sources, which are sorted by key, and counts them.
func (s *scan) nextSeries(ctx context.Context, sources []source) (n int, err error) {
	for ; n < len(sources) && sources[n].key == sources[0].key; n++ {
		if c := &sources[n]; c.series == nil && c.head != nil {
			c.series = c.handle.Series()
		} else if c.series == nil {
			if c.series, err = c.contents.Series(c.index); err != nil {
				return 0, s.fail(ctx, c.part.Part, err)
			}
		}
	}
	slices.SortStableFunc(sources[:n], func(a, b source) int { return rows.Compare(a.series, b.series) })
	for !rows.Same(sources[0].series, sources[n-1].series) {
		n--
	}
	return n, nil
}

// readRun sets all to the rows of one series from a time on, and returns the time at which it has stopped.
// It holds a page of one copy at a time, so it does not matter how many overlap.
func (s *scan) readRun(ctx context.Context, copies []source, from, to int64, one, all *rows.Samples) (int64, error) {
	all.Reset()
	var bytes int64 // at least those of all
	for i := range copies {
		c := &copies[i]
		if c.maxT < from || to < c.minT {
			continue
		}
		for run, err := range c.runs(from, to, one) {
			if err != nil {
				return 0, s.fail(ctx, c.part.Part, err)
			}
			last := run.Times[run.Len()-1]
			run.Trim(from, to)
			all.Merge(run)
			if bytes += run.Bytes(); bytes > s.runBytes {
				to, bytes = cutAt(all, s.runBytes, to), all.Bytes()
			}
			if last > to || ctx.Err() != nil {
				break
			}
		}
	}
	return to, ctx.Err()
}

// cutAt drops the times that follow so many bytes of rows, and returns the last time that is left of those up to maxT.
func cutAt(all *rows.Samples, bytes, maxT int64) int64 {
	for i, t := range all.Times {
		if bytes -= all.RowBytes(i); bytes < 0 {
			all.Trim(math.MinInt64, t)
			return t
		}
	}
	return maxT
}

func (s *scan) headSources() []source {
	var sources []source
	for _, h := range s.heads {
		for _, keys := range s.keys.Intersect(h.Extent.Keys()) {
			for _, series := range h.HandlesIn(keys) {
				sources = append(sources, source{key: series.Key, handle: series, minT: math.MinInt64, maxT: math.MaxInt64, head: h.Head})
			}
		}
	}
	return sources
}

func (s *scan) partSources(p *openPart) (sources []source, err error) {
	blocks, keys := s.blocks(*p)
	for contents, err := range p.reader.ScanUnheld(blocks) {
		if err != nil {
			return nil, err
		}
		for i := range contents.Len() {
			if !keys.Contains(contents.Key(i)) {
				continue
			}
			b := &contents.Block
			sources = append(sources, source{key: contents.Key(i), minT: b.MinTime, maxT: b.MaxTime, part: p, contents: contents, index: i})
		}
	}
	return sources, nil
}
