package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

const scrapeMillis, dayScrapes = 15_000, 5760

// service is the rows behind the dashboards. Any of them can be worked out by itself, so that answers can be checked.
type service struct {
	series []serviceSeries
	// start is the time of scrape 0.
	start int64
	rough bool
}

type serviceSeries struct {
	labels labels.Labels
	// It has the scrapes from first up to, but not including, end.
	first, end int64
	seed       uint64
	// rise is a counter's mean increase in a scrape.
	rise uint64
	info bool
}

// newService gives each pod 22 series, and replaces it every week. Rough pods last a month, and have uneven times, fractional values and stale markers.
func newService(seed uint64, pods int, start, scrapes int64, rough bool) *service {
	s, life := &service{start: start, rough: rough}, int64(7*dayScrapes)
	if rough {
		life = 30 * dayScrapes
	}
	for pod := range pods {
		for born := -life * int64(pod) / int64(pods); born < scrapes; born += life {
			add := func(name string, rise uint64, more ...string) {
				more = append(more, "__name__", name, "job", fmt.Sprint("job-", pod/10), "pod", fmt.Sprintf("pod-%d-%x", pod, born+life))
				s.series = append(s.series, serviceSeries{labels.FromStrings(more...), max(born, 0), born + life, mixBits(seed<<32 + uint64(len(s.series))), rise, name == "pod_info"})
			}
			for i := range 10 {
				add("requests_total", uint64(1+(pod+3)*(i/2+1)*(20-19*(i%2))), "handler", fmt.Sprint("/h", i/2), "code", []string{"200", "500"}[i%2])
				add("latency_bucket", uint64(50*(i+1)), "le", strconv.FormatFloat(float64(i+1)/float64(9-i), 'g', 3, 64))
			}
			add("memory_bytes", 0)
			add("pod_info", 0, "version", fmt.Sprint("v", (born+life)/life))
		}
	}
	return s
}

// mixBits is the finalizer of SplitMix64.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// rows returns a series' rows in some scrapes.
func (s *service) rows(of *serviceSeries, first, end int64) []promql.FPoint {
	first, end = max(first, of.first), min(end, of.end)
	points := make([]promql.FPoint, 0, max(end-first, 0))
	for i := first; i < end; i++ {
		noise, age := mixBits(of.seed+uint64(i)), uint64(i-of.first)
		p := promql.FPoint{T: s.start + i*scrapeMillis, F: 1}
		switch {
		case of.rise > 0:
			p.F = float64(age*of.rise + noise%of.rise)
		case !of.info:
			p.F = float64(4096 * (50_000 + of.seed%50_000 + age/16 + noise%1024))
		}
		if s.rough {
			if p.T += int64(noise >> 58); !of.info {
				p.F /= 1000
			}
			if i == of.end-1 {
				p.F = math.Float64frombits(value.StaleNaN)
			}
		}
		points = append(points, p)
	}
	return points
}

// request returns a remote write of some scrapes of some series, or nil if they have none.
func (s *service) request(series []serviceSeries, first, end int64) []byte {
	var req prompb.WriteRequest
	for i := range series {
		points := s.rows(&series[i], first, end)
		if len(points) == 0 {
			continue
		}
		sent := prompb.TimeSeries{Labels: prompb.FromLabels(series[i].labels, nil), Samples: make([]prompb.Sample, len(points))}
		for j, p := range points {
			sent.Samples[j] = prompb.Sample{Timestamp: p.T, Value: p.F}
		}
		req.Timeseries = append(req.Timeseries, sent)
	}
	if len(req.Timeseries) == 0 {
		return nil
	}
	raw, _ := req.Marshal() // cannot fail
	return snappy.Encode(nil, raw)
}

// check compares one step of an answer with what Prometheus's engine makes of the rows.
func (s *service) check(ctx context.Context, expr string, at int64, answer []loadgen.Series) error {
	engine := promql.NewEngine(promql.EngineOpts{MaxSamples: math.MaxInt32, Timeout: time.Hour, EnableAtModifier: true, Parser: parser.NewParser(parser.Options{})})
	q, err := engine.NewInstantQuery(ctx, s, nil, expr, time.UnixMilli(at))
	if err != nil {
		return err
	}
	defer q.Close()
	want, err := q.Exec(ctx).Vector()
	if err != nil {
		return err
	}
	got := map[string]float64{}
	for _, series := range answer {
		if i := slices.Index(series.Times, at); i >= 0 {
			got[labels.FromMap(series.Labels).String()] = series.Values[i]
		}
	}
	for _, w := range want {
		if v, ok := got[w.Metric.String()]; !ok || !(math.Abs(v-w.F) <= 1e-12*math.Abs(w.F)) {
			return fmt.Errorf("%s at %d: %s is %v, not %v", expr, at, w.Metric, v, w.F)
		}
	}
	if len(got) != len(want) {
		return fmt.Errorf("%s at %d has %d series, not %d", expr, at, len(got), len(want))
	}
	return nil
}

// Querier implements storage.Queryable.
func (s *service) Querier(_, _ int64) (storage.Querier, error) {
	return serviceQuerier{storage.NoopQuerier(), s}, nil
}

type serviceQuerier struct {
	storage.Querier
	*service
}

func (q serviceQuerier) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return &serviceSet{service: q.service, hints: hints, matchers: matchers, at: -1}
}

type serviceSet struct {
	*service
	hints    *storage.SelectHints
	matchers []*labels.Matcher
	at       int
}

func (s *serviceSet) Next() bool {
	differs := func(m *labels.Matcher) bool { return !m.Matches(s.series[s.at].labels.Get(m.Name)) }
	for s.at++; s.at < len(s.series) && slices.ContainsFunc(s.matchers, differs); {
		s.at++
	}
	return s.at < len(s.series)
}

// At makes a series' rows only when they are read, so that one is held at a time.
func (s *serviceSet) At() storage.Series {
	of := &s.series[s.at]
	return &storage.SeriesEntry{Lset: of.labels, SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
		points := s.rows(of, (s.hints.Start-s.start)/scrapeMillis, (s.hints.End-s.start)/scrapeMillis+1)
		return promql.NewStorageSeries(promql.Series{Floats: points}).Iterator(nil)
	}}
}

func (*serviceSet) Err() error                        { return nil }
func (*serviceSet) Warnings() annotations.Annotations { return nil }
