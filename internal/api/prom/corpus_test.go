package prom

import (
	"context"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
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

// corpusStage says where rows are when they are read, and which node is asked.
type corpusStage struct {
	through int
	settle  func(*testing.T, *querytest.Node)
}

// corpusStorage implements as much of storage.Storage as the corpus uses.
type corpusStorage struct {
	storage.Storage
	corpusStage
	t       *testing.T
	cluster *querytest.Cluster
	// Alternate rows go in different writes, so that every series has to be merged.
	halves [2]rows.Batch
}

func (s *corpusStorage) Querier(minT, maxT int64) (storage.Querier, error) {
	c := &call{reader: s.cluster.Nodes[s.through].Reader, tenant: "t", budget: newUsage(DefaultMemoryBytes, nil).newBudget("t", Limits{})}
	return c.Querier(minT, maxT)
}

func (s *corpusStorage) AppenderV2(context.Context) storage.AppenderV2 { return s }

func (s *corpusStorage) Append(_ storage.SeriesRef, set labels.Labels, start, t int64, v float64,
	h *histogram.Histogram, fh *histogram.FloatHistogram, _ storage.AppendV2Options,
) (storage.SeriesRef, error) {
	extra, bits := rows.Extra{Start: start, Histogram: h, FloatHistogram: fh}, math.Float64bits(v)
	if h != nil || fh != nil {
		bits = extra.Value()
	}
	s.halves[(s.halves[0].Len()+s.halves[1].Len())%2].Add(rows.NewSeries("t", rows.EncodeLabels(set)), t, bits, rows.EncodeExtra(extra))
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
