// Package placement decides where shards live: how a new cluster is laid out, and
// which moves and splits a running one needs next. It is pure. The controller
// describes the fleet, and turns the steps that come back into records.
package placement

import (
	"cmp"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Policy holds the thresholds that decide steps. A zero field means its default.
type Policy struct {
	// StandInAfter is how long a member may be quiet before another node takes its seat.
	StandInAfter time.Duration
	// ZoneWait takes its place while a whole zone of a large, busy fleet is away, and by default is no longer. See Outages.
	ZoneWait time.Duration
	// ReplaceAfter is how long it may be quiet before the stand-in keeps the seat, and other nodes its shelves.
	ReplaceAfter time.Duration
	// ReplaceLoneAfter takes its place, if it is shorter, for a node that has probably broken. See Absences.
	ReplaceLoneAfter time.Duration
	// ReplaceMachineAfter takes the place of that, if it is longer, when a whole machine of several nodes has gone.
	ReplaceMachineAfter time.Duration
	// CloseAfter is how long after its end a day is closed, and goes to the keepers.
	CloseAfter time.Duration
	// MoveTimeout is how long a move may last before it is abandoned.
	MoveTimeout time.Duration
	// Settle is how long a shard must have been watched before it is split, and unchanged before it is moved for balance.
	Settle time.Duration
	// SplitBytes and SplitRowsPerSecond are how much of a tenant one shard may hold, however light
	// the mean node is. The first is lowered once many shards hold something.
	SplitBytes, SplitRowsPerSecond int64
	// ShelfBytes is the size under which no shelf is split, however light the mean node is.
	ShelfBytes int64
	// ShardsPerNode, times the nodes, is how many shards a new cluster has.
	ShardsPerNode int
	// JoinAbove, times the nodes, is how many it may have before light ones are joined.
	JoinAbove int
	// JoinedShare, of the mean node's rate and bytes, is the most that two shards may have and be joined.
	JoinedShare float64
	// PacedRowsPerSecond is the mean node's rate from which moves are fully paced. A fleet with less is paced that much less.
	PacedRowsPerSecond int64
}

// WithDefaults returns p with every zero field set to its default.
func (p Policy) WithDefaults() Policy {
	standInAfter, replaceAfter := cmp.Or(p.StandInAfter, 15*time.Second), cmp.Or(p.ReplaceAfter, 3*time.Hour)
	return Policy{
		StandInAfter:        standInAfter,
		ZoneWait:            cmp.Or(p.ZoneWait, standInAfter),
		ReplaceAfter:        replaceAfter,
		ReplaceLoneAfter:    min(cmp.Or(p.ReplaceLoneAfter, time.Minute), replaceAfter),
		ReplaceMachineAfter: min(cmp.Or(p.ReplaceMachineAfter, 15*time.Minute), replaceAfter),
		CloseAfter:          cmp.Or(p.CloseAfter, 2*time.Hour),
		MoveTimeout:         cmp.Or(p.MoveTimeout, 3*time.Second),
		Settle:              cmp.Or(p.Settle, 5*time.Second),
		SplitBytes:          cmp.Or(p.SplitBytes, 256<<20),
		SplitRowsPerSecond:  cmp.Or(p.SplitRowsPerSecond, 400),
		ShelfBytes:          cmp.Or(p.ShelfBytes, 1<<20),
		ShardsPerNode:       cmp.Or(p.ShardsPerNode, 8),
		JoinAbove:           cmp.Or(p.JoinAbove, 10),
		JoinedShare:         cmp.Or(p.JoinedShare, joinedShare),
		PacedRowsPerSecond:  cmp.Or(p.PacedRowsPerSecond, 7500),
	}
}

// Fleet is everything that a plan depends on.
type Fleet struct {
	// Nodes includes every node that a shard names.
	Nodes  []Node
	Shards []Shard
	// Rested is for how long the fleet has had the same nodes, and been seen neither Surging nor Braked.
	Rested time.Duration
	// NodeBytes is what the mean node stores, closed days included.
	NodeBytes int64
	// Congested says that the fleet is short of CPU as a whole. Only a tenant that swamps a few nodes is then cut, or moved for balance.
	Congested bool
	// Rebuilding says that the shelves of a lost disk are being copied.
	Rebuilding bool
	// Window is how many moves may be under way before those that can wait do. See NextWindow.
	Window int
	// Ahead is the Cost of earlier steps, less the time that has passed since.
	Ahead time.Duration
	// Stalled is the time since any move finished.
	Stalled time.Duration
	// Arrivals counts the moves that have lately finished. See FadeArrivals.
	Arrivals float64
}

// Node is what the controller knows of a node.
type Node struct {
	ID            quorum.NodeID
	Zone, Machine string
	// Role is as Cast has left it.
	Role quorum.Role
	// Live says that it is in touch right now, and Overdue for how long it has not been.
	// Quiet is the time since it was last heard.
	Live           bool
	Overdue, Quiet time.Duration
	// Unsteady says that it is back, but not for long enough. If it goes again, Quiet carries on from before.
	Unsteady bool
	// Stopped says that its last start ended cleanly. Patience, if set, takes the place of Policy.ReplaceAfter for it.
	Stopped  bool
	Patience time.Duration
	// Vacated says that it has no seat or shelf, and that none is kept for it.
	// WrittenOff says that it is away or evicted, and that nothing waits for it any more. See Absences.
	Vacated, WrittenOff bool
	// Start counts its starts. ZoneAway says that most of its zone is away, and Spared that its seats may wait for it.
	Start            uint64
	ZoneAway, Spared bool
	// Unheard says that it has not called since its zone was found to be away. It may seem Live, but has probably gone too.
	Unheard bool
	// Returned says that it has been away with its zone, until BackFor ago.
	Returned bool
	BackFor  time.Duration
	// A draining or forgotten node gives up its seats and takes no others.
	Draining, Forgotten   bool
	FreeBytes, TotalBytes int64
	// Raise is set by CompareDisks.
	Raise float64
	// Drained says that it is draining, and that no shard or shelf names it any more.
	Drained bool
	// Wiped says that it has just come back with an empty disk, and Mending that it is part of the rebuilding of one.
	Wiped, Mending bool
	// Refilling says that, when it was last heard, rows that it had lost with a disk were not restored yet.
	Refilling bool
	// DiskFails says that it last reported a failing disk, which Health shows only once that has lasted.
	DiskFails bool
	// Committing says that it has been heard to commit something within Policy.MoveTimeout.
	Committing bool
	// RemoteBucket says that its parts are elsewhere, so that its disk limits only its log. BucketAway says that it cannot read them.
	RemoteBucket, BucketAway bool
	// Health is how well it works, if it runs. An Evicted node gives its seats to stand-ins, and has been so for EvictedFor.
	Health     health.State
	Evicted    bool
	EvictedFor time.Duration
	// Hung says that it has failed only in that a write to its disk does not end.
	Hung bool
	// SwampedBy has the keys of the tenant that sends it more rows than it can save, if any does.
	SwampedBy *extent.Range
	// Cores is what it has found of its machine's. Lack, which Famines sets, is how much less of them it gets than other nodes, as a share.
	Cores health.Cores
	Lack  float64
}

// Shard is a record and what its members last said of it.
type Shard struct {
	*quorum.Record
	// Age is the time since the record changed.
	Age time.Duration
	// Proven and Lagging are by seat. Proven is as of the record's epoch.
	Proven, Lagging [quorum.Replicas]bool
	// Held is the Bytes that each member has itself.
	Held [quorum.Replicas]int64
	Load
	// Failed is the joiner of the move that was just abandoned, if any.
	Failed quorum.NodeID
}

// Action is a kind of Step.
type Action string

// The actions.
const (
	// Begin starts Step.Move (rule 6).
	Begin Action = "begin"
	// Abandon gives up the record's move.
	Abandon Action = "abandon"
	// Keep lets the stand-in Step.Move.Joining keep its seat for good.
	Keep Action = "keep"
	// Reseat gives a forgotten member's seat straight to Step.Move.Joining, marked
	// forgetful. It is for a shard with too few members left to vouch for a move.
	Reseat Action = "reseat"
	// Split cuts the shard. Step.At has the first key of each piece but the first.
	Split Action = "split"
	// Join makes one shard of it and Step.With, the next in key order.
	Join Action = "join"
)

// Step is one change to one record. It applies only if that is still the current one.
type Step struct {
	Shard  *quorum.Record
	Action Action
	Move   quorum.Move
	At     []extent.Key
	With   *quorum.Record
	// Cost is for how long the step holds back other paced moves.
	Cost time.Duration
	// Why is one of a few fixed phrases, for logs and metrics.
	Why string
}

// Pieces returns the keys of the shards that a Split makes.
func (s Step) Pieces() []extent.Range {
	pieces := []extent.Range{s.Shard.Keys}
	for i, at := range s.At {
		pieces[i].Last = at.Prev()
		pieces = append(pieces, extent.Range{First: at, Last: s.Shard.Keys.Last})
	}
	return pieces
}

// Site returns the node's.
func (n Node) Site() quorum.Site { return quorum.SiteOf(n.ID, n.Zone, n.Machine) }

// Serves reports whether the node is to stay in the cluster.
func (n Node) Serves() bool { return !n.Draining && !n.Forgotten }

// Well reports whether the node is in touch, and nothing is known to be wrong with it. Only such a node is given work by choice.
func (n Node) Well() bool { return n.Live && n.Health == health.OK }

// Works reports whether the node can take part in saving a write.
func (n Node) Works() bool { return n.Live && n.Health.Works() && !n.Evicted }

// IsGivenUp reports whether the node has been quiet or evicted for as long as it is waited for.
func (n Node) IsGivenUp(p Policy) bool {
	return max(n.Quiet, n.EvictedFor) >= cmp.Or(n.Patience, p.ReplaceAfter)
}

// IsEmptyHanded reports whether the node is away, and would not bring its rows with it if it came back. Nothing is gained by waiting for it.
func (n Node) IsEmptyHanded(p Policy) bool {
	return n.Refilling && (n.Evicted || n.Quiet >= p.StandInAfter)
}

// HoldsZone reports whether shards should have a member in the node's zone. A node that is away or has failed still counts
// for the longest wait. Otherwise a drain during its restart would move the zone's copies into other zones.
func (n Node) HoldsZone(p Policy) bool {
	return n.Serves() && n.Quiet < p.ReplaceAfter && (n.Health.Works() || n.EvictedFor < p.ReplaceAfter)
}
