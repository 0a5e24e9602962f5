package calendar_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
	noon = int64(1_800_014_400_000)
)

func formed() calendar.Calendar {
	c := calendar.At(extent.MinDay)
	c.Retention = 90 * day
	return c.Advance(calendar.Evidence{Now: noon, Oldest: extent.MaxDay}, day)
}

// Whatever the clocks, the operator and the nodes say, a day is purged only after it has been hidden for a whole day.
func TestNothingIsPurgedEarly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, passed := formed(), time.Duration(0)
		oldest := c.Horizon
		lastVisible := map[extent.Day]time.Duration{}
		var pacer calendar.Pacer
		for range 60 {
			elapsed := rapid.SampledFrom([]time.Duration{0, time.Second, 5 * time.Hour, day}).Draw(t, "elapsed")
			skew := rapid.SampledFrom([]time.Duration{0, 0, 0, year, -year}).Draw(t, "skew")
			c.Retention = rapid.SampledFrom([]time.Duration{c.Retention, c.Retention, day, 60 * day, year}).Draw(t, "retention")
			passed += elapsed
			before := c
			now := noon + (passed + skew).Milliseconds()
			pacer.Round(c.Time, now, elapsed)
			c = c.Advance(calendar.Evidence{
				Now: now, Reached: pacer.Reached(), Elapsed: elapsed, Oldest: max(oldest, c.PurgeLine),
				Noticed: rapid.Bool().Draw(t, "noticed"), Generation: 1,
				Purged: rapid.SampledFrom([]extent.Day{c.PurgeLine, c.PurgeLine, extent.MaxDay}).Draw(t, "a node's line"),
			}, day)
			for d := before.Horizon; d < oldest+400; d++ {
				lastVisible[d] = passed
			}
			require.GreaterOrEqual(t, c.PurgeLine, before.PurgeLine)
			require.GreaterOrEqual(t, c.Horizon, before.Floor())
			require.LessOrEqual(t, c.PurgeLine, before.Floor())
			require.GreaterOrEqual(t, c.Time, before.Time)
			require.LessOrEqual(t, c.Time-before.Time, 2*elapsed.Milliseconds())
			require.LessOrEqual(t, c.Horizon, max(before.Horizon, c.HorizonFor(c.Time)))
			for d := oldest; d < c.Floor(); d++ {
				require.GreaterOrEqual(t, passed-lastVisible[d], day, "%v", d)
			}
		}
	})
}

func TestAJumpGainsOnlyTheTimeSinceTheRoundThatSawIt(t *testing.T) {
	var pacer calendar.Pacer
	for second := range int64(20) {
		now := noon + second*1000
		if second >= 10 {
			now += year.Milliseconds()
		}
		pacer.Round(noon, now, time.Second)
		require.Equal(t, noon+(second+max(second-10, 0))*1000, pacer.Reached())
	}
}

func TestADayIsPurgedADayAfterItIsHidden(t *testing.T) {
	c := formed()
	first := c.Horizon
	for hour := int64(1); hour <= 10*24; hour++ {
		now := noon + hour*time.Hour.Milliseconds()
		c = c.Advance(calendar.Evidence{Now: now, Reached: now, Elapsed: time.Hour, Oldest: max(first, c.PurgeLine), Generation: 1}, day)
		c = c.Advance(calendar.Evidence{Now: now, Reached: now, Oldest: max(first, c.PurgeLine), Noticed: true, Generation: 1}, day)
		require.Equal(t, c.HorizonFor(now), c.Horizon)
		require.Equal(t, max(first, c.Horizon-1), max(first, c.PurgeLine))
	}
}

func TestThePurgeLineMovesOnlyToEndSomething(t *testing.T) {
	now := noon + (3 * day).Milliseconds()
	c := formed().Advance(calendar.Evidence{Now: now, Reached: now, Elapsed: 3 * day, Oldest: extent.DayOf(noon)}, day)
	c.Retention = year
	c = c.Advance(calendar.Evidence{Now: now, Oldest: extent.DayOf(noon)}, day)
	require.Equal(t, extent.MinDay, c.PurgeLine)
	require.Equal(t, extent.DayOf(now)-365, c.Horizon)
}

func TestTheHorizonDoesNotReturnToDaysThatANodeHasPurged(t *testing.T) {
	c := formed()
	purged := c.Horizon - 1
	c.Retention = year
	require.Equal(t, purged, c.Advance(calendar.Evidence{Now: noon, Oldest: extent.MaxDay, Purged: purged}, day).Horizon)
}

func TestAClusterThatFormedAYearAheadTakesCurrentRowsOnceItsClocksAreRight(t *testing.T) {
	now := noon - year.Milliseconds()
	c := formed().Advance(calendar.Evidence{Now: now, Oldest: extent.MaxDay}, day)
	require.Equal(t, extent.DayOf(now)-90, c.Horizon)
}
