package repair

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// However the closed days grow, shrink and expire, what is carried over is what a fresh start would compute.
func TestWhatIsRememberedOfClosedDaysIsNeverStale(t *testing.T) {
	low := extent.UpTo(extent.Key{Hi: 1 << 63})
	ranges := []extent.Range{extent.All, low, {First: low.Last.Next(), Last: extent.All.Last}}
	rapid.Check(t, func(t *rapid.T) {
		days := &closedDays{}
		summary := &closedSummary{source: days}
		for range 6 {
			var cells []store.Cell
			for day := range extent.Day(3) {
				if known := rapid.IntRange(0, 2).Draw(t, "writes"); known > 0 {
					e := writes(1, uint32(known)).Clip(rapid.SampledFrom(ranges).Draw(t, "keys"))
					cells = append(cells, store.Cell{Day: day, Known: extent.Known{Extent: e}})
				}
			}
			days = days.next(cells)
			require.Same(t, days, days.next(cells))
			fresh := (&closedDays{}).next(cells)
			require.Equal(t, fresh.keys, days.keys)

			before, want := summary, (&closedSummary{source: &closedDays{}}).next(fresh, low)
			summary = summary.next(days, low)
			require.Equal(t, want.summary, summary.summary)
			require.Equal(t, string(before.encodeDigests()) == string(want.encodeDigests()), before.sum == summary.sum)
		}
	})
}
