package quota_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

// Up to the row at which it returns, this is a case of TestAFailbackLosesNoRowToAnEarlierOverlap. Only the holder's next row differs.
func TestKnownARivalGainsNothingByALongPause(t *testing.T) {
	known.Fails(t, "rival-takes-over-after-a-long-pause", "the rival has taken over", func(t *testing.T) {
		const step, overlap, away = 15_000, 8, 10
		d := newDoor(t)
		require.Empty(t, d.send(scrapes(1, 0, step, 10)...))
		require.Empty(t, d.send(scrapes(2, 9*step+1000, step, overlap+away)...))
		require.Len(t, d.send(scrapes(1, 10*step, step, overlap)...), overlap)
		for at := int64(9+overlap+away) * step; at < 40*step; at += step {
			require.Len(t, d.send(sentRow{origin: 1, at: at}), 1, "the rival has taken over")
			require.Empty(t, d.send(sentRow{origin: 2, at: at + 1000}))
		}
	})
}
