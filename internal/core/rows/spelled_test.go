package rows_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

func TestASpelledBatchNeedsNothingElse(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := batches(rows.NewSeriesTable(0)).Draw(t, "batch")
		encoded := sent.Pack().AppendSpelled(nil)
		_, err := rows.DecodeSpelled(encoded[:len(encoded)-1], 0)
		require.ErrorIs(t, err, rows.ErrMalformed)

		got, err := rows.DecodeSpelled(encoded, rapid.IntRange(0, 1000).Draw(t, "labelBytes"))
		require.NoError(t, err)
		clear(encoded)
		require.Equal(t, rowstest.List(sent), rowstest.List(got))
		for i, s := range got.Series {
			require.Equal(t, sent.Series[i].Key, s.Key)
			require.Zero(t, s.Ref())
		}
	})
}

func FuzzDecodeSpelled(f *testing.F) {
	seed := new(rows.Batch)
	seed.Add(rows.NewSeries("t", rowstest.Labels("up")), 1, 2, "")
	seed.Add(rows.NewSeries("t", rowstest.Labels("uq")), 1, 0, "extra")
	f.Add(seed.Pack().AppendSpelled(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if got, err := rows.DecodeSpelled(encoded, 0); err == nil {
			again, err := rows.DecodeSpelled(got.Pack().AppendSpelled(nil), 0)
			require.NoError(t, err)
			require.Equal(t, rowstest.List(got), rowstest.List(again))
		}
	})
}
