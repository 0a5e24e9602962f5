package census

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// The records do not name every copy: a node that comes back on an old disk has rows of shards and shelves that it has left.
// So a node that is to stop or be forgotten is asked where it has rows. One that cannot say may have any.

var stockMethod = rpc.NewMethod[nothing, stock]("admin.stock")

type nothing struct{}

// stock is the keys on which a node may have rows, readable or not: of the open days, and of any day.
type stock struct {
	Open, Any extent.Ranges
}

func unknownStock() *stock { return &stock{extent.Ranges{extent.All}, extent.Ranges{extent.All}} }

func (t *Taker) serveStock(context.Context, *nothing) (*stock, error) {
	if !t.cfg.View.Ready() || len(t.cfg.Store.Stats().Unread) > 0 {
		return unknownStock(), nil
	}
	rows := t.cfg.Store.Custody(extent.All, t.cfg.View.PurgeLine(), extent.MaxDay)
	return &stock{rows.Since(t.cfg.View.PastDays().Open).Keys(), rows.Keys()}, nil
}

// takeStock joins the stocks of the witnesses that are leaving.
func (t *Taker) takeStock(ctx context.Context, witnesses []Witness, leaving []quorum.NodeID) (all stock) {
	var nodes []quorum.NodeID
	for _, w := range witnesses {
		if !slices.Contains(leaving, w.ID) {
			continue
		}
		if w.Err != nil {
			return *unknownStock()
		}
		nodes = append(nodes, w.ID)
	}
	stocks, errs := ask.All(ctx, t.peers, stockMethod, nodes, &nothing{}, ask.Timeout)
	for i, s := range stocks {
		if errs[i] != nil {
			return *unknownStock()
		}
		all = stock{all.Open.Union(s.Open), all.Any.Union(s.Any)}
	}
	return all
}

// mayHaveOpen reports whether any of the nodes that are leaving may have rows of a shard's open days.
func (c *Census) mayHaveOpen(r *quorum.Record, leaving ...quorum.NodeID) bool {
	return slices.ContainsFunc(leaving, r.Involves) || c.leavers.Open.Overlaps(r.Keys)
}

// mayHaveClosed is the same for closed days, which a keeper or a former one has.
func (c *Census) mayHaveClosed(r *quorum.Record, leaving ...quorum.NodeID) bool {
	return slices.ContainsFunc(c.Shelves.Overlapping(r.Keys), func(s *quorum.Shelf) bool {
		return s.Unsure || slices.ContainsFunc(leaving, s.Involves) || c.leavers.Any.Overlaps(r.Keys)
	})
}

// silentLeavers explains why shards that do not name the leaving nodes stand in their way, if any of those is down.
func (c *Census) silentLeavers(leaving []quorum.NodeID) []string {
	down := slices.DeleteFunc(slices.Clone(leaving), func(id quorum.NodeID) bool { return !c.Down[id] })
	if len(down) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("a node that is down may have rows of any shard: %s", phrase.Inline(down, phrase.MaxInline))}
}
