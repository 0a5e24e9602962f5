package usage

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// weight is one tenant's bytes in one part.
type weight struct {
	tenant string
	bytes  int64
}

// weighed is the weights of a part on some keys.
type weighed struct {
	keys    extent.Ranges
	weights []weight
}

// seats is the keys on which a node is one of the three that rows belong with. Only those copies count.
// The asker gives them out from its one view, so a giver and its receiver count once, whatever each has heard.
type seats struct {
	FirstOpen    extent.Day
	Open, Closed extent.Ranges
}

// on returns the keys for a day. A node of release 0.8.0 asks with no seats, for all.
func (s *seats) on(day extent.Day) extent.Ranges {
	switch {
	case s == nil:
		return extent.Ranges{extent.All}
	case day < s.FirstOpen:
		return s.Closed
	}
	return s.Open
}

// stored has each of some nodes add up its parts on keys.
func (c *Counter) stored(ctx context.Context, keys extent.Ranges, nodes []quorum.NodeID) ([]*Totals, []error) {
	past, open := c.peers.View.PastDays(), map[quorum.NodeID][]extent.Range{}
	for _, rec := range c.peers.View.Table() {
		for _, m := range rec.Members {
			open[m.Node] = append(open[m.Node], rec.Keys)
		}
	}
	totals, errs := make([]*Totals, len(nodes)), make([]error, len(nodes))
	c.peers.Each(len(nodes), len(nodes), func(i int) {
		req := &request{Keys: keys, Seats: &seats{past.Open, extent.RangesOf(open[nodes[i]]...), past.Shelves.KeptBy(nodes[i])}}
		totals[i], errs[i] = ask.One(ctx, c.peers, storedMethod, nodes[i], req, countTimeout)
	})
	return totals, errs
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
			known, counted := c.weights[p.ID], p.Extent.Keys().Intersect(req.Seats.on(day.Day))
			if known == nil || !slices.Equal(known.keys, counted) {
				weights, err := c.weigh(ctx, p, counted)
				if err != nil {
					c.store.Fail(ctx, p, err)
					return nil, fmt.Errorf("read part %v: %w", p.ID, err)
				}
				known = &weighed{counted, weights}
				c.weights[p.ID] = known
			}
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			for _, w := range known.weights {
				totals.add(w.tenant, Usage{StoredBytes: w.bytes})
			}
		}
	}
	maps.DeleteFunc(c.weights, func(id lineage.PartID, _ *weighed) bool { return !listed[id] })
	for _, keys := range req.Keys { // a tenant whose rows are all in the log exists too
		for _, name := range c.store.UnflushedTenants(keys) {
			totals.add(name, Usage{})
		}
	}
	return &totals, nil
}

// weigh shares out a part's bytes on the counted keys. It names the tenants of its other live rows too, with no bytes.
// It opens only the blocks that several tenants may have, or that count in part.
func (c *Counter) weigh(ctx context.Context, p *store.Part, counted extent.Ranges) ([]weight, error) {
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
		case !shared[b.Offset] && counted.Covers(b.Keys):
			bytes[owners[b.Offset]] += b.Size
		case !shared[b.Offset] && !counted.Overlaps(b.Keys):
			bytes[owners[b.Offset]] += 0
		default:
			toOpen = append(toOpen, b)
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
			if s := &series[i]; counted.Contains(s.Key) {
				bytes[s.Tenant] += contents.Size(i)
			} else if live.Contains(s.Key) {
				bytes[s.Tenant] += 0
			}
		}
	}
	var weights []weight
	for _, name := range slices.Sorted(maps.Keys(bytes)) {
		weights = append(weights, weight{strings.Clone(name), bytes[name]})
	}
	return weights, nil
}
