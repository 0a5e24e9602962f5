package usage

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// The stored bytes are those of the parts that can be read. An operator takes a deleted
// tenant's 0 B for proof that its rows are gone, so for that every other file is looked at too.

var (
	remnantsMethod    = rpc.NewMethod[[]sought, []store.Remnant]("usage.remnants")
	undisturbedMethod = rpc.NewMethod[struct{}, time.Duration]("usage.undisturbed")
)

// maxRounds bounds how often one search asks every node.
const maxRounds = 5

// sought is a tenant.Purge as that call has it.
type sought struct {
	Tenant string
	Keys   extent.Range
	Before int64
	Series *tenant.Scope `cbor:",omitempty"`
}

// serveRemnants returns one file for each tenant of which any has rows.
// They go from the log to the bucket, and their labels from there to label files, so it looks in that order.
func (c *Counter) serveRemnants(ctx context.Context, req *[]sought) (*[]store.Remnant, error) {
	var purges tenant.Purges
	for _, s := range *req {
		purges = append(purges, tenant.Purge{Tenant: s.Tenant, Before: s.Before, Series: s.Series})
	}
	if len(purges) > 0 && purges[0].Series != nil { // a tenant may ask for that
		ctx = c.budget.For(ctx, pace.Merge)
	}
	logged, err := c.store.LoggedRemnants(ctx, purges, true)
	if err != nil {
		return nil, err
	}
	if len(logged) > 0 && purges[0].Series != nil { // a late write or a shipped log has brought them since the eraser looked
		c.store.DropLog()
	}
	stored, err := c.store.StoredRemnants(ctx, purges)
	if err != nil {
		return nil, err
	}
	labelled, err := c.labels.Remnants(ctx, c.store, purges)
	seen := map[string]bool{}
	return new(slices.DeleteFunc(slices.Concat(stored, logged, labelled), func(r store.Remnant) (again bool) {
		again, seen[r.Tenant] = seen[r.Tenant], true
		return again
	})), err
}

// Search has every node that is not forgotten look for the rows of a tenant that is deleted for good.
// It says which nodes are silent, and where the others may have rows left.
func (c *Counter) Search(ctx context.Context, policies tenant.Policies, name string) (silent, left []string) {
	running, silent := c.rollCall(ctx, "no answer from")
	return silent, c.remnants(ctx, running, policies, []string{name})
}

// SearchSeries is Search for the rows of some of one tenant's deletions of series.
func (c *Counter) SearchSeries(ctx context.Context, deletions tenant.Purges) (silent, left []string) {
	var purges []sought
	for _, p := range deletions {
		purges = append(purges, sought{p.Tenant, p.Keys(), p.Before, p.Series})
	}
	running, silent := c.rollCall(ctx, "no answer from")
	return silent, c.seek(ctx, running, purges)
}

// remnants says where rows may be left of the tenants that are deleted for good, or of those of them that are named.
// It looks past the purge's line too, where a restore or an earlier release may have put some.
func (c *Counter) remnants(ctx context.Context, nodes []quorum.NodeID, policies tenant.Policies, names []string) []string {
	var purges []sought
	for r := range policies.WithAnnexes() {
		if r.DeletedForGood() && (len(names) == 0 || slices.Contains(names, rows.OwnerOf(r.Name))) {
			purges = append(purges, sought{Tenant: r.Name, Keys: rows.TenantRange(r.Name), Before: math.MaxInt64})
		}
	}
	return c.seek(ctx, nodes, purges)
}

// seek returns nothing only if there was an instant at which no node had the rows. They move between nodes,
// which answer at different times. So two rounds must find none, and no node may have taken in and shed any rows meanwhile.
func (c *Counter) seek(ctx context.Context, nodes []quorum.NodeID, purges []sought) (lines []string) {
	if len(purges) == 0 {
		return nil
	}
	slices.SortStableFunc(purges, func(a, b sought) int { return a.Keys.First.Compare(b.Keys.First) })
	var previous time.Duration
	for round := range maxRounds {
		began := c.peers.Runtime.Uptime()
		if lines = c.askAll(ctx, nodes, purges); len(lines) > 0 {
			break
		}
		if round > 0 {
			if lines = c.disturbedSince(ctx, nodes, previous); len(lines) == 0 {
				break
			}
		}
		previous = began
	}
	return lines
}

// disturbedSince names the nodes through which rows may have passed since an uptime of this one.
func (c *Counter) disturbedSince(ctx context.Context, nodes []quorum.NodeID, since time.Duration) (lines []string) {
	if c.peers.View.ClusterVersion() < compat.V9 { // release 0.8.0 cannot say
		return nil
	}
	replies, errs := ask.All(ctx, c.peers, undisturbedMethod, nodes, &struct{}{}, ask.Timeout)
	for i, err := range errs {
		if err != nil {
			lines = append(lines, fmt.Sprintf("what is left of deleted rows on %s: %v", nodes[i], err))
		} else if *replies[i] < c.peers.Runtime.Uptime()-since {
			lines = append(lines, fmt.Sprintf("rows that may have passed through %s during the search", nodes[i]))
		}
	}
	return lines
}

func (c *Counter) serveUndisturbed(context.Context, *struct{}) (*time.Duration, error) {
	return new(c.store.Undisturbed()), nil
}

// askAll is one round of a search.
func (c *Counter) askAll(ctx context.Context, nodes []quorum.NodeID, purges []sought) (lines []string) {
	replies, errs := ask.All(ctx, c.peers, remnantsMethod, nodes, &purges, countTimeout)
	for i, err := range errs {
		if err != nil {
			lines = append(lines, fmt.Sprintf("what is left of deleted rows on %s: %v", nodes[i], err))
			continue
		}
		for _, r := range *replies[i] {
			lines = append(lines, fmt.Sprintf("rows of %s that %s may still have in %s", rows.OwnerOf(r.Tenant), nodes[i], r.File))
		}
	}
	return lines
}
