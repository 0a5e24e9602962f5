package query_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

const (
	tenant = "acme"
	hour   = int64(time.Hour / time.Millisecond)
	// noon is 2026-01-01T12:00:00Z.
	noon = 1767268800000
)

// story is a cluster on virtual time. Its shard's members are a, b and c.
type story struct {
	*querytest.Cluster
	t             require.TestingT
	rt            *simsched.Process
	a, b, c, d, e *querytest.Node
	// saved is every row that the story has saved.
	saved []string
}

func tell(t require.TestingT, options querytest.Options, body func(*story)) {
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		c := querytest.New(t, p, options)
		body(&story{Cluster: c, t: t, rt: p, a: c.Nodes[0], b: c.Nodes[1], c: c.Nodes[2], d: c.Nodes[3], e: c.Nodes[4]})
		c.Close()
	}))
}

func seriesOf(metric string, pod int) *rows.Series {
	return rows.NewSeries(tenant, rows.EncodeLabels(labels.FromStrings("__name__", metric, "pod", fmt.Sprint(pod))))
}

// scrape returns one row at a time for each of a metric's pods.
func scrape(metric string, pods int, at int64) *rows.Batch {
	batch := &rows.Batch{}
	for pod := range pods {
		batch.Add(seriesOf(metric, pod), at, math.Float64bits(math.Sqrt(float64(at+int64(pod)))), "")
	}
	return batch
}

func spell(s *rows.Series, samples *rows.Samples, i int) string {
	return fmt.Sprintf("%v %d %x %q", s, samples.Times[i], samples.Values[i], samples.Extra(i))
}

func spellResult(result query.Result) (lines []string) {
	for _, s := range result.Series {
		for i := range s.Len() {
			lines = append(lines, spell(s.Series, &s.Samples, i))
		}
	}
	slices.Sort(lines)
	return lines
}

// save commits a batch on the given nodes, or on all members, and expects it in answers from now on.
func (s *story) save(batch *rows.Batch, on ...*querytest.Node) []rows.Write {
	s.expect(batch)
	return s.Write(batch, on...)
}

func (s *story) expect(batch *rows.Batch) {
	for i, series := range batch.Series {
		s.saved = append(s.saved, spell(series.Series(), &batch.Samples, i))
	}
	slices.Sort(s.saved)
	s.saved = slices.Compact(s.saved)
}

func everything() query.Request {
	return query.Request{Tenant: tenant, MinTime: math.MinInt64, MaxTime: math.MaxInt64}
}

func only(metric string, minT, maxT int64) query.Request {
	return query.Request{Tenant: tenant, MinTime: minT, MaxTime: maxT, Matchers: []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, "__name__", metric),
	}}
}

// whole returns the rows of a request, which must be answered in full.
func (s *story) whole(through *querytest.Node, req query.Request) []string {
	result, err := through.Reader.Select(context.Background(), req)
	require.NoError(s.t, err)
	require.True(s.t, result.Gaps.IsEmpty(), "%v", result.Gaps)
	return spellResult(result)
}

// exact checks that a node returns each saved row once, and returns how long it took.
func (s *story) exact(through *querytest.Node) time.Duration {
	began := s.rt.Uptime()
	require.Equal(s.t, s.saved, s.whole(through, everything()))
	return s.rt.Uptime() - began
}

// refused checks that a request is refused, and that its partial form reports the same gaps.
func (s *story) refused(through *querytest.Node, req query.Request) query.Result {
	_, err := through.Reader.Select(context.Background(), req)
	var refusal *query.GapError
	require.ErrorAs(s.t, err, &refusal)

	req.Partial = true
	result, err := through.Reader.Select(context.Background(), req)
	require.NoError(s.t, err)
	require.Contains(s.t, result.Gaps.List, refusal.List[0])
	return result
}

// damage flips a byte in the block that has a key, in each of a node's parts.
func (s *story) damage(n *querytest.Node, key extent.Key) {
	snapshot := n.Store.Snapshot(extent.All, extent.MinDay, extent.MaxDay)
	defer snapshot.Close()
	for _, day := range snapshot.Days {
		for _, p := range day.Parts {
			reader, err := p.Reader(context.Background())
			if err != nil {
				continue
			}
			for _, b := range reader.Footer().BlocksIn(extent.Range{First: key, Last: key}) {
				require.True(s.t, n.Disk.Flip("bucket", part.Name(p.Day, reader.Footer().ID), b.Offset+int64(s.rt.Uint64()%uint64(b.Size))))
			}
		}
	}
}

// count returns one of a node's stemma_query counters.
func (s *story) count(n *querytest.Node, name string) int { return s.metric(n, name+"_total") }

// metric returns one of a node's stemma_query counters or gauges.
func (s *story) metric(n *querytest.Node, name string) int {
	families, err := n.Metrics.Gather()
	require.NoError(s.t, err)
	for _, family := range families {
		if m := family.GetMetric()[0]; family.GetName() == "stemma_query_"+name {
			return int(m.GetCounter().GetValue() + m.GetGauge().GetValue())
		}
	}
	require.FailNow(s.t, "no such metric", name)
	return 0
}

func play(t *testing.T, body func(*story)) { tell(t, querytest.Options{BlockBytes: 256}, body) }
