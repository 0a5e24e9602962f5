package vitals

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/health"
)

func TestStolenTimeIsWantedAndNotGranted(t *testing.T) {
	before := procfs.CPUStat{User: 100, System: 50, Idle: 1000, Steal: 5}
	after := procfs.CPUStat{User: 110, System: 55, Idle: 1015, Iowait: 5, Steal: 50}
	require.Equal(t, health.Cores{Wanted: 0.75, Granted: 0.25}, coresBetween(before, after))
	require.Zero(t, coresBetween(after, after))
	require.Zero(t, coresBetween(after, procfs.CPUStat{}))
}
