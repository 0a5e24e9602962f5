package placement_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Each word is a node: its zone, its machine and its disk, and "-" if it is draining or "!" if it is long gone.
// The first three have the copies, and the fourth is to take the place of the first.
func TestWhereCopiesMayGo(t *testing.T) {
	for words, want := range map[string]struct{ seat, shelf bool }{
		"a11 b11 c11 a21":          {true, true},
		"a11 b11 c11 b21":          {false, false},
		"a11 b11! c11 b21":         {false, false},
		"a11! b11 c11 b21":         {true, true},
		"a11! b11 c11 b12":         {false, false},
		"a11! b11 c11! b12":        {false, true},
		"a11 a21 a31 a22":          {false, false},
		"a11! a21 a22 a23":         {false, false},
		"a11 a12 a21 a22":          {true, true},
		"a11- b11 c11 b21":         {true, true},
		"a11- b11 c11 b21 a21":     {false, false},
		"a11- b11 c11 b12 a21!":    {false, false},
		"a11- b11 c11 b12":         {true, true},
		"a11 b11 c11- b21 c21 d11": {false, false},
	} {
		var nodes []placement.Node
		for word := range strings.FieldsSeq(words) {
			n := placement.Node{ID: quorum.NodeID(word), Zone: word[:1], Machine: word[:2], Live: true, Draining: word[3:] == "-"}
			if word[3:] == "!" {
				n.Live, n.Quiet = false, policy.ReplaceAfter
			}
			nodes = append(nodes, n)
		}
		rule, ids := placement.RuleFor(nodes, policy), [3]quorum.NodeID{nodes[0].ID, nodes[1].ID, nodes[2].ID}
		shard := &quorum.Record{Members: [3]quorum.Member{{Node: ids[0]}, {Node: ids[1]}, {Node: ids[2]}}}
		step := placement.Step{Shard: shard, Action: placement.Begin, Move: quorum.Move{Leaving: ids[0], Joining: nodes[3].ID}}
		require.Equal(t, want.seat, rule.AllowsStep(step), words)
		next := quorum.Shelves{{Keepers: [3]quorum.NodeID{nodes[3].ID, ids[1], ids[2]}}}
		require.Equal(t, want.shelf, rule.AllowsShelves(quorum.Shelves{{Keepers: ids}}, next), words)
	}
}

func (f *fleet) crowded() (shards int) {
	for _, s := range f.Shards {
		if f.zones(s) < quorum.Replicas {
			shards++
		}
	}
	return shards
}

func TestStandInsMoveToAZoneThatHasBeenBackForAWhile(t *testing.T) {
	f := newFleet(9)
	f.silenceZone(time.Minute)
	f.settle(t)
	f.silence("n0", 0)
	f.node("n0").Unsteady = true
	require.Len(t, f.settle(t), 24, "it takes only its own seats, since the others may be right behind")
	f.node("n0").Unsteady = false
	f.settle(t)
	require.Zero(t, f.crowded())
}

func TestTheLastNodeOfABusyZoneIsNotGivenAllItsSeats(t *testing.T) {
	f := newFleet(60)
	for i := range f.Shards {
		f.Shards[i].Load = steady(0, 900)
	}
	f.silenceZone(time.Minute)
	f.silence("n0", 0)
	f.paced(t)
	require.InDelta(t, 4*24, f.seats("n0"), 2)
}

func TestASlowNodeKeepsTheOnlySeatsOfItsZone(t *testing.T) {
	f := newFleet(4)
	f.node("n1").Health, f.node("n1").Evicted, f.node("n1").EvictedFor = health.Slow, true, time.Hour
	f.settle(t)
	require.Zero(t, f.crowded())
	f.node("n1").Health = health.Failed
	f.settle(t)
	require.Zero(t, f.seats("n1"))
}
