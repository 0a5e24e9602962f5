package adminapi

import (
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/verify"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// This file is the JSON of /admin/v1. Fields may be added, but keep their names.

// Status is the whole cluster, as one node found it.
type Status struct {
	Outlook Outlook `json:"outlook"`
	// Refusing counts the shards that cannot take writes, or answer queries.
	Refusing Refusing `json:"refusing"`
	// Converged says that every shard's three members are up and proven, none is a
	// stand-in, no hole or doubt is open, and ThreeCopies holds. Accepted losses, a
	// hand-over and a move for balance do not count against it.
	Converged bool `json:"converged"`
	// ThreeCopies says that every row saved before the call is readable on three
	// healthy nodes, in three zones and on three machines where there are three.
	ThreeCopies bool `json:"three_copies"`
	// ThreeCopiesAt is when that is expected to hold again if no node returns, waits included. It is absent if there is no estimate.
	ThreeCopiesAt time.Time `json:"three_copies_at,omitzero"`
	// BytesOnTwoCopies and BytesOnOneCopy estimate one copy of the rows that have no more than that.
	BytesOnTwoCopies int64 `json:"bytes_on_two_copies"`
	BytesOnOneCopy   int64 `json:"bytes_on_one_copy"`
	// BytesToMove estimates what hand-overs, drains and balancing have yet to copy or release.
	BytesToMove int64 `json:"bytes_to_move"`
	// Reasons says why it has not converged, gravest first. Long lists are cut short.
	Reasons []string `json:"reasons"`
	// Waiting says what keeps rows from getting their third copy, or a drain from ending, other than the time that copying takes.
	Waiting []Wait `json:"waiting"`
	// Warnings name what puts rows or balance at risk, converged or not.
	Warnings []string `json:"warnings"`
	Wants    int      `json:"wants"`
	// OneCopy counts the wants that only one live node can supply.
	OneCopy  int `json:"one_copy"`
	Holes    int `json:"holes"`
	Doubts   int `json:"doubts"`
	Losses   int `json:"accepted_losses"`
	Shards   int `json:"shards"`
	Shelves  int `json:"shelves"`
	Moves    int `json:"moves"`
	StandIns int `json:"stand_ins"`

	// Identity is the cluster's, once it has formed.
	Identity string `json:"identity,omitempty"`
	Retention
	Upgrade  Upgrade       `json:"upgrade"`
	Progress Progress      `json:"progress"`
	Control  ControlStatus `json:"control"`
	Nodes    []NodeStatus  `json:"nodes"`
}

// Outlook has the sentences with which a status begins. They are for people, and may change.
type Outlook struct {
	Clients string `json:"clients"`
	// Down is absent if no node is, and ThreeCopies if every row has them.
	Down        string `json:"down,omitempty"`
	ThreeCopies string `json:"three_copies,omitempty"`
}

// Wait is something that a heal is waiting for.
type Wait struct {
	// For completes the words "waiting for".
	For   string          `json:"for"`
	Nodes []quorum.NodeID `json:"nodes,omitempty"`
	// Until is when the cluster stops waiting by itself. It is absent if it never does.
	Until time.Time `json:"until,omitzero"`
}

// Progress estimates the copying that is left, for heals, rebuilds, drains and other
// moves together, from the sizes of the replicas that lack nothing and the recent rate.
type Progress struct {
	BytesDone      int64 `json:"bytes_done"`
	BytesLeft      int64 `json:"bytes_left"`
	BytesPerSecond int64 `json:"bytes_per_second"`
	// ETASeconds is absent if nothing is left, or a node that should be copying is not.
	ETASeconds float64 `json:"eta_seconds,omitempty"`
	// BytesShort is the share of BytesLeft that gives rows a missing copy, which goes first. ThreeCopiesETASeconds is its ETA.
	BytesShort            int64   `json:"bytes_short"`
	ThreeCopiesETASeconds float64 `json:"three_copies_eta_seconds,omitempty"`
}

// ControlStatus is what the control plane said, at most a second ago.
type ControlStatus struct {
	Up         bool   `json:"up"`
	Error      string `json:"error,omitempty"`
	Active     string `json:"active,omitempty"`
	Rebuilding bool   `json:"rebuilding"`
	// Absent lists the nodes that a rebuild has yet to hear.
	Absent             []quorum.NodeID  `json:"absent,omitempty"`
	Braked             bool             `json:"braked"`
	Unsteady           bool             `json:"unsteady"`
	BulkBytesPerSecond int64            `json:"bulk_bytes_per_second"`
	Processes          []ControlProcess `json:"processes"`
}

// NodeStatus is one node. If it is not up, only the cluster's view of it is filled in.
type NodeStatus struct {
	ID      quorum.NodeID `json:"id"`
	Zone    string        `json:"zone"`
	Machine string        `json:"machine,omitempty"`
	Role    quorum.Role   `json:"role,omitempty"`
	URL     string        `json:"url"`
	Up      bool          `json:"up"`
	Error   string        `json:"error,omitempty"`
	Version string        `json:"version"`
	// Late says that it is running, although it is not Up: it did not answer in time.
	Late bool `json:"late,omitempty"`
	// DownSince is when control last heard from it. A controller that has taken over since counts from then.
	DownSince time.Time `json:"down_since,omitzero"`
	// CertificateExpiry and the names of the Authorities that it trusts are absent in a cluster without credentials.
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
	Authorities       []string  `json:"authorities,omitempty"`
	// Health is ok, slow, failed or unreachable, and HealthReason says why it is not ok.
	// Evicted says that others stand in for it until it has been well for a while.
	Health       string `json:"health"`
	HealthReason string `json:"health_reason"`
	Evicted      bool   `json:"evicted"`
	// Proven says that it is up, and proven in every shard of which it is a member.
	Proven   bool `json:"proven"`
	Draining bool `json:"draining"`
	// Refilling says that it has lost rows with a disk, and is not ready until they have three copies.
	Refilling bool `json:"refilling"`
	// Shards counts those of which it is a member or the joiner, and Former those
	// whose rows it has yet to release.
	Shards int `json:"shards"`
	Former int `json:"former"`
	// Shelves and FormerShelves are the same for closed days.
	Shelves       int `json:"shelves"`
	FormerShelves int `json:"former_shelves"`
	// BytesToMove is the size of the rows that it is handing over.
	BytesToMove int64 `json:"bytes_to_move"`

	Parts         int      `json:"parts"`
	Bytes         int64    `json:"bytes"`
	Claims        int      `json:"claims"`
	Wants         int      `json:"wants"`
	Holes         int      `json:"holes"`
	RepairBytesIn int64    `json:"repair_bytes_in"`
	Progress      Progress `json:"progress"`

	// FreeBytes and TotalBytes are those of its fuller disk. If --dir and --bucket are on two, each also has its own figure.
	FreeBytes       int64  `json:"free_bytes"`
	TotalBytes      int64  `json:"total_bytes"`
	DirFreeBytes    *int64 `json:"dir_free_bytes,omitempty"`
	BucketFreeBytes *int64 `json:"bucket_free_bytes,omitempty"`
	DiskError       string `json:"disk_error,omitempty"`
	// BucketError is set while the node cannot reach S3.
	BucketError string `json:"bucket_error,omitempty"`
	// Quarantined names damaged part files that are being kept. A long list is cut short.
	Quarantined []lineage.PartID `json:"quarantined,omitempty"`
	// Unread names files that it cannot read, and that may have any rows. A long list is cut short.
	Unread []string `json:"unread,omitempty"`
	// UnreadAccepted says that those can have no row that is short of a copy, other than accepted losses.
	UnreadAccepted bool `json:"unread_accepted,omitempty"`
}

// Parts is one node's parts, by day and then by key.
type Parts struct {
	Node  quorum.NodeID `json:"node"`
	Parts []Part        `json:"parts"`
}

// PartState says what has become of a part on one node.
type PartState string

// The states of a part.
const (
	Live        PartState = "live"
	Quarantined PartState = "quarantined" // damaged; its file is kept
	Lost        PartState = "lost"        // damaged or missing, and not yet made good
	Replaced    PartState = "replaced"    // only an ancestor now
	Foreign     PartState = "foreign"     // made on another node, and known from its chain
)

// Part is one part.
type Part struct {
	ID      lineage.PartID `json:"id"`
	State   PartState      `json:"state"`
	Cause   string         `json:"cause,omitempty"` // of its quarantine
	File    string         `json:"file"`
	Day     extent.Day     `json:"day"`
	Keys    extent.Range   `json:"keys"`
	Extent  extent.Extent  `json:"extent"`
	MinTime time.Time      `json:"min_time,omitzero"`
	MaxTime time.Time      `json:"max_time,omitzero"`
	Rows    int64          `json:"rows"`
	Series  int64          `json:"series"`
	Bytes   int64          `json:"bytes"`
}

// Lineage is a part's ancestors and descendants, across replicas.
type Lineage struct {
	Part     lineage.PartID `json:"part"`
	Day      extent.Day     `json:"day"`
	Extent   extent.Extent  `json:"extent"`
	Replicas []Family       `json:"replicas"`
}

// Family is how one node came by the rows of a part, which it may never have had.
type Family struct {
	Node  quorum.NodeID `json:"node"`
	Error string        `json:"error,omitempty"`
	// Keeper says that the day has closed, and that some of the rows belong on this node.
	Keeper bool `json:"keeper"`
	// Claims lead from the roots to the part and to the live parts that have its rows.
	Claims []lineage.Claim `json:"claims"`
	// Parts are the outputs of Claims, in order.
	Parts []Relative `json:"parts"`
	// Missing is the share of the part that the node does not hold.
	Missing extent.Extent `json:"missing"`
}

// Relative is one part of a Family.
type Relative struct {
	ID     lineage.PartID `json:"id"`
	State  PartState      `json:"state"`
	Extent extent.Extent  `json:"extent"`
	// Covers says that it is one of the live parts that together stand in for the part.
	Covers bool `json:"covers"`
}

// Holes is everything that the cluster may have lost.
type Holes struct {
	Holes    []Hole  `json:"holes"`
	Doubts   []Doubt `json:"doubts"`
	Accepted []Loss  `json:"accepted"`
	// Silent lists the nodes that did not answer. Their shards may have more holes.
	Silent []quorum.NodeID `json:"silent"`
	// Unsettled lists the shards that may have more too: their rows could not be counted, or some have yet to be found.
	Unsettled []extent.Range `json:"unsettled"`
}

// Hole is writes that may have been saved, and that no holder has. Its ID changes if it does.
type Hole struct {
	ID      string           `json:"id"`
	Shard   extent.Range     `json:"shard"`
	Day     extent.Day       `json:"day"`
	Extent  extent.Extent    `json:"extent"`
	Writes  int64            `json:"writes"`
	From    time.Time        `json:"from"`
	To      time.Time        `json:"to"`
	Tenants []string         `json:"tenants"`
	Cause   string           `json:"cause"`
	Parts   []lineage.PartID `json:"parts"`
	Answers []Answer         `json:"answers"`
	Next    []Step           `json:"next"`
}

// Answer is what one holder said of a hole: "absent" or "damaged".
type Answer struct {
	Node    quorum.NodeID `json:"node"`
	Verdict string        `json:"verdict"`
}

// Step is something that an operator can do next.
type Step struct {
	Why     string `json:"why"`
	Command string `json:"command"`
}

// Doubt says that writes with rows up to a time may be saved, and yet known to no member.
type Doubt struct {
	ID     string         `json:"id"`
	Shards []extent.Range `json:"shards"`
	// Halts says that the shards take no writes, and that the doubt has no end until it is accepted.
	Halts   bool            `json:"halts"`
	To      time.Time       `json:"to,omitzero"`
	Tenants []string        `json:"tenants"`
	Cause   string          `json:"cause"`
	Nodes   []quorum.NodeID `json:"nodes"`
	Next    []Step          `json:"next"`
}

// Loss is a hole or a doubt that has been accepted.
type Loss struct {
	// ID is the hole's or the doubt's, in the reply to accepting it.
	ID     string       `json:"id,omitempty"`
	Shard  extent.Range `json:"shard"`
	From   time.Time    `json:"from"`
	To     time.Time    `json:"to,omitzero"`
	Writes int64        `json:"writes"` // zero for a doubt, where nobody knows
	Reason string       `json:"reason"`
	At     time.Time    `json:"at,omitzero"`
	// Unsettled says that rule groups and limits are marked for it.
	Unsettled bool `json:"unsettled,omitempty"`
}

// AcceptRequest names the holes and doubts to give up on.
type AcceptRequest struct {
	IDs    []string
	All    bool
	Reason string
	DryRun bool
	// From and To narrow doubts to when rows may have been lost. Left zero, a
	// doubt keeps its whole range.
	From, To time.Time
}

// Accepted lists the losses that were accepted, or that would have been.
type Accepted struct {
	DryRun bool   `json:"dry_run"`
	Losses []Loss `json:"accepted"`
}

// StopCheck says whether nodes can stop without a refused request or a row left on one copy.
type StopCheck struct {
	OK      bool            `json:"ok"`
	Nodes   []quorum.NodeID `json:"nodes"`
	Reasons []string        `json:"reasons"`
}

// Done is the reply to a request that changes something.
type Done struct {
	Node    quorum.NodeID `json:"node,omitempty"`
	Message string        `json:"message"`
	// Provisional says that a drain, a throttle or a forget might not yet outlive control's disks.
	Provisional bool `json:"provisional,omitempty"`
	// Scrub is what a scrub found.
	Scrub *store.ScrubReport `json:"scrub,omitempty"`
}

// Error is a failed request.
type Error struct {
	Code    int    `json:"-"` // the HTTP status
	Message string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// Down reports whether the node is not known to be running.
func (n NodeStatus) Down() bool { return !n.Up && !n.Late }

// Holds reports whether any shard or shelf still names the node, or it has files that may have rows.
func (n NodeStatus) Holds() bool {
	return n.Shards+n.Former+n.Shelves+n.FormerShelves > 0 || len(n.Unread) > 0 && !n.UnreadAccepted
}

// Drained reports whether the node holds nothing. That takes its own word, since no record shows the files that it cannot read.
func (n NodeStatus) Drained() bool { return n.Up && n.Proven && !n.Holds() }

// Accounted reports whether every saved row has three copies, or its loss has been accepted.
func (s Status) Accounted() bool { return s.ThreeCopies && s.Holes+s.Doubts == 0 }

// Refuse returns an error that is the operator's to fix. Any other is served as a 503.
func Refuse(code int, format string, args ...any) error {
	return &Error{code, fmt.Sprintf(format, args...)}
}

// TimeAt returns Unix milliseconds as the API shows them.
func TimeAt(ms int64) time.Time { return time.UnixMilli(ms).UTC() }

// ControlProcess is one control process, as the node found it.
type ControlProcess struct {
	Addr string `json:"addr"`
	// Up says that it answers and has a vote. Error says why not.
	Up      bool   `json:"up"`
	Error   string `json:"error,omitempty"`
	Version string `json:"version,omitempty"`
}

func (c ControlStatus) countUp() (up int) {
	for _, p := range c.Processes {
		up += phrase.Choose(p.Up, 1, 0)
	}
	return up
}

// Warnings names the processes that are down.
func (c ControlStatus) Warnings() (lines []string) {
	for _, p := range c.Processes {
		if !p.Up {
			lines = append(lines, fmt.Sprintf("control process %s is down (%s), so %d of %d are up: start it before you stop another",
				p.Addr, p.Error, c.countUp(), len(c.Processes)))
		}
	}
	return lines
}

// Refusing counts the shards whose clients get errors.
type Refusing struct {
	Writes int `json:"writes"`
	// Queries includes the shards that refuse only some, such as those that overlap a hole.
	Queries int `json:"queries"`
}

// Line says so in a sentence, or returns "" if nothing is refused.
func (n Refusing) Line(shards int) string {
	of := func(refusing int) string {
		return fmt.Sprintf("%d of %s %s", refusing, phrase.Count(shards, "shard"), phrase.Choose(refusing == 1, "refuses", "refuse"))
	}
	switch {
	case n == Refusing{}:
		return ""
	case n.Queries == 0:
		return of(n.Writes) + " writes"
	case n.Writes == 0:
		return of(n.Queries) + " queries"
	case n.Writes == n.Queries:
		return of(n.Writes) + " writes and queries"
	}
	return of(n.Writes) + " writes, and " + of(n.Queries) + " queries"
}

// Verification is the progress of a comparison of replicas, and at last its result.
type Verification verify.Result
