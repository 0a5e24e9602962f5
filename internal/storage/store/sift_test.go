package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// Write n has its rows in minute n of the day, so writes 15 to 29 share a quarter of an hour.
func TestASiftedPartBringsNoRowsThatNothingClaims(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source := w.started(store.Config{})
		source.flushed(60)
		for _, c := range []struct {
			name               string
			want, held, claims extent.Extent
		}{
			{"all of the quarter is wanted", ids(15, 29), extent.Extent{}, ids(15, 29)},
			{"the rest of it is held", ids(20, 29), ids(15, 19), ids(20, 29)},
			{"one write is neither", ids(20, 29), ids(16, 19), ids(1, 60)},
		} {
			offer, err := source.Offer(ctx, today, c.want, store.Terms{MaxBytes: 1 << 20, Sift: true, Held: c.held})
			require.NoError(t, err)
			require.Len(t, offer.Parts, 1)
			require.Equal(t, c.claims.String(), offer.Parts[0].Info.Extent.String(), c.name)
		}
	})
}

func TestAPartOfManySeriesIsSiftedOnlyIfThatSparesManyRowsOfEach(t *testing.T) {
	for writes, sifted := range map[int]bool{60: false, 150: true} {
		simulate(t, 1, func(w *world) {
			source := w.started(store.Config{})
			for range writes {
				require.NoError(t, source.append(w.newWrite(today, extent.All, 4096)))
			}
			source.flush()
			offer, err := source.Offer(ctx, today, ids(15, 29), store.Terms{MaxBytes: 1 << 30, Sift: true})
			require.NoError(t, err)
			require.Len(t, offer.Parts, 1)
			require.Equal(t, sifted, offer.Parts[0].Sieve != nil, "%d writes", writes)
		})
	}
}
