package test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/api/parse"
	"github.com/corvane-telemetry/stemma/internal/api/prom"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

// Each of these tenants is named after the one limit that it has.
const oneLimitEach = `
tenants:
  rows_per_second: {rows_per_second: 1, burst_rows: 100}
  active_series: {active_series: 100}
  labels_per_series: {labels_per_series: 10}
  label_name_bytes: {label_name_bytes: 10}
  label_value_bytes: {label_value_bytes: 10}
  query_samples: {query_samples: 100}
  query_series: {query_series: 100}
`

// oversize is a request at least ten times past one limit, and the refusal that it must get.
type oversize struct {
	tenant, path, encoding string
	body                   io.Reader
	status                 int
	phrase                 string
}

// TestTenTimesEachLimitLeavesANodeServing sends one real node input far past each
// limit of docs/limits.md and docs/querying.md, while it serves a checked load.
func TestTenTimesEachLimitLeavesANodeServing(t *testing.T) {
	// By default garbage may fill half of the budget, so the cap says something only if the budget or the garbage is bounded.
	t.Run("with the default budget, and no more garbage than live memory", func(t *testing.T) { sendTenTimesEachLimit(t, "GOGC=100") })
	t.Run("with a budget near the cap", func(t *testing.T) { sendTenTimesEachLimit(t, "STEMMA_MEMORY_BYTES=1280MiB") })
}

func sendTenTimesEachLimit(t *testing.T, setting string) {
	const writeMemory, queryMemory, memoryCap = "512MiB", "64MiB", 1 << 30
	path := filepath.Join(t.TempDir(), "limits.yml")
	require.NoError(t, os.WriteFile(path, []byte(oneLimitEach), 0o600))
	f := start(t, harness.Config{NodeFlags: []string{
		"--limits=" + path, "--write-memory-bytes=" + writeMemory, "--query-memory-bytes=" + queryMemory,
	}}, loadgen.Config{Series: 600})
	n := f.Nodes[0]
	f.must(n.RestartWith(f.ctx, setting))
	f.converge()
	f.d.Client.Use(n.URL)
	for name, count := range map[string]int{"rows_per_second": 1000, "query_samples": 1000, "query_series": 1000, "wide": 4000} {
		status, text := f.send(n, oversize{tenant: name, path: "/api/v1/write", body: manySeries(t, count)})
		require.Equal(t, http.StatusNoContent, status, text)
	}

	stop := f.d.Start(f.ctx, loadgen.Plan{Rate: 2000}, 10)
	for _, r := range slices.Concat(oversizeWrites(t), oversizeReads()) {
		began := time.Now()
		status, text := f.send(n, r)
		t.Logf("%4d ms  %d %s", time.Since(began).Milliseconds(), status, r.phrase)
		require.Equal(t, r.status, status, "%s: %.500s", r.phrase, text)
		require.Contains(t, text, r.phrase)
	}
	f.awaitRows(600)
	f.must(stop())
	require.Empty(t, f.d.Writes.Summarize(nil).FirstError)
	require.Empty(t, f.d.Queries.Summarize(nil).FirstError)

	peak := harness.UsageOf(n.Pid()).PeakBytes
	t.Logf("the node's peak resident size was %d MiB", peak>>20)
	if !race { // the detector's own memory is several times the program's
		require.Less(t, peak, int64(memoryCap))
	}
	f.must(f.Check(f.ctx, f.d))
}

func oversizeWrites(t *testing.T) []oversize {
	const write, otlp, tooLarge, bad = "/api/v1/write", "/otlp/v1/metrics", http.StatusRequestEntityTooLarge, http.StatusBadRequest
	now, day := time.Now().UnixMilli(), (24 * time.Hour).Milliseconds()
	labelled := func(labels ...prompb.Label) io.Reader { return remoteWrite(t, seriesAt(now, labels...)) }
	long := func(bytes int) string { return strings.Repeat("x", bytes) }
	var hundred []prompb.Label
	for i := range 100 {
		hundred = append(hundred, prompb.Label{Name: fmt.Sprint("l", i), Value: "v"})
	}
	histogram := seriesAt(now)
	histogram.Histograms = []prompb.Histogram{{Timestamp: now, PositiveDeltas: make([]int64, 10*parse.MaxHistogramBytes)}}
	var nested []byte
	for range 640 {
		nested = protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), nested)
	}

	// Both formats let compressed pieces follow one another.
	mebibyte := make([]byte, 1<<20)
	bomb := func(piece []byte) io.Reader { return bytes.NewReader(bytes.Repeat(piece, 10*api.MaxDecodedBytes>>20)) }
	zstdWriter, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	var gzipped bytes.Buffer
	gzipWriter := gzip.NewWriter(&gzipped)
	_, err = gzipWriter.Write(mebibyte)
	require.NoError(t, err)
	require.NoError(t, gzipWriter.Close())
	stream := func(bytes int) io.Reader {
		pieces, piece := make([]io.Reader, bytes>>20), long(1<<20)
		for i := range pieces {
			pieces[i] = strings.NewReader(piece)
		}
		return io.MultiReader(pieces...)
	}

	return []oversize{
		{"", write, "", stream(10 * api.MaxBodyBytes), tooLarge, "limit of 16 MiB"},
		{"", otlp, "", stream(10 * api.MaxBodyBytes), tooLarge, "limit of 16 MiB"},
		{"", write, "", bytes.NewReader(protowire.AppendVarint(nil, 10*api.MaxDecodedBytes)), tooLarge, "limit of 64 MiB"},
		{"", write, "zstd", bomb(zstdWriter.EncodeAll(mebibyte, nil)), tooLarge, "limit of 64 MiB"},
		{"", otlp, "gzip", bomb(gzipped.Bytes()), tooLarge, "limit of 64 MiB"},
		{"", "/api/v1/import", "", stream(10 * jsonl.MaxLineBytes), tooLarge, "limit of 10 MiB"},
		{"", write, "", labelled(prompb.Label{Name: "a", Value: long(10 * parse.MaxLabelsBytes)}), bad, "limit of 65536 bytes"},
		{"", write, "", remoteWrite(t, histogram), bad, "limit of 65536"},
		{"", otlp, "", bytes.NewReader(nested), bad, "limit of 64"},
		{long(1500), write, "", labelled(), bad, "limit of 150"},
		{"", write, "", remoteWrite(t, seriesAt(now+(100*time.Minute).Milliseconds())), bad, "too_new"},
		{"", write, "", remoteWrite(t, seriesAt(now-900*day)), bad, "too_old"},
		{"rows_per_second", write, "", manySeries(t, 1000), http.StatusTooManyRequests, "rows_per_second=1"},
		{"active_series", write, "", manySeries(t, 1000), bad, "active_series=100"},
		{"labels_per_series", write, "", labelled(hundred...), bad, "labels_per_series=10"},
		{"label_name_bytes", write, "", labelled(prompb.Label{Name: long(100), Value: "v"}), bad, "label_name_bytes=10"},
		{"label_value_bytes", write, "", labelled(prompb.Label{Name: "a", Value: long(100)}), bad, "label_value_bytes=10"},
	}
}

func oversizeReads() []oversize {
	const query, queryRange = "/api/v1/query", "/api/v1/query_range"
	const bad, tooCostly = http.StatusBadRequest, http.StatusUnprocessableEntity
	form := func(expr string) io.Reader { return strings.NewReader("query=" + url.QueryEscape(expr)) }
	nested := func(depth int) io.Reader { return form(strings.Repeat("(", depth) + "1" + strings.Repeat(")", depth)) }
	steps := func(count int) string {
		now := time.Now().Unix()
		return fmt.Sprintf("%s?start=%d&end=%d&step=0.001", queryRange, now+1, now+1+int64(count)/1000)
	}
	return []oversize{
		{"", query, "", form(strings.Repeat("a", 10*prom.MaxRequestBytes)), http.StatusRequestEntityTooLarge, "limit of 262144 bytes"},
		{"", query + "?query=" + strings.Repeat("a", 10*prom.MaxRequestBytes), "", nil, http.StatusRequestEntityTooLarge, "limit of 262144 bytes"},
		{"", query, "", nested(10 * engine.MaxOperators), bad, "limit of 2048 operators"},
		{"", "/api/v1/format_query", "", nested(2560), bad, "limit of 256 operators"},
		{"", steps(10 * prom.MaxSteps), "", form("up"), bad, "limit of 11000 points"},
		{"", query, "", form("max_over_time(up[20000s:1ms])"), tooCostly, "limit of 2000000 subquery steps"},
		{"query_samples", query, "", form("up"), tooCostly, "limit of 100 samples"},
		{"query_series", query, "", form("up"), tooCostly, "limit of 100 series"},
		// 4,000 series of 11,000 points take 670 MiB, whether a replica computes them or the engine does.
		{"wide", steps(prom.MaxSteps), "", form("up"), tooCostly, "limit of 64 MiB in memory"},
		{"wide", steps(prom.MaxSteps), "", form("up @ end()"), tooCostly, "limit of 64 MiB in memory"},
		{"", "/admin/v1/holes/accept", "", strings.NewReader("all=true&reason=" + strings.Repeat("x", 5000)), bad, "limit is 500"},
	}
}

// send posts a request, and returns the status and text of the reply.
func (f *fixture) send(n *harness.Node, r oversize) (int, string) {
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, n.URL+r.path, r.body)
	f.must(err)
	request.Header.Set(tenant.Header, r.tenant)
	request.Header.Set("Content-Encoding", r.encoding)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if strings.HasSuffix(r.path, "/write") || strings.HasSuffix(r.path, "/metrics") {
		request.Header.Set("Content-Type", "application/x-protobuf")
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err, r.phrase)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	f.must(err)
	return response.StatusCode, string(text)
}

// seriesAt returns a series of the metric up, with one row.
func seriesAt(ms int64, labels ...prompb.Label) prompb.TimeSeries {
	return prompb.TimeSeries{
		Labels:  append([]prompb.Label{{Name: "__name__", Value: "up"}}, labels...),
		Samples: []prompb.Sample{{Value: 1, Timestamp: ms}},
	}
}

func manySeries(t *testing.T, count int) io.Reader {
	series := make([]prompb.TimeSeries, count)
	for i := range series {
		series[i] = seriesAt(time.Now().UnixMilli(), prompb.Label{Name: "i", Value: fmt.Sprint(i)})
	}
	return remoteWrite(t, series...)
}

func remoteWrite(t *testing.T, series ...prompb.TimeSeries) io.Reader {
	raw, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	require.NoError(t, err)
	return bytes.NewReader(snappy.Encode(nil, raw))
}
