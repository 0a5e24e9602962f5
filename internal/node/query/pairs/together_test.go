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
		of := func(function string, twins ...*rows.Samples) float64 {
			return result(join(t, twins...), function, -1, int64(len(target))*1000)
		}
		require.GreaterOrEqual(t, of("resets", a, b), min(of("resets", a), of("resets", b)), phase)
		require.LessOrEqual(t, of("resets", a, b), 99.0, phase)
		require.GreaterOrEqual(t, of("increase", a, b), min(of("increase", a), of("increase", b)), phase)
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
		require.Less(t, result(join(t, twins[0], twins[1]), "increase", -1, 119_000), 100.0, name)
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

// The rate of a steady counter is exact in every window that some twin has a row near each edge of.
func TestASteadyRateIsExactWhateverBefallsOneTwinAtATime(t *testing.T) {
	const half = scrapes * interval / 2
	for name, isDown := range map[string]func(agent, at int64) bool{
		"the leader dies":          func(agent, at int64) bool { return agent == 0 && at > half },
		"restarted in turn":        func(agent, at int64) bool { since := at - half - agent*150_000; return since > 0 && since < 90_000 },
		"replaced with no overlap": func(agent, at int64) bool { return agent == 0 == (at > half) },
		"replaced after a while":   func(agent, at int64) bool { return agent == 0 && at > half || agent == 1 && at < half+90_000 },
	} {
		random := rand.New(rand.NewPCG(1, 2))
		for range 20 {
			twins := []*rows.Samples{{}, {}}
			for agent, s := range twins {
				for at := random.Int64N(interval); at < scrapes*interval; at += interval {
					if late := at + random.Int64N(200); !isDown(int64(agent), at) {
						s.Append(late, math.Float64bits(float64(agent+1)*1e9+float64(late)), "")
					}
				}
			}
			pair := join(t, twins...)
			times := pair.Times()
			for _, width := range []int64{60_000, 300_000} {
				for until := width; until < (scrapes-1)*interval; until += 7000 {
					if times[firstAfter(times, until-width)]-(until-width) <= interval && until-times[firstAfter(times, until)-1] <= interval {
						require.InEpsilon(t, 1000, result(pair, "rate", until-width, until), 1e-9, "%s, at %d", name, until)
					}
				}
			}
		}
	}
}

// The twin with the most rows changes from step to step, and a graph that followed it would go back and forth.
func TestASmoothedInstantKeepsToTheLeaderWhileThatIsWell(t *testing.T) {
	a, b := seconds(0, 1, 45, 2, 90, 3, 135, 4), seconds(20, 10, 65, 20, 110, 30, 155, 40)
	for at := int64(0); at < 400_000; at += 1000 {
		require.Equal(t, join(t, a).Around(at, at-lookback, at+lookback), join(t, a, b).Around(at, at-lookback, at+lookback), at)
	}
	missing := join(t, seconds(0, 1, 45, 2, 135, 4), b)
	for at, first := range map[int64]int64{44_000: 0, 45_000: 20_000, 134_000: 20_000, 135_000: 0} {
		require.Equal(t, first, missing.Around(at, at-lookback, at+lookback).Floats[0].T, at)
	}
}
