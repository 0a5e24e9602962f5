package engine

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
	"github.com/corvane-telemetry/stemma/internal/sys/sched/schedtest"
)

// TestCachedAnswersAreThoseOfTheRows repeats queries through any node, while their range moves, rows arrive at any time, and retention changes.
func TestCachedAnswersAreThoseOfTheRows(t *testing.T) {
	t.Parallel()
	var spared int64
	rapid.Check(t, func(t *rapid.T) {
		cluster := querytest.New(t, sched.Real, querytest.Options{BlockBytes: 256, PageRows: pick[int64](t, "page", 0, 0, 10)})
		defer cluster.Close()
		querytest.SplitMetric(cluster, "a_total")
		agents := pick(t, "agents", []string{""}, []string{""}, []string{"", "a", "b"})
		write := func() {
			batch := drawSeries(t)
			for i := range batch.Times { // a minute becomes four hours
				batch.Times[i] = (batch.Times[i] - (midnight-900)*1000) * 240
			}
			cluster.Write(querytest.FromAgent(batch, batch.Series[0].Series(), pick(t, "agent", agents...)))
		}
		texts := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) string {
			return fmt.Sprintf(pick(t, "shape", "%s(%s[%s])", "max by (job) (%s(%s[%s] offset 3h))", "count(%s(%s[%s] @ end())) or b",
				"%s(%s[%s]) > 1", "%s(%s[%s] offset -2h) or b offset 5h", "max_over_time(count(%s(%s[%s]))[5h:1h] offset 1h)", "absent(%s(%s[%s]))",
				"count(%s(%s[%s])) + on () group_left count(stddev_over_time(b[7h])) + time()"),
				pick(t, "function", "increase", "count_over_time", "sum_over_time", "avg_over_time", "max_over_time", "deriv"),
				pick(t, "selector", "a_total", `a_total{job="x"}`, "b"), pick(t, "range", "3h", "20m", "2d"))
		}), 3, 3).Draw(t, "queries")
		step, start := pick(t, "step", 2*time.Hour, 0), time.Unix(0, 0)
		if step == 0 {
			start = start.Add(72 * time.Hour)
		}
		for round := range 12 {
			switch pick(t, "event", "write", "move", "move", "policy", "horizon", "flush") {
			case "move":
				start = start.Add(time.Duration(rapid.IntRange(-2, 4).Draw(t, "steps")) * 2 * time.Hour)
			case "policy":
				policy := &tenant.Policy{Name: "t", Version: quorum.Epoch(round + 1), Horizon: rapid.Int64Range(0, 4).Draw(t, "hidden") * 50_000_000}
				for _, n := range cluster.Nodes {
					n.SetPolicies(tenant.Policies{Version: policy.Version, List: []*tenant.Policy{policy}})
				}
			case "horizon":
				cluster.SetHorizon(extent.Day(rapid.IntRange(-1, 2).Draw(t, "horizon")))
			case "flush":
				cluster.Nodes[0].Flush()
			default:
				write()
			}
			if round < 2 {
				write()
			}
			e := New(Config{Reader: pick(t, "through", cluster.Nodes...).Reader})
			for _, text := range texts {
				run := func(noCache bool) (*promql.Result, *Call) {
					c := e.NewCall(t.Context(), "t")
					defer c.Finish()
					c.NoCache = noCache
					q, err := c.prepare(t.Context(), Query{Text: text, Start: start, End: start.Add(50 * step), Step: step})
					require.NoError(t, err)
					return c.execCached(context.Background(), q), c
				}
				got, cached := run(false)
				want, plain := run(true)
				requireSameResult(t, text, want, got)
				require.Equal(t, plain.conflicts.Count > 0, cached.conflicts.Count > 0, text)
				spared += plain.stats.Samples.SamplesRead - cached.stats.Samples.SamplesRead
			}
		}
	})
	require.Positive(t, spared)
}

// twoDays has a row each minute, and a graph that counts them.
type twoDays struct {
	*querytest.Cluster
	t    *testing.T
	text string
}

func newTwoDays(t *testing.T, text string) twoDays {
	d := twoDays{querytest.New(t, schedtest.InBubble(), querytest.Options{}), t, text}
	t.Cleanup(d.Close)
	d.Write(d.rows("a", 1, 2880))
	return d
}

func (twoDays) rows(pod string, first, last int64) *rows.Batch {
	batch, series := new(rows.Batch), rows.NewSeries("t", rows.EncodeLabels(labels.FromStrings("__name__", "x", "pod", pod)))
	for minute := first; minute <= last; minute++ {
		batch.Add(series, minute*60_000, math.Float64bits(1), "")
	}
	return batch
}

func (d twoDays) graph(node int, tenant string) (total, read int64, err error) {
	c := New(Config{Reader: d.Nodes[node].Reader}).NewCall(d.t.Context(), tenant)
	defer c.Finish()
	err = c.Evaluate(Query{Text: d.text, Start: time.Unix(3600, 0), End: time.Unix(48*3600, 0), Step: time.Hour}, func(v parser.Value) error {
		for _, s := range v.(promql.Matrix) {
			for _, p := range s.Floats {
				total += int64(p.F)
			}
		}
		return nil
	})
	return total, c.Stats().Samples.SamplesRead, err
}

func (d twoDays) counts(node int, total, read int64) {
	gotTotal, gotRead, err := d.graph(node, "t")
	require.NoError(d.t, err)
	require.Equal(d.t, []int64{total, read}, []int64{gotTotal, gotRead})
}

// inBubble keeps a busy machine from making the cache's calls time out. It tests a plan, and an expression around it.
func inBubble(t *testing.T, test func(twoDays)) {
	for _, text := range []string{plainCount, plainCount + " + 0"} {
		synctest.Test(t, func(t *testing.T) {
			test(newTwoDays(t, text))
			time.Sleep(time.Minute)
		})
	}
}

const plainCount = "sum(count_over_time(x[1h]))"

func TestOnlyTheStepsOfALateRowAreReadAgain(t *testing.T) {
	inBubble(t, func(d twoDays) {
		d.counts(0, 2880, 2880)
		for node := range d.Nodes {
			d.counts(node, 2880, 0)
		}
		d.Write(d.rows("late", 90, 90))
		d.counts(3, 2881, 61)
		d.counts(1, 2881, 0)
		total, _, err := d.graph(0, "another")
		require.NoError(d.t, err)
		require.Zero(d.t, total)
	})
}

func TestACachedAnswerIsRefusedAsAnyOther(t *testing.T) {
	for cause, happen := range map[string]func(twoDays){
		"fewer than two proven members": func(d twoDays) { d.Nodes[0].Unproven, d.Nodes[1].Unproven = true, true },
		"in doubt": func(d twoDays) {
			rec := querytest.Record(extent.All, d.Nodes[:quorum.Replicas]...)
			rec.Doubts = []quorum.Doubt{{Until: 60_000}}
			d.Publish(d.Nodes, rec)
		},
		"no replica holds": func(d twoDays) {
			for _, n := range d.Nodes {
				n.Drop(extent.All, 1)
			}
		},
	} {
		inBubble(t, func(d twoDays) {
			d.counts(3, 2880, 2880)
			synctest.Wait()
			happen(d)
			_, _, err := d.graph(3, "t")
			require.ErrorContains(d.t, err, cause)
		})
	}
}

// The write is on one member when the result is stored, and was on none when the rows were read.
func TestAResultDoesNotCoverAWriteThatItHasNotRead(t *testing.T) {
	inBubble(t, func(d twoDays) {
		late := d.Writes(d.rows("late", 90, 90))
		var read atomic.Bool
		d.Nodes[2].Unproven = true
		d.Intercept = func(to *querytest.Node, method string) error {
			if method == "query.read" {
				read.Store(true)
			} else if method == "query.ask" && to == d.Nodes[0] && read.Swap(false) {
				to.Commit(late)
			}
			return nil
		}
		d.counts(3, 2880, 2880)
		synctest.Wait()
		d.Intercept = nil
		d.Nodes[1].Commit(late)
		d.counts(3, 2881, 61)
	})
}

func TestIdenticalQueriesAtOnceReadTheRowsOnce(t *testing.T) {
	inBubble(t, func(d twoDays) {
		d.Intercept = func(_ *querytest.Node, method string) error {
			if method == "query.read" {
				time.Sleep(1500 * time.Millisecond)
			}
			return nil
		}
		var all atomic.Int64
		var asking sync.WaitGroup
		for i := range 10 {
			asking.Go(func() {
				total, read, err := d.graph(3+i%2, "t")
				assert.NoError(d.t, err)
				assert.EqualValues(d.t, 2880, total)
				all.Add(read)
			})
		}
		asking.Wait()
		require.EqualValues(d.t, 2880, all.Load())
	})
}

// Each pair would share a cached answer if the key lacked something, or the answer were kept with a step that depends on the range.
func TestAnAnswerIsReusedOnlyByTheSameQuestion(t *testing.T) {
	only := func(pod string) func(*Call, *Query) {
		return func(c *Call, _ *Query) {
			c.ParseFilters = func() (Filters, error) { return Filters{{labels.MustNewMatcher(labels.MatchEqual, "pod", pod)}}, nil }
		}
	}
	same := func(*Call, *Query) {}
	later := func(_ *Call, q *Query) { q.Start = q.Start.Add(time.Hour) }
	earlier := func(_ *Call, q *Query) { q.End = q.End.Add(-time.Hour) }
	cases := map[string][]func(*Call, *Query){
		"count(x) + 0":       {only("a"), only("none"), same},
		"count(x) + 1":       {same, func(_ *Call, q *Query) { q.Lookback = time.Hour }},
		"count(x) + 2":       {same, func(c *Call, _ *Query) { c.replicaLabel = "pod" }},
		"count(x) + start()": {same, later},
		"count(x) + end()":   {same, earlier},
		"count(x) + range()": {same, later},
		"count(x) + topk(time() % 7200, vector(1))": {same, later},
		"rate(x[1h]) + 1": {same, same},
		// Only the last step raises a warning.
		"quantile(time() / 172000, x)": {earlier, same, same, earlier},
	}
	synctest.Test(t, func(t *testing.T) {
		d := newTwoDays(t, "")
		d.Write(d.rows("b", 60, 90))
		e := New(Config{Reader: d.Nodes[3].Reader, Experimental: true})
		for text, changes := range cases {
			for _, change := range changes {
				ask := func(noCache bool) (answer string) {
					c, q := e.NewCall(t.Context(), "t"), Query{Text: text, Start: time.Unix(3600, 0), End: time.Unix(48*3600, 0), Step: time.Hour}
					defer c.Finish()
					c.NoCache = noCache
					change(c, &q)
					require.NoError(t, c.Evaluate(q, func(v parser.Value) error {
						answer = fmt.Sprint(v, c.warnings, c.infos)
						return nil
					}))
					return answer
				}
				require.Equal(t, ask(true), ask(false), text)
			}
		}
		time.Sleep(time.Minute)
	})
}

// No replica evaluates this function, so only the cache of whole answers can spare its rows.
func TestAnAnswerWatchesTheShardsOfAllItsSelectors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := twoDays{querytest.New(t, schedtest.InBubble(), querytest.Options{}), t, "none or count(stddev_over_time(x[1h]))"}
		defer d.Close()
		querytest.SplitMetric(d.Cluster, "x")
		d.Write(d.rows("a", 1, 2880))
		d.counts(3, 48, 2880)
		for late := range int64(8) {
			d.counts(4, 48+late, 0)
			d.Write(d.rows(fmt.Sprint("late", late), 90+60*late, 90+60*late))
			d.counts(3, 49+late, 61)
		}
		time.Sleep(time.Minute)
	})
}

// The rows are all of the middle day, on which neither end of the range lies.
func TestALateRowOrAHoleShowsOnAClosedDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := twoDays{querytest.New(t, schedtest.InBubble(), querytest.Options{}), t, plainCount}
		defer d.Close()
		d.Write(d.rows("a", 1501, 2500))
		d.Shelve(d.Nodes, 3, querytest.Shelf(extent.All, d.Nodes[:quorum.Replicas]...))
		d.counts(3, 1000, 1000)
		d.counts(0, 1000, 0)
		d.Write(d.rows("late", 1530, 1530))
		d.counts(3, 1001, 61)
		d.counts(3, 1001, 0)
		for _, n := range d.Nodes {
			n.Drop(extent.All, 2)
		}
		_, _, err := d.graph(3, "t")
		require.ErrorContains(t, err, "no replica holds")
		time.Sleep(time.Minute)
	})
}
