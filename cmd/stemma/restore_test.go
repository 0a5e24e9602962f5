package main

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
)

func TestGroupsAndLimitsAreNoRestoredDay(t *testing.T) {
	all, both := backup.Request{MinTime: math.MinInt64}, backup.Lasting{RuleGroups: true, Limits: true}
	require.ErrorContains(t, checkRestoredAny(all, backup.Restored{}), "nothing was restored")
	require.ErrorContains(t, checkRestoredAny(all, backup.Restored{Lasting: backup.Lasting{Limits: true}}), "no day")
	require.ErrorContains(t, checkRestoredAny(all, backup.Restored{Lasting: both, Expired: []extent.Day{1}}), "no day")
	require.ErrorContains(t, checkRestoredAny(backup.Request{MinTime: 1}, backup.Restored{Lasting: both}), "no day")
	require.NoError(t, checkRestoredAny(all, backup.Restored{Lasting: both}), "the backup has no rows")
	require.NoError(t, checkRestoredAny(backup.Request{MinTime: extent.LastingDay.Start()}, backup.Restored{Lasting: both}))
}
