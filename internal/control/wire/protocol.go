package wire

import (
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// Failures that a node acts on. After any other it tries the next control process.
var (
	// ErrBehind says that control has no trace of the epoch that the node has
	// seen, and is being rebuilt. The node calls Testify and tries again.
	ErrBehind = errors.New("control is behind the node")
	// ErrOvertaken refuses a registration that a later one of the node has passed. That
	// may have been a dead start's, delayed, so a start that is still trying draws a new Nonce.
	ErrOvertaken = errors.New("the registration is from a start before the current one")
	// ErrSuperseded says that the node has started again elsewhere. This start must stop.
	ErrSuperseded = errors.New("a later start of this node has registered")
)

// The calls that nodes make.
var (
	// Register begins a start (rule 2), as one linearizable transaction.
	Register = rpc.NewMethod[Registration, Registered]("control.register", ErrOvertaken, ErrBehind, ErrRefused)
	// Beat reports that a node is alive, and waits for news that concerns it.
	Beat = rpc.NewMethod[Heartbeat, Update]("control.beat", ErrBehind, ErrSuperseded)
	// Lookup returns records for routing.
	Lookup = rpc.NewMethod[LookupRequest, Update]("control.lookup", ErrBehind, ErrSuperseded)
	// Propose applies a node's changes to records, skipping those that no longer
	// apply. The reply has the current records for all the keys named.
	Propose = rpc.NewMethod[Proposal, Update]("control.propose", ErrBehind, ErrSuperseded)
	// Leave records a clean stop, to which the next start's disk is held (rule 9).
	Leave = rpc.NewMethod[Farewell, Empty]("control.leave", ErrBehind, ErrSuperseded)
	// Testify hands control what a node remembers, so that it can be rebuilt.
	Testify = rpc.NewMethod[Testimony, Empty]("control.testify", ErrPoliciesWanted)
)

// Empty is a message with no fields.
type Empty struct{}

// Identity names one start of a node, and says how much of control's history it has seen.
type Identity struct {
	Node  quorum.NodeID
	Start uint64
	Seen  quorum.Epoch
	// Generation is that of the control that gave out Start.
	Generation uint64
	// Nonce is that of the start's Registration. Unlike Start, it means the same after a rebuild.
	Nonce uint64
	// Formed says that the start has seen records, and Forgetful that one of them marks it.
	Formed, Forgetful bool
	// Addr is where the start listens.
	Addr string
	// Cluster is 0 if the start has seen no records, or only those of a release without identities.
	Cluster quorum.ClusterID
	// TenantsVersion and TenantsAncestry are those of the tenants' policies that control has told the start.
	TenantsVersion  quorum.Epoch    `cbor:",omitempty"`
	TenantsAncestry tenant.Ancestry `cbor:"TenantsHistory,omitzero"`
	// Ordered is the version of the Orders that it has, and OrderedBy their Writer.
	Ordered   quorum.Epoch `cbor:",omitempty"`
	OrderedBy uint64       `cbor:",omitempty"`
	// Kept is from the last calendar that control told it.
	Kept calendar.Kept `cbor:",omitzero"`
	// Tenure is the one that the node follows, and Told the epoch of the last answer to its heartbeats.
	Tenure Tenure       `cbor:",omitzero"`
	Told   quorum.Epoch `cbor:",omitempty"`
	// ToldBy is the ID of the tenure that gave that answer, or else registered the start.
	ToldBy uint64 `cbor:",omitempty"`
	// EraFrom is the lowest epoch of the node's own records that Tenure gave out, or 0.
	EraFrom quorum.Epoch `cbor:",omitempty"`
	// Build is what the start runs, and ClusterVersion the highest that it has heard of.
	Build          compat.Build   `cbor:",omitzero"`
	ClusterVersion compat.Version `cbor:",omitempty"`
}

// Registration is what a starting node found, before it changed anything.
//
// A shard is sealed if Seal proves it, is not adrift, and is from this generation and the start just
// before, which this tenure has heard. On every other shard of which the node is a member:
//   - a Disk other than the last registered one is a new epoch (rule 8);
//   - that, Damaged, a Digest unlike the Farewell's, or Commits below the highest
//     reported marks it forgetful, and a second mark is a doubt (rule 9).
//
// A node's first start has nothing to forget, and is not marked.
type Registration struct {
	Node quorum.Node
	// Build and ClusterVersion are those of the Identity.
	Build          compat.Build   `cbor:",omitzero"`
	ClusterVersion compat.Version `cbor:",omitempty"`
	// Nonce is drawn once per start. A repeated Registration gets the same answer.
	Nonce uint64
	Seen  quorum.Epoch
	// Formed and Forgetful are those of the Identity that the disk remembers.
	Formed, Forgetful bool
	Clock             int64 // Unix milliseconds
	// Insists says that the start has been told ErrOvertaken, and so was alive after that.
	Insists bool
	// Disk is the id on the data disk, or 0 if it is empty. NewDisk is the id that it will have.
	Disk, NewDisk uint64
	Commits       uint64
	Damaged       bool
	Digest        extent.Digest
	Seal          *quorum.Seal `cbor:"Mirror"`
	// Lodged is the latest count that the node's witnesses have from it. Only a start with no seal asks them.
	Lodged LodgedCount `cbor:",omitzero"`
	// Unheard has those that have not answered, and Heard the rest.
	Unheard, Heard []quorum.NodeID `cbor:",omitempty"`
	// Relieved has the nodes that the disk knows to be no witnesses.
	Relieved []quorum.Node `cbor:",omitempty"`
	// Adrift says that the disk has been away or been replaced since Seal was written.
	Adrift bool `cbor:",omitempty"`
	// Blank says that the disk, though it may have an id, has never had a record or a write.
	Blank bool `cbor:",omitempty"`
	// Unsynced says that a power cut may still lower Commits, so later starts are not held to it.
	Unsynced bool
	// Cluster is the one that the disk or the bucket is labelled with, and SealCluster that of the seal.
	Cluster, SealCluster quorum.ClusterID
	// UnlabelledParts says that the bucket has parts, and nothing that tells whose.
	UnlabelledParts bool
	// Home stands for the machine, and the data directory's path on it.
	Home uint64
	// Shards names the records and hints that the disk remembers, and TenantsVersion its policies.
	Shards          []quorum.Ref
	TenantsVersion  quorum.Epoch
	TenantsAncestry tenant.Ancestry `cbor:"TenantsHistory,omitzero"`
	// Tenure is the one that the start before followed, and Ordered and OrderedBy name its Orders.
	Tenure    Tenure
	Ordered   quorum.Epoch
	OrderedBy uint64
	// EraFrom is that of the Identity, for the records that the disk remembers.
	EraFrom quorum.Epoch `cbor:",omitempty"`
	// Kept is from the calendar that the disk remembers.
	Kept calendar.Kept
}

// Identity returns what the start would say of itself in any other call.
func (r *Registration) Identity() Identity {
	return Identity{
		Node: r.Node.ID, Seen: r.Seen, Formed: r.Formed, Addr: r.Node.Addr, Cluster: r.Cluster, Build: r.Build, ClusterVersion: r.ClusterVersion,
		TenantsVersion: r.TenantsVersion, Tenure: r.Tenure, EraFrom: r.EraFrom, Ordered: r.Ordered, OrderedBy: r.OrderedBy, Kept: r.Kept,
		TenantsAncestry: r.TenantsAncestry,
	}
}

// Registered lets a start proceed.
type Registered struct {
	// Seal has this start's generation and count, and the proofs that it keeps.
	Seal quorum.Seal
	// UseSeal says that the seal is no older than the start before, so that the writes which it has not promised were never saved.
	UseSeal bool `cbor:"UseMirror"`
	// Commits is the highest commit count that control has seen from the node.
	Commits uint64
	// Lapsed says that the disk is not the one of the last start, is an old copy of it, or cannot be told from one.
	Lapsed bool
	// Unchecked takes its place if no disk has a count, because the whole site has restarted with an empty control.
	Unchecked bool
	// New says that the cluster has never had a node of this id, which so has no rows to lose. A forgotten
	// id is not new. Nor is any while control has no records, or only some that the nodes have yet to bear out.
	New bool
	// Update has every node and every record. There are no records until the cluster has formed.
	Update Update
}

// Heartbeat is answered as soon as a record that involves the node, or did, is
// newer than Seen, and otherwise after Wait. The Update has those records, both
// children if one was split, and the nodes that changed since Seen. A node
// abandons the wait and beats again whenever its standing changes.
type Heartbeat struct {
	Identity
	// Serial counts the start's beats, so that one that was overtaken is ignored.
	Serial                uint64
	Wait                  time.Duration
	Clock                 int64 // Unix milliseconds
	Time                  TimeReport
	Commits               uint64
	FreeBytes, TotalBytes int64
	// Machine and Role are those of the Registration's Node.
	Machine string      `cbor:",omitempty"`
	Role    quorum.Role `cbor:",omitempty"`
	// RemoteBucket says that the node's parts take no room on that disk.
	RemoteBucket bool
	// Refilling says that it has lost rows with a disk, and that they are not restored yet.
	Refilling bool `cbor:",omitempty"`
	// Admitted is that of its Testimony.
	Admitted uint64 `cbor:",omitempty"`
	// Suspended says that it has a Suspension, and wants to hear at once of its end.
	Suspended bool `cbor:",omitempty"`
	// NewestShelf is the highest version that the node has seen of any shelf.
	NewestShelf quorum.Epoch
	// TenantsStored is the version of the tenants' policies that the node would remember after a restart.
	TenantsStored quorum.Epoch `cbor:",omitempty"`
	// VersionStored is the same for the cluster version.
	VersionStored compat.Version `cbor:",omitempty"`
	// OrdersStored is the same for the Orders.
	OrdersStored quorum.Epoch `cbor:",omitempty"`
	// TenantsStoredBy is the tenure that made those policies. OverhearsTenants says that peers have told the node of others.
	TenantsStoredBy  uint64 `cbor:",omitempty"`
	OverhearsTenants bool   `cbor:",omitempty"`
	// EraStored is the Era of the tenure that it would follow after a restart. Shards is no older than that.
	EraStored uint64 `cbor:",omitempty"`
	Health    health.Report
	// VerdictsHeard is the last Update.VerdictsDigest.
	VerdictsHeard uint64 `cbor:",omitempty"`
	// Shards has an entry for each record that involves the node.
	Shards []ShardReport
	// Shelves is nil if control has said that it has the node's latest.
	Shelves *ShelfReport
	Copying Copying `cbor:",omitzero"`
}

// ShelfReport is what one node has of all shelves.
type ShelfReport = shelving.Report

// Copying is how one node is getting on with a rebuild.
type Copying = shelving.Copying

// ShardReport is one node's view of one shard.
type ShardReport struct {
	_      struct{} `cbor:",toarray"`
	Shard  quorum.Ref
	Proven bool
	// Lagging says that the node has wants there, deferred ones included.
	Lagging bool
	// Load is nil unless the node is a member, and has measured it.
	Load *placement.Load
}

// LookupRequest asks for the records on Keys, and the nodes, that changed after Since.
type LookupRequest struct {
	Identity
	Keys  extent.Range
	Since quorum.Epoch
	// TakesRoutes asks for the records in Update.Routes.
	TakesRoutes bool `cbor:",omitempty"`
}

// Update is news from control.
type Update struct {
	// Epoch is control's latest, as of which the update is complete.
	Epoch   quorum.Epoch
	Cluster quorum.ClusterID
	Version compat.Version `cbor:",omitempty"`
	Records Records
	// Routes takes the place of Records if a LookupRequest has asked for that.
	Routes Routes `cbor:",omitzero"`
	Nodes  []quorum.Node
	// Shelves has all that have changed, whomever they involve. Open is the first day that is not closed.
	Shelves Shelves
	Open    extent.Day
	// Seal, if set, replaces the node's generation and start count after a rebuild.
	Seal *quorum.Seal
	Time TimeNews
	// BulkBytesPerSecond is this node's share of the rate for filling a seat that
	// it was moved to. Zero is unlimited.
	BulkBytesPerSecond int64
	// Braked says that so many nodes are quiet that bulk copying runs only for rows on one live copy.
	Braked bool
	// Reshaping says that a backfill has outgrown the shelves, so that rows should stay on their members for now.
	Reshaping bool
	// Copying says that some nodes are filling seats or shelves, so that each should go on counting what it has fetched.
	Copying bool `cbor:",omitempty"`
	// Heavy says for which shards and shelves a node should report where their load lies.
	Heavy placement.Heavy
	// ShelvesHeard, in the answer to a heartbeat, is the serial of the last report on shelves that control has from this start.
	ShelvesHeard uint64
	// Spared, in the answer to a heartbeat, lets the node delete a former copy that is the last in its zone.
	Spared bool
	// GivenUp, in the answer to a heartbeat, says that the node may yet get its former shelves back, and is to delete nothing of them.
	GivenUp bool `cbor:",omitempty"`
	// Suspension is set in the answer to a registration or a heartbeat. Records has whatever came of one that has ended.
	Suspension Suspension `cbor:",omitzero"`
	// Controls, in the answer to a heartbeat, has the addresses of the control processes.
	Controls []string
	// Tenure is set in the answer to a call that named the node's own.
	Tenure Tenure `cbor:",omitzero"`
	// Verdicts, in the answer to a heartbeat, has the one on the node itself, and the state of each other that is unwell.
	// It is left out if VerdictsDigest is set, and is the heartbeat's.
	Verdicts       []health.Verdict
	VerdictsDigest uint64 `cbor:",omitempty"`
	// Active, in the answer to a heartbeat that was forwarded, is the address of the active controller.
	Active string `cbor:",omitempty"`
	// Orders is nil if the node has the latest, and in the answer to a Lookup.
	Orders *Orders `cbor:",omitempty"`
	// Tenants is nil if the node has the latest policies.
	Tenants *tenant.News `cbor:",omitempty"`
}

// BulkPaused is the BulkBytesPerSecond of every node while moves wait for the rebuild of a lost disk.
const BulkPaused = 1

// ChangeKind is something that a node may do to a record.
type ChangeKind uint8

// The changes. Each applies only if the record is still at the epoch named.
const (
	// FinishMove seats the joiner, with Since set to the epoch named, and makes the leaver a former holder.
	FinishMove ChangeKind = iota + 1
	// ClearMark clears a proven member's Forgetful and Excused.
	ClearMark
	// Excuse records a doubt and sets Excused for an unproven member that waits for a forgotten one.
	Excuse
	// Released takes a former holder that has deleted its copy off the record.
	Released
	// Stray lists as a former holder a node that has rows which no member holds.
	Stray
	// Completed clears Partial for a member that has inherited all that the other two know.
	Completed
	// Unsure marks an unproven member whose disk only a peer that has lost data could have borne out (rule 14).
	Unsure
	// Recovered says that some writes have three copies again, although their loss was accepted.
	Recovered
	// The rest are about shelves, and their Change.Shard names one.

	// LeftShelf takes a former keeper that has deleted its copy off the shelf.
	LeftShelf
	// StrayOnShelf lists as a former keeper a node that has rows which no record says it has.
	StrayOnShelf
	// AllListed says that the node has no such rows. Its epoch is the lowest version of any shelf that the node has.
	AllListed
)

// Change is one edit of one record.
type Change struct {
	Kind  ChangeKind
	Shard quorum.Ref
	// Writes is set for Recovered.
	Writes extent.ByDay `cbor:",omitempty"`
}

// Proposal is a node's pending changes. Only the node's latest start may make them.
type Proposal struct {
	Identity
	Changes []Change
}

// Farewell is left by a node that has ended its commits.
type Farewell struct {
	Identity
	Commits uint64
	Digest  extent.Digest
}

// Testimony is what a node keeps of control's state on its own disk.
type Testimony struct {
	// Identity's Start is 0 if the node is waiting to register.
	Identity
	Disk uint64
	// Commits is the count of a start that is running.
	Commits  uint64
	Calendar calendar.Calendar
	// Records are those that involve the node.
	Records []*quorum.Record
	// Hints names what remains of such records, when the node has yet to hear what replaced them.
	Hints []quorum.Ref `cbor:",omitempty"`
	// Nodes is the whole roster. Before release 0.9.0, a disk had only those that share a shard with the node.
	Nodes []quorum.Node
	// Suspension is that of a start that is running.
	Suspension Suspension `cbor:",omitzero"`
	Orders     Orders     `cbor:",omitzero"`
	// Home is that of the node's Registration.
	Home uint64 `cbor:",omitempty"`
	// Admitted is the ID of the first tenure that a running start followed.
	Admitted uint64 `cbor:",omitempty"`
	// Sealed says that the seal of a node that is waiting to register shows its records to be the last that it stored.
	Sealed bool `cbor:",omitempty"`
	// Shelves are those that involve the node. Its disk keeps them apart from the rest, which changes more often.
	Shelves Shelves `cbor:",omitempty"`
	Open    extent.Day
	// Tenants is nil unless control has asked for it with ErrPoliciesWanted. The disk keeps it apart too.
	Tenants *tenant.Policies `cbor:",omitempty"`
}

// Shards names the records and the hints.
func (t *Testimony) Shards() []quorum.Ref { return append(quorum.Table(t.Records).Refs(), t.Hints...) }

// Count tells control a node's commit count, sooner than its next heartbeat would.
var Count = rpc.NewMethod[CommitCount, Counted]("control.count")

// CommitCount is how many commits a start's disk has made.
type CommitCount struct {
	Identity
	Commits uint64
}

// Counted says what has become of a count.
type Counted struct {
	// Unstored says that it is not durable yet, and Stuck that it may not be soon.
	Unstored, Stuck bool `cbor:",omitempty"`
}

// LodgedCount is a count that a start left with its witnesses, because it could not reach control.
type LodgedCount struct {
	Node                             quorum.NodeID
	Disk, Generation, Start, Commits uint64
}

// SameStart reports whether two counts are of one start on one disk.
func (c LodgedCount) SameStart(o LodgedCount) bool {
	c.Commits = o.Commits
	return c == o
}

// KeptStarts is for how many of a node's starts a witness keeps a count, and control waits for one.
const KeptStarts = 8

// Collect asks a node for the counts that another has lodged with it.
var Collect = rpc.NewMethod[quorum.NodeID, Lodged]("member.lodged").Always()

// Lodged is the latest count that a node has lodged, or zero.
type Lodged struct {
	LodgedCount
	// Earlier has the last count of each of some starts before that.
	Earlier []LodgedCount `cbor:",omitempty"`
}

// HelloTimeout is how long a peer waits for a holder's answer.
const HelloTimeout = time.Second

// The calls that nodes serve for control.
var (
	// Hello asks the process at a node's address who it is.
	Hello = rpc.NewMethod[Empty, Occupant]("member.hello").Always()
	// Inquire has a node say Hello to another, which control may be unable to reach.
	Inquire = rpc.NewMethod[quorum.Node, Occupant]("member.inquire")
)

// Occupant describes the process at a node's address.
type Occupant struct {
	// Disk is the id that its disk has, or will have once it has registered.
	Disk uint64
	// Active says that it has registered, and is at work.
	Active bool
	// Build is what it runs. Releases before 0.8.0 do not say.
	Build compat.Build `cbor:",omitzero"`
}
