package engine

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// TestPushdownOfTwinsAgreesWithTheEngine has twins together in one metric, and in two shards in the other.
// Often the first day is with a keeper, or a page is too short for all of them.
func TestPushdownOfTwinsAgreesWithTheEngine(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		cluster := querytest.New(t, sched.Real, querytest.Options{BlockBytes: 256, PageRows: pick[int64](t, "page", 0, 0, 10)})
		defer cluster.Close()
		querytest.SplitMetric(cluster, pick(t, "split", "a_total", "b"))
		members, keeper, shelved := cluster.Nodes[:quorum.Replicas], cluster.Nodes[3], rapid.Bool().Draw(t, "shelved")
		for range rapid.IntRange(1, 10).Draw(t, "targets") {
			target := drawSeries(t).Series[0]
			for range rapid.IntRange(1, 3).Draw(t, "agents") {
				writes := cluster.Write(querytest.FromAgent(drawSeries(t), target.Series(), pick(t, "agent", "a", "b", "c", "")), members...)
				if shelved {
					keeper.Commit(slices.DeleteFunc(writes, func(w rows.Write) bool { return w.Day > 0 }))
				}
			}
		}
		if shelved {
			cluster.Shelve(cluster.Nodes, 1, querytest.Shelf(extent.All, keeper))
			for _, n := range members {
				n.Drop(extent.All, 1)
			}
		}

		api := New(Config{Reader: pick(t, "through", cluster.Nodes...).Reader})
		for range 20 {
			text, start := drawQuery(t), time.Unix(int64(midnight+rapid.IntRange(-900, 900).Draw(t, "start")), 0)
			step := pick(t, "step", 15*time.Second, 0, time.Minute, 7001*time.Millisecond, 10*time.Minute)
			run := func(exec func(*Call, promql.Query) *promql.Result) *promql.Result {
				c := api.NewCall(t.Context(), "t")
				defer c.Finish()
				engine := api.upstream(DefaultMaxSamples)
				q, err := engine.NewInstantQuery(t.Context(), c, nil, text, start)
				if step > 0 {
					q, err = engine.NewRangeQuery(t.Context(), c, nil, text, start, start.Add(30*step), step)
				}
				require.NoError(t, err)
				return exec(c, q)
			}
			requireSameResult(t, text, run(onRows), run(inPieces(t, 200)))
		}
	})
}

func TestOnlyOnePairIsHeldDecodedAtATime(t *testing.T) {
	const budget = 32 << 20
	f := querytest.New(t, sched.Real, querytest.Options{})
	defer f.Close()
	api := New(Config{Reader: f.Nodes[3].Reader, MemoryBytes: budget})
	for late, agent := range []string{"a", "b"} {
		batch, series := &rows.Batch{}, rows.NewSeries("t", rows.EncodeLabels(labels.FromStrings("__name__", "h")))
		for n := range int64(1000) {
			h := &histogram.Histogram{Count: uint64(200 * n), PositiveSpans: []histogram.Span{{Length: 200}}, PositiveBuckets: make([]int64, 200)}
			if h.PositiveBuckets[0] = n; int(n)%100 != 5+50*late {
				batch.Add(series, n*60_000, 0, rows.EncodeExtra(rows.Extra{Histogram: h}))
			}
		}
		f.Write(querytest.FromAgent(batch, series, agent))
	}
	c := api.NewCall(t.Context(), "t")
	defer c.Finish()
	text, before := strings.Repeat("histogram_count(increase(h[1d]))+", 40)+"0", querytest.LiveHeap()
	q, err := api.upstream(DefaultMaxSamples).NewInstantQuery(t.Context(), c, nil, text, time.Unix(60_000, 0))
	require.NoError(t, err)
	defer q.Close()
	require.NoError(t, c.exec(t.Context(), q).Err)
	// Whatever each selector has kept is still held, until the answer is sent.
	grown := querytest.LiveHeap() - before
	require.Less(t, grown, int64(2*budget))
	runtime.KeepAlive(c)
}
