package member

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAnAckWaitsForItsOwnRecordAndNotForOthers(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end()
	v, halves := newView(sched.Real, nil, "a"), extent.All.Split(2)
	waits := func() [2]bool {
		return [2]bool{v.AwaitStoredOn(ended, halves[0]) != nil, v.AwaitStoredOn(ended, halves[1]) != nil}
	}
	low := &quorum.Record{Keys: halves[0], Epoch: 1}
	v.reviseLocked(quorum.Table{low, {Keys: halves[1], Epoch: 1}})
	v.reviseLocked(quorum.Table{low, {Keys: halves[1], Epoch: 2}})
	require.Equal(t, [2]bool{true, true}, waits())
	v.stored.Store(1)
	require.Equal(t, [2]bool{false, true}, waits())
	v.revision.Add(1)
	require.Equal(t, [2]bool{true, true}, waits(), "any other change, such as a new era, concerns every shard")
}
