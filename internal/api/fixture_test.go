package api_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/limits"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The front's clock stands at now, and it keeps the 90 days before.
const (
	now     = int64(1_800_000_000_000)
	horizon = extent.Day(now/86_400_000 - 90)

	v2Type = "application/x-protobuf;proto=io.prometheus.write.v2.Request"
)

// front is the handler under test, over a writer that remembers its rows.
type front struct {
	handler http.Handler
	// before, if set, runs ahead of each write and can fail it.
	before func(*rows.Batch) error
	// timeDoubt, if set, is why the time is in doubt.
	timeDoubt error

	mu    sync.Mutex
	saved []rowstest.Row
}

func newFront(cfg api.Config) *front {
	f := new(front)
	cfg.Writer, cfg.Table = f, rows.NewSeriesTable(0)
	cfg.Now = func() (time.Time, error) { return time.UnixMilli(now), f.timeDoubt }
	if cfg.Horizon == nil {
		cfg.Horizon = func() extent.Day { return horizon }
	}
	f.handler = api.New(cfg)
	return f
}

func limitedFront(t *testing.T, file string) *front {
	path := filepath.Join(t.TempDir(), "limits.yml")
	require.NoError(t, os.WriteFile(path, []byte(file), 0o600))
	registry, err := limits.Load(path, slog.New(slog.DiscardHandler), nil)
	require.NoError(t, err)
	f := newFront(api.Config{Limits: registry})
	registry.Cluster = loneCounter{quota.NewCounter(t.Context(), sched.Real, f.readActive, 1<<30).Direct()}
	return f
}

// loneCounter is a cluster of one, with no limits of its own.
type loneCounter struct{ client *quota.Client }

func (loneCounter) Settings() *quota.Settings                 { return new(quota.Settings) }
func (loneCounter) Standing() quota.Standing                  { return quota.Confirmed }
func (loneCounter) Confirm(context.Context) bool              { return true }
func (loneCounter) LimitsChanged()                            {}
func (loneCounter) Warnings(context.Context, string) []string { return nil }
func (c loneCounter) Client() *quota.Client                   { return c.client }

func (f *front) readActive(_ context.Context, tenant string, each func(*rows.Series) error) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, row := range f.saved {
		if err == nil && row.Tenant == tenant && row.Time >= now-quota.ActiveFor.Milliseconds() {
			err = each(rows.NewSeries(tenant, row.Labels))
		}
	}
	return err
}

func (f *front) Write(_ context.Context, b *rows.Batch) error {
	if f.before != nil {
		if err := f.before(b); err != nil {
			return err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.saved = append(f.saved, rowstest.List(b)...)
	return nil
}

// do makes a request. Headers are pairs of names and values.
func (f *front) do(method, path string, body io.Reader, headers ...string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(method, path, body)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Add(headers[i], headers[i+1])
	}
	w := httptest.NewRecorder()
	f.handler.ServeHTTP(w, r)
	return w
}

func (f *front) post(path string, body []byte, headers ...string) *httptest.ResponseRecorder {
	return f.do(http.MethodPost, path, bytes.NewReader(body), headers...)
}

func (f *front) write(body []byte, headers ...string) *httptest.ResponseRecorder {
	return f.post("/api/v1/write", body, headers...)
}

func requireReply(t testing.TB, w *httptest.ResponseRecorder, status int, phrases ...string) {
	t.Helper()
	require.Equal(t, status, w.Code, "%.500s", w.Body)
	for _, phrase := range phrases {
		require.Contains(t, w.Body.String(), phrase)
	}
}

func compressed(t testing.TB, message interface{ Marshal() ([]byte, error) }) []byte {
	raw, err := message.Marshal()
	require.NoError(t, err)
	return snappy.Encode(nil, raw)
}

func v1(t testing.TB, series ...prompb.TimeSeries) []byte {
	return compressed(t, &prompb.WriteRequest{Timeseries: series})
}

// one is a series with the value 1 at the given time.
func one(at int64, metric string, pairs ...string) prompb.TimeSeries {
	return prompb.TimeSeries{
		Labels:  prompb.FromLabels(labels.FromStrings(append(pairs, rows.MetricName, metric)...), nil),
		Samples: []prompb.Sample{{Value: 1, Timestamp: at}},
	}
}

// many is count series of one metric.
func many(metric string, count int) (series []prompb.TimeSeries) {
	for i := range count {
		series = append(series, one(now, metric, "i", strconv.Itoa(i)))
	}
	return series
}

// row is what one becomes for the default tenant.
func row(at int64, metric string, pairs ...string) rowstest.Row {
	return rowstest.Row{Tenant: "default", Labels: rowstest.Labels(metric, pairs...), Time: at, Value: math.Float64bits(1)}
}
