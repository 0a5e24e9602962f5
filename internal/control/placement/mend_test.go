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

func TestStandInsComeAndGo(t *testing.T) {
	f := newFleet(60)
	f.silence("n0", policy.StandInAfter-1)
	require.Empty(t, f.plan())

	f.silence("n0", policy.StandInAfter)
	standIns := map[quorum.NodeID]bool{}
	for _, step := range f.settle(t) {
		require.Equal(t, quorum.NodeID("n0"), step.Move.For)
		require.Equal(t, "a", f.node(step.Move.Joining).Zone)
		standIns[step.Move.Joining] = true
	}
	require.Zero(t, f.seats("n0"))
	require.Len(t, standIns, 19, "every other node of the zone takes a share")

	f.silence("n0", 0)
	require.Len(t, f.settle(t), 24)
	require.Equal(t, 24, f.seats("n0"))
}

func TestNodeThatStaysAwayIsReplaced(t *testing.T) {
	f := newFleet(12)
	f.silence("n0", policy.ReplaceAfter-1)
	f.settle(t)
	f.silence("n0", policy.ReplaceAfter)
	steps := f.settle(t)
	require.Len(t, steps, 24)
	require.Equal(t, placement.Keep, steps[0].Action)
}

func TestThreeNodesHaveNothingToMove(t *testing.T) {
	f := newFleet(3)
	f.Shards[0].Load = steady(0, 1e6)
	f.silence("n0", policy.ReplaceAfter)
	require.Empty(t, f.settle(t))
}

func TestMoveNeedsBothOthersLiveAndProven(t *testing.T) {
	for name, spoil := range map[string]func(*fleet){
		"unproven": func(f *fleet) { f.Shards[0].Proven[1] = false },
		"not live": func(f *fleet) { f.silence(f.Shards[0].Members[1].Node, time.Second) },
	} {
		f := newFleet(9)
		f.Shards = f.Shards[:1]
		f.silence(f.Shards[0].Members[0].Node, time.Minute)
		require.Len(t, f.plan(), 1)
		spoil(f)
		require.Empty(t, f.plan(), name)
	}
}

func TestMoveIsAbandoned(t *testing.T) {
	f := newFleet(4)
	f.Shards = f.Shards[:1]
	s := &f.Shards[0]
	s.Members, s.Move, s.Age = [3]quorum.Member{{Node: "n0"}, {Node: "n1"}, {Node: "n2"}}, &quorum.Move{Leaving: "n0", Joining: "n3"}, 0
	require.Empty(t, f.plan())
	s.Age = policy.MoveTimeout
	require.Equal(t, placement.Abandon, f.plan()[0].Action)
	s.Age = 0
	f.silence("n1", time.Second)
	require.Equal(t, placement.Abandon, f.plan()[0].Action, "the muted leaver is needed at once")
}

func TestAMoveBesideASwampedMemberHasMoreTime(t *testing.T) {
	f := newFleet(30)
	f.Shards = f.Shards[:1]
	s := &f.Shards[0]
	s.Members, s.Move = [3]quorum.Member{{Node: "n0"}, {Node: "n1"}, {Node: "n2"}}, &quorum.Move{Leaving: "n0", Joining: "n3"}
	s.Load, s.Age = steady(1e6, 1e5), 2*policy.MoveTimeout
	f.node("n1").Committing, f.node("n2").Committing = true, true
	f.silence("n1", time.Second)
	require.Empty(t, f.plan())
	f.node("n2").Committing = false
	require.Equal(t, placement.Abandon, f.plan()[0].Action, "writes need both")
	f.node("n2").Committing = true
	f.node("n1").Overdue = policy.MoveTimeout
	require.Equal(t, placement.Abandon, f.plan()[0].Action, "it is dead after all")
	f.silence("n1", 0)
	s.Age = 3 * policy.MoveTimeout
	require.Equal(t, placement.Abandon, f.plan()[0].Action)
}

// A staying member that beats but commits nothing holds up the shard's writes for as long as the move lasts.
func TestAStalledMoveEndsInTimeBesideASwampedMember(t *testing.T) {
	f := newFleet(30)
	f.Shards = f.Shards[:1]
	s := &f.Shards[0]
	s.Members, s.Move = [3]quorum.Member{{Node: "n0"}, {Node: "n1"}, {Node: "n2"}}, &quorum.Move{Leaving: "n0", Joining: "n3"}
	s.Age = policy.MoveTimeout
	require.NotEmpty(t, f.plan(), "without the load it is abandoned")
	s.Load = steady(1e6, 1e5)
	require.NotEmpty(t, f.plan(), "the move goes on")
}

func TestAnUnwellLeaverIsNeededOnceAStayingMemberIsDown(t *testing.T) {
	f := newFleet(4)
	f.Shards = f.Shards[:1]
	s := &f.Shards[0]
	s.Members, s.Move = [3]quorum.Member{{Node: "n0"}, {Node: "n1"}, {Node: "n2"}}, &quorum.Move{Leaving: "n0", Joining: "n3"}
	f.Nodes[0].Health, f.Nodes[0].Evicted, s.Age = health.Failed, true, policy.MoveTimeout
	require.Empty(t, f.plan(), "a move that can finish has more time")
	f.silence("n1", time.Second)
	steps := f.plan()
	require.Len(t, steps, 1)
	require.Equal(t, placement.Abandon, steps[0].Action)
}

func TestZoneOutageGetsStandInsButNoRebalancing(t *testing.T) {
	f := newFleet(30)
	f.weigh()
	f.settle(t)
	f.Nodes = append(f.Nodes, newNode(31))
	for i := 0; i < 30; i += 3 {
		f.silence(f.Nodes[i].ID, time.Minute)
	}
	require.True(t, placement.Braked(f.Nodes, policy))
	for _, step := range f.settle(t) {
		require.True(t, step.Action == placement.Split || step.Move.For != "", step.Why)
	}
	for _, s := range f.Shards {
		require.Equal(t, 2, f.zones(s))
	}

	for i := 0; i < 30; i += 3 {
		f.silence(f.Nodes[i].ID, policy.ReplaceAfter)
	}
	require.Empty(t, f.settle(t), "however long it lasts, the stand-ins copy nothing")
	for i := 0; i < 30; i += 3 {
		f.silence(f.Nodes[i].ID, 0)
	}
	f.settle(t)
	for _, s := range f.Shards {
		require.Equal(t, 3, f.zones(s), "seats return to a zone that was long away")
	}
}

// rounds finishes the moves of one plan after another, and returns how many each had.
func (f *fleet) rounds(t *testing.T) (moves []int) {
	for steps := f.plan(); len(steps) > 0; steps = f.plan() {
		for _, step := range steps {
			f.take(t, step)
		}
		moves = append(moves, len(steps))
	}
	return moves
}

func (f *fleet) silenceZone(quiet time.Duration) {
	for i := 0; i < len(f.Nodes); i += 3 {
		f.silence(f.Nodes[i].ID, quiet)
	}
}

// doubling is how a seat of each of 720 shards moves in a fleet in which none has lately.
var doubling = []int{32, 64, 128, 256, 240}

// zoneBack returns a fleet whose zone has come back just as the last of its seats got a stand-in.
func zoneBack(t *testing.T) *fleet {
	f := newFleet(90)
	f.settle(t)
	f.silenceZone(time.Minute)
	f.Window = 16
	require.Equal(t, doubling, f.rounds(t), "stand-ins wait for each other, but not for the window")
	f.silenceZone(0)
	f.Window = placement.MaxWindow
	return f
}

func TestAZoneThatReturnsLaterMovesBackInDoublingRounds(t *testing.T) {
	f := zoneBack(t)
	f.Arrivals = placement.FadeArrivals(f.Arrivals, time.Minute)
	require.Equal(t, doubling, f.rounds(t))
}

func TestZoneMovesBackAtOnceUnlessMovesTimeOut(t *testing.T) {
	f := zoneBack(t)
	require.Len(t, f.plan(), len(f.Shards))

	f.Window = 256
	steps := f.plan()
	require.Len(t, steps, f.Window)
	for _, step := range steps {
		step.Shard.Move = &step.Move
	}
	steps = f.plan()
	require.Equal(t, placement.Abandon, steps[0].Action)
	require.Len(t, steps, f.Window, "the window is full")
	require.Equal(t, f.Window/2, placement.NextWindow(f.Window, steps))
}

// paced takes the steps of a plan as often as control would until there are none, and returns how many each second had.
func (f *fleet) paced(t *testing.T) (waves []int) {
	f.Ahead = 0
	for now := time.Duration(0); ; {
		steps := f.plan()
		if len(steps) == 0 && f.Ahead == 0 {
			return waves
		}
		for _, step := range steps {
			f.take(t, step)
			f.Ahead += step.Cost
			for len(waves) <= int(now.Seconds()) {
				waves = append(waves, 0)
			}
			waves[len(waves)-1]++
		}
		pause := placement.NextPaced(f.Ahead, time.Second)
		now, f.Ahead = now+pause, max(f.Ahead-pause, 0)
	}
}

func TestOnlyABusyFleetPacesAZone(t *testing.T) {
	for name, c := range map[string]struct {
		nodes, everyNth int
		rowsPerShard    int64
		out, back       int // seconds
	}{
		"a zone of a large, busy fleet": {201, 3, 900, 14, 34},
		"one of its nodes":              {201, 201, 900, 1, 1},
		"a zone of a quiet fleet":       {201, 3, 10, 1, 1},
		"a zone of a small, busy fleet": {6, 3, 20_000, 14, 34},
	} {
		f := newFleet(c.nodes)
		for i := range f.Shards {
			f.Shards[i].Load = steady(0, c.rowsPerShard)
		}
		f.Rested = 0
		for i, want := range []int{c.out, c.back} {
			for n := 0; n < c.nodes; n += c.everyNth {
				f.silence(f.Nodes[n].ID, time.Duration(1-i)*time.Minute)
			}
			require.InDelta(t, want, len(f.paced(t)), float64(want/10), name)
		}
		require.Equal(t, 24, f.seats("n0"), name)
	}
}

func TestAStandInLeavesRoomForAZoneThatIsBack(t *testing.T) {
	f := newFleet(9)
	s := f.Shards[0].Record
	returning, failing := s.Members[0].Node, s.Members[1].Node
	silenceZone := func(quiet time.Duration) {
		for _, n := range f.Nodes {
			if n.Zone == f.node(returning).Zone {
				f.silence(n.ID, quiet)
			}
		}
	}
	silenceZone(time.Minute)
	f.paced(t)
	silenceZone(0)
	f.silence(returning, time.Minute) // it is the last of its zone to get its seats
	f.silence(failing, time.Minute)
	f.paced(t)
	f.silence(returning, 0)
	f.paced(t)
	zones := map[string]bool{}
	for _, m := range f.Shards[0].Members {
		zones[f.node(m.Node).Zone] = true
	}
	require.Len(t, zones, 3)
}

func TestBusiestShardsGetTheirStandInsFirst(t *testing.T) {
	f := newFleet(201)
	for i := range f.Shards {
		f.Shards[i].Load = steady(0, 900+int64(i%2))
	}
	for n := 0; n < len(f.Nodes); n += 3 {
		f.silence(f.Nodes[n].ID, time.Minute)
	}
	steps := f.plan()
	require.NotEmpty(t, steps)
	for _, step := range steps {
		at := slices.IndexFunc(f.Shards, func(s placement.Shard) bool { return s.Record == step.Shard })
		require.EqualValues(t, 901, f.Shards[at].Steady)
	}
}

func TestRushOfMovesIsGivenTime(t *testing.T) {
	f := zoneBack(t)
	age := func(d time.Duration) {
		for i := range f.Shards {
			f.Shards[i].Age = d
		}
	}
	for _, step := range f.plan() {
		step.Shard.Move = &step.Move
	}
	age(4 * policy.MoveTimeout)
	late := f.node("n1")
	late.Live, late.Overdue = false, time.Second
	require.Empty(t, slices.DeleteFunc(f.plan(), func(s placement.Step) bool { return s.Shard.Move.Leaving == "n1" }))
	late.Overdue = policy.MoveTimeout / 2
	require.NotEmpty(t, f.plan(), "it is down after all")

	late.Live = true
	f.Shards, f.Stalled = f.Shards[:1], 0
	require.Empty(t, f.plan(), "others are still finishing")
	age(8 * policy.MoveTimeout)
	require.Len(t, f.plan(), 1)
}

func TestAWipedNodeCopiesNoMoreOfItsOpenDaysThanItsShareOfTheRebuild(t *testing.T) {
	for nodes, kept := range map[int]int{120: 10, 300: 0} {
		f := newFleet(nodes)
		for i := range f.Shards {
			f.Shards[i].Bytes = 1e9
		}
		f.NodeBytes = int64(nodes) / 3 * 10e9 // a share of the rebuild is ten seats
		f.node("n0").Wiped = true
		copying := f.Copying(f.plan())
		require.Equal(t, int64(kept)*1e9, copying["n0"])
		delete(copying, "n0")
		require.Len(t, copying, 24-kept, "each of the other seats goes to a node of its own")
		require.Len(t, f.settle(t), 24-kept, "and balance gives it none meanwhile")
		require.Empty(t, f.Surplus("n0"))
	}
}
