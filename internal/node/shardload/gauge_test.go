package shardload_test

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/shardload"
)

// One tenant's part is shared by three shards. The middle one has half of its
// series and next to none of its range.
func TestASharedPartIsWeighedByItsBlocks(t *testing.T) {
	settings := sim.PlainSettings()
	settings.SeriesPerTenant = 400
	_, err := sim.Play(1, settings, sim.Options{}, func(c *sim.Cluster) {
		h, _, _ := c.Members()
		require.NoError(t, c.Write(h, c.Scrape()))
		require.NoError(t, h.Flush())
		series := slices.SortedFunc(slices.Values(c.Series), rows.Compare)
		middle := extent.Range{First: series[100].Key, Last: series[300].Key.Prev()}
		shards := []extent.Range{{Last: middle.First.Prev()}, middle, {First: middle.Last.Next(), Last: extent.All.Last}}

		require.NoError(t, h.Do(func(ctx context.Context, n *node.Node) error {
			ctx, stop := context.WithCancel(ctx)
			defer stop()
			g, total := shardload.New(h.Process, n.Store), n.Store.Stats().Bytes
			h.Process.Go(func() { g.Run(ctx) })
			layout := shardload.Layout{Shards: shards, Heavy: placement.Heavy{Bytes: total / 3, RowsPerSecond: 1}}
			read := func() []*placement.Load {
				return g.Read(layout, func(int) bool { return true })
			}
			require.Nil(t, read()[1], "it has not been weighed")
			h.Process.Wait(ctx, nil, time.Second)
			loads := read()
			require.InEpsilon(t, loads[0].Bytes+loads[2].Bytes, loads[1].Bytes, 0.1)
			require.Empty(t, loads[0].Quantiles)
			lowerHalf := extent.Range{First: middle.First, Last: series[200].Key}
			require.InEpsilon(t, loads[1].Bytes/2, loads[1].Share(lowerHalf).Bytes, 0.1)
			return nil
		}))
	})
	require.NoError(t, err)
}

// The tenant's rows of many days lie on two shelves, in parts of one block each.
func TestShelvesAreWeighedAndCutInsideBlocks(t *testing.T) {
	settings := sim.PlainSettings()
	settings.SeriesPerTenant, settings.Tuning.BlockBytes = 400, 0
	_, err := sim.Play(1, settings, sim.Options{}, func(c *sim.Cluster) {
		h, _, _ := c.Members()
		for day := range 10 {
			require.NoError(t, c.Write(h, c.NewRows(c.World.Now().AddDate(0, 0, -day), c.Series...)))
		}
		require.NoError(t, h.Flush())
		series := slices.SortedFunc(slices.Values(c.Series), rows.Compare)
		pastDays := quorum.PastDays{Open: extent.DayOf(c.World.Now().UnixMilli()), Shelves: quorum.Shelves{
			{Keys: extent.Range{Last: series[100].Key.Prev()}},
			{Keys: extent.Range{First: series[100].Key, Last: extent.All.Last}},
		}}

		require.NoError(t, h.Do(func(ctx context.Context, n *node.Node) error {
			ctx, stop := context.WithCancel(ctx)
			defer stop()
			g, total := shardload.New(h.Process, n.Store), n.Store.Stats().Bytes
			h.Process.Go(func() { g.Run(ctx) })
			g.Read(shardload.Layout{PastDays: pastDays, Heavy: placement.Heavy{ShelfBytes: total / 3}}, nil)
			h.Process.Wait(ctx, nil, time.Second)

			whole := func(extent.Range) (bool, bool) { return false, false }
			report := g.Shelves(whole)
			small, large := report.Holdings[0], report.Holdings[1]
			require.InEpsilon(t, total*9/40, small.Closed, 0.1)
			require.InEpsilon(t, total*3/40, large.Open, 0.1)
			require.Empty(t, small.Cuts)
			require.Len(t, large.Cuts, 2)
			require.InDelta(t, 200, slices.IndexFunc(series, func(s *rows.Series) bool { return !s.Key.Less(large.Cuts[0]) }), 15)

			require.Same(t, report, g.Shelves(whole), "there is no news")
			require.Greater(t, g.Shelves(func(extent.Range) (bool, bool) { return true, false }).Serial, report.Serial)
			return nil
		}))
	})
	require.NoError(t, err)
}

// The spots of a part are its share of the node's bytes, which must not be taken from before the part was made.
func TestAFlushJustBeforeAWeighingCostsNoExtraMemory(t *testing.T) {
	settings := sim.PlainSettings()
	settings.SeriesPerTenant = 40
	_, err := sim.Play(1, settings, sim.Options{}, func(c *sim.Cluster) {
		h, _, _ := c.Members()
		middle := slices.SortedFunc(slices.Values(c.Series), rows.Compare)[20].Key
		layout := shardload.Layout{Shards: []extent.Range{{Last: middle.Prev()}, {First: middle, Last: extent.All.Last}}}
		var g *shardload.Gauge
		require.NoError(t, h.Do(func(_ context.Context, n *node.Node) error {
			g = shardload.New(h.Process, n.Store)
			g.Read(layout, func(int) bool { return true })
			return nil
		}))
		require.NoError(t, c.Write(h, c.Scrape()))
		require.NoError(t, h.Flush())

		require.NoError(t, h.Do(func(ctx context.Context, _ *node.Node) error {
			ctx, stop := context.WithCancel(ctx)
			defer stop()
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			h.Process.Go(func() { g.Run(ctx) })
			h.Process.Wait(ctx, nil, time.Second)
			runtime.ReadMemStats(&after)
			require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16<<20))
			require.Positive(t, g.Read(layout, func(int) bool { return true })[0].Bytes)
			return nil
		}))
	})
	require.NoError(t, err)
}
