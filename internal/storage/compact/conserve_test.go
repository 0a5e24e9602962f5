package compact

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

func TestFingerprintCatchesEveryKindOfWrongOutput(t *testing.T) {
	var want fingerprint
	for _, s := range parttest.Workload(3, 0, 5) {
		want.add(&s.Series, hashRows(&s.Samples))
	}
	check := func(spoil func(all []parttest.Series)) error {
		all := parttest.Workload(3, 0, 5)
		spoil(all)
		piece, err := part.NewWriter(io.Discard, 0).Encode(func(w *part.Writer) error {
			for _, s := range all {
				require.NoError(t, w.Add(&s.Series, &s.Samples))
			}
			return nil
		})
		require.NoError(t, err)
		return want.check(piece)
	}
	require.NoError(t, check(func([]parttest.Series) {}))
	for name, spoil := range map[string]func([]parttest.Series){
		"lost series":    func(all []parttest.Series) { all[1].Reset() },
		"lost row":       func(all []parttest.Series) { all[1].Trim(all[1].Times[1], all[1].Times[4]) },
		"changed value":  func(all []parttest.Series) { all[1].Values[2] ^= 1 },
		"changed time":   func(all []parttest.Series) { all[1].Times[2]++ },
		"changed extra":  func(all []parttest.Series) { all[1].Extras = []string{"", "x", "", "", ""} },
		"changed labels": func(all []parttest.Series) { all[1].Labels = all[0].Labels },
		"changed tenant": func(all []parttest.Series) { all[1].Tenant = "other" },
		"swapped rows":   func(all []parttest.Series) { all[0].Samples, all[1].Samples = all[1].Samples, all[0].Samples },
	} {
		require.ErrorIs(t, check(spoil), errRowsLost, name)
	}
}

func TestOnlyIdenticalRowsCountAsShared(t *testing.T) {
	all := &rows.Samples{Times: []int64{1, 1, 2}, Values: []uint64{5, 6, 7}}
	some := &rows.Samples{Times: []int64{1, 2}, Values: []uint64{6, 7}}
	require.Equal(t, hashRows(some), hashShared(all, some))
	require.Zero(t, hashShared(all, &rows.Samples{Times: []int64{2}, Values: []uint64{6}}))
	require.Zero(t, hashShared(all, &rows.Samples{Times: []int64{2}, Values: []uint64{7}, Extras: []string{"x"}}))
}
