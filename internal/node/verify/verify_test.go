package verify_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/verify"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// play runs a story on a simulated cluster whose nodes scan a few series at a time.
func play(t *testing.T, seed uint64, settings sim.Settings, story func(*sim.Cluster)) {
	_, err := sim.Play(seed, settings, sim.Options{}, func(c *sim.Cluster) {
		for _, h := range c.Hosts {
			h.Node.Admin.Verifier.SetScanRows(300)
		}
		story(c)
	})
	require.NoError(t, err, "seed %d", seed)
}

func check(t *testing.T, via *sim.Host) (v adminapi.Verification) {
	require.NoError(t, via.Do(func(ctx context.Context, n *node.Node) error {
		v = n.Admin.Verify(ctx, nil)
		return nil
	}))
	return v
}

func TestVerifyCountsEachRowOnceWhateverTheShapes(t *testing.T) {
	play(t, 1, sim.PlainSettings(), func(c *sim.Cluster) {
		a, b, _ := c.Members()
		for range 5 {
			scrape := c.Scrape()
			require.NoError(t, c.Write(a, scrape))
			require.NoError(t, a.Flush())
			require.NoError(t, c.Write(b, scrape)) // a client's retry
			c.Sleep(time.Second)
		}
		require.NoError(t, b.Flush())
		var v adminapi.Verification
		var fractions []float64
		require.NoError(t, a.Do(func(ctx context.Context, n *node.Node) error {
			v = n.Admin.Verify(ctx, func(v adminapi.Verification) { fractions = append(fractions, v.Fraction) })
			return nil
		}))
		require.Empty(t, v.Problems)
		require.EqualValues(t, 5*len(c.Series), v.Rows)
		require.IsNonDecreasing(t, fractions)
		require.Greater(t, len(slices.Compact(fractions)), 4, "progress moves within a shard")
	})
}

func TestVerifyRaisesNoAlarmThroughIngestMergesSplitsAndMoves(t *testing.T) {
	settings := sim.PlainSettings()
	settings.Nodes, settings.Tenants, settings.SeriesPerTenant, settings.Readers = 5, 2, 15, 0
	settings.Rest, settings.LateChance, settings.MaxLate, settings.Network.Delay = 50*time.Millisecond, 0.2, 30*time.Hour, 20*time.Millisecond
	settings.Tuning.FlushInterval, settings.Tuning.CompactInterval, settings.Tuning.MaxPartBytes = time.Second, time.Second, 3000
	settings.Policy.Settle, settings.Policy.SplitRowsPerSecond = time.Second, 10
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, seed, settings, func(c *sim.Cluster) {
				defer c.StartClients()()
				for round := range 4 {
					c.Sleep(time.Second)
					require.NoError(t, c.Drain(c.Hosts[4].ID, round%2 == 1))
					require.Empty(t, check(t, c.Hosts[round]).Problems)
				}
			})
		})
	}
}

// TestVerifyFindsAnIndexThatLies commits one write id with different rows on
// different replicas. Their indexes agree, so nothing else can notice.
func TestVerifyFindsAnIndexThatLies(t *testing.T) {
	play(t, 1, sim.PlainSettings(), func(c *sim.Cluster) {
		a, b, liar := c.Members()
		now := c.World.Now().UnixMilli()
		series := rows.NewSeries("stranger", c.Series[0].Labels)
		commit := func(h *sim.Host, values ...float64) {
			batch := &rows.Batch{}
			for i, value := range values {
				batch.Add(series, now+int64(i), math.Float64bits(value), "")
			}
			write := rows.Write{ID: extent.WriteID{Stream: 1, Seq: 1}, Keys: c.Table().At(series.Key).Keys, Day: extent.DayOf(now), Batch: batch.Pack()}
			require.NoError(t, h.Do(func(ctx context.Context, n *node.Node) error {
				done := n.Store.Append([]rows.Write{write})
				h.Process.Wait(ctx, done.Done(), sched.Forever)
				return done.Err()
			}))
		}
		// Connected, a replica could fetch the write from another before it has committed its own.
		for _, h := range c.Hosts {
			h.Isolate()
		}
		commit(liar, 1)
		commit(a, 1, 2, 3)
		commit(b, 1, 2, 3)
		c.Net.Heal()
		c.Await("status says converged", func() (converged bool) { // unaudited, since no client sent these rows
			require.NoError(t, a.Do(func(ctx context.Context, n *node.Node) error {
				converged = n.Admin.Status(ctx).Converged
				return nil
			}))
			return converged
		})

		for range 2 { // in memory, and then in parts
			v := check(t, b)
			require.False(t, v.OK)
			require.Len(t, v.Problems, 1)
			problem := v.Problems[0]
			require.Equal(t, []any{verify.Mismatch, liar.ID, int64(2)}, []any{problem.Kind, problem.Node, problem.Rows})
			require.Contains(t, problem.Detail, `tenant "stranger"`)
			require.Contains(t, problem.Detail, series.Key.String())
			require.NotContains(t, problem.Detail, rows.MetricName, "an admin token may not see labels")
			require.Contains(t, problem.Detail, time.UnixMilli(now+1).UTC().Format(time.RFC3339Nano))
			for _, h := range c.Hosts {
				require.NoError(t, h.Flush())
			}
		}
	})
}

func TestVerifyTellsAReplicaThatIsBehindFromOneThatLies(t *testing.T) {
	play(t, 1, sim.PlainSettings(), func(c *sim.Cluster) {
		a, _, full := c.Members()
		full.Disk.SetFaults(simdisk.Faults{WriteError: 1})
		require.NoError(t, c.Write(a, c.Scrape()))
		v := check(t, a)
		require.Len(t, v.Problems, 1)
		require.Equal(t, []any{verify.Behind, full.ID}, []any{v.Problems[0].Kind, v.Problems[0].Node})

		full.Disk.SetFaults(simdisk.Faults{})
		c.Settle()
		require.True(t, check(t, a).OK)
	})
}

// The rows of an hour are more than a reply may have, and more than are joined at a time.
func TestVerifyComparesALongSeriesInStretches(t *testing.T) {
	const writes, each, extraBytes = 6, 50, 50 << 10
	play(t, 1, sim.PlainSettings(), func(c *sim.Cluster) {
		a, _, liar := c.Members()
		now, series := c.World.Now().UnixMilli(), rows.NewSeries("stranger", c.Series[0].Labels)
		for _, h := range c.Hosts {
			h.Isolate()
		}
		for _, h := range c.Hosts {
			for seq := range uint32(writes) {
				batch := &rows.Batch{}
				for i := range int64(each) {
					if at := i*writes + int64(seq); h != liar || at != 200 {
						batch.Add(series, now-at, 1, fmt.Sprint(at, strings.Repeat("x", extraBytes)))
					}
				}
				write := rows.Write{ID: extent.WriteID{Stream: 1, Seq: seq + 1}, Keys: c.Table().At(series.Key).Keys, Day: extent.DayOf(now), Batch: batch.Pack()}
				require.NoError(t, h.Do(func(ctx context.Context, n *node.Node) error {
					done := n.Store.Append([]rows.Write{write})
					h.Process.Wait(ctx, done.Done(), sched.Forever)
					return done.Err()
				}))
				require.NoError(t, h.Flush())
			}
		}
		c.Net.Heal()
		c.Await("status says converged", func() (converged bool) {
			require.NoError(t, a.Do(func(ctx context.Context, n *node.Node) error {
				converged = n.Admin.Status(ctx).Converged
				return nil
			}))
			return converged
		})
		v := check(t, a)
		require.EqualValues(t, writes*each, v.Rows)
		require.Len(t, v.Problems, 1)
		require.Equal(t, []any{verify.Mismatch, liar.ID, int64(1)}, []any{v.Problems[0].Kind, v.Problems[0].Node, v.Problems[0].Rows})
	})
}

func TestVerifyKeepsFewOfADaysPartsOpen(t *testing.T) {
	const parts = 24
	settings := sim.PlainSettings()
	settings.Tuning.OpenParts, settings.Tuning.CompactInterval = 2, time.Hour
	var before, most int64
	play(t, 1, settings, func(c *sim.Cluster) {
		a, _, _ := c.Members()
		for range parts {
			require.NoError(t, c.Write(a, c.Scrape()))
			require.NoError(t, a.Flush())
			c.Sleep(time.Second)
		}
		before = a.Disk.OpenFiles()
		a.Disk.SetHook(func(simdisk.Op) error {
			most = max(most, a.Disk.OpenFiles())
			return nil
		})
		require.Empty(t, check(t, a).Problems)
		a.Disk.SetHook(nil)
	})
	require.Less(t, most-before, int64(parts/2), "files open at once")
}
