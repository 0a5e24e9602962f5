package quota_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownARefusedSenderGainsNothingByAMissedScrape(t *testing.T) {
	known.Fails(t, "rejected-series-takes-over-after-a-miss", "the steady sender has lost the series", func(t *testing.T) {
		const step = 15_000
		d := newDoor(t)
		require.Empty(t, d.send(scrapes(1, 0, step, 10)...))
		require.Len(t, d.send(scrapes(2, 1000, step, 8)...), 8)
		d.send(sentRow{origin: 2, at: 1000 + 9*step})
		require.Empty(t, d.send(sentRow{origin: 1, at: 10 * step}), "the steady sender has lost the series")
	})
}
