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

// outage is a fleet whose first zone can be taken away, watched as control does.
type outage struct {
	*fleet
	outages placement.Outages
	now     time.Duration
}

func newOutage(nodes int, rowsPerShard int64) *outage {
	o := &outage{fleet: newFleet(nodes)}
	o.Rested = 0
	for i := range o.Shards {
		o.Shards[i].Load = steady(0, rowsPerShard)
	}
	o.pass(time.Second)
	return o
}

func (o *outage) cutZone() {
	for n := 0; n < len(o.Nodes); n += 3 {
		o.Nodes[n].Live = false
	}
}

// pass lets time go by, and returns the steps that are then planned.
func (o *outage) pass(d time.Duration) []placement.Step {
	for end := o.now + d; o.now < end; o.now += time.Second {
		for i := range o.Nodes {
			if o.Nodes[i].Quiet += time.Second; o.Nodes[i].Live {
				o.Nodes[i].Quiet = 0
			}
		}
		o.outages.Spare(o.Nodes, o.now, policy)
	}
	return o.plan()
}

func TestABusyZoneKeepsItsSeatsThroughABriefOutage(t *testing.T) {
	o := newOutage(201, 1000)
	o.cutZone()
	require.Empty(t, o.pass(policy.ZoneWait-time.Second))
	require.NotEmpty(t, o.pass(time.Second))
}

func TestByDefaultNoZoneIsWaitedFor(t *testing.T) {
	o := newOutage(201, 1000)
	o.cutZone()
	require.Empty(t, o.pass(policy.StandInAfter))
	steps, _ := placement.Plan(o.Fleet, placement.Policy{}.WithDefaults())
	require.NotEmpty(t, steps)
}

func TestSeatsThatAreCheapToMoveDoNotWaitForTheirZone(t *testing.T) {
	for name, o := range map[string]*outage{"idle": newOutage(201, 10), "small": newOutage(6, 500)} {
		o.cutZone()
		require.NotEmpty(t, o.pass(20*time.Second), name)
	}
}

func TestOneNodeIsNotWaitedFor(t *testing.T) {
	o := newOutage(201, 1000)
	o.Nodes[0].Live = false
	require.NotEmpty(t, o.pass(policy.StandInAfter))
}

func TestTheLastNodesOfAZoneToReturnKeepTheirSeats(t *testing.T) {
	o := newOutage(201, 1000)
	o.cutZone()
	o.pass(time.Minute)
	for n := 3; n < len(o.Nodes); n++ {
		o.Nodes[n].Live = true
	}
	require.Empty(t, o.pass(policy.StandInAfter-time.Second))
	require.NotEmpty(t, o.pass(time.Second), "but not for ever")
}

func TestTroubleElsewhereEndsTheWaitForAZone(t *testing.T) {
	for name, trouble := range map[string]func(*placement.Node){
		"a restart": func(n *placement.Node) { n.Start++ },
		"a death":   func(n *placement.Node) { n.Live = false },
	} {
		during := newOutage(201, 1000)
		during.cutZone()
		during.pass(time.Minute)
		trouble(&during.Nodes[1])
		require.NotEmpty(t, during.pass(policy.StandInAfter), "%s during the outage", name)

		for ago, waits := range map[time.Duration]bool{time.Minute: false, 2 * policy.ZoneWait: true} {
			before := newOutage(201, 1000)
			trouble(&before.Nodes[1])
			before.pass(ago)
			before.settle(t)
			before.cutZone()
			require.Equal(t, waits, len(before.pass(time.Minute)) == 0, "%s %v before it", name, ago)
		}
	}
}

func TestOnlyTheShardsOfASlowSurvivorGetTheirStandInsEarly(t *testing.T) {
	o := newOutage(201, 1000)
	slow := &o.Nodes[1]
	slow.Health = health.Slow
	o.cutZone()
	require.Empty(t, o.pass(2*time.Second))
	steps := o.pass(time.Second)
	require.Len(t, steps, 24, "one for each of its seats")
	for _, step := range steps {
		require.NotNil(t, step.Shard.Member(slow.ID))
		require.NotEqual(t, slow.ID, step.Move.Leaving)
		require.Equal(t, step.Move.Leaving, step.Move.For)
	}
}

func TestNoShardIsSplitUntilASilentZoneHasItsStandIns(t *testing.T) {
	o := newOutage(30, 10)
	o.cutZone()
	hot := &o.Shards[0]
	calm := hot.Load
	heat := func() {
		hot = &o.Shards[0]
		hot.Load = steady(0, 1000)
		hot.Quantiles = spreadOver(hot.Keys)
	}
	heat()
	require.Empty(t, o.pass(time.Second))
	hot.Load = calm
	o.pass(policy.ZoneWait)
	o.settle(t)
	heat()
	require.Equal(t, placement.Split, o.plan()[0].Action)
}

// Control holds a heartbeat for some seconds, so the nodes of a zone that is cut off do not all seem gone at once.
func TestNoEarlyStandInIsInTheZoneThatIsAway(t *testing.T) {
	o := newOutage(201, 1000)
	o.Nodes[1].Health = health.Slow
	for n := 0; n < len(o.Nodes); n += 3 {
		o.Nodes[n].Live, o.Nodes[n].Quiet = n > 150, 3*time.Second
	}
	o.outages.Spare(o.Nodes, o.now, policy)
	steps := o.plan()
	require.NotEmpty(t, steps)
	for _, step := range steps {
		require.NotEqual(t, "a", o.node(step.Move.Joining).Zone)
	}

	// Those that have called since have only lost their neighbours.
	for _, step := range o.pass(2 * time.Second) {
		require.Equal(t, "a", o.node(step.Move.Joining).Zone)
	}
}

func TestAMoveToANodeThatIsDownIsSoonAbandoned(t *testing.T) {
	o := newOutage(201, 1000)
	o.cutZone()
	s := &o.Shards[0]
	seat := slices.IndexFunc(s.Members[:], func(m quorum.Member) bool { return !o.node(m.Node).Live })
	joiner := o.node("n198")
	s.Move, s.Age = &quorum.Move{Leaving: s.Members[seat].Node, Joining: joiner.ID}, 2*time.Second
	require.Empty(t, o.plan(), "it may only beat late")
	joiner.Overdue = policy.MoveTimeout / 2
	steps := o.plan()
	require.Len(t, steps, 1)
	require.Equal(t, placement.Abandon, steps[0].Action)
}

func TestNoSeatMovesByChoiceWhileAZoneFallsSilent(t *testing.T) {
	f := newFleet(60)
	f.weigh()
	require.True(t, slices.ContainsFunc(f.plan(), func(s placement.Step) bool { return s.Action == placement.Begin }))
	for n := 0; n < 21; n += 3 {
		f.silence(f.Nodes[n].ID, 2*time.Second)
	}
	require.Empty(t, f.plan())
}
