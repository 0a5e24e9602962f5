// Package salvage gives a running cluster what is on a disk that is no longer a member's.
//
// The operator's process opens the disk as a [Source], and [Run] sends what the cluster lacks to any
// node. That node's [Receiver] passes the rows to their owners, who install them as they do fetched
// ones. If a doubt names the disk, the members then inherit its known, and control settles the doubt.
package salvage

import (
	"context"
	"errors"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// ErrStranger refuses a disk that is not known to be the cluster's.
var ErrStranger = errors.New("the disk was not salvaged")

// Cluster is the steps of a salvage. A Receiver takes them, and an admin client sends them to one. All may be repeated.
type Cluster interface {
	// Compare says which of one day's writes the cluster lacks.
	Compare(context.Context, *Inventory) (*Shortfall, error)
	// Give returns once an owner of each of the rows has them on its disk.
	Give(context.Context, *Rows) (*Empty, error)
	// Settle settles the doubts that the disk can.
	Settle(context.Context, *Knowledge) (*Outcome, error)
}

// Empty is a message with no fields.
type Empty struct{}

// Inventory is the writes of one day that a disk knows.
type Inventory struct {
	// Cluster is the one that the disk belongs to, or 0 if it does not say.
	Cluster quorum.ClusterID
	Day     extent.Day
	Known   extent.Extent
	// Restoring and By are as in Rows.
	Restoring bool
	By        *Placement
}

// Shortfall answers an Inventory.
type Shortfall struct {
	// Lacking is the writes that no owner holds, or for a restore fewer than two.
	Lacking extent.Extent
	// Familiar says that an owner knows some of the writes, which no other cluster's disk could have.
	Familiar bool
	// Moved, from a node that was taken for an owner and is none, replaces the rest.
	Moved *Placement
}

// Rows is adjacent blocks of one part, with what store.Install needs to check them.
type Rows struct {
	rpc.Payload `cbor:"-"`
	Part        store.OfferedPart
	Chain       []lineage.Claim
	Times       extent.Times
	Trusted     bool `cbor:",omitempty"` // as in store.Offer
	// Restoring says that the rows are a backup's. Like a write they then need two owners, and they give way to requests.
	Restoring bool
	// Within is the keys that an owner claims. Blocks may reach beyond them.
	Within extent.Range
	// By is what the node that passes the rows to an owner went by.
	By *Placement
	// Turn is the ticket with which that node has waited for the owner.
	Turn uint64
	// Piece is set if the bytes are only some of one block.
	Piece *Piece `cbor:",omitempty"`
}

// Knowledge is which disk this is, and the writes that it knows and has not abandoned.
type Knowledge struct {
	Disk    quorum.Disk
	Damaged bool
	Cells   []store.Cell
}

// Outcome is what became of the doubts that name a disk's node.
type Outcome struct {
	// Settled counts the shards that are no longer in doubt.
	Settled int `json:"shards_settled"`
	// Open says why others still are.
	Open []string `json:"doubts_open"`
}

// Report is what a salvage did.
type Report struct {
	Node quorum.NodeID `json:"node"`
	// Bytes is the size of the blocks that the cluster was given.
	Bytes int64 `json:"bytes"`
	// Damaged says that the disk has lost some of its index or log, or rows that the cluster lacks.
	Damaged bool `json:"damaged"`
	// Unread names the log segments, parts and packs that could not be read, and may have rows that the cluster lacks.
	Unread []string `json:"unread,omitempty"`
	Outcome
}

// Options changes how Run works.
type Options struct {
	// Trust takes the operator's word that a disk is the cluster's, if nothing on it says whose it is.
	Trust bool
	// Progress, if set, is told of each day that has rows to give.
	Progress func(day extent.Day)
}

// Run salvages a disk. Rows go first, so that no settled doubt turns into a passing hole.
func Run(ctx context.Context, from *Source, to Cluster, opts Options) (Report, error) {
	report := Report{Node: from.disk.Node, Damaged: from.damaged, Unread: from.unread}
	cells := from.cells()
	lacking, familiar := make([]extent.Extent, len(cells)), false
	for i, cell := range cells {
		shortfall, err := to.Compare(ctx, &Inventory{Cluster: from.cluster, Day: cell.Day, Known: cell.Known.Extent})
		if err != nil {
			return report, err
		}
		lacking[i], familiar = shortfall.Lacking, familiar || shortfall.Familiar
	}
	if len(cells) > 0 && from.cluster == 0 && !familiar && !opts.Trust {
		return report, fmt.Errorf("%w: it has no label, and shares no write with this cluster; if it is this cluster's, pass --force", ErrStranger)
	}
	if !opts.Trust {
		if err := from.checkUntied(ctx, to); err != nil {
			return report, err
		}
	}
	for i, cell := range cells {
		if opts.Progress != nil && !lacking[i].IsEmpty() {
			opts.Progress(cell.Day)
		}
		given, err := from.give(ctx, to, cell.Day, lacking[i])
		if report.Bytes += given; err != nil {
			return report, err
		}
		report.Damaged = report.Damaged || from.hasLost(cell.Day, lacking[i])
	}
	outcome, err := to.Settle(ctx, &Knowledge{Disk: from.disk, Damaged: report.Damaged, Cells: from.knowledge()})
	if err != nil {
		return report, fmt.Errorf("the cluster has the disk's rows, but its doubts were not settled; run this again: %w", err)
	}
	report.Outcome = *outcome
	return report, nil
}

// Marked says on how many shards marks were set or lifted.
type Marked struct {
	Shards int `json:"shards"`
}

// Mark has control change the marks of restores. It returns once two members of each of the
// shards have the new record, so that no query can find a quorum for the old one.
func (r *Receiver) Mark(ctx context.Context, req *wire.MarkRequest) (*Marked, error) {
	marked, err := member.CallControl(ctx, r.session, wire.Mark, req)
	if err != nil {
		return nil, fmt.Errorf("have control mark the rows that are not restored: %w", err)
	}
	records := marked.Records
	r.view.Adopt(records...)
	var failure sched.FirstError
	return &Marked{len(records)}, failure.Each(r.peers.Runtime, len(records), shardsAtOnce, func(i int) error {
		return r.tellMembers(ctx, &inheritance{Record: records[i]})
	})
}

// EndGaps has control note some ended gaps, and returns all that it has.
func (r *Receiver) EndGaps(ctx context.Context, req *wire.EndedGaps) (*wire.EndedGaps, error) {
	return member.CallControl(ctx, r.session, wire.EndGaps, req)
}
