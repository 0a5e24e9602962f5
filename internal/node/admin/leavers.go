package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/admin/ask"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// The records do not name every copy: a node that comes back on an old disk has rows of shards and shelves that it has left.
// So a node that is to stop or be forgotten is asked where it has rows. One that cannot say may have any.

var stockMethod = rpc.NewMethod[empty, stock]("admin.stock")

// stock is the keys on which a node may have rows, readable or not: of the open days, and of any day.
type stock struct {
	Open, Any extent.Ranges
}

func unknownStock() *stock { return &stock{extent.Ranges{extent.All}, extent.Ranges{extent.All}} }

func (a *Admin) serveStock(context.Context, *empty) (*stock, error) {
	if !a.cfg.View.Ready() || len(a.cfg.Store.Stats().Unread) > 0 {
		return unknownStock(), nil
	}
	rows := a.cfg.Store.Custody(extent.All, a.cfg.View.PurgeLine(), extent.MaxDay)
	return &stock{rows.Since(a.cfg.View.History().Open).Keys(), rows.Keys()}, nil
}

// takeStock joins the stocks of the witnesses that are leaving.
func (a *Admin) takeStock(ctx context.Context, witnesses []witness, leaving []quorum.NodeID) (all stock) {
	var nodes []quorum.NodeID
	for _, w := range witnesses {
		if !slices.Contains(leaving, w.ID) {
			continue
		}
		if w.err != nil {
			return *unknownStock()
		}
		nodes = append(nodes, w.ID)
	}
	stocks, errs := ask.All(ctx, a.peers, stockMethod, nodes, &empty{}, callTimeout)
	for i, s := range stocks {
		if errs[i] != nil {
			return *unknownStock()
		}
		all = stock{all.Open.Union(s.Open), all.Any.Union(s.Any)}
	}
	return all
}

// mayHaveOpen reports whether any of the nodes that are leaving may have rows of a shard's open days.
func (c *census) mayHaveOpen(r *quorum.Record, leaving ...quorum.NodeID) bool {
	return slices.ContainsFunc(leaving, r.Involves) || c.leavers.Open.Overlaps(r.Keys)
}

// mayHaveClosed is the same for closed days, which a keeper or a former one has.
func (c *census) mayHaveClosed(r *quorum.Record, leaving ...quorum.NodeID) bool {
	return slices.ContainsFunc(c.shelves.Overlapping(r.Keys), func(s *quorum.Shelf) bool {
		return s.Unsure || slices.ContainsFunc(leaving, s.Involves) || c.leavers.Any.Overlaps(r.Keys)
	})
}

// silentLeavers explains why shards that do not name the leaving nodes stand in their way, if any of those is down.
func (c *census) silentLeavers(leaving []quorum.NodeID) []string {
	down := slices.DeleteFunc(slices.Clone(leaving), func(id quorum.NodeID) bool { return !c.down[id] })
	if len(down) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("a node that is down may have rows of any shard: %s", inline(down, maxInline))}
}
