package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestABackfillIsShelvedInAFewRoundsOnceItPauses(t *testing.T) {
	const step, backfill = 200 * time.Millisecond, time.Minute
	policy := placement.Policy{}.WithDefaults()
	fleet := shelving.Fleet{Nodes: make([]shelving.Node, 400), Shelves: make(quorum.Shelves, 3200)}
	var r reshaping
	r.note(0, fleet, shelving.Plan{Weighed: true, Limit: 1}, policy)
	var rounds []time.Duration
	var released time.Duration
	for now := step; now < 5*time.Minute; now += step {
		plan := shelving.Plan{Weighed: true, AnyClosed: true, Limit: 1, NodeBytes: int64(min(now, backfill)/step) * 2 << 20}
		if r.mayImprove(now, len(fleet.Nodes)) && len(rounds) < 4 {
			plan.Improved, rounds = 1000, append(rounds, now)
		}
		if r.note(now, fleet, plan, policy); !r.holds(now) && released == 0 {
			released = now
		}
	}
	require.Greater(t, rounds[0], backfill)
	require.GreaterOrEqual(t, rounds[1]-rounds[0], 5*time.Second)
	require.Greater(t, released, rounds[3], "the hand-over waits for the last round")
	require.Less(t, released, 2*backfill)
}

func TestShelvesAreSeldomReshapedBeforeADayHasClosed(t *testing.T) {
	policy, fleet := placement.Policy{}.WithDefaults(), shelving.Fleet{Nodes: make([]shelving.Node, 100)}
	var r reshaping
	plan := shelving.Plan{Weighed: true, Limit: 1, NodeBytes: 1 << 30, Improved: 1}
	r.note(time.Hour, fleet, plan, policy)
	require.False(t, r.mayImprove(time.Hour+time.Minute, len(fleet.Nodes)))
	require.True(t, r.mayImprove(time.Hour+2*time.Minute, len(fleet.Nodes)))
	plan.AnyClosed, plan.Improved = true, 0
	r.note(time.Hour+time.Second, fleet, plan, policy)
	require.True(t, r.mayImprove(time.Hour+2*time.Second, len(fleet.Nodes)))
}
