package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/extent"
)

func TestRateHardlySwingsWithScrapes(t *testing.T) {
	var r rate
	for second := range 600 {
		var burst float64
		if second%15 == 0 {
			burst = 15_000
		}
		if got := r.observe(time.Duration(second+1)*time.Second, burst); second > 200 {
			require.InEpsilon(t, 1000, got, 0.04)
		}
	}
}

func TestBacklogIsForgottenSoonAfterItEnds(t *testing.T) {
	table := formed(3).table[:1]
	n := &note{}
	w := &steward{notes: map[extent.Key]*note{table[0].Keys.First: n}}
	var got int64
	for now := time.Second; now <= 75*time.Second; now += time.Second {
		rows := 1000.0
		if now <= time.Minute {
			rows = 200_000
		}
		got = n.rate.observe(now, rows)
		w.forgetBacklog(table, now)
	}
	require.InDelta(t, 1000, got, 1)
	require.Equal(t, 70*time.Second, w.began)
}
