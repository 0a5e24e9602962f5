package pairs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// scraped returns the rows, every 30 s from one second up to another, of a counter that rises by 384 at one moment.
func scraped(from, to, burst int64) *rows.Samples {
	var points []float64
	for at := from; at <= to; at += 30 {
		points = append(points, float64(at), map[bool]float64{false: 1000, true: 1384}[at >= burst])
	}
	return seconds(points...)
}

// One twin begins 104 s after the other, which then has two or three more rows. Either has the most, and the window's edges are reached.
func TestABurstWhereTwinsOverlapIsCountedOnce(t *testing.T) {
	for _, c := range []struct{ firstEnds, until int64 }{{181, 285}, {211, 255}} {
		for burst := int64(2); burst <= c.until; burst++ {
			pair := join(t, scraped(105, c.until, burst), scraped(1, c.firstEnds, burst))
			want := 384 * float64(c.until) / float64(c.until-1)
			require.InDelta(t, want, result(pair, "increase", 0, c.until*1000), 1e-9, "%+v, a burst at %d s", c, burst)
			require.InDelta(t, want, pair.Rise(0, c.until*1000).Change, 1e-9)
			require.False(t, pair.Unseen)
		}
	}
}

func TestABurstThatNeitherTwinSawHasAWarning(t *testing.T) {
	for _, function := range []string{"increase", "rate", "delta", "deriv"} {
		for _, begins := range []int64{92, 121, 241} {
			pair := join(t, scraped(1, 91, 92), scraped(begins, begins+90, 92))
			require.Zero(t, result(pair, function, 0, (begins+90)*1000))
			require.True(t, pair.Unseen, "%s, from %d s", function, begins)
		}
	}
}
