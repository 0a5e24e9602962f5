package calendar_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

// Nodes reject rows and date queries by any time that is known and not disputed.
func TestKnownOneSlowClockOfThreeDoesNotSetTheTime(t *testing.T) {
	known.Fails(t, "slow-clock-sets-the-time", "the slow clock has set the time", func(t *testing.T) {
		clock := calendar.NewClock(0)
		clock.Vote(0, []calendar.Voter{says("a", 0), says("b", -55*time.Second), silent("c")}, noon)
		if now := clock.Now(0); now != 0 && clock.Status() != calendar.Disputed {
			require.InDelta(t, noon, now, 2000, "the slow clock has set the time")
		}
	})
}
