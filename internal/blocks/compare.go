package blocks

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// stored returns the tally of all that the cluster has in a span's time.
func (r *run) stored(ctx context.Context, s *span) (found tally, _ error) {
	err := r.export(ctx, s, func() { found = tally{} }, func(id seriesID, _ interval, rows []rowID) error {
		d := found[id]
		for _, row := range rows {
			d = d.plus(digest{1, row})
		}
		found[id] = d
		return nil
	})
	return found, err
}

// held returns, by series, the ranges in which the cluster has every row of a block. The tallies settle that for a
// series that is equal or absent. The others, which have live rows too or only some of the block's, are compared row by row.
func (r *run) held(ctx context.Context, s *span, from *reader, want contents, stored tally) (map[storage.SeriesRef][]interval, error) {
	held, mixed := map[storage.SeriesRef][]interval{}, map[seriesID]bool{}
	for id, d := range want.tally {
		if found, ok := stored[id]; found == d {
			for _, o := range want.origins[id] {
				held[o.ref] = []interval{{Mint: math.MinInt64, Maxt: math.MaxInt64}}
			}
		} else if ok {
			mixed[id] = true
		}
	}
	if len(mixed) == 0 {
		return held, nil
	}
	return held, r.export(ctx, s, func() {}, func(id seriesID, times interval, rows []rowID) error {
		if !mixed[id] {
			return nil
		}
		slices.Sort(rows)
		for _, o := range want.origins[id] {
			series, err := from.series(o.ref)
			if err != nil {
				return err
			}
			runs, err := from.runsAmong(series, times, rows)
			if err != nil {
				return err
			}
			held[o.ref] = append(held[o.ref], runs...)
		}
		return nil
	})
}

// runsAmong returns the stretches of a series' rows that are all among some sorted rows.
func (r *reader) runsAmong(s series, within interval, rows []rowID) (runs []interval, _ error) {
	var inRun bool
	err := r.eachRow(s, within, nil, func(kind chunkenc.ValueType, it chunkenc.Iterator) error {
		_, found := slices.BinarySearch(rows, identifyRead(kind, it))
		if t := it.AtT(); found && inRun {
			runs[len(runs)-1].Maxt = t
		} else if found {
			runs = append(runs, interval{Mint: t, Maxt: t})
		}
		inRun = found
		return nil
	})
	return runs, err
}

// lacking opens a block again, and counts its rows that the cluster does not have.
func (r *run) lacking(ctx context.Context, s *span, b *block, want contents, stored tally) (short int64, _ error) {
	err := b.read(ctx, r.Source, func(from *reader) error {
		held, err := r.held(ctx, s, from, want, stored)
		if err != nil {
			return err
		}
		return from.eachSeries(ctx, func(series series) error {
			return from.eachRow(series, s.times, held[series.ref], func(chunkenc.ValueType, chunkenc.Iterator) error {
				short++
				return nil
			})
		})
	})
	return short, err
}
