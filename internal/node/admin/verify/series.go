package verify

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// This file joins the copies that a replica has of each series. A long series is read a run of time at a time.

// source is one copy of a series, in a head or in a block.
type source struct {
	series *rows.Series
	// minT and maxT bound its rows.
	minT, maxT int64
	// read is set unless the rows are read from contents.
	read func(minT, maxT int64, into *rows.Samples)

	// contents is nil while a long block is not needed, since a series may have hundreds.
	contents *part.Contents
	part     *openPart
	block    *part.Block
	index    int
}

// each visits every series that has rows from minT to maxT, in order, with the union of its copies.
// A long series is visited several times, with one run of its rows after another.
func (s *scan) each(ctx context.Context, minT, maxT int64, visit func(*rows.Series, *rows.Samples)) error {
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
	slices.SortStableFunc(sources, func(a, b source) int { return rows.Compare(a.series, b.series) })
	var one, all rows.Samples
	for len(sources) > 0 {
		series, n := sources[0].series, 1
		for n < len(sources) && rows.Same(series, sources[n].series) {
			n++
		}
		from := minT
		if floor, ok := s.floors[series.Tenant]; ok {
			from = max(from, floor)
		}
		for from <= maxT {
			to, err := s.readRun(ctx, sources[:n], from, maxT, &one, &all)
			if err != nil {
				return err
			}
			if all.Len() > 0 {
				visit(series, &all)
			}
			from = to + 1
		}
		clear(sources[:n])
		sources = sources[n:]
	}
	return nil
}

// readRun sets all to the rows of one series from a time on, and returns the time at which it has stopped.
func (s *scan) readRun(ctx context.Context, copies []source, from, to int64, one, all *rows.Samples) (int64, error) {
	all.Reset()
	room := part.RunBytes
	for i := range copies {
		c := &copies[i]
		if c.maxT < from {
			c.contents = nil
		}
		if c.maxT < from || to < c.minT {
			continue
		}
		if c.read != nil {
			c.read(from, to, one)
		} else {
			err := c.open()
			if err == nil {
				end, bytes := c.contents.RunEnd(c.index, from, part.RunBytes)
				if room -= bytes; room <= 0 {
					to = min(to, end)
				}
				err = c.contents.Samples(c.index, from, to, one)
			}
			if err != nil {
				return 0, s.fail(ctx, c.part.Part, err)
			}
		}
		all.AppendAll(one)
	}
	all.Normalize()
	all.Trim(from, to)
	return to, ctx.Err()
}

// open reads the block again, if it has been let go.
func (c *source) open() error {
	if c.contents != nil {
		return nil
	}
	for contents, err := range c.part.reader.Scan([]part.Block{*c.block}) {
		if c.contents = contents; err != nil {
			return err
		}
	}
	return nil
}

func (s *scan) headSources() []source {
	var sources []source
	for _, h := range s.heads {
		for _, keys := range s.keys.Intersect(h.Extent.Keys()) {
			for _, series := range h.SeriesIn(keys) {
				sources = append(sources, source{series: series, minT: math.MinInt64, maxT: math.MaxInt64, read: func(minT, maxT int64, into *rows.Samples) {
					h.Read(series, minT, maxT, into)
				}})
			}
		}
	}
	return sources
}

func (s *scan) partSources(p *openPart) (sources []source, err error) {
	blocks, keys := s.blocks(*p)
	for contents, err := range p.reader.Scan(blocks) {
		if err != nil {
			return nil, err
		}
		block := new(contents.Block)
		for i := range contents.Len() {
			if !keys.Contains(contents.Key(i)) {
				continue
			}
			c := source{minT: block.MinTime, maxT: block.MaxTime, part: p, block: block, index: i}
			if c.series, err = contents.Series(i); err != nil {
				return nil, err
			}
			if block.Size <= part.RunBytes {
				c.contents = contents
			} else if _, bytes := contents.RunEnd(i, math.MinInt64, part.RunBytes); bytes < part.RunBytes {
				if c.read, err = copyOf(contents, i); err != nil {
					return nil, err
				}
			}
			sources = append(sources, c)
		}
	}
	return sources, nil
}

// copyOf returns a reader of a short series that does not keep its block in memory.
func copyOf(contents *part.Contents, i int) (func(minT, maxT int64, into *rows.Samples), error) {
	var all rows.Samples
	err := contents.Samples(i, math.MinInt64, math.MaxInt64, &all)
	return func(minT, maxT int64, into *rows.Samples) {
		*into = all.Clone()
		into.Trim(minT, maxT)
	}, err
}
