package segment_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// packedScrapes logs four scrapes, each with more series than the last, and packs the last two.
func packedScrapes(t testing.TB) (*segment.Parcel, []rows.Write) {
	table := rows.NewSeriesTable(0)
	w, err := segment.Create(simdisk.New(1).Dir(sched.Real, "data"), 1, 1, table)
	require.NoError(t, err)
	writes := make([]rows.Write, 4)
	for i := range writes {
		var batch rows.Batch
		for n := range 100 * (i + 1) {
			labels := rows.AppendLabel(rows.AppendLabel(nil, "a", fmt.Sprint(n%7)), "b", fmt.Sprint("a value that many series share ", n%2, " and ", n))
			batch.Add(table.Intern(fmt.Sprint("t", n/150), string(labels)), int64(i), uint64(n), "")
		}
		writes[i] = rows.Write{ID: extent.WriteID{Stream: 1, Seq: uint32(i + 1)}, Keys: extent.All, Batch: batch.Pack()}
	}
	_, err = w.Commit(writes, 1)
	require.NoError(t, err)
	wants := extent.ByDay{}.With(0, extent.Of(extent.All, extent.IDsOf(extent.Run{Stream: 1, First: 3, Last: 4})))
	parcel := new(segment.Parcel)
	require.NoError(t, w.Pack(parcel, w.AllPicks(wants)))
	require.Less(t, int64(len(parcel.Bytes)), w.Length()/2, "the labels are compressed")
	return parcel, writes[2:]
}

// adopted returns a directory whose segment 1 has the records of a parcel.
func adopted(t *testing.T, parcel []byte) (disk.Dir, error) {
	dir := simdisk.New(1).Dir(sched.Real, "data")
	c, err := segment.NewCopy(t.Context(), dir, dir, 1, 2, rows.NewSeriesTable(0))
	require.NoError(t, err)
	defer c.End()
	c.NumberFrom(10, 4)
	if err := c.Add(parcel, func(*segment.Entry) bool { return true }); err != nil {
		return nil, err
	}
	_, _, err = c.Sync()
	return dir, err
}

func TestAParcelBringsTheLabelsOfEarlierWrites(t *testing.T) {
	parcel, writes := packedScrapes(t)
	require.Equal(t, []string{"t0", "t1", "t2"}, parcel.Tenants)
	dir, err := adopted(t, parcel.Bytes)
	require.NoError(t, err)
	for name, table := range map[string]*rows.SeriesTable{"with room for the series": rows.NewSeriesTable(0), "with none": rows.NewSeriesTable(2000)} {
		scanned, err := segment.Scan(wal.Scanner{Runtime: sched.Real}, dir, 1, 0, table)
		require.NoError(t, err, name)
		require.Equal(t, 4, scanned.Entries.Len())
		var scratch []byte
		for i, e := range scanned.Entries.All() {
			if i == 3 { // whose own definitions are read with it
				scanned.ForgetSeries()
			}
			require.Equal(t, i < 2, e.LabelsOnly)
			require.Equal(t, uint64(10+i), e.Commit)
			packed, err := scanned.Read(e.Location, &scratch)
			require.NoError(t, err, name)
			if e.LabelsOnly {
				require.Zero(t, packed.Len())
				continue
			}
			want, got := writes[i-2].Batch.Unpack(), packed.Unpack()
			require.Equal(t, want.Values, got.Values)
			for row, s := range want.Series {
				require.True(t, s.Is(got.Series[row]), "%s: write %d, row %d", name, i, row)
			}
		}
	}
}

// FuzzParcel takes any bytes for a parcel. Whatever is stored of them can be scanned, read and packed again without a panic.
func FuzzParcel(f *testing.F) {
	parcel, _ := packedScrapes(f)
	f.Add(parcel.Bytes)
	f.Add(parcel.Bytes[:len(parcel.Bytes)/2])
	f.Fuzz(func(t *testing.T, parcel []byte) {
		dir, err := adopted(t, parcel)
		if err != nil {
			return
		}
		scanned, err := segment.Scan(wal.Scanner{Runtime: sched.Real}, dir, 1, 0, rows.NewSeriesTable(0))
		require.NoError(t, err)
		require.False(t, scanned.Damaged)
		var scratch []byte
		for _, e := range scanned.Entries.All() {
			_, _ = scanned.Read(e.Location, &scratch)
			_ = scanned.Pack(new(segment.Parcel), []segment.Pick{{Write: segment.Write{Location: e.Location}, LabelsOnly: e.Rows%2 == 0}})
		}
	})
}
