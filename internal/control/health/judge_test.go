package health_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const ms, evictAfter = time.Millisecond, 15 * time.Second

// fleet is nodes in three zones, each of which watches the four after it.
type fleet struct {
	health.Judge
	nodes []health.Node
}

func newFleet(size int) *fleet {
	f, id := &fleet{}, func(i int) quorum.NodeID { return quorum.NodeID(fmt.Sprint("n", i%size)) }
	for i := range size {
		report := &health.Report{Disk: health.Disk{Sync: ms}}
		for next := 1; next <= min(4, size-1); next++ {
			report.Sightings = append(report.Sightings, health.Sighting{Node: id(i + next), RoundTrip: ms})
		}
		f.nodes = append(f.nodes, health.Node{ID: id(i), Zone: fmt.Sprint(i % 3), Report: report})
	}
	return f
}

func (f *fleet) disk(i int) *health.Disk { return &f.nodes[i].Report.Disk }

// after lets some seconds pass, and returns who is evicted.
func (f *fleet) after(seconds int) (evicted []quorum.NodeID) {
	var verdicts []health.Verdict
	for range seconds {
		verdicts = f.Review(f.nodes, time.Second, evictAfter)
	}
	for _, v := range verdicts {
		if v.Evicted {
			evicted = append(evicted, v.Node)
		}
	}
	return evicted
}

func TestAtMostATenthAreEvicted(t *testing.T) {
	for size, want := range map[int]int{3: 0, 4: 1, 19: 1, 20: 2, 400: 40} {
		f := newFleet(size)
		for i := range size / 3 {
			f.disk(i).Failure = "read-only"
		}
		require.Len(t, f.after(60), want, "of %d", size)
	}
}

func TestADiskThatHangsAloneIsEvictedAsSoonAsThatIsConfirmed(t *testing.T) {
	hanging := func(disks ...int) *fleet {
		f := newFleet(30)
		for _, i := range disks {
			*f.disk(i) = health.Disk{Failure: "a write has hung", Hung: true}
		}
		return f
	}
	alone := hanging(0)
	require.Empty(t, alone.after(2))
	require.Equal(t, []quorum.NodeID{"n0"}, alone.after(1))
	hang := *alone.disk(0)
	*alone.disk(0) = health.Disk{Sync: ms}
	require.Empty(t, alone.after(5), "a first, short hang is soon forgiven")
	*alone.disk(0) = hang
	alone.after(3)
	*alone.disk(0) = health.Disk{Sync: ms}
	require.NotEmpty(t, alone.after(30))

	receiver := hanging(0)
	receiver.nodes[0].Refilling = true
	for _, overloaded := range []*fleet{hanging(0, 1), receiver} {
		require.Empty(t, overloaded.after(14))
		require.NotEmpty(t, overloaded.after(1))
	}
}

func TestAPassingFaultEvictsNobodyUnlessItKeepsComing(t *testing.T) {
	episodes := func(bad, good int) []quorum.NodeID {
		f := newFleet(6)
		var evicted []quorum.NodeID
		for range 20 {
			f.disk(0).Sync = time.Second
			evicted = append(evicted, f.after(bad)...)
			f.disk(0).Sync = ms
			f.after(good)
		}
		return evicted
	}
	require.Empty(t, episodes(10, 10))
	require.Empty(t, episodes(1, 3))
	require.NotEmpty(t, episodes(3, 3))
}

func TestSlownessIsJudgedAgainstTheOthers(t *testing.T) {
	f := newFleet(9)
	f.disk(0).Sync = 20 * ms
	require.Empty(t, f.after(60), "twenty times the others, but no harm")
	for i := range f.nodes {
		f.disk(i).Sync = 200 * ms
	}
	f.disk(0).Sync = 800 * ms
	require.Empty(t, f.after(60), "all are overloaded")
	f.disk(0).Sync = 2 * time.Second
	require.Equal(t, []quorum.NodeID{"n0"}, f.after(60))
}

func TestAZoneThatIsSlowAsAWholeIsOnlyGoneRound(t *testing.T) {
	f := newFleet(9)
	for _, i := range []int{0, 3, 6} {
		f.disk(i).Sync = time.Second
	}
	require.Empty(t, f.after(60))
	verdict, _ := f.Of("n3")
	require.Equal(t, health.Slow, verdict.State)
}

func TestOneWatcherIsNotEnough(t *testing.T) {
	f := newFleet(9)
	for _, i := range []int{0, 1, 2} { // which leaves n3 to watch n4
		f.nodes[i].Report = nil
	}
	seen := &f.nodes[3].Report.Sightings[0]
	seen.RoundTrip = time.Second
	require.Empty(t, f.after(60))
	seen.Silent = true
	require.Empty(t, f.after(60))
}

func TestAFullDiskIsNotWellForHavingNothingToWrite(t *testing.T) {
	f := newFleet(6)
	f.disk(0).Failure, f.nodes[0].Full = "no space", true
	require.NotEmpty(t, f.after(20))
	f.disk(0).Failure = ""
	require.NotEmpty(t, f.after(600))
	f.nodes[0].Full = false
	require.Empty(t, f.after(30))
}

func TestStrikesAreForgottenAfterAnHour(t *testing.T) {
	f := newFleet(6)
	for range 2 {
		f.disk(0).Failure = "read-only"
		require.NotEmpty(t, f.after(20))
		f.disk(0).Failure = ""
		require.Empty(t, f.after(30))
		f.after(3600)
	}
}

func TestASlowNodeThatSometimesBeatsLateIsEvicted(t *testing.T) {
	f := newFleet(6)
	f.disk(0).Sync = time.Second
	report := f.nodes[0].Report
	for range 3 {
		f.nodes[0].Report = report
		f.after(7)
		f.nodes[0].Report = nil
		f.after(1)
	}
	require.Equal(t, []quorum.NodeID{"n0"}, f.after(1))
}

func TestADiskWithNoRoomHasFailedBeforeAnyWriteHas(t *testing.T) {
	f := newFleet(6)
	f.nodes[0].Full = true
	require.Empty(t, f.after(60))
	f.nodes[0].Exhausted = true
	require.Equal(t, []quorum.NodeID{"n0"}, f.after(15))
}

func TestACongestedFleetEvictsNoNodeForBeingSlow(t *testing.T) {
	f := newFleet(30)
	f.after(10)
	for _, n := range f.nodes {
		for i := range n.Report.Sightings {
			n.Report.Sightings[i].RoundTrip = 100 * ms
		}
	}
	f.disk(0).Sync, f.disk(1).Failure = time.Second, "read-only"
	require.Equal(t, []quorum.NodeID{"n1"}, f.after(300))
	require.True(t, f.Congested())
	require.Len(t, f.after(900), 2, "its links have only become longer")
}

func TestAReceiverIsNotEvictedForTheLinkThatItFills(t *testing.T) {
	f := newFleet(6)
	for _, n := range f.nodes {
		for i, s := range n.Report.Sightings {
			if s.Node == "n0" {
				n.Report.Sightings[i].RoundTrip = 80 * ms
			}
		}
	}
	f.nodes[0].Refilling = true
	require.Empty(t, f.after(600))
	f.nodes[0].Refilling = false
	require.Empty(t, f.after(14))
	f.nodes[0].Refilling = true // the next rebuild finds it slow already
	require.Equal(t, []quorum.NodeID{"n0"}, f.after(1))
}

func TestALinkThatHoldsUpHeartbeatsIsJudgedAllTheSame(t *testing.T) {
	f := newFleet(6)
	f.after(10)
	for watcher, n := range f.nodes {
		for i, s := range n.Report.Sightings {
			if s.Node == "n0" {
				n.Report.Sightings[i].RoundTrip, n.Report.Sightings[i].Silent = 200*ms, watcher != 2
			}
		}
	}
	report := f.nodes[0].Report
	for range 2 {
		f.nodes[0].Report = report
		require.Empty(t, f.after(2))
		f.nodes[0].Report = nil
		require.Empty(t, f.after(5))
	}
	require.Equal(t, []quorum.NodeID{"n0"}, f.after(1))
}

func TestANodeIsNotEvictedForATenantThatSwampsEveryZone(t *testing.T) {
	slowBeside := func(swamped ...int) *fleet {
		f := newFleet(30)
		f.disk(0).Sync = 500 * ms
		for _, i := range swamped {
			f.nodes[i].Report.SwampedBy = &extent.Range{}
		}
		return f
	}
	evicted := []quorum.NodeID{"n0"}
	require.Equal(t, evicted, slowBeside(0, 3, 6).after(20), "one weak machine")
	require.Equal(t, evicted, slowBeside(0, 3, 1, 4).after(20), "it holds up its partners while a zone is away")
	require.Equal(t, evicted, slowBeside(1, 2, 3).after(20), "the tenant is elsewhere")

	f := slowBeside(0, 1, 2)
	require.Empty(t, f.after(60))
	for _, n := range f.nodes {
		n.Report.SwampedBy = nil
	}
	require.Empty(t, f.after(20), "it has that tenant's rows to hand over")
	require.Equal(t, evicted, f.after(20))
}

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

func TestANodeThatHasBeenDealtWithUsesUpNoAllowance(t *testing.T) {
	for name, c := range map[string]struct {
		disk           health.Disk
		seatlessIsDone bool
	}{
		"failed": {health.Disk{Failure: "read-only"}, true},
		"hung":   {health.Disk{Failure: "a write has hung", Hung: true}, false},
		"slow":   {health.Disk{Sync: time.Second}, false},
	} {
		f := newFleet(9)
		*f.disk(0) = c.disk
		require.Len(t, f.after(60), 1, name)
		*f.disk(1) = c.disk
		require.Len(t, f.after(60), 1, name)
		f.nodes[0].Seatless = true
		require.Equal(t, c.seatlessIsDone, len(f.after(1)) == 2, name)
		f.nodes[0].Vacated = true
		require.Len(t, f.after(1), 2, name)
	}
}

func TestWatchersThatAreJustBackConvictNobody(t *testing.T) {
	f := newFleet(9)
	f.after(10)
	var reports []*health.Report
	for i := range 3 { // which with n3 watch n4
		reports, f.nodes[i].Report = append(reports, f.nodes[i].Report), nil
	}
	f.after(60)
	for i, report := range reports {
		report.Sightings[3-i].Silent, f.nodes[i].Report = true, report
	}
	state := func(seconds int) health.State {
		f.after(seconds)
		verdict, _ := f.Of("n4")
		return verdict.State
	}
	require.Equal(t, health.OK, state(7), "they may not have called it since")
	require.Equal(t, health.Unreachable, state(2))
}

func TestANodeThatIsEvictedForBeingSlowIsNoWorseForACut(t *testing.T) {
	f := newFleet(9)
	f.disk(4).Sync = time.Second
	require.NotEmpty(t, f.after(20))
	silence := func(silent bool) {
		for i := range 4 {
			f.nodes[i].Report.Sightings[3-i].Silent = silent
		}
	}
	report := f.nodes[4].Report
	silence(true)
	f.after(2)
	f.nodes[4].Report = nil
	f.after(60)
	silence(false)
	f.nodes[4].Report, report.Disk.Sync = report, ms
	require.NotEmpty(t, f.after(1))
	verdict, _ := f.Of("n4")
	require.Equal(t, health.Slow, verdict.State, "so its copies count")
}
