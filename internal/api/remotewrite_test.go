package api_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

func TestEveryPathAndEncodingSaves(t *testing.T) {
	body := v1(t, one(now, "up"))
	raw, err := snappy.Decode(nil, body)
	require.NoError(t, err)
	zstdWriter, err := zstd.NewWriter(nil)
	require.NoError(t, err)

	for _, path := range []string{"/api/v1/write", "/api/v1/push", "/prometheus/api/v1/write"} {
		for _, contentType := range []string{"", "application/x-protobuf", "Application/X-Protobuf; proto=prometheus.WriteRequest"} {
			for encoding, body := range map[string][]byte{"": body, "snappy": body, "zstd": zstdWriter.EncodeAll(raw, nil)} {
				f := newFront(api.Config{})
				for range 2 { // a resent row is a success
					requireReply(t, f.post(path, body, "Content-Type", contentType, "Content-Encoding", encoding), http.StatusNoContent)
				}
				require.Equal(t, []rowstest.Row{row(now, "up"), row(now, "up")}, f.saved)
			}
		}
	}
}

func TestMimirsPathTakesTheHeadersThatMimirTakes(t *testing.T) {
	for _, header := range [][]string{
		{"Content-Type", "text/plain; charset=utf-8"}, {"Content-Type", "application/x-www-form-urlencoded"}, {"Content-Type", "application/octet-stream"},
		{"Content-Type", "no type at all"}, {"Content-Encoding", "identity"}, {"Content-Encoding", "x-snappy"},
	} {
		f := newFront(api.Config{})
		requireReply(t, f.post("/api/v1/write", v1(t, one(now, "up")), header...), http.StatusUnsupportedMediaType)
		requireReply(t, f.post("/api/v1/push", v1(t, one(now, "up")), header...), http.StatusNoContent)
		requireReply(t, f.post("/api/v1/push", []byte("up 1\n"), header...), http.StatusBadRequest, "snappy")
		requireReply(t, f.post("/api/v1/push", v2Request(t), header...), http.StatusBadRequest, "2.0")
		require.Equal(t, []rowstest.Row{row(now, "up")}, f.saved)
	}
	requireReply(t, newFront(api.Config{}).post("/api/v1/push", nil, "Content-Type", "application/x-protobuf;proto=v3"), http.StatusUnsupportedMediaType)
}

func TestBadRowsAreNamedAfterTheGoodOnesAreSaved(t *testing.T) {
	first, last := horizon.Start(), now+600_000
	body := v1(t, one(first-1, "old"), one(first, "oldest"), one(last, "newest"), one(last+1, "new"), one(now, "", "job", "x"))

	f := newFront(api.Config{})
	requireReply(t, f.write(body), http.StatusBadRequest,
		"saved 2 rows and rejected 3 (too_old: 1, too_new: 1, bad_labels: 1)",
		`{__name__="old"}: time 1792195199999 ms (2026-10-16T23:59:59Z) is before the retention horizon`,
		`{__name__="new"}: time 1800000600001 ms (2027-01-15T08:10:00Z) is past the limit of 10 minutes ahead`,
		`{job="x"}: the series has no metric name`)
	require.Equal(t, []rowstest.Row{row(first, "oldest"), row(last, "newest")}, f.saved)
	requireReply(t, f.do(http.MethodGet, "/metrics", nil), http.StatusOK,
		`stemma_http_rows_rejected_total{reason="too_old"} 1`, `stemma_http_rows_saved_total{protocol="remote_write"} 2`)

	f.before = func(*rows.Batch) error { return errors.New("no quorum") }
	w := f.write(body)
	requireReply(t, w, http.StatusServiceUnavailable, "no quorum")
	require.Equal(t, "1", w.Header().Get("Retry-After"))
}

func TestRequestsWithoutRowsSucceed(t *testing.T) {
	f := newFront(api.Config{})
	f.before = func(*rows.Batch) error { return errors.New("nothing should be written") }
	requireReply(t, f.write(v1(t)), http.StatusNoContent)
	requireReply(t, f.write(compressed(t, &prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{MetricFamilyName: "up"}}})), http.StatusNoContent)
}

func TestUnusableRequestsSaveNothing(t *testing.T) {
	good := v1(t, one(now, "up"), one(now, "down"))
	raw, err := snappy.Decode(nil, good)
	require.NoError(t, err)
	f := newFront(api.Config{})

	requireReply(t, f.do(http.MethodGet, "/api/v1/write", nil), http.StatusMethodNotAllowed, "POST")
	requireReply(t, f.write(good, "Content-Type", "text/plain"), http.StatusUnsupportedMediaType, "text/plain")
	requireReply(t, f.write(good, "Content-Type", "application/x-protobuf;proto=v3"), http.StatusUnsupportedMediaType, "proto=v3")
	requireReply(t, f.write(good, "Content-Encoding", "br"), http.StatusUnsupportedMediaType, "snappy or zstd")
	requireReply(t, f.write(nil), http.StatusBadRequest, "snappy")
	requireReply(t, f.write(good[:len(good)-1]), http.StatusBadRequest, "snappy")
	requireReply(t, f.write(good, "Content-Encoding", "zstd"), http.StatusBadRequest, "zstd")
	requireReply(t, f.write(snappy.Encode(nil, raw[:len(raw)-1])), http.StatusBadRequest, "malformed protobuf")
	requireReply(t, f.write(good, "Content-Type", v2Type), http.StatusBadRequest, "Content-Type says 2.0")
	requireReply(t, f.write(v2Request(t)), http.StatusBadRequest, "Content-Type says 1.0")
	requireReply(t, f.write(good, "X-Scope-OrgID", "a|b"), http.StatusBadRequest, "one tenant")
	requireReply(t, f.write(good, "X-Scope-OrgID", "a", "X-Scope-OrgID", "b"), http.StatusBadRequest, "one tenant")
	requireReply(t, f.write(good, "X-Scope-OrgID", "../a"), http.StatusBadRequest, "letters, digits")
	requireReply(t, f.write(good, "Sec-Fetch-Site", "cross-site"), http.StatusForbidden)
	require.Empty(t, f.saved)
}

// v2Request has two good samples, a good histogram, an exemplar and a bad sample.
func v2Request(t *testing.T) []byte {
	return compressed(t, &writev2.Request{
		Symbols: []string{"", "__name__", "up"},
		Timeseries: []writev2.TimeSeries{{
			LabelsRefs: []uint32{1, 2},
			Samples:    []writev2.Sample{{Timestamp: now - 1}, {Timestamp: now}, {Timestamp: 1}},
			Histograms: []writev2.Histogram{writev2.FromIntHistogram(0, now+1, &histogram.Histogram{})},
			Exemplars:  []writev2.Exemplar{{Timestamp: now}},
		}},
	})
}

func TestVersion2CountsOnlyWhatWasSaved(t *testing.T) {
	written := func(w *httptest.ResponseRecorder) (counts []string) {
		for _, kind := range []string{"Samples", "Histograms", "Exemplars"} {
			counts = append(counts, w.Header().Get("X-Prometheus-Remote-Write-"+kind+"-Written"))
		}
		return counts
	}
	f := newFront(api.Config{})
	w := f.write(v2Request(t), "Content-Type", v2Type)
	requireReply(t, w, http.StatusBadRequest, "saved 3 rows")
	require.Equal(t, []string{"2", "1", "0"}, written(w))

	f.before = func(*rows.Batch) error { return errors.New("no quorum") }
	w = f.write(v2Request(t), "Content-Type", v2Type)
	requireReply(t, w, http.StatusServiceUnavailable)
	require.Equal(t, []string{"0", "0", "0"}, written(w))
}

func TestANodeThatCannotServeSaysWhy(t *testing.T) {
	f := newFront(api.Config{Serving: func() error { return errors.New("evicted") }})
	requireReply(t, f.do(http.MethodGet, "/-/serving", nil), http.StatusServiceUnavailable, "evicted")
}

func TestReadinessNamesItsCause(t *testing.T) {
	cause := errors.New("waiting for control")
	f := newFront(api.Config{Ready: func() error { return cause }})
	requireReply(t, f.do(http.MethodGet, "/-/serving", nil), http.StatusOK)
	requireReply(t, f.do(http.MethodGet, "/-/healthy", nil), http.StatusOK)
	requireReply(t, f.do(http.MethodGet, "/-/ready", nil), http.StatusServiceUnavailable, "waiting for control")
	cause = nil
	requireReply(t, f.do(http.MethodGet, "/-/ready", nil), http.StatusOK)
	requireReply(t, f.do(http.MethodGet, "/ready", nil), http.StatusOK)
}
