// Package backup copies a running cluster's rows to a place, and back into any cluster.
//
// The operator's process does the work, through any one node. [Create] asks what a query of everything
// would have to cover, less what the place has, and reads those writes as blocks (create.go, purge.go, looks.go, serve.go).
// [Restore] gives blocks to their owners as a salvage does, and then tells the members (restore.go, plan.go,
// selection.go). What has not come is marked meanwhile (marks.go, missing.go).
// [Spare] keeps a deletion that is repeated after a rollback from the rows that were saved since (spare.go, logged.go).
package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// sliceBytes is the most that one call carries, unless a single block is larger. With its footer, it makes a file of under 8 MiB.
	sliceBytes = 8<<20 - 128<<10
	// slicesAtOnce is how many are under way.
	slicesAtOnce = 8
	// A step that fails is taken again every pause, until it has failed for patience. That outlasts the seating of a stand-in.
	patience = 30 * time.Second
	pause    = 500 * time.Millisecond
)

// Cluster is the steps of a backup and of a restore. A Server takes them, and an admin client sends them to one.
// All may be repeated.
type Cluster interface {
	Outline(context.Context, *Inquiry) (*Outline, error)
	// Survey says which saved writes a backup still lacks.
	Survey(context.Context, *Holdings) (*query.Needs, error)
	// Read returns some of the writes, and at least one.
	Read(context.Context, *query.Need) (*Slices, error)

	Compare(context.Context, *salvage.Inventory) (*salvage.Shortfall, error)
	Give(context.Context, *salvage.Rows) (*salvage.Empty, error)
	Announce(context.Context, *salvage.Inventory) (*salvage.Empty, error)
	Mark(context.Context, *wire.MarkRequest) (*salvage.Marked, error)
}

// Inquiry asks for an Outline. Without Confirm, that is only the word of the node that is called.
type Inquiry struct {
	Confirm bool
	// Release is the command's. Those of 0.6.0 and earlier do not say.
	Release string
	// Ended, if set, is passed to control.
	Ended *wire.EndedGaps `cbor:",omitempty"`
}

// Outline is which cluster this is, and what it keeps.
type Outline struct {
	Cluster quorum.ClusterID
	// Now is the cluster's time in Unix milliseconds. If it is InDoubt, it is a time that has passed.
	Now                int64
	InDoubt            bool
	Horizon, PurgeLine extent.Day
	// Cuts are from the version Policies of the tenants' policies.
	Cuts     []place.Cut
	Policies quorum.Epoch `cbor:"Rules"`
	// Purges are the rows that nodes erase. Some may not have yet.
	Purges []place.Cut
	// Coming are the purges that are decided, and not yet among those. A node that has heard more may have begun them.
	Coming []place.Cut
	// Unconfirmed, if set, says why the horizon and the cuts may be old.
	Unconfirmed string
	// AllPurges says that Purges and Coming have all that any node has begun, even if the rest is unconfirmed.
	AllPurges bool
	// Closed has the tenants that are deleted for good, each with the time from which a reopening would take rows.
	Closed    []place.Cut
	Deletions place.Deletions
	// Exemptions says that rows may name a deletion of series that they came after. A restore can bring such rows with no policy.
	Exemptions bool `cbor:",omitempty"`
	// Tenure is that of control which the node follows. A site that is put back begins another.
	Tenure uint64
	// Ended has the gaps for which the site's records answer, if control was asked and has said.
	Ended quorum.Endings `cbor:",omitempty"`
	// Lost is what the shards' accepted losses cover.
	Lost []place.Region
	// Marks sums up the restores' marks. It is nil from a node of release 0.8.0, which does not say.
	Marks []Marks
	// Shards tile all keys.
	Shards []extent.Range
	// URLs are those at which clients reach the nodes.
	URLs []string
	// Version is the cluster version, without which the commands of release 0.7.1 restore no rule groups.
	Version compat.Version
}

// Holdings is what a backup has on some keys, of the days from Horizon on.
type Holdings struct {
	Keys    extent.Range
	Horizon extent.Day
	Held    extent.ByDay
}

// Slices has the bytes of its slices as its payload, one after another.
type Slices struct {
	rpc.Payload `cbor:"-"`
	Slices      []place.Slice
	// Withheld, from a holder, replaces the rest if so many bytes are more than the caller has room for.
	Withheld int64
	// Long, if set, replaces the bytes of the one slice.
	Long *Piece `cbor:",omitempty"`
	// Purges are those that the holder knows may have erased rows of the slices.
	Purges []place.Cut
	// Logged says that the slices come from a log, and so have only the rows of their writes.
	Logged bool `cbor:",omitempty"`
}

// Progress is told the bytes that have been copied so far, perhaps by several tasks at once.
type Progress func(bytes int64)

// firstOutline refuses a node of a release that neither tells the time nor confirms anything.
func firstOutline(ctx context.Context, of Cluster) (*Outline, error) {
	outline, err := of.Outline(ctx, &Inquiry{Confirm: true, Ended: new(wire.EndedGaps)})
	if err == nil && outline.Now == 0 && !outline.InDoubt {
		return nil, errors.New("the node runs an earlier release; use that release's command until the cluster is upgraded")
	}
	return outline, err
}

// noteEnded has control note that the site's records answer for some gaps, as long as it is in an outline's tenure.
// If control is away, those gaps are only marked when they need not be.
func noteEnded(ctx context.Context, in Cluster, as *Outline, ended quorum.Endings) {
	ended = slices.DeleteFunc(slices.Clone(ended), func(e quorum.Ending) bool { return slices.Contains(as.Ended, e) })
	if len(ended) > 0 {
		_, _ = in.Outline(ctx, &Inquiry{Ended: &wire.EndedGaps{Tenure: as.Tenure, Endings: ended}})
	}
}

// insist takes a step until it succeeds, or has failed for patience.
func insist[Req, Reply any](
	ctx context.Context, rt sched.Runtime, step func(context.Context, *Req) (*Reply, error), req *Req,
) (*Reply, error) {
	reply, err := step(ctx, req)
	for deadline := rt.Uptime() + patience; err != nil && rt.Uptime() < deadline && sched.Sleep(ctx, rt, pause); {
		reply, err = step(ctx, req)
	}
	return reply, err
}
