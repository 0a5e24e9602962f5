package verify

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// A part that repair picked out of a merged one also has rows of other writes of the same times, and does not claim those.
// If such a write is lost, or only on a node that is not compared, its rows show on one replica and nobody claims
// them. So a row that a replica lacks shows a false index only if it can be of no write that the replica does not claim.

var unclaimedMethod = rpc.NewMethod[unclaimedRequest, []region]("verify.unclaimed")

type unclaimedRequest struct {
	Day     extent.Day
	Keys    extent.Range
	Claimed extent.Extent
}

// region is where some writes may have rows.
type region struct {
	Keys    extent.Ranges
	Periods extent.Periods
}

func (r region) has(key extent.Key, at int64) bool {
	return r.Keys.Contains(key) && r.Periods.ShareOf(at, at) > 0
}

// serveUnclaimed describes the writes that this node knows of and does not hold, or has disowned, or may have forgotten, less those that are claimed.
func (v *Verifier) serveUnclaimed(_ context.Context, req *unclaimedRequest) (*[]region, error) {
	keys, periods := v.store.Disowned(req.Day)
	regions := []region{{keys, periods}}
	cell := store.CellOn(v.store.Cells(req.Keys, req.Day, req.Day), req.Day)
	for _, span := range cell.Known.Extent.Subtract(cell.Held).Subtract(req.Claimed).Spans() {
		regions = append(regions, region{extent.Ranges{span.Keys}, cell.Known.Periods(extent.Of(span.Keys, span.IDs), req.Day)})
	}
	for _, r := range v.View.Shards(req.Keys) {
		for _, loss := range r.Losses {
			regions = append(regions, region{extent.Ranges{r.Keys}, loss.Covers()})
		}
		for _, doubt := range r.Doubts {
			regions = append(regions, region{extent.Ranges{r.Keys}, doubt.Covers()})
		}
	}
	return &regions, nil
}

// claimedRows returns those of some rows that can only be of the claimed writes, by the word of the members and the compared nodes.
func (c *comparer) claimedRows(ctx context.Context, all []seriesRows, keys extent.Range, claimed extent.Extent) []seriesRows {
	nodes := slices.Clone(c.req.Nodes)
	for _, r := range c.View.Shards(keys) {
		nodes = append(nodes, r.Voters()...)
	}
	slices.Sort(nodes)
	replies, errs := ask.All(ctx, c.Peers, unclaimedMethod, slices.Compact(nodes), &unclaimedRequest{c.req.Day, keys, claimed}, daysTimeout)
	var regions []region
	for i, reply := range replies {
		if errs[i] == nil { // one that is silent excuses nothing
			regions = append(regions, *reply...)
		}
	}
	kept := make([]seriesRows, len(all))
	for i, s := range all {
		kept[i].Series = s.Series
		for j, at := range s.Samples.Times {
			if !slices.ContainsFunc(regions, func(r region) bool { return r.has(s.Series.Key, at) }) {
				kept[i].Samples.Append(at, s.Samples.Values[j], s.Samples.Extra(j))
			}
		}
	}
	return kept
}
