package blocks

import (
	"context"
	"math/big"
	"slices"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// stored describes all that the cluster shows in a span's time. Some of it may be of failed writes.
func (r *run) stored(ctx context.Context, s *span) (found inventory, _ error) {
	partial, err := r.export(ctx, s, func() { found = newInventory() }, func(id seriesID, exported *rows.Samples, ids []rowID) error {
		d := found.tally[id]
		for _, row := range ids {
			d = d.plus(digest{1, row})
		}
		if found.tally[id] = d; len(exported.Extras) > 0 {
			found.withExtras[id] = true
		}
		return nil
	})
	found.partial = partial
	return found, err
}

// picks has some rows of a block, by series.
type picks map[storage.SeriesRef][]stretch

// held compares some series of a block row by row, and returns the rows that the cluster shows.
// It calls begin before each attempt, and found with each such row of the export.
func (r *run) held(
	ctx context.Context, s *span, from *reader, want contents, compared map[seriesID]bool,
	begin func(), found func(_ series, exported *rows.Samples, i int) error,
) (held picks, _ error) {
	if len(compared) == 0 {
		return nil, nil
	}
	_, err := r.export(ctx, s, func() { held = picks{}; begin() }, func(id seriesID, exported *rows.Samples, ids []rowID) error {
		if !compared[id] {
			return nil
		}
		times := interval{Mint: slices.Min(exported.Times), Maxt: slices.Max(exported.Times)}
		for _, o := range want.origins[id] {
			series, err := from.series(o.ref)
			if err != nil {
				return err
			}
			picked, err := from.among(series, times, ids, func(i int) error { return found(series, exported, i) })
			if err != nil {
				return err
			}
			held[o.ref] = append(held[o.ref], picked)
		}
		return nil
	})
	return held, err
}

// among picks those of a series' rows that are among some rows, and calls found with the index of each.
func (r *reader) among(s series, within interval, ids []rowID, found func(i int) error) (stretch, error) {
	index := make(map[rowID]int, len(ids))
	for i, id := range ids {
		index[id] = i
	}
	picked, next := stretch{interval: within, but: new(big.Int)}, -1
	return picked, r.eachRow(s, within, nil, func(kind chunkenc.ValueType, it chunkenc.Iterator) error {
		next++
		if i, ok := index[identifyRead(kind, it)]; ok {
			return found(i)
		}
		picked.but.SetBit(picked.but, next, 1)
		return nil
	})
}

// lacking opens a block again, and counts its rows that the cluster does not have. The tallies settle that for a series that is equal or absent.
func (r *run) lacking(ctx context.Context, s *span, b *block, want contents, stored tally) (short int64, _ error) {
	mixed := map[seriesID]bool{}
	for id, d := range want.tally {
		if found, ok := stored[id]; ok && found != d {
			mixed[id] = true
		}
	}
	err := b.read(ctx, r.Source, func(from *reader) error {
		held, err := r.held(ctx, s, from, want, mixed, func() {}, func(series, *rows.Samples, int) error { return nil })
		if err != nil {
			return err
		}
		return from.eachSeries(ctx, func(series series) error {
			if id := idOf(series.labels); stored[id] == want.tally[id] {
				return nil
			}
			return from.eachRow(series, s.times, held[series.ref], func(chunkenc.ValueType, chunkenc.Iterator) error {
				short++
				return nil
			})
		})
	})
	return short, err
}
