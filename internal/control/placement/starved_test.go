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

var wellFed, starving = health.Cores{Wanted: 0.5, Granted: 0.9}, health.Cores{Wanted: 0.95, Granted: 0.27}

// feed gives the first nodes some cores and the rest enough, and returns how many count as starved.
func (f *fleet) feed(famines *placement.Famines, now time.Duration, cores ...health.Cores) (starved int) {
	for i := range f.Nodes {
		if f.Nodes[i].Cores, f.Nodes[i].Lack = wellFed, 0; i < len(cores) {
			f.Nodes[i].Cores = cores[i]
		}
	}
	famines.Weigh(f.Nodes, now)
	return len(slices.DeleteFunc(slices.Clone(f.Nodes), func(n placement.Node) bool { return n.Lack == 0 }))
}

func (f *fleet) rateOn(id quorum.NodeID) (rate float64) {
	for _, s := range f.Shards {
		if s.Member(id) != nil {
			rate += float64(s.Steady)
		}
	}
	return rate
}

func TestAStarvedNodeGetsLoadInProportionAndNoStandIns(t *testing.T) {
	for _, rested := range []time.Duration{0, time.Hour} {
		f, famines := newFleet(30), new(placement.Famines)
		f.weigh()
		f.settle(t)
		f.Rested = rested
		before := f.rateOn("n0")
		f.feed(famines, time.Hour, starving)
		steps := f.settle(t)
		require.InDelta(t, 0.4, f.rateOn("n0")/before, 0.2)
		require.Less(t, len(steps), 24, "fewer than the node has seats")

		f.feed(famines, time.Hour+time.Minute, health.Cores{Wanted: 0.3, Granted: 0.8})
		require.Empty(t, f.settle(t), "a good minute has moved seats")

		for i := 1; i < len(f.Nodes); i += 3 {
			f.silence(f.Nodes[i].ID, time.Hour)
		}
		seats := f.seats("n0")
		require.NotEmpty(t, f.settle(t))
		require.Equal(t, seats, f.seats("n0"))
	}
}

func TestWhichNodesAreStarved(t *testing.T) {
	count := func(cores ...health.Cores) int { return newFleet(12).feed(new(placement.Famines), time.Hour, cores...) }
	require.Equal(t, 1, count(starving))
	require.Zero(t, count(health.Cores{Wanted: 0.4, Granted: 0.3}), "it has time to spare")
	require.Zero(t, count(health.Cores{Wanted: 1, Granted: 0.9}), "it is only busy")
	require.Zero(t, count(health.Cores{}), "it runs an earlier release")
	require.Zero(t, count(slices.Repeat([]health.Cores{starving}, 12)...), "all share one host")
	require.Equal(t, 3, count(slices.Repeat([]health.Cores{starving}, 5)...))

	f, famines := newFleet(12), new(placement.Famines)
	f.feed(famines, time.Minute, starving)
	require.Equal(t, 1, f.feed(famines, 5*time.Minute, health.Cores{Wanted: 0.4, Granted: 0.3}))
	require.Equal(t, 1, f.feed(famines, 9*time.Minute))
	require.Zero(t, f.feed(famines, 11*time.Minute))
}

func TestANodeThatFailsToTakeItsSeatsBackIsOfferedTwoAtATime(t *testing.T) {
	f := newFleet(30)
	f.silence("n0", 20*time.Second)
	f.settle(t)
	f.silence("n0", 0)
	require.Len(t, f.plan(), 24)
	for i, s := range f.Shards {
		if s.Awaits("n0") {
			f.Shards[i].Failed, f.Shards[i].Age = "n0", time.Minute+time.Duration(i)
		}
	}
	steps := f.plan()
	require.Len(t, steps, 2)
	require.True(t, steps[1].Shard.Keys.First.Less(steps[0].Shard.Keys.First), "the one that has waited longest goes first")
	f.settle(t)
	require.Equal(t, 24, f.seats("n0"))
}
