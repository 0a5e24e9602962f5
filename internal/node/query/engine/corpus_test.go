package engine

import (
	"context"
	"math"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// TestUpstreamCorpus runs Prometheus's own PromQL tests on real stores.
func TestUpstreamCorpus(t *testing.T) {
	for name, stage := range map[string]corpusStage{
		"in the log, from another node": {through: 3, settle: func(*testing.T, *querytest.Node) {}},
		"flushed":                       {settle: func(_ *testing.T, n *querytest.Node) { n.Flush() }},
		"compacted": {settle: func(t *testing.T, n *querytest.Node) {
			n.Flush()
			require.NoError(t, compact.New(compact.Config{Store: n.Store, Runtime: sched.Real, MaxPartBytes: 2048}).All(t.Context()))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			engine := promqltest.NewTestEngine(t, false, 0, promqltest.DefaultMaxSamplesPerQuery)
			promqltest.RunBuiltinTestsWithStorage(t, engine, func(tb testing.TB) storage.Storage {
				return &corpusStorage{corpusStage: stage, t: tb.(*testing.T), cluster: querytest.New(tb, sched.Real, querytest.Options{BlockBytes: 512})}
			})
		})
	}
}

// TestUpstreamCorpusOnTwins loads every series twice, as a pair would send it.
func TestUpstreamCorpusOnTwins(t *testing.T) {
	engine := twinsEngine{promqltest.NewTestEngine(t, false, 0, promqltest.DefaultMaxSamplesPerQuery)}
	promqltest.RunBuiltinTestsWithStorage(offered{t}, engine, func(tb testing.TB) storage.Storage {
		stage := corpusStage{twins: []string{"b"}, settle: func(*testing.T, *querytest.Node) {}}
		return &corpusStorage{corpusStage: stage, t: tb.(*testing.T), cluster: querytest.New(tb, sched.Real, querytest.Options{})}
	})
}

// offered leaves out the files of two experimental features that Stemma does not turn on.
type offered struct{ *testing.T }

func (t offered) Run(file string, test func(*testing.T)) bool {
	return slices.Contains([]string{"info.test", "start_timestamps.test"}, path.Base(file)) || t.T.Run(file, test)
}

// twinsEngine tells each query's call how its selectors are used, which joining needs.
type twinsEngine struct{ *promql.Engine }

func (e twinsEngine) NewInstantQuery(ctx context.Context, from storage.Queryable, opts promql.QueryOpts, text string, at time.Time) (promql.Query, error) {
	return joining(from, func(c *Call) (promql.Query, error) { return e.Engine.NewInstantQuery(ctx, c, opts, text, at) })
}

func (e twinsEngine) NewRangeQuery(ctx context.Context, from storage.Queryable, opts promql.QueryOpts, text string, start, end time.Time, step time.Duration) (promql.Query, error) {
	return joining(from, func(c *Call) (promql.Query, error) {
		return e.Engine.NewRangeQuery(ctx, c, opts, text, start, end, step)
	})
}

func joining(from storage.Queryable, prepare func(*Call) (promql.Query, error)) (promql.Query, error) {
	c := from.(*corpusStorage).newCall()
	c.shares, c.replicaLabel = New(Config{Reader: c.reader}).cfg.Shares, pairs.DefaultLabel
	q, err := prepare(c)
	if err != nil {
		return nil, err
	}
	c.study(q.Statement().(*parser.EvalStmt))
	return notedQuery{q, c}, nil
}

// notedQuery adds its call's notes to the engine's.
type notedQuery struct {
	promql.Query
	call *Call
}

func (q notedQuery) Exec(ctx context.Context) *promql.Result {
	result := q.Query.Exec(ctx)
	result.Warnings.Merge(q.call.notes)
	return result
}

// corpusStage says where rows are when they are read, and which node is asked.
type corpusStage struct {
	through int
	settle  func(*testing.T, *querytest.Node)
	// twins names further agents that send every row.
	twins []string
}

// corpusStorage implements as much of storage.Storage as the corpus uses.
type corpusStorage struct {
	storage.Storage
	corpusStage
	t       *testing.T
	cluster *querytest.Cluster
	// Alternate rows go in different writes, so that every series has to be merged.
	halves   [2]rows.Batch
	appended int
}

func (s *corpusStorage) newCall() *Call {
	return &Call{origin: context.Background(), reader: s.cluster.Nodes[s.through].Reader, tenant: "t", budget: newUsage(nil, DefaultMemoryBytes, nil).newBudget("t", Limits{})}
}

func (s *corpusStorage) Querier(minT, maxT int64) (storage.Querier, error) {
	return s.newCall().Querier(minT, maxT)
}

func (s *corpusStorage) AppenderV2(context.Context) storage.AppenderV2 { return s }

func (s *corpusStorage) Append(_ storage.SeriesRef, set labels.Labels, start, t int64, v float64,
	h *histogram.Histogram, fh *histogram.FloatHistogram, _ storage.AppendV2Options,
) (storage.SeriesRef, error) {
	extra, bits := rows.Extra{Start: start, Histogram: h, FloatHistogram: fh}, math.Float64bits(v)
	if h != nil || fh != nil {
		bits = extra.Value()
	}
	half := &s.halves[s.appended%2]
	s.appended++
	for _, agent := range append([]string{""}, s.twins...) {
		sent := labels.NewBuilder(set).Set(pairs.DefaultLabel, agent).Labels()
		half.Add(rows.NewSeries("t", rows.EncodeLabels(sent)), t, bits, rows.EncodeExtra(extra))
	}
	return 0, nil
}

func (s *corpusStorage) Commit() error {
	for i := range s.halves {
		s.cluster.Write(&s.halves[i])
		s.settle(s.t, s.cluster.Nodes[s.through])
	}
	return s.Rollback()
}

func (s *corpusStorage) Rollback() error {
	s.halves = [2]rows.Batch{}
	return nil
}

func (s *corpusStorage) Close() error {
	s.cluster.Close()
	return nil
}
