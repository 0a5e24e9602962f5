package health_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestAWholeMachineIsEvictedButNotTwoOfNine(t *testing.T) {
	f := newFleet(9 * 12)
	for i := range f.nodes {
		f.nodes[i].Machine = fmt.Sprint("m", i%9)
	}
	for machine := range 2 {
		for i := machine; i < len(f.nodes); i += 9 {
			f.disk(i).Failure = "read-only"
		}
		require.Len(t, f.after(60), 12)
	}
}

// withKeepers returns members on SSDs, and then keepers on hard disks.
func withKeepers(members, keepers int) *fleet {
	f := newFleet(members + keepers)
	for i := range f.nodes {
		if f.nodes[i].Role = quorum.MemberOnly; i >= members {
			f.nodes[i].Role, f.disk(i).Sync = quorum.KeeperOnly, 30*ms
		}
	}
	return f
}

func TestADiskIsSlowOnlyBesideOthersOfItsRole(t *testing.T) {
	require.Empty(t, withKeepers(12, 6).after(60))
	f := withKeepers(6, 12)
	f.disk(0).Sync = 30 * ms
	require.Equal(t, []quorum.NodeID{"n0"}, f.after(60))
}

func TestNoneOfThreeMembersIsEvicted(t *testing.T) {
	f := withKeepers(3, 6)
	f.disk(0).Failure, f.disk(4).Failure = "read-only", "read-only"
	require.Equal(t, []quorum.NodeID{"n4"}, f.after(60))
}
