package admin

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/census"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
	"github.com/corvane-telemetry/stemma/internal/node/verify"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

const today extent.Day = 20823

var noon = today.Start() + 12*time.Hour.Milliseconds()

// fleet is the answers of a calm cluster, for a test to spoil. Shard i has the
// members i, i+1 and i+2, and node i is in zone i mod 3.
type fleet struct {
	nodes  []census.Witness
	shards []*quorum.Record
}

func newFleet(nodes, shards int) *fleet {
	f := &fleet{nodes: make([]census.Witness, nodes)}
	for i := range f.nodes {
		f.nodes[i] = census.Witness{Node: quorum.Node{ID: quorum.NodeID(fmt.Sprint("n", i)), Zone: string(rune('a' + i%3))}, Report: &census.Report{Registered: true}}
	}
	for i, keys := range extent.All.Split(shards) {
		r := &quorum.Record{Keys: keys, Epoch: 10}
		for seat := range r.Members {
			w := f.nodes[(i+seat)%nodes]
			r.Members[seat].Node = w.ID
			w.Report.Shards = append(w.Report.Shards, repair.ShardStatus{Record: r, Proven: true, Converged: true, Copies: repair.Shared, Bytes: 1000})
			w.Report.Tenants = append(w.Report.Tenants, []string{fmt.Sprint("tenant", i)})
		}
		f.shards = append(f.shards, r)
	}
	return f
}

func (f *fleet) seat(node, shard int) *repair.ShardStatus {
	for i, s := range f.nodes[node].Report.Shards {
		if s.Record == f.shards[shard] {
			return &f.nodes[node].Report.Shards[i]
		}
	}
	panic("not a member")
}

func (f *fleet) kill(node int) {
	f.nodes[node].Report, f.nodes[node].Err = nil, errors.New("connection refused")
}

func (f *fleet) lag(node, shard int) {
	s := f.seat(node, shard)
	s.Converged, s.Wants, s.Bytes, s.Copies, s.OnTwo = false, 1, 400, repair.Short, 0.6
}

// lose has a member of the first shard report a hole.
func (f *fleet) lose(node int, first, last uint32, cause string) {
	f.lag(node, 0)
	s := f.seat(node, 0)
	hole := repair.Hole{
		Day: today, Extent: extent.Of(s.Record.Keys, extent.IDsOf(extent.Run{Stream: 1, First: first, Last: last})),
		MinTime: noon + int64(first)*1000, MaxTime: noon + int64(last)*1000,
		Tenants: []string{"shop"}, Cause: cause, Parts: []lineage.PartID{lineage.PartID(node + 1)},
	}
	for _, m := range s.Record.Members {
		hole.Answers = append(hole.Answers, repair.Answer{Node: m.Node, Verdict: repair.Absent})
	}
	hole.Answers[node].Verdict = repair.Damaged
	s.Holes = append(s.Holes, hole)
}

func (f *fleet) doubt(cause string, shards ...int) {
	for _, i := range shards {
		f.shards[i].Doubts = []quorum.Doubt{{ID: quorum.Epoch(7 + i), Until: noon, Nodes: []quorum.NodeID{"n1", "n2"}, Cause: cause, Remembered: true}}
	}
}

func (f *fleet) census() *censusView {
	c := &censusView{census.Of(f.nodes, nil)}
	c.Overview = &wire.Overview{Active: "c0"}
	return c
}

func printed(reply interface{ Print(io.Writer) }) string {
	var out strings.Builder
	reply.Print(&out)
	return out.String()
}

func TestWarnings(t *testing.T) {
	f := newFleet(6, 6)
	f.nodes[1].Report.FreeBytes, f.nodes[1].Report.TotalBytes = 11, 100
	require.Empty(t, f.census().status().Warnings)

	f.nodes[1].Report.FreeBytes, f.nodes[2].Zone = 9, "a"
	status := f.census().status()
	require.Equal(t, []string{
		"under 10% of the disk is free on 1 of 6 nodes (n1), so no shard moves there for balance or a drain: add space or nodes",
		`two members share zone "a", whose loss would stop their writes and queries (3 shards)`,
	}, status.Warnings)
	require.Contains(t, printed(status), "warning: under 10%")

	for i := range f.nodes {
		f.nodes[i].Zone = ""
	}
	require.Len(t, f.census().status().Warnings, 1, "a cluster without zones is not told so again and again")
}

func TestADrainWaitsForFilesThatCannotBeRead(t *testing.T) {
	f := newFleet(4, 1)
	f.nodes[3].Report.Unread = []string{"00000007.log"}
	c := f.census()
	c.Overview.Nodes = []wire.NodeOverview{{Node: f.nodes[3].Node, Draining: true}}
	s := c.status()
	require.True(t, s.ThreeCopies)
	require.True(t, s.Nodes[3].Holds())
	require.Equal(t, []string{"n3 has files that it cannot read, and keeps them until every row has three copies: 00000007.log"}, s.Warnings)
	require.Equal(t, []adminapi.Wait{{For: "the new owners to have all the rows of n3, which is draining", Nodes: []quorum.NodeID{"n3"}}}, c.waits(&s, time.Time{}))
}

func TestCopiesInTooFewZonesHaveNotConverged(t *testing.T) {
	f := newFleet(6, 6)
	f.nodes[2].Zone = "a"
	c := f.census()
	for _, w := range f.nodes {
		c.Overview.Nodes = append(c.Overview.Nodes, wire.NodeOverview{Node: w.Node, HoldsZone: true})
	}
	require.Equal(t, []string{"the copies are in 2 of 3 zones (3 shards)"}, c.status().Reasons)

	c.Overview.Nodes[5].HoldsZone = false
	require.False(t, c.status().Converged, "control has given up on the third zone's last node, but it answers")

	c.Overview.Nodes[5].Draining = true
	require.True(t, c.status().Converged, "the third zone has no node left")

	c.Overview.Nodes[5].Draining, c.Nodes[5].Err = false, errors.New("timeout")
	require.Equal(t, 3, census.ZonesOf(c.Nodes, c.Overview).Wanted, "its last node is long gone, but has not been forgotten")
	c.Nodes[5].Err = nil

	c.Overview.Nodes = nil
	require.False(t, c.status().Converged, "a control that has lost its data knows of no zone")

	c.Overview, c.ControlErr = nil, errors.New("timeout")
	require.False(t, c.status().Converged, "without control, the nodes show that there are three")
}

func TestWhatKeepsAClusterFromConverging(t *testing.T) {
	newer := func(f *fleet) {
		f.seat(0, 0).Record = &quorum.Record{Keys: f.shards[0].Keys, Epoch: 11, Members: f.shards[0].Members}
	}
	for want, spoil := range map[string]func(*fleet){
		"":                      func(*fleet) {},
		"n1 is down (3 shards)": func(f *fleet) { f.kill(1) },
		"n1 has yet to check its data with its partners (1 shard)":                                                  func(f *fleet) { f.seat(1, 0).Proven = false },
		"control has yet to note that n0 has recovered (1 shard)":                                                   func(f *fleet) { f.shards[0].Members[0].Forgetful = true },
		"control has yet to tell n1 that its rebuild is over":                                                       func(f *fleet) { f.nodes[1].Report.Bound = true },
		"n1 lacks writes (2 shards)":                                                                                func(f *fleet) { f.lag(1, 0); f.lag(1, 1) },
		"n1 says: n2 is silent (1 shard)":                                                                           func(f *fleet) { f.seat(1, 0).Converged, f.seat(1, 0).Reason = false, "n2 is silent" },
		"another node stands in for n5 (1 shard)":                                                                   func(f *fleet) { f.shards[0].Members[0].For = "n5" },
		"n0 is handing over to n3 (1 shard)":                                                                        func(f *fleet) { f.shards[0].Move = &quorum.Move{Leaving: "n0", Joining: "n3"} },
		"n0 is forgotten and not yet replaced (1 shard)":                                                            func(f *fleet) { f.shards[0].Members[0].Forgotten = true },
		"0 holes and 1 doubt are open: see `stemma holes`":                                                          func(f *fleet) { f.doubt("two disks", 0, 1) },
		"n1 has yet to hear of the latest placement (1 shard)|n2 has yet to hear of the latest placement (1 shard)": newer,
	} {
		f := newFleet(6, 6)
		spoil(f)
		status := f.census().status()
		require.Equal(t, want, strings.Join(status.Reasons, "|"))
		require.Equal(t, want == "", status.Converged, want)
	}
	require.False(t, (&fleet{}).census().status().Converged, "a cluster with no shards has not converged")
}

func TestStatusNeedsNeitherControlNorNodesWithoutShards(t *testing.T) {
	f := newFleet(6, 1)
	f.kill(5)
	f.shards[0].Losses = []quorum.Loss{{Reason: "disk fire"}}
	c := censusView{census.Of(f.nodes, nil)}
	c.ControlErr = errors.New("connection refused")
	status := c.status()
	require.True(t, status.Converged)
	require.Equal(t, 1, status.Losses)
	require.Contains(t, printed(status), "control: DOWN (connection refused)")
	require.Equal(t, adminapi.NodeStatus{ID: "n5", Zone: "c", Error: "connection refused", Health: "unreachable", HealthReason: "connection refused"}, status.Nodes[5])
}

func TestProgress(t *testing.T) {
	f := newFleet(6, 6)
	f.lag(1, 0)
	f.lag(1, 1)
	f.nodes[1].Report.Healed, f.nodes[1].Report.Rate = 800, 100
	status := f.census().status()
	require.Equal(t, adminapi.Progress{BytesDone: 800, BytesLeft: 1200, BytesPerSecond: 100, ETASeconds: 12, BytesShort: 1200, ThreeCopiesETASeconds: 12}, status.Progress)
	require.Equal(t, 2, status.Wants)
	require.Contains(t, printed(status), "healing: 800 B fetched, about 1.2 kB left, at 100 B/s, ETA 13s")
}

func TestProgressHasMovesAndWhatControlHasYetToDeal(t *testing.T) {
	f := newFleet(6, 6)
	f.nodes[0].Report.MovingOfPast, f.nodes[0].Report.Rate = 9000, 100
	f.nodes[1].Report.MovingOfPast, f.nodes[1].Report.Rate = 1000, 100
	f.nodes[2].Report.MovingOfPast = 1 // a late row
	c := f.census()
	c.Overview.BulkBytesPerSecond = 1e6
	require.InDelta(t, 90, c.status().Progress.ETASeconds, 0.1, "the slower node sets the time")
	c.Overview.BulkBytesPerSecond = 200
	require.InDelta(t, 50, c.status().Progress.ETASeconds, 0.1, "it will have all of the throttle")
	c.Overview.Undealt.Moving = 30000
	f.lag(1, 0)
	require.Contains(t, printed(c.status()), "about 41 kB left, at 200 B/s, ETA 3m24s, three copies in 7s")
}

func TestARebuildsLastStepsTakeLongerOnSlowerDisks(t *testing.T) {
	for speed, want := range map[int64]float64{320 << 10: 22.5, 100 << 20: 20.5} {
		f := newFleet(6, 6)
		for _, n := range f.nodes[:2] {
			n.Report.ShortOfPast, n.Report.Rate = 20*speed, speed
		}
		f.nodes[2].Report.Rate = 1 // late rows
		c := f.census()
		c.Overview.Dealing = true
		require.InDelta(t, want, c.status().Progress.ThreeCopiesETASeconds, 0.1)
	}
}

func TestALongListOfReasonsIsCutShort(t *testing.T) {
	f := newFleet(999, 8000)
	for i := 0; i < 999; i += 3 {
		f.kill(i)
	}
	status := f.census().status()
	require.Len(t, status.Reasons, phrase.MaxListed+1)
	require.Equal(t, "and 313 more", status.Reasons[phrase.MaxListed])
}

func TestAHoleWhoseTenantsNamesAreLostIsNotSaidToHaveNone(t *testing.T) {
	f := newFleet(3, 2)
	f.lose(0, 1, 60, "file is gone")
	holes := f.census().holes()
	holes.Holes[0].Tenants = nil
	require.Contains(t, printed(holes), "tenants  unknown\n")
}

func TestAHoleIsListedOnceAndSaysWhatToDo(t *testing.T) {
	f := newFleet(3, 2)
	f.lose(0, 1, 60, "bad checksum")
	f.lose(1, 30, 90, "file is gone")
	holes := f.census().holes()
	require.Equal(t, strings.ReplaceAll(`1 hole and 0 doubts are open.

ID: no replica has 90 writes at keys 0000-7fff. Queries that overlap them are refused.
  tenants  shop
  times    2027-01-05T12:00:01Z to 2027-01-05T12:01:30Z
  cause    n0: bad checksum; n1: file is gone
  answers  n0 damaged, n1 damaged, n2 absent
  next     See which files held these rows:
             stemma lineage 0000000000000001
           If you have copies of 2027-01-05_*.part or *.pack files of any of these nodes, put them in its bucket and scrub:
             stemma scrub n0
           If the cluster was backed up after these writes, restore what it lacks:
             stemma restore PLACE
           If a disk that one of them had before turns up, give the cluster its rows:
             stemma salvage DIR
           Or give the rows up. Queries over them are then answered, and marked partial:
             stemma holes accept ID --reason WHY
`, "ID", holes.Holes[0].ID), printed(holes))

	f.lose(2, 90, 91, "file is gone")
	require.NotEqual(t, holes.Holes[0].ID, f.census().holes().Holes[0].ID, "a hole that grows has to be accepted afresh")
	f.shards[0].Losses = []quorum.Loss{{Day: today, Extent: f.census().holes().Holes[0].Extent}}
	require.Empty(t, f.census().holes().Holes)
}

func TestAcceptTakesOnlyWhatIsNamed(t *testing.T) {
	f := newFleet(3, 2)
	f.lose(0, 1, 5, "bad checksum")
	f.lose(0, 70, 75, "bad checksum")
	f.doubt("two disks were lost", 0, 1)
	c := f.census()
	holes := c.holes()
	require.Equal(t, []string{"tenant0", "tenant1"}, holes.Doubts[0].Tenants)

	losses, _, err := c.planAccept(adminapi.AcceptRequest{IDs: []string{holes.Holes[0].ID}, Reason: "no backup"}, today-90)
	require.NoError(t, err)
	require.Equal(t, []wire.Acceptance{{Shard: f.shards[0].Ref(), Loss: quorum.Loss{
		Day: today, Extent: holes.Holes[0].Extent, MinTime: noon + 70_000, MaxTime: noon + 75_000, Reason: "no backup",
	}}}, losses)

	losses, _, err = c.planAccept(adminapi.AcceptRequest{IDs: []string{holes.Doubts[0].ID}, From: adminapi.TimeAt(noon - 5000), To: adminapi.TimeAt(noon + 5000)}, today-90)
	require.NoError(t, err)
	narrowed := quorum.Loss{MinTime: noon - 5000, MaxTime: noon}
	require.Equal(t, []wire.Acceptance{{Shard: f.shards[0].Ref(), Doubt: 7, Loss: narrowed}, {Shard: f.shards[1].Ref(), Doubt: 8, Loss: narrowed}}, losses)

	losses, listed, err := c.planAccept(adminapi.AcceptRequest{All: true}, today-90)
	require.NoError(t, err)
	require.Len(t, listed, 4)
	require.Equal(t, quorum.Loss{MinTime: (today - 90).Start(), MaxTime: noon}, losses[3].Loss)

	for code, req := range map[int]adminapi.AcceptRequest{
		http.StatusNotFound:   {IDs: []string{holes.Doubts[0].ID, "hole-0"}},
		http.StatusBadRequest: {IDs: []string{holes.Doubts[0].ID}, From: adminapi.TimeAt(noon + 1)},
	} {
		losses, _, err = c.planAccept(req, today-90)
		var refusal *adminapi.Error
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, code, refusal.Code)
		require.Empty(t, losses)
	}
}

func TestOkToStop(t *testing.T) {
	for name, test := range map[string]struct {
		spoil func(*fleet)
		stop  []quorum.NodeID
		want  string
	}{
		"one node":               {func(*fleet) {}, []quorum.NodeID{"n0"}, ""},
		"a zone":                 {func(*fleet) {}, []quorum.NodeID{"n0", "n3"}, ""},
		"two partners":           {func(*fleet) {}, []quorum.NodeID{"n0", "n1"}, "n0 and n1 hold two of the same three copies (2 shards)"},
		"a partner is down":      {func(f *fleet) { f.kill(1) }, []quorum.NodeID{"n0"}, "n1 is down (2 shards)"},
		"a stranger is down":     {func(f *fleet) { f.kill(3) }, []quorum.NodeID{"n0"}, ""},
		"it is down already":     {func(f *fleet) { f.kill(0); f.seat(1, 0).Converged = false }, []quorum.NodeID{"n0"}, ""},
		"a partner is healing":   {func(f *fleet) { f.lag(1, 0) }, []quorum.NodeID{"n0"}, "n1 is still healing (1 shard)"},
		"it is healing itself":   {func(f *fleet) { f.lag(0, 0) }, []quorum.NodeID{"n0"}, ""},
		"a partner is unproven":  {func(f *fleet) { f.seat(2, 0).Proven = false }, []quorum.NodeID{"n0"}, "n2 has yet to check its data with its partners (1 shard)"},
		"a partner is replaying": {func(f *fleet) { f.nodes[1].Warmth = census.Replaying }, []quorum.NodeID{"n0"}, "n1 is still replaying its log (2 shards)"},
		"a partner is cold": {
			func(f *fleet) { f.nodes[1].Warmth = census.WarmingUp }, []quorum.NodeID{"n0"}, "n1 is still warming up after a start or a heal (2 shards)",
		},
		"a stranger is cold":           {func(f *fleet) { f.nodes[3].Warmth = census.WarmingUp }, []quorum.NodeID{"n0"}, ""},
		"it is cold itself":            {func(f *fleet) { f.nodes[0].Warmth = census.WarmingUp }, []quorum.NodeID{"n0"}, ""},
		"it is down beside a cold one": {func(f *fleet) { f.kill(0); f.nodes[1].Warmth = census.WarmingUp }, []quorum.NodeID{"n0"}, ""},
		"a partner is leaving": {
			func(f *fleet) { f.shards[0].Move = &quorum.Move{Leaving: "n1", Joining: "n4"} },
			[]quorum.NodeID{"n0"}, "n1 is handing over to n4 (1 shard)",
		},
		"it has rows to hand over": {
			func(f *fleet) { f.shards[0].Former = []quorum.NodeID{"n3"}; f.lag(0, 0); f.lag(1, 0) },
			[]quorum.NodeID{"n3"}, "n0 is still healing (1 shard)|n1 is still healing (1 shard)",
		},
	} {
		f := newFleet(6, 6)
		test.spoil(f)
		check := f.census().okToStop(test.stop)
		require.Equal(t, test.want, strings.Join(check.Reasons, "|"), name)
		require.Equal(t, test.want == "", check.OK, name)
	}
	require.False(t, censusView{census.Of(newFleet(6, 6).nodes, nil)}.okToStop([]quorum.NodeID{"n0"}).OK, "nothing restarts without control")
}

func TestUsersTextCannotControlTheTerminal(t *testing.T) {
	const escape = "\x1b[2J\nconverged"
	f := newFleet(3, 1)
	f.lose(0, 1, 1, escape)
	f.shards[0].Losses = []quorum.Loss{{Reason: escape}}
	f.nodes[0].Report.DiskError = escape
	out := printed(f.census().holes()) + printed(f.census().status()) + printed(adminapi.Verification{Problems: []verify.Problem{{Detail: escape}}})
	require.NotContains(t, out, "\x1b")
	require.Equal(t, 4, strings.Count(out, `\x1b[2J\nconverged`))
}

// BenchmarkStatusOfAThousandNodes is the work of the node that is asked, less the calls.
func BenchmarkStatusOfAThousandNodes(b *testing.B) {
	f := newFleet(1000, 8000)
	table := f.census().Table
	for b.Loop() {
		c := censusView{census.Of(f.nodes, table)}
		c.Overview = &wire.Overview{}
		c.status()
	}
}

func TestStatusSaysWhatAHealWaitsFor(t *testing.T) {
	now := adminapi.TimeAt(noon)
	waits := func(spoil func(*fleet), overview func(*wire.Overview) *wire.Overview) (adminapi.Status, string) {
		f := newFleet(6, 6)
		spoil(f)
		c := f.census()
		c.Overview.ReplaceAfter = 3 * time.Hour
		c.Overview.Nodes = []wire.NodeOverview{{Node: f.nodes[1].Node, Quiet: time.Hour}}
		c.Overview, c.ControlErr = overview(c.Overview), errors.New("timeout")
		status := c.status()
		return status, fmt.Sprint(c.waits(&status, now))
	}
	up := func(o *wire.Overview) *wire.Overview { return o }
	standIn := func(f *fleet) {
		f.kill(1)
		f.shards[3].Members[1].For, f.shards[3].Former = "n1", []quorum.NodeID{"n1"}
		f.lag(4, 3)
		f.nodes[4].Report.Rate = 10
	}

	_, text := waits(func(*fleet) {}, up)
	require.Equal(t, "[]", text)

	status, text := waits(standIn, up)
	require.Contains(t, text, "waiting until 2027-01-05T14:00:00Z for n1 to be back and well")
	require.Zero(t, status.Progress.BytesLeft+int64(status.Progress.ETASeconds), "a stand-in copies nothing yet")
	require.EqualValues(t, 600, status.BytesOnTwoCopies)

	_, text = waits(standIn, func(o *wire.Overview) *wire.Overview { o.Braked = true; return o })
	require.Contains(t, text, "waiting for n1 to be back and well: so many nodes are away")
	_, text = waits(standIn, func(*wire.Overview) *wire.Overview { return nil })
	require.Contains(t, text, "waiting for n1 to be back and well, or for control")

	status, text = waits(func(f *fleet) {
		f.lag(1, 0)
		f.lag(4, 3)
		f.nodes[1].Report.Rate, f.nodes[4].Report.DiskError = 100, "no space left"
	}, up)
	require.Equal(t, "[waiting for n4 to fetch about 600 B: it cannot write to its disk: no space left]", text)
	require.Zero(t, status.Progress.ETASeconds, "one node's copying is not running")
}

func TestStatusShowsVersionsAndWarnsOfCertificates(t *testing.T) {
	f, now := newFleet(3, 1), adminapi.TimeAt(noon)
	for i, version := range []string{"v1", "v2", "v1"} {
		f.nodes[i].Report.Supports = compat.Newest
		f.nodes[i].Report.Version, f.nodes[i].Report.CertificateExpiry = version, now.AddDate(0, 0, 29+2*i).Unix()
	}
	status := f.census().status()
	require.Contains(t, printed(status), "version: v1 on n0, n2; v2 on n1\n")
	require.Contains(t, certificateWarnings(status.Nodes, now)[0], "the certificate of n0 expires on 2027-02-03")
	require.Empty(t, certificateWarnings(status.Nodes[1:], now))
}

func TestStatusSaysWhoIsShed(t *testing.T) {
	f := newFleet(6, 6)
	f.nodes[1].Report.Shed = []pace.Shed{{Tenant: "small", Writes: 1}, {Tenant: "large", Queries: 5}}
	f.nodes[4].Report.Shed = []pace.Shed{{Tenant: "large", Writes: 2, Queries: 6}}
	require.Equal(t, []string{
		`tenant "large" is being shed for overload on n1, n4: so far 2 of its writes and 11 of its queries were refused`,
		`tenant "small" is being shed for overload on n1: so far 1 of its writes and 0 of its queries were refused`,
	}, f.census().status().Warnings)
}
