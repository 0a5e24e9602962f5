package usage

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// weight is one tenant's bytes in one part.
type weight struct {
	tenant string
	bytes  int64
}

// serveStored adds up this node's parts. Parts never change, so each is read once, and a call that times out leaves less to the next.
func (c *Counter) serveStored(ctx context.Context, req *request) (*Totals, error) {
	if err := c.weighing.Acquire(ctx); err != nil {
		return nil, err
	}
	defer c.weighing.Release()
	snapshot := c.store.SnapshotParts(extent.All, extent.MinDay, extent.MaxDay)
	defer snapshot.Close()
	totals, listed := Totals{}, map[lineage.PartID]bool{}
	for _, day := range snapshot.Days {
		for _, p := range day.Parts {
			if listed[p.ID] = true; !req.Keys.Overlaps(p.Keys) {
				continue
			}
			c.giveWay()
			weights, known := c.weights[p.ID]
			if !known {
				var err error
				if weights, err = c.weigh(ctx, p); err != nil {
					c.store.Fail(ctx, p, err)
					return nil, fmt.Errorf("read part %v: %w", p.ID, err)
				}
				c.weights[p.ID] = weights
			}
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			for _, w := range weights {
				totals.add(w.tenant, Usage{StoredBytes: w.bytes})
			}
		}
	}
	maps.DeleteFunc(c.weights, func(id lineage.PartID, _ []weight) bool { return !listed[id] })
	for _, keys := range req.Keys { // a tenant whose rows are all in the log exists too
		for _, name := range c.store.UnflushedTenants(keys) {
			totals.add(name, Usage{})
		}
	}
	return &totals, nil
}

// weigh shares out a part's live blocks. It opens only those that several tenants may have.
func (c *Counter) weigh(ctx context.Context, p *store.Part) ([]weight, error) {
	reader, err := p.Reader(ctx)
	if err != nil {
		return nil, err
	}
	footer, live := reader.Footer(), p.Extent.Keys()
	// A block is nobody's, or one tenant's, or shared.
	owners, shared := map[int64]string{}, map[int64]bool{}
	for _, name := range footer.Tenants {
		for _, b := range footer.BlocksIn(rows.TenantRange(name)) {
			_, shared[b.Offset] = owners[b.Offset]
			owners[b.Offset] = name
		}
	}
	bytes := map[string]int64{}
	var toOpen []part.Block
	for _, b := range footer.Blocks {
		switch {
		case b.Rows == 0 || !live.Overlaps(b.Keys):
		case shared[b.Offset]:
			toOpen = append(toOpen, b)
		default:
			bytes[owners[b.Offset]] += b.Size
		}
	}
	for contents, err := range reader.ScanSeries(toOpen) {
		c.giveWay()
		var series []rows.Series
		if err == nil {
			series, err = contents.AllSeries()
		}
		if err != nil {
			return nil, err
		}
		for i := range series {
			bytes[series[i].Tenant] += contents.Size(i)
		}
	}
	var weights []weight
	for _, name := range slices.Sorted(maps.Keys(bytes)) {
		weights = append(weights, weight{strings.Clone(name), bytes[name]})
	}
	return weights, nil
}
