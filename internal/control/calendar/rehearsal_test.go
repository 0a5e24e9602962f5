package calendar

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

func TestARehearsalHidesAndPurgesAtItsOwnPace(t *testing.T) {
	const oneDay = 24 * time.Hour
	first := extent.DayOf(RehearsalStart.UnixMilli())
	present := RehearsalEnd.AddDate(5, 0, 0).UnixMilli()
	c := At(extent.MinDay)
	c.Retention = 3 * oneDay
	for days := range 7 {
		date := RehearsalStart.Add(time.Duration(days) * oneDay)
		e := Evidence{Now: present, Oldest: max(first, c.PurgeLine), Purged: extent.MinDay, Generation: 1}
		c = c.Rehearse(date, e, oneDay)
		e.Noticed = true
		c = c.Rehearse(date, e, oneDay)
		require.Equal(t, date.UnixMilli(), c.Time)
	}
	require.Equal(t, first+3, c.Horizon)
	require.Equal(t, first+2, c.PurgeLine, "a day stays hidden for a rehearsed day")
	require.Equal(t, present, c.Latest, "rows are still taken up to the true time")

	c = c.Rehearse(RehearsalEnd.AddDate(3, 0, 0), Evidence{Now: present, Oldest: extent.MaxDay}, oneDay)
	require.Equal(t, RehearsalEnd.UnixMilli(), c.Time)
	require.False(t, c.Rehearsable())
}

func TestARehearsalDoesNothingToARealCluster(t *testing.T) {
	present := RehearsalEnd.AddDate(5, 0, 0)
	today := extent.DayOf(present.UnixMilli())
	running, upgraded := At(today-10), At(today-10)
	running.Time = present.UnixMilli()
	for _, c := range []Calendar{running, upgraded} {
		c.Retention = 5 * MinRetention
		e := Evidence{Now: present.UnixMilli() + 1000, Reached: present.UnixMilli() + 1000, Elapsed: time.Second, Oldest: today - 10}
		for _, date := range []time.Time{RehearsalStart, present.AddDate(1, 0, 0)} {
			require.Equal(t, c.Advance(e, DefaultPurgeAfter), c.Rehearse(date, e, DefaultPurgeAfter))
		}
		require.Zero(t, c.RehearsalLeft())
	}
}
