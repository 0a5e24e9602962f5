package latency_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/latency"
)

func TestOverdueFollowsTheUsualTimeWithinItsBounds(t *testing.T) {
	var e latency.Estimate
	overdue := func() time.Duration { return e.Overdue(5, 10*time.Millisecond, time.Second) }
	require.Equal(t, 10*time.Millisecond, overdue())
	for range 500 {
		e.Observe(20*time.Millisecond, latency.Long)
	}
	require.InEpsilon(t, 100*time.Millisecond, overdue(), 0.01)
	e.Observe(time.Second, latency.Long)
	require.Less(t, e.Usual(), 60*time.Millisecond, "one slow call hardly moves a long memory")
	e.Observe(time.Second, latency.Short)
	require.Equal(t, time.Second, overdue())
}
