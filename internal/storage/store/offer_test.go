package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestAShortOfferNamesOnlyItsOwnFragmentsOfAWideSplit(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, n := w.started(store.Config{}), w.started(store.Config{CatalogClaims: 8})
		require.NoError(t, source.append(w.newWrite(today, extent.All, 1000)))
		source.flush()
		require.NoError(t, source.compact(40))
		require.Greater(t, len(source.Parts()), 30)

		for rounds := 0; !n.cell(today).Held.Equal(ids(1, 1)); rounds++ {
			want := ids(1, 1).Subtract(n.cell(today).Held)
			offer, err := source.Offer(ctx, today, want, store.Terms{MaxBytes: 1})
			require.NoError(t, err)
			require.Len(t, want.Keys(), 1, "a fragment that has been begun is finished first")
			if rounds < 30 {
				require.Len(t, offer.Chain[len(offer.Chain)-1].Outputs, 1)
			}
			_, err = n.fetch(source, want, 1)
			require.NoError(t, err)
			require.Less(t, rounds, 1000)
			n.powerCut()
			n.start()
		}
		n.checkWhole()
		n.scrub()
	})
}
