package shardload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

func seriesOf(tenant uint64, count int) (series []*rows.Handle) {
	for i := range uint64(count) {
		series = append(series, (&rows.Series{Key: extent.Key{Hi: tenant << 32, Lo: i}}).Handle())
	}
	return series
}

func TestSteadyRateHardlySwingsWithScrapes(t *testing.T) {
	for _, interval := range []int{10, 15, 25, 30, 45, 60} {
		f, burst := newFlow(0), seriesOf(1, 100*interval)
		for second := range 600 {
			now := time.Duration(second) * time.Second
			if second%interval == 0 {
				f.note(now, burst)
			}
			if load := f.rates(now); load.Watched == placement.SteadySpan {
				require.InDelta(t, 100, load.Steady, 12, "a scrape every %d s", interval)
			}
		}
	}
}

func TestBacklogIsForgotten(t *testing.T) {
	f := newFlow(0)
	f.note(0, seriesOf(1, 300_000))
	require.EqualValues(t, 10_000, f.rates(placement.RecentSpan).Recent)
	require.Zero(t, f.rates(placement.RecentSpan+time.Second).Recent)
	require.Equal(t, placement.Load{Watched: placement.SteadySpan}, f.rates(placement.SteadySpan+time.Second))

	f.note(time.Hour, seriesOf(1, 300))
	require.EqualValues(t, 10, f.rates(time.Hour+time.Second).Recent)
}

func TestMarksCoverAWholeScrapeInterval(t *testing.T) {
	f := newFlow(0)
	var now time.Duration
	for range 8 {
		for tenant, count := range []int{1000, 2000, 1000} {
			now += 5 * time.Second
			f.note(now, seriesOf(uint64(tenant), count))
		}
	}
	shares := make([]float64, 3)
	for _, quantile := range f.quantiles(now) {
		shares[quantile.Hi>>32] += 1.0 / quantiles
	}
	require.InDeltaSlice(t, []float64{0.25, 0.5, 0.25}, shares, 0.1)
}
