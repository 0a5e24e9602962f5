// Package member keeps a node from saving or answering for a shard that it may no longer belong to.
//
// A [Session] registers the node with control and sends its heartbeats. The replies, and news from peers, update the [View]:
// the shards' members, the keepers of closed days, the time, and the tenants' policies. Each change of a shard's members raises
// its epoch. A write is committed under [View.Admit], and what the node knows is read under [View.Vouch]. Both hold the epoch
// still meanwhile (gate.go). The numbered rules in its comments are those of docs/replication.md.
package member

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// View is what one start of a node believes about shards, nodes and the time.
// It is safe for concurrent use. The slices and records it returns must not be changed.
type View struct {
	// Clock is the cluster's time and calendar.
	Clock *Clock

	rt       sched.Runtime
	endpoint *rpc.Endpoint
	self     quorum.NodeID
	changed  sched.Broadcast
	// outdated asks the session to read the routing records again.
	outdated sched.Signal
	// unmet says that an address was needed and unknown.
	unmet sched.Signal
	// rivalled says that a peer has shown a record of an era that this node does not follow.
	rivalled sched.Signal
	// revision counts changes to mine, the roster and the calendar, and stored those that are on the disk.
	revision, stored atomic.Uint64
	storedChanged    sched.Broadcast

	// spared is what control last said in Update.Spared.
	spared atomic.Bool

	shelving shelving
	tenancy  tenancy

	// adopting is held, before mu, by the one caller of Adopt that may wait for mu.
	adopting sync.Mutex
	// mu orders changes of epoch against commits and vouches, which hold it for reading.
	mu    sync.RWMutex
	table quorum.Table // empty, or complete
	// hinted says that the table has a hint, and lossy that it has ever had a loss. To read it all would cost each node the size of the fleet.
	hinted, lossy bool
	mine          quorum.Table // the records and hints that involve this node
	nodes         map[quorum.NodeID]quorum.Node
	roster        []quorum.Node // the same, sorted by id
	standing      *quorum.Standing
	seal          quorum.Seal // this start's generation and count
	active        atomic.Bool // registered, and neither stopping nor superseded; every call reads it, without mu
	suspension    wire.Suspension
	bulk          Bulk
	orders        wire.Orders
	tenure        wire.Tenure // of the last reply from control
	admitted      uint64      // the ID of the first
	// toldBy is the last tenure that has itself answered this start, and toldUpTo the highest epoch that it named.
	toldBy   wire.Tenure
	toldUpTo quorum.Epoch
	// unstored has the changes to mine that may not be on the disk yet, in order.
	unstored []recordChange
	// disk is here because a record can begin a refill.
	disk DiskState
	// fence is the highest that has kept this start from adopting a record.
	fence uint64
	// testified counts this start's testimonies, and answered those that control has since acted on.
	testified, answered uint64
}

// Bulk is control's limit on copying rows that are not at risk.
type Bulk struct {
	BytesPerSecond int64 // 0 is unlimited
	Braked         bool
	// Reshaping holds back only the hand-over of closed days.
	Reshaping bool
	// Copying says that control is moving rows among the nodes.
	Copying bool
	// Rebuilding says that it is rebuilding a lost disk.
	Rebuilding bool
}

// Paused reports whether moves wait for the rebuild of a lost disk.
func (b Bulk) Paused() bool { return b.BytesPerSecond == wire.BulkPaused }

// NewView returns the view of a node that has not registered, and so may do nothing.
func NewView(rt sched.Runtime, endpoint *rpc.Endpoint) *View {
	v := newView(rt, endpoint, endpoint.Self())
	endpoint.Raised = v.versionRaised
	introduce.Handle(endpoint, v.serveIntroduce)
	tellCalendar.Handle(endpoint, v.Clock.serveCalendar)
	tellRecords.Handle(endpoint, v.serveRecords)
	tellTenants.Handle(endpoint, v.serveTenants)
	tellShardPolicies.Handle(endpoint, v.serveShardPolicies)
	return v
}

func newView(rt sched.Runtime, endpoint *rpc.Endpoint, self quorum.NodeID) *View {
	return &View{
		Clock: newClock(rt), rt: rt, endpoint: endpoint, self: self, outdated: sched.NewSignal(), unmet: sched.NewSignal(), rivalled: sched.NewSignal(),
		nodes: map[quorum.NodeID]quorum.Node{}, standing: quorum.NewStanding(self, nil),
	}
}

// Self returns this node's id.
func (v *View) Self() quorum.NodeID { return v.self }

// Horizon returns the first day that clients can read and write.
func (v *View) Horizon() extent.Day { return v.Clock.Horizon() }

// PurgeLine returns the first day that the node keeps and repairs.
func (v *View) PurgeLine() extent.Day { return v.Clock.PurgeLine() }

// Suspect reports whether n has lately failed to answer, and should be tried last.
func (v *View) Suspect(n quorum.NodeID) bool { return v.endpoint.Suspect(n) }

// Changed returns a channel that is closed when a record that involves this
// node, or its standing in one, next changes.
func (v *View) Changed() <-chan struct{} { return v.changed.Next() }

// BeatSoon has the node report to control now, and not when its next heartbeat is due.
func (v *View) BeatSoon() { v.changed.Notify() }

// Table returns the newest record seen for every key.
func (v *View) Table() quorum.Table {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.table
}

// MayHaveLosses reports whether any record may have an accepted loss.
func (v *View) MayHaveLosses() bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.lossy
}

// Shards returns the records that overlap keys, in order. They tile keys once
// the cluster has formed; before that there are none.
func (v *View) Shards(keys extent.Range) []*quorum.Record {
	return v.Table().Overlapping(keys)
}

// Mine returns the records in which this node is a member, the joiner or a former holder.
func (v *View) Mine() []*quorum.Record {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(v.mine), (*quorum.Record).IsHint)
}

// Addr returns the address at which to call n.
func (v *View) Addr(n quorum.NodeID) string {
	v.mu.RLock()
	defer v.mu.RUnlock()
	node, ok := v.nodes[n]
	if !ok {
		v.outdated.Notify()
		v.unmet.Notify()
	}
	node.ID = n
	return rpc.Address(node)
}

// Zone returns the zone of a node, or "" if the node is unknown.
func (v *View) Zone(n quorum.NodeID) string {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.nodes[n].Zone
}

// Site returns what a node fails together with. An unknown one is a machine of its own.
func (v *View) Site(n quorum.NodeID) quorum.Site {
	v.mu.RLock()
	defer v.mu.RUnlock()
	node := v.nodes[n]
	return quorum.SiteOf(n, node.Zone, node.Machine)
}

// Forgotten reports whether an operator has declared a node gone for good.
func (v *View) Forgotten(n quorum.NodeID) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.nodes[n].Forgotten
}

// Roster returns every node of the cluster, sorted by id. It is the very same slice until a node changes.
func (v *View) Roster() []quorum.Node {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.roster
}

// Nodes returns a copy of the Roster, which the caller may change.
func (v *View) Nodes() []quorum.Node { return slices.Clone(v.Roster()) }

// Bulk returns the current limit on bulk copying.
func (v *View) Bulk() Bulk {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.bulk
}

// Orders returns the operators' latest, which the node also keeps for a rebuild.
func (v *View) Orders() wire.Orders {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.orders
}

// Active reports whether this start has registered, and is neither stopping nor superseded.
func (v *View) Active() bool {
	return v.active.Load()
}

// Ready reports whether the node can route every key.
func (v *View) Ready() bool { return v.Unready() == nil }

// Unready says why the node cannot route every key, or returns nil.
func (v *View) Unready() error {
	switch {
	case !v.Active():
		return errors.New("the node is not registered with control")
	case len(v.Table()) == 0:
		return errors.New(wire.Unformed)
	}
	return nil
}

// Refresh asks, without waiting, for the routing records to be read from control again.
func (v *View) Refresh() { v.outdated.Notify() }

// Adopt takes those of the records that are newer than this node's.
func (v *View) Adopt(records ...*quorum.Record) {
	table := v.Table()
	// A table that control has not filled yet would have gaps.
	if len(table) == 0 {
		v.outdated.Notify()
		return
	}
	if !hasNews(table, records) {
		return
	}
	// Thousands of messages may bring the same record at once. If each then took mu, they would hold up every commit.
	v.adopting.Lock()
	defer v.adopting.Unlock()
	if hasNews(v.Table(), records) {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.adoptLocked(v.admissibleLocked(records, false))
	}
}

func hasNews(table quorum.Table, records []*quorum.Record) bool {
	return slices.ContainsFunc(records, func(r *quorum.Record) bool { return r != nil && table.IsNews(r) })
}

// admissibleLocked returns the records that this start may adopt. It stays behind
// the others, as if it had not heard of them, until control has spoken. told says that they are from the control that it follows.
func (v *View) admissibleLocked(records []*quorum.Record, told bool) []*quorum.Record {
	return slices.DeleteFunc(slices.Clone(records), func(r *quorum.Record) bool {
		if r == nil {
			return true
		}
		if seat := r.Member(v.Self()); seat != nil && seat.Fence > v.seal.Start { // rule 8
			if seat.Fence > v.fence {
				v.fence = seat.Fence
				v.active.Store(v.Active() && !seat.Supersedes(v.seal.Start))
				v.changed.Notify() // so that the node stops, or asks control now
			}
			return true
		}
		// A rebuild relies on a testimony, so the witness must not act on a record that it left out.
		bound := v.answered < v.testified && r.Involves(v.Self())
		foreign := !told && r.Era != v.tenure.Era && !v.tenure.Inherits(r) // rule 16
		if foreign && r.Era != wire.ProvisionalEra {
			v.rivalled.Notify()
		}
		// A record of an earlier era follows none of a later one, whatever its epoch. It could take this node's seat away.
		outdated := func(own *quorum.Record) bool { return v.tenure.Postdates(own, r) }
		return bound || (foreign && (r.Member(v.Self()) != nil || r.Joining(v.Self()) || slices.ContainsFunc(v.table.Overlapping(r.Keys), outdated)))
	})
}

func (v *View) adoptLocked(records []*quorum.Record) {
	old := v.table
	v.table = old.Adopt(records...)
	gone, come := difference(old, v.table)
	if v.hinted || slices.ContainsFunc(come, (*quorum.Record).IsHint) {
		v.hinted = slices.ContainsFunc(v.table, (*quorum.Record).IsHint)
	}
	if v.hinted {
		v.outdated.Notify()
	}
	v.lossy = v.lossy || slices.ContainsFunc(come, func(r *quorum.Record) bool { return len(r.Losses) > 0 })
	mine := v.mineAfterLocked(gone, come)
	if !slices.Equal(mine, v.mine) {
		if slices.ContainsFunc(mine, v.rebuiltUnprovenLocked) {
			v.disk.refill()
		}
		v.reviseLocked(mine)
		v.standing.Settle(mine)
		v.changed.Notify()
	}
}

// apply takes news from control. Records are taken only from a complete update,
// or into a table that is complete already.
func (v *View) apply(u *wire.Update) {
	if u.Cluster != 0 {
		v.endpoint.SetCluster(u.Cluster)
		v.endpoint.RaiseVersion(u.Version)
	}
	v.hearTenants(u.Tenants)
	v.adoptPastDays(u.Open, quorum.Shelves(u.Shelves))
	if v.Clock.hear(u.Time) {
		v.revision.Add(1)
		v.changed.Notify()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	rebuilding := u.Heavy.MovingShelfBytes > 0
	if rebuilding && !v.bulk.Rebuilding {
		v.changed.Notify()
	}
	v.bulk = Bulk{u.BulkBytesPerSecond, u.Braked, u.Reshaping, u.Copying, rebuilding}
	if u.Seal != nil && u.Seal.Generation > v.seal.Generation {
		v.seal.Generation, v.seal.Start = u.Seal.Generation, u.Seal.Start
		v.endpoint.SetGeneration(u.Seal.Generation)
		v.changed.Notify()
	}
	v.learnLocked(u.Nodes)
	v.noteToldLocked(u)
	if u.Orders != nil && u.Orders.Version > v.orders.Version {
		v.orders = *u.Orders
		v.revision.Add(1)
		v.changed.Notify()
	}
	switch records := v.admissibleLocked(u.Records, v.followLocked(u.Tenure)); {
	case len(records) == 0:
	case len(v.table) > 0 || v.table.Adopt(records...).Complete():
		v.adoptLocked(records)
	default:
		v.outdated.Notify()
	}
}

func (v *View) learnLocked(nodes []quorum.Node) {
	var learnt bool
	for _, n := range nodes {
		if old, ok := v.nodes[n.ID]; !ok || (n.Epoch >= old.Epoch && n != old) {
			if v.nodes[n.ID], learnt = n, true; ok && n.Forgotten {
				v.outdated.Notify() // it will never tell this node who has its seats
			}
		}
	}
	if learnt {
		v.roster = slices.SortedFunc(maps.Values(v.nodes), func(a, b quorum.Node) int { return cmp.Compare(a.ID, b.ID) })
		v.endpoint.SetZones(v.roster)
		v.revision.Add(1)
		v.changed.Notify()
	}
}

// ClusterVersion returns the cluster's version, as far as this node has heard. It never falls, and nodes hear of a rise
// at different times. The index is barred to earlier releases before anything is committed to it after a rise.
func (v *View) ClusterVersion() compat.Version { return v.endpoint.Version() }

// checkVersion fails if control's news shows a cluster whose version is older than any that this release supports.
func (v *View) checkVersion(u *wire.Update) error {
	if len(u.Records) == 0 || max(u.Version, v.ClusterVersion()) >= compat.Oldest {
		return nil
	}
	return fmt.Errorf("%w: the cluster has not reached version %d: %w", wire.ErrRefused, compat.Oldest, compat.ErrFarBehind)
}

// versionRaised has the new version stored, which acks then wait for.
func (v *View) versionRaised() {
	v.revision.Add(1)
	v.changed.Notify()
}

// noteVersionStored has the next heartbeat say at once that the index records a later version.
func (s *Session) noteVersionStored(v compat.Version) {
	if old := s.versionStored.Swap(uint32(v)); compat.Version(old) < v {
		s.View.changed.Notify()
	}
}
