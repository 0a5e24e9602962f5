package blocks

import (
	"context"
	"math"
	"math/big"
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

// held returns, by series, the rows of a block that the cluster has. The tallies settle that for a
// series that is equal or absent. The others, which have live rows too or only some of the block's, are compared row by row.
func (r *run) held(ctx context.Context, s *span, from *reader, want contents, stored tally) (map[storage.SeriesRef][]stretch, error) {
	held, mixed := map[storage.SeriesRef][]stretch{}, map[seriesID]bool{}
	for id, d := range want.tally {
		if found, ok := stored[id]; found == d {
			for _, o := range want.origins[id] {
				held[o.ref] = []stretch{{interval: interval{Mint: math.MinInt64, Maxt: math.MaxInt64}}}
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
			found, err := from.among(series, times, rows)
			if err != nil {
				return err
			}
			held[o.ref] = append(held[o.ref], found)
		}
		return nil
	})
}

// among picks those of a series' rows that are among some sorted rows.
func (r *reader) among(s series, within interval, rows []rowID) (stretch, error) {
	picked, next := stretch{interval: within, but: new(big.Int)}, 0
	return picked, r.eachRow(s, within, nil, func(kind chunkenc.ValueType, it chunkenc.Iterator) error {
		if _, found := slices.BinarySearch(rows, identifyRead(kind, it)); !found {
			picked.but.SetBit(picked.but, next, 1)
		}
		next++
		return nil
	})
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
