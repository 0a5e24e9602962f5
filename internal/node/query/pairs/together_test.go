package pairs

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// These tests are of what happens to both twins together.

// scrape returns an agent's rows, a minute apart, of a target that has a value for each second, or stale while it is gone.
func scrape(target []float64, phase int) *rows.Samples {
	var points []float64
	for second := phase; second < len(target); second += 60 {
		if target[second] != stale || len(points) > 0 && points[len(points)-1] != stale {
			points = append(points, float64(second), target[second])
		}
	}
	return seconds(points...)
}

// lives returns a counter that runs for two to three minutes at a time, and is gone for some seconds between.
func lives(leastGone, mostGone int) (target []float64) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		for second := range 120 + random.IntN(60) {
			target = append(target, float64(200+second))
		}
		target = append(target, slices.Repeat([]float64{stale}, leastGone+random.IntN(mostGone-leastGone))...)
	}
	return target
}

// counted returns what PromQL makes of a counter's points.
func counted(s *rows.Samples) (increase float64, resets int) {
	for i := 1; i < s.Len(); i++ {
		before, now := math.Float64frombits(s.Values[i-1]), math.Float64frombits(s.Values[i])
		if increase += now - before; now < before {
			increase, resets = increase+before, resets+1
		}
	}
	return increase, resets
}

func TestASeriesThatComesAndGoesHasTheRowsOfOneTwin(t *testing.T) {
	target := lives(130, 600)
	for phase := range 60 {
		a, b := scrape(target, 1), scrape(target, phase)
		most := max(withoutMarkers(a).Len(), withoutMarkers(b).Len())
		require.InDelta(t, most, join(t, a, b).Rows(-1, int64(len(target))*1000).Len(), 1, phase)
	}
}

func TestAPairSeesEachRestartOfACrashLoop(t *testing.T) {
	target := lives(20, 80)
	for phase := range 60 {
		a, b := scrape(target, 1), scrape(target, phase)
		increaseA, resetsA := counted(withoutMarkers(a))
		increaseB, resetsB := counted(withoutMarkers(b))
		increase, resets := counted(floats(join(t, a, b), "increase", int64(len(target))*1000))
		require.GreaterOrEqual(t, resets, min(resetsA, resetsB), phase)
		require.LessOrEqual(t, resets, 99, phase)
		require.GreaterOrEqual(t, increase, min(increaseA, increaseB), phase)
	}
}

func TestTheDifferenceBetweenTwinsThatCountApartIsNoIncrease(t *testing.T) {
	for name, twins := range map[string][2]*rows.Samples{
		"both restart after the switch": {
			seconds(0, 5e6, 10, 5e6+1, 100, 0, 110, 1), seconds(35, 9e6, 45, 9e6+1, 105, 0, 115, 1),
		},
		"one seems to have restarted": {
			seconds(0, 9e6, 10, 9e6+1, 100, 0, 110, 1), seconds(35, 4e6, 45, 4e6+1, 105, 0, 115, 1),
		},
		"they stand still, and are near each other": {
			seconds(0, 858e3, 10, 858e3, 20, 858e3, 30, 858e3), seconds(3, 882e3, 63, 882e3, 73, 882e3, 83, 882e3, 93, 882e3, 103, 882e3, 113, 882e3),
		},
	} {
		increase, _ := counted(floats(join(t, twins[0], twins[1]), "increase", 119_000))
		require.Less(t, increase, 100.0, name)
	}
}

func TestASilentTwinDoesNotTakeASeriesBack(t *testing.T) {
	pair := join(t, seconds(0, 1, 10, 2), seconds(3, 1, 13, 2, 23, 3, 33, 4, 43, stale, 53, 6))
	var shown int64
	for at := range int64(60) {
		row, found := pair.Latest(-1, at*1000)
		require.True(t, found)
		require.NotEqual(t, value.StaleNaN, row.Value)
		require.GreaterOrEqual(t, row.Time, shown, at)
		shown = row.Time
	}
}
