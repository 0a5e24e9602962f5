package query_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// wave returns a series of metric x with a row for each second from noon on.
func wave(tenant string, seconds int, more ...string) *rows.Batch {
	batch, series := new(rows.Batch), rows.NewSeries(tenant, rowstest.Labels("x", more...))
	for i := range seconds {
		batch.Add(series, noon+1000*int64(i), math.Float64bits(math.Sin(float64(i)+float64(series.Key.Lo%100))), "")
	}
	return batch
}

func waves(tenant string) query.Request {
	req := only("x", noon, noon+12*hour)
	req.Tenant = tenant
	return req
}

// Each slow query would take minutes. The other tenant's takes milliseconds, unless it must wait for their pages to time out.
func TestSlowEvaluationsLetOtherTenantsReadBetweenTheirPages(t *testing.T) {
	const scanBytes, patience = 4 << 20, 25 * time.Second
	for name, c := range map[string]struct{ tenants, series, seconds int }{
		"a long series":         {1, 1, 30_000},
		"large scans and pages": {5, 17, 15_000},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := querytest.New(t, sched.Real, querytest.Options{ScanBytes: scanBytes, Workers: 2})
			defer cluster.Close()
			for tenant := range c.tenants + 1 {
				for pod := range c.series {
					cluster.Write(wave(fmt.Sprint(tenant), c.seconds, "pod", fmt.Sprint(pod)))
				}
			}
			var slow sync.WaitGroup
			defer slow.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			reader := cluster.Nodes[3].Reader
			plan := pushdown.Plan{Start: noon + 10*hour, Step: 1, Steps: pushdown.MaxSteps, Window: 11 * hour, Func: "stddev_over_time", Op: pushdown.Max}
			for i := range 4 * c.tenants {
				slow.Go(func() { _, _, _ = reader.Rollup(ctx, waves(fmt.Sprint(1+i/4)), &plan) })
			}
			time.Sleep(300 * time.Millisecond) // for them to take their places
			quick := plan
			quick.Func, quick.Op = "count_over_time", pushdown.Sum
			table, _, err := reader.Rollup(ctx, waves("0"), &quick)
			require.NoError(t, err)
			require.InDelta(t, c.series*c.seconds, table.Groups()[0].Aggregates[0].Value, 0)
		})
	}
}

// Five tenants' matches would take minutes, and give small pages.
func TestSlowReadsOfSmallPagesLeaveRoomForALargeOne(t *testing.T) {
	const patience = 20 * time.Second
	cluster := querytest.New(t, sched.Real, querytest.Options{ScanBytes: 64 << 20, Workers: 2})
	defer cluster.Close()
	cluster.Write(wave("0", 30_000))
	var slow sync.WaitGroup
	defer slow.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reader, plan := cluster.Nodes[0].Reader, &pushdown.Plan{Start: noon, Step: 1, Steps: 1, Window: hour, Op: pushdown.Max}
	for tenant := range 5 {
		req := waves(fmt.Sprint(1 + tenant))
		req.Matchers = append(req.Matchers, labels.MustNewMatcher(labels.MatchRegexp, "url", strings.Repeat("a*b*", 1000)))
		for pod := range 17 {
			cluster.Write(wave(req.Tenant, 1, "pod", fmt.Sprint(pod), "url", strings.Repeat("a", 200_000)))
		}
		for range 8 {
			slow.Go(func() { _, _, _ = reader.Rollup(ctx, req, plan) })
		}
	}
	time.Sleep(300 * time.Millisecond) // for them to take their places
	soon, stop := context.WithTimeout(ctx, patience)
	defer stop()
	_, err := reader.Select(soon, waves("0"))
	require.NoError(t, err, "the large page had no room")
}

func TestStretchesOfStepsChangeNoResultAndNoCount(t *testing.T) {
	type outcome struct {
		groups []*pushdown.Group
		series int64
		reused int
	}
	evaluate := func(pageRows int64, op pushdown.Op, agents []string) (got outcome, polls int) {
		tell(t, querytest.Options{PageRows: pageRows, BlockBytes: 256}, func(s *story) {
			if len(agents) == 1 {
				querytest.SplitMetric(s.Cluster, "x")
			}
			for pod, seconds := range []int{5, 5, 5, 900, 5, 5, 5, 5, 700, 5, 5, 5} {
				for _, agent := range agents {
					batch := wave("t", seconds, "pod", fmt.Sprint(pod))
					if agent != "" {
						querytest.FromAgent(batch, batch.Series[0].Series(), agent)
					}
					s.Write(batch)
				}
			}
			s.a.Flush()
			s.Intercept = func(_ *querytest.Node, method string) error {
				if method == "query.ask" {
					polls++
				}
				return nil
			}
			plan := &pushdown.Plan{Start: noon, Step: 5000, Steps: 1001, Window: 24 * hour, Func: "stddev_over_time", Op: op, ReplicaLabel: pairs.DefaultLabel}
			var series atomic.Int64
			req := waves("t")
			req.Charge = func(cost query.Cost) error {
				series.Add(cost.Series)
				return nil
			}
			table, gaps, err := s.a.Reader.Rollup(context.Background(), req, plan)
			require.NoError(t, err)
			require.True(t, gaps.IsEmpty())
			got.groups, got.series = table.Groups(), series.Load()
			sched.Sleep(context.Background(), s.rt, time.Second)
			_, _, err = s.a.Reader.Rollup(context.Background(), req, plan)
			require.NoError(t, err)
			got.reused = s.count(s.a, "cached_steps")
		})
		return got, polls
	}
	for _, op := range []pushdown.Op{pushdown.None, pushdown.Max} {
		for _, agents := range [][]string{{""}, {"a", "b"}} {
			whole, few := evaluate(0, op, agents)
			cut, many := evaluate(4000, op, agents)
			require.Greater(t, many, few, "nothing was cut")
			require.Equal(t, 1001, cut.reused)
			require.Equal(t, whole, cut)
		}
	}
}

// With a NaN among its values, each window is sorted.
func TestAFewStepsThatSortAreCutToo(t *testing.T) {
	tell(t, querytest.Options{PageRows: 100}, func(s *story) {
		batch := wave("t", 10_000)
		batch.Values[0] = math.Float64bits(math.NaN())
		s.Write(batch)
		plan := &pushdown.Plan{Start: noon + 3*hour, Step: 1, Steps: 15, Window: 3*hour + 1000, Func: "quantile_over_time", Param: 0.5}
		table, _, err := s.a.Reader.Rollup(context.Background(), waves("t"), plan)
		require.NoError(t, err)
		require.Len(t, table.Groups()[0].Aggregates, plan.Steps)
		require.GreaterOrEqual(t, s.count(s.a, "pages"), plan.Steps)
	})
}
