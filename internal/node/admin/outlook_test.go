package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
)

// fullStatus is the status at noon, with its waits and its outlook.
func (c censusView) fullStatus() adminapi.Status {
	s, now := c.status(), time.UnixMilli(noon)
	s.Waiting = c.waits(&s, now)
	c.addOutlook(&s, now)
	return s
}

// seenBy returns the census, with what control says of some nodes.
func (f *fleet) seenBy(views map[int]wire.NodeOverview) *censusView {
	c := f.census()
	c.Overview.ReplaceAfter = 3 * time.Hour
	for i, w := range f.nodes {
		view, given := views[i]
		view.Node, view.Live, view.HoldsZone = w.Node, view.Live || !given, true
		c.Overview.Nodes = append(c.Overview.Nodes, view)
	}
	return c
}

func TestStatusBeginsWithClientsThenWhoIsDownThenThreeCopies(t *testing.T) {
	f := newFleet(6, 6)
	f.kill(0)
	short := f.seat(1, 0)
	short.Copies, short.OnTwo, short.Bytes = repair.Short, 1, 750e6
	s := f.seenBy(map[int]wire.NodeOverview{0: {Quiet: 20 * time.Second, Patience: time.Minute}}).fullStatus()
	require.Equal(t, []string{
		"clients: every shard takes writes and answers queries",
		"down: n0 since 2027-01-05T11:59:40Z (20s)",
		"three copies: expected at 2027-01-05T12:00:53Z, in 53s: 40s of waiting for n0, and about 13s of copying",
	}, strings.Split(printed(s), "\n")[:3])
	require.Equal(t, 53*time.Second, s.ThreeCopiesAt.Sub(time.UnixMilli(noon)))
}

func TestTwoNodesAreNotExpectedToMakeThreeCopies(t *testing.T) {
	f := newFleet(3, 3)
	f.kill(0)
	f.seat(1, 0).Copies = repair.Short
	s := f.seenBy(map[int]wire.NodeOverview{0: {Quiet: 20 * time.Second}}).fullStatus()
	require.Equal(t, "not until there is room, or another node", s.Outlook.ThreeCopies)
	require.Zero(t, s.ThreeCopiesAt)
}

func TestNoTimeIsPromisedThatCannotBeKept(t *testing.T) {
	f := newFleet(6, 6)
	f.kill(0)
	f.seat(1, 0).Copies = repair.Short
	overdue := map[int]wire.NodeOverview{0: {Quiet: time.Hour, Patience: time.Minute}}
	require.Equal(t, "no estimate yet", f.seenBy(overdue).fullStatus().Outlook.ThreeCopies)

	f.nodes[3].Zone = "b"
	s := f.seenBy(map[int]wire.NodeOverview{0: {Quiet: time.Minute}}).fullStatus()
	require.Equal(t, "not until nodes return or are forgotten", s.Outlook.ThreeCopies, "it was the last of its zone")
}

func TestANodeThatIsOnlyLateIsNotCalledDown(t *testing.T) {
	f := newFleet(6, 6)
	f.kill(0)
	f.kill(1)
	f.nodes[1].Late = true
	s := f.seenBy(map[int]wire.NodeOverview{0: {Quiet: time.Minute}}).fullStatus()
	require.Zero(t, s.Refusing)
	require.Contains(t, s.Outlook.Clients, "no answer came in time from n1")
	require.Equal(t, []quorum.NodeID{"n0"}, s.Waiting[0].Nodes)
	require.Contains(t, s.Reasons, "n1 is slow to answer (3 shards)")
	require.Regexp(t, `\nn1 +b +slow `, printed(s))
}

func TestARunningNodeWhoseDiskHasFailedGetsAdviceThatWorks(t *testing.T) {
	f := newFleet(6, 6)
	f.lag(1, 0)
	failed := health.Verdict{State: health.Failed, Reason: "its disk is full", Evicted: true}
	s := f.seenBy(map[int]wire.NodeOverview{0: {Live: true, Health: failed}}).fullStatus()
	require.Contains(t, s.Waiting[0].For, "a stop of the node and `stemma forget`")
	require.Regexp(t, `\nn0 +a +failed `, printed(s))
}

func TestANodeThatHasBeenReplacedIsNotWaitedFor(t *testing.T) {
	f := newFleet(6, 1)
	f.shards[0].Former = []quorum.NodeID{"n3"}
	f.kill(3)
	f.lag(1, 0)
	f.nodes[1].Report.Rate = 100
	s := f.seenBy(map[int]wire.NodeOverview{3: {Quiet: time.Hour, Patience: time.Minute, FormerShelves: 5}}).fullStatus()
	require.Empty(t, s.Waiting)
	require.Equal(t, "expected at 2027-01-05T12:00:07Z, in 7s", s.Outlook.ThreeCopies)
}

func TestEachOfTwoDisksHasItsFreeSpace(t *testing.T) {
	f := newFleet(3, 1)
	f.nodes[0].Report.DirFreeBytes, f.nodes[0].Report.BucketFreeBytes = new(int64(54e9)), new(int64(0))
	require.Contains(t, printed(f.census().status()), "dir 54 GB, bucket 0 B")
}
