package calendar_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
)

func TestALongerRetentionThatAnEarlierReleaseToldANodeIsTakenBack(t *testing.T) {
	const oneDay = 24 * time.Hour
	c := calendar.Calendar{Time: noon}
	c.Retain(10 * oneDay)
	c.Horizon = c.HorizonFor(noon)
	told := calendar.Kept{Retention: 60 * oneDay, Horizon: c.Horizon - 50}
	require.False(t, c.Lacks(calendar.Kept{}), "an empty disk")
	require.True(t, c.Lacks(told))

	c = c.Recall(told, oneDay)
	require.Equal(t, told.Retention, c.Retention)
	require.Equal(t, told.Horizon, c.Horizon)
	require.False(t, c.Lacks(told))
	c.Retain(10 * oneDay)
	require.False(t, c.Lacks(told), "it has been shortened since")
}
