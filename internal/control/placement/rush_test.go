package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

var hung = []quorum.NodeID{"n1", "n4", "n7"}

func hasHung(rec *quorum.Record) bool {
	return slices.ContainsFunc(hung, func(id quorum.NodeID) bool { return rec.Member(id) != nil })
}

// lostZoneBesideHung returns a fleet that has lost a zone, and whose busiest shards have a hung member. It also counts the other shards.
func lostZoneBesideHung() (f *fleet, sound int) {
	f = newFleet(30)
	f.silenceZone(time.Minute)
	for i, s := range f.Shards {
		if hasHung(s.Record) {
			f.Shards[i].Load = steady(0, 1)
		} else {
			sound++
		}
	}
	return f, sound
}

func TestMovesBesideFailedDisksHoldUpNoOtherStandIn(t *testing.T) {
	requireOthersGetStandIns(t, func(n *placement.Node) { n.DiskFails = true })
}

func TestMovesBesideSlowNodesHoldUpNoOtherStandIn(t *testing.T) {
	requireOthersGetStandIns(t, func(n *placement.Node) { n.Health = health.Slow })
}

// requireOthersGetStandIns lets no move finish that is beside a spoiled node.
func requireOthersGetStandIns(t *testing.T, spoil func(*placement.Node)) {
	f, sound := lostZoneBesideHung()
	for _, id := range hung {
		spoil(f.node(id))
	}
	for steps := f.plan(); len(steps) > 0; steps = f.plan() {
		for _, step := range steps {
			if !hasHung(step.Shard) {
				f.take(t, step)
				sound--
				continue
			}
			s := &f.Shards[slices.IndexFunc(f.Shards, func(s placement.Shard) bool { return s.Record == step.Shard })]
			s.Move, s.Age = &step.Move, 0
		}
	}
	require.Zero(t, sound)
}

func TestShardsWhoseMovesWereAbandonedGetStandInsLast(t *testing.T) {
	f, _ := lostZoneBesideHung()
	for i, s := range f.Shards {
		if hasHung(s.Record) {
			f.Shards[i].Failed = "n2"
		}
	}
	steps := f.plan()
	require.NotEmpty(t, steps)
	require.False(t, slices.ContainsFunc(steps, func(s placement.Step) bool { return hasHung(s.Shard) }))
}
