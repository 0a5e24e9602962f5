package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// steppedTime is a runtime whose clocks move only when the test moves them.
type steppedTime struct {
	sched.Runtime
	uptime time.Duration
}

func (s *steppedTime) Uptime() time.Duration { return s.uptime }
func (s *steppedTime) Now() time.Time        { return time.Unix(1_800_000_000, 0).Add(s.uptime) }

func TestOnlyALastingDifferenceSetsANodesTimeBack(t *testing.T) {
	rt := new(steppedTime)
	clock := newClock(rt)
	// beat waits, has a reply tell a time that is so late, and returns how far the node's time then trails.
	beat := func(wait, late time.Duration) time.Duration {
		rt.uptime += wait
		clock.hear(wire.TimeNews{Now: rt.Now().Add(-late).UnixMilli()})
		now, err := clock.Now()
		require.NoError(t, err)
		return rt.Now().Sub(now)
	}
	require.Zero(t, beat(time.Second, 0))
	require.Zero(t, beat(20*time.Second, 16*time.Second), "a reply that waited out a pause")
	require.Zero(t, beat(20*time.Second, 16*time.Second), "and another")
	require.Zero(t, beat(4*time.Second, 0))

	// Control's time has gone back by 2 s, and the last reply is late too.
	var trails time.Duration
	for _, late := range []time.Duration{2 * time.Second, 2 * time.Second, 2 * time.Second, 9 * time.Second} {
		trails = beat(4*time.Second, late)
	}
	require.Equal(t, 2*time.Second, trails)
	require.Zero(t, beat(time.Second, 0), "a later time is taken at once")
}

func TestAQueryIsDatedByTheNodesOwnClockIfControlTrailsIt(t *testing.T) {
	rt := &steppedTime{uptime: time.Hour}
	clock := newClock(rt)
	clock.hear(wire.TimeNews{Now: rt.Now().Add(-30 * time.Millisecond).UnixMilli(), Asked: rt.uptime})
	present, err := clock.Present()
	require.NoError(t, err)
	require.Equal(t, rt.Now().UnixMilli(), present.UnixMilli())
}

func TestACallThatWaitedForAPausedControlDatesNoQueryAhead(t *testing.T) {
	rt := &steppedTime{uptime: time.Hour}
	clock := newClock(rt)
	clock.hear(wire.TimeNews{Now: rt.Now().UnixMilli() - 1, Asked: rt.uptime})
	rt.uptime += 5 * time.Second
	clock.hear(wire.TimeNews{Now: rt.Now().UnixMilli(), Asked: time.Hour})
	present, err := clock.Present()
	require.NoError(t, err)
	require.WithinDuration(t, rt.Now(), present, drift)
}
