package backup

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

func TestBackupsShareWriteIDsOnlyIfTheyHaveTheSameRows(t *testing.T) {
	const day extent.Day = 20_000
	deleted := []place.Cut{{Tenant: "acme", Before: math.MaxInt64}}
	before, hidden, erased := &place.Manifest{ID: "1"}, &place.Manifest{ID: "2", Cuts: deleted}, &place.Manifest{ID: "3", Cuts: deleted}
	salts := func(tenant string, applied []place.Cut) int {
		distinct, writes := map[extent.Digest]bool{}, extent.OfWrite(extent.All, extent.WriteID{Stream: 1, Seq: 1})
		for _, m := range []*place.Manifest{before, hidden, erased} {
			distinct[newSelection(Request{Tenant: tenant, MinTime: math.MinInt64, MaxTime: math.MaxInt64}, day, false, applied, m).writes(writes).Digest()] = true
		}
		return len(distinct)
	}
	require.Equal(t, 1, salts("", deleted), "the tenant is left out of all three")
	require.Equal(t, 1, salts("other", nil))
	require.Equal(t, 3, salts("", nil))
	require.Equal(t, 3, salts("acme", nil))
}

func TestABackupThatMayHaveMissedADeletionSharesNoWriteIDs(t *testing.T) {
	salt := func(of place.Manifest) place.Salt {
		return newSelection(Request{MinTime: math.MinInt64, MaxTime: math.MaxInt64, IncludeDeleted: true}, 20_000, false, nil, &of).salt
	}
	confirmed := salt(place.Manifest{ID: "1", Policies: 7})
	require.Equal(t, confirmed, salt(place.Manifest{ID: "2", Policies: 8}))
	require.NotEqual(t, salt(place.Manifest{ID: "1"}), salt(place.Manifest{ID: "2"}), "of 0.3.0")
	require.NotEqual(t, confirmed, salt(place.Manifest{ID: "2", Policies: 7, Gaps: []place.Gap{{}}}), "partial")
}
