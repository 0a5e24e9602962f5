package sched_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Past the year 2157, package time measures by the wall clock. Only in a bubble can a test move its clocks.
func TestUptimeDoesNotRestOnPackageTime(t *testing.T) {
	before := sched.Real.Uptime()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)))
		require.InDelta(t, 0, (sched.Real.Uptime() - before).Hours(), 1)
	})
	time.Sleep(time.Millisecond)
	require.GreaterOrEqual(t, sched.Real.Uptime()-before, time.Millisecond)
}
