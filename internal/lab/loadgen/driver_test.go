package loadgen_test

import (
	"context"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// toyStore is a correct store that takes remote write and exports, unless told to misbehave.
type toyStore struct {
	t      *testing.T
	mu     sync.Mutex
	series map[[2]string]*loadgen.Series // by tenant and labels
	writes int
	// lose, if set, picks writes that are answered with its status and not stored.
	lose func(write int) (status int)
	// tamper, if set, changes the lines of an export.
	tamper func([]loadgen.Series) []loadgen.Series
}

func newToy(t *testing.T, cfg loadgen.Config) (*toyStore, *loadgen.Driver) {
	s := &toyStore{t: t, series: map[[2]string]*loadgen.Series{}}
	mux := http.NewServeMux()
	mux.HandleFunc("/api/v1/write", s.write)
	mux.HandleFunc("/api/v1/export", s.export)
	mux.HandleFunc("/api/v1/query", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"status":"success","data":{"result":[]}}`)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	cfg.Start = start
	return s, loadgen.NewDriver(loadgen.New(cfg), loadgen.NewClient(nil, server.URL))
}

func (s *toyStore) write(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	raw, err := snappy.DecodeStrict(nil, body)
	assert.NoError(s.t, err)
	var req prompb.WriteRequest
	assert.NoError(s.t, req.Unmarshal(raw))

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writes++; s.lose != nil && s.lose(s.writes) != 0 {
		w.WriteHeader(s.lose(s.writes))
		return
	}
	for _, ts := range req.Timeseries {
		ls := ts.ToLabels(&labels.ScratchBuilder{}, nil)
		key := [2]string{r.Header.Get("X-Scope-OrgID"), ls.String()}
		if s.series[key] == nil {
			s.series[key] = &loadgen.Series{Labels: ls.Map()}
		}
		for _, sample := range ts.Samples {
			if series := s.series[key]; !slices.Contains(series.Times, sample.Timestamp) {
				series.Times, series.Values = append(series.Times, sample.Timestamp), append(series.Values, sample.Value)
			}
		}
	}
}

func (s *toyStore) export(w http.ResponseWriter, r *http.Request) {
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(r.FormValue("match[]"))
	assert.NoError(s.t, err)
	millis := func(name string) int64 {
		seconds, _ := strconv.ParseFloat(r.FormValue(name), 64)
		return int64(math.Round(seconds * 1000))
	}
	minT, maxT := millis("start"), millis("end")

	s.mu.Lock()
	defer s.mu.Unlock()
	var lines []loadgen.Series
	for key, series := range s.series {
		fails := func(m *labels.Matcher) bool { return !m.Matches(series.Labels[m.Name]) }
		if key[0] != r.Header.Get("X-Scope-OrgID") || slices.ContainsFunc(matchers, fails) {
			continue
		}
		line := loadgen.Series{Labels: series.Labels}
		for i, t := range series.Times {
			if minT <= t && t <= maxT {
				line.Times, line.Values = append(line.Times, t), append(line.Values, series.Values[i])
			}
		}
		lines = append(lines, line)
	}
	if s.tamper != nil {
		lines = s.tamper(lines)
	}
	for _, line := range lines {
		_ = json.NewEncoder(w).Encode(line) // the checker hangs up at the first wrong row
	}
}

func TestDisorderlyLoadThroughFailuresVerifies(t *testing.T) {
	store, d := newToy(t, loadgen.Config{Series: 1000, Tenants: 7, RequestRows: 100, Lifetime: 9})
	store.lose = func(write int) int {
		if write%10 == 0 {
			return http.StatusServiceUnavailable
		}
		return 0
	}
	disorder := loadgen.Disorder{Late: 0.1, Repeated: 0.1, Backfill: 0.1, History: 10}
	require.NoError(t, d.Send(t.Context(), loadgen.Plan{From: 10, To: 30, Span: 3, Disorder: disorder}))

	rows, err := d.Verify(t.Context())
	require.NoError(t, err)
	require.Equal(t, d.Ledger.Rows(), rows)
	require.Greater(t, rows, int64(20*1000), "backfill adds to the plan's own steps")
	writes := d.Writes.Summarize(nil)
	require.Positive(t, writes.Failed)
	require.Greater(t, writes.Rows, rows, "some rows were sent twice")
}

func TestSharesCoverTheWorkload(t *testing.T) {
	store, whole := newToy(t, loadgen.Config{Series: 25_000, RequestRows: 1000})
	var saved int64
	for i := range 3 {
		d := loadgen.NewDriver(whole.Workload, whole.Client)
		require.True(t, d.Share(i, 3))
		require.NoError(t, d.Send(t.Context(), loadgen.Plan{To: 1}))
		_, err := d.Verify(t.Context())
		require.NoError(t, err)
		saved += d.Ledger.Rows()
	}
	require.EqualValues(t, 25_000, saved)
	require.Len(t, store.series, 25_000)
}

func TestVerifyCatchesEachKindOfWrongAnswer(t *testing.T) {
	for want, tamper := range map[string]func([]loadgen.Series) []loadgen.Series{
		"lacks its saved row": func(s []loadgen.Series) []loadgen.Series { return s[1:] },
		"twice":               func(s []loadgen.Series) []loadgen.Series { return append(s, s[0]) },
		"was sent": func(s []loadgen.Series) []loadgen.Series {
			s[0].Values[0] = math.Nextafter(s[0].Values[0], math.Inf(1))
			return s
		},
		"has a row at": func(s []loadgen.Series) []loadgen.Series {
			s[0].Times[0]++
			return s
		},
		"was not asked for": func(s []loadgen.Series) []loadgen.Series {
			s[0].Labels = map[string]string{"__name__": "stranger"}
			return s
		},
	} {
		t.Run(want, func(t *testing.T) {
			store, d := newToy(t, loadgen.Config{Series: 50})
			store.tamper = tamper
			require.NoError(t, d.Send(t.Context(), loadgen.Plan{To: 3}))
			_, err := d.Verify(t.Context())
			require.True(t, loadgen.IsWrong(err))
			require.ErrorContains(t, err, want)
		})
	}
}

func TestVerifyCatchesARowThatWasNeverSent(t *testing.T) {
	_, d := newToy(t, loadgen.Config{Series: 50})
	require.NoError(t, loadgen.NewDriver(d.Workload, d.Client).Send(t.Context(), loadgen.Plan{To: 1}))
	require.NoError(t, d.Send(t.Context(), loadgen.Plan{From: 1, To: 2}))
	_, err := d.Verify(t.Context())
	require.ErrorContains(t, err, "that was never sent")
}

func TestAskCatchesAStoreThatAnswersNothing(t *testing.T) {
	_, d := newToy(t, loadgen.Config{Series: 50})
	require.NoError(t, d.Send(t.Context(), loadgen.Plan{To: 3}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.True(t, loadgen.IsWrong(d.Ask(ctx, 100)))
}

func TestSendStopsAtARejection(t *testing.T) {
	store, d := newToy(t, loadgen.Config{Series: 50})
	store.lose = func(int) int { return http.StatusBadRequest }
	require.ErrorContains(t, d.Send(t.Context(), loadgen.Plan{To: loadgen.Forever}), "HTTP 400")
	require.Zero(t, d.Ledger.Rows())
}
