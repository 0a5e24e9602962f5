package calendar_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
)

func says(machine string, skew time.Duration) calendar.Voter {
	return calendar.Voter{Machine: machine, Wall: noon + skew.Milliseconds()}
}

func silent(machine string) calendar.Voter { return calendar.Voter{Machine: machine} }

func TestTheFirstVote(t *testing.T) {
	running := calendar.Voter{Machine: "b", Wall: noon, Carried: noon}
	for name, test := range map[string]struct {
		voters []calendar.Voter
		after  time.Duration
		now    int64
		status calendar.Status
	}{
		"two of three":          {[]calendar.Voter{says("a", 0), says("b", 0), silent("c")}, 0, noon, calendar.Confirmed},
		"all on one machine":    {[]calendar.Voter{says("a", 0), says("a", 0), silent("a")}, 0, noon, calendar.Confirmed},
		"one of three":          {[]calendar.Voter{says("a", year), silent("b"), silent("c")}, time.Hour, 0, calendar.Unconfirmed},
		"two that differ":       {[]calendar.Voter{says("a", year), says("b", 0), silent("c")}, time.Hour, 0, calendar.Unconfirmed},
		"one has kept the time": {[]calendar.Voter{says("a", -year), running, silent("c")}, 0, noon, calendar.Unconfirmed},
		"a machine has one vote": {
			[]calendar.Voter{says("a", year), says("a", year), says("a", year), says("b", 0), says("c", 0)}, 0, noon, calendar.Confirmed,
		},
		"two of five, at first": {
			[]calendar.Voter{says("a", 0), says("b", 0), silent("c"), silent("d"), silent("e")}, 0, 0, calendar.Unconfirmed,
		},
		"two of five, later": {
			[]calendar.Voter{says("a", 0), says("b", 0), silent("c"), silent("d"), silent("e")}, time.Minute, noon, calendar.Unconfirmed,
		},
		"three against one, of six": {
			[]calendar.Voter{says("a", 0), says("b", 0), says("c", 0), says("d", year), silent("e"), silent("f")}, time.Minute, noon, calendar.Confirmed,
		},
		"three against one that is a little slow": {
			[]calendar.Voter{says("a", 0), says("b", 0), says("c", 0), says("d", -50*time.Second), silent("e"), silent("f")}, 0, noon, calendar.Confirmed,
		},
		"one of two is before the committed time": {
			[]calendar.Voter{says("a", -year), says("b", 0), silent("c")}, time.Minute, noon, calendar.Unconfirmed,
		},
		"before the committed time": {[]calendar.Voter{says("a", -year), says("b", -year), says("c", -year)}, 0, 0, calendar.Disputed},
	} {
		clock := calendar.NewClock(0)
		clock.Vote(test.after, test.voters, noon)
		require.Equal(t, test.now, clock.Now(test.after), name)
		require.Equal(t, test.status, clock.Status(), name)
	}
}

func TestAJumpIsBelievedOnlyIfItLasts(t *testing.T) {
	clock := calendar.NewClock(0)
	vote := func(uptime, skew time.Duration) (ahead time.Duration) {
		clock.Vote(uptime, []calendar.Voter{says("a", uptime+skew), says("b", uptime+skew), says("c", uptime+skew)}, noon)
		return time.Duration(clock.Now(uptime)-noon)*time.Millisecond - uptime
	}
	require.Zero(t, vote(0, 0))
	require.Zero(t, vote(time.Second, year))
	require.Equal(t, calendar.Disputed, clock.Status())
	require.Zero(t, vote(10*time.Second, 0))
	require.Equal(t, calendar.Confirmed, clock.Status())

	require.Zero(t, vote(time.Hour, day))
	require.Equal(t, day, vote(time.Hour+time.Minute, day))
	require.Equal(t, calendar.Confirmed, clock.Status())
}
