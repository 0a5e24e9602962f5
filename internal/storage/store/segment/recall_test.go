package segment_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestASegmentIsReadWithNoRoomForItsSeries(t *testing.T) {
	dir, table, random := simdisk.New(1).Dir(sched.Real, "data"), rows.NewSeriesTable(0), rand.New(rand.NewPCG(1, 2))
	w, err := segment.Create(dir, 1, 1, table)
	require.NoError(t, err)
	writes := make([]rows.Write, 200)
	for i := range writes {
		var batch rows.Batch
		for row := range 50 {
			n := random.IntN(3000)
			tenant, labels := fmt.Sprint("t", n%3), string(rows.AppendLabel(nil, "n", fmt.Sprint(n)))
			series := table.Intern(tenant, labels)
			if row%10 == 0 {
				series = rows.NewSeries(tenant, labels).Handle() // one with no ref
			}
			batch.Add(series, int64(i), uint64(n), "")
		}
		writes[i] = rows.Write{ID: extent.WriteID{Stream: 1, Seq: uint32(i + 1)}, Keys: extent.All, Batch: batch.Pack()}
	}
	_, err = w.Commit(writes, 1)
	require.NoError(t, err)

	scanned, err := segment.Scan(wal.Scanner{Runtime: sched.Real}, dir, 1, 0, rows.NewSeriesTable(20_000))
	require.NoError(t, err)
	var scratch []byte
	for range 2 { // a replay, and then a peer's wants
		for i, e := range scanned.Entries.All() {
			packed, err := scanned.Read(e.Location, &scratch)
			require.NoError(t, err)
			want, got := writes[i].Batch.Unpack(), packed.Unpack()
			require.Equal(t, want.Values, got.Values)
			for row, s := range want.Series {
				require.True(t, s.Is(got.Series[row]), "write %d, row %d", i, row)
			}
		}
		require.True(t, scanned.Stale())
	}
}
