package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
)

// drawEntries returns entries in log order, with any values in their other fields.
func drawEntries(draw *rand.Rand, count int) (all []Entry) {
	wide := func() uint64 { return draw.Uint64() >> (draw.IntN(3) * 31) }
	cells, end := extent.All.Split(3), int64(wal.HeaderBytes)
	for range count {
		e := Entry{
			ID: extent.WriteID{Stream: extent.StreamID(draw.IntN(5)) << 60, Seq: uint32(wide())}, Keys: cells[draw.IntN(3)], Day: extent.Day(draw.IntN(3) - 1),
			MinTime: int64(wide()), MaxTime: int64(wide()), Commit: wide(), Rows: uint32(wide()),
			Defines: draw.IntN(2) == 0, LabelsOnly: draw.IntN(2) == 0, Lost: draw.IntN(2) == 0,
			Location: wal.Location{Offset: end + draw.Int64N(100), Size: 1 + draw.Int64N(wal.MaxRecordBytes)},
		}
		all, end = append(all, e), e.Location.End()
	}
	return all
}

func TestPackedEntriesComeBackAsTheyWere(t *testing.T) {
	for _, count := range []int{0, 1, windowEntries, 2*windowEntries + 1} {
		want := drawEntries(rand.New(rand.NewPCG(1, 2)), count)
		var list Entries
		list.Add(want...)
		var got []Entry
		for i, e := range list.All() {
			require.Len(t, got, i)
			got = append(got, *e)
		}
		require.True(t, slices.Equal(want, got), "%d entries", count)
	}
}

func TestALaneGivesItsWritesFromAnyOffset(t *testing.T) {
	var l lane
	var writes []Write
	for _, e := range drawEntries(rand.New(rand.NewPCG(1, 2)), 3*markEvery) {
		l.add(&e)
		writes = append(writes, Write{e.ID, int64(e.Rows), e.Location})
	}
	for i, w := range writes {
		require.True(t, slices.Equal(writes[i:], slices.Collect(l.writesFrom(w.Location.Offset))), "from write %d", i)
		require.True(t, slices.Equal(writes[i+1:], slices.Collect(l.writesFrom(w.Location.Offset+1))), "past write %d", i)
	}
}
