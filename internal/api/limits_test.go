package api_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/api/parse"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/memory/memorytest"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched/schedtest"
)

// endless yields one byte for ever.
type endless byte

func (e endless) Read(buf []byte) (int, error) {
	for i := range buf {
		buf[i] = byte(e)
	}
	return len(buf), nil
}

// nested wraps a protobuf message in fields with these numbers, innermost first.
func nested(message []byte, numbers ...protowire.Number) []byte {
	for _, number := range numbers {
		message = protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), message)
	}
	return message
}

// Each input is at least ten times past a limit. It must be refused by name,
// having allocated less than one request may hold, and leave nothing reserved.
func TestInputFarPastEachLimit(t *testing.T) {
	const budget = 512 << 20
	f := newFront(api.Config{WriteMemoryBytes: budget})
	check := func(name, path string, body io.Reader, headers []string, status int, phrase string) {
		t.Run(name, func(t *testing.T) {
			var w *httptest.ResponseRecorder
			allocated := memorytest.Allocated(func() { w = f.do(http.MethodPost, path, body, headers...) })

			requireReply(t, w, status, phrase)
			require.Less(t, w.Body.Len(), 1024)
			require.Less(t, allocated, uint64(budget/2))
			requireReply(t, f.do(http.MethodGet, "/metrics", nil), http.StatusOK, "stemma_http_write_memory_bytes 0\n")
			requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusNoContent)
		})
	}
	const write, otlp, tooLarge = "/api/v1/write", "/otlp/v1/metrics", http.StatusRequestEntityTooLarge
	protobuf, json := []string{"Content-Type", "application/x-protobuf"}, []string{"Content-Type", "application/json"}
	version2 := []string{"Content-Type", v2Type}
	of := bytes.NewReader

	check("declared body", write, of(make([]byte, 10*api.MaxBodyBytes)), nil, tooLarge, "body is over the limit of 16 MiB")
	check("chunked body", write, endless(0), nil, tooLarge, "body is over the limit of 16 MiB")
	check("snappy", write, of(binary.AppendUvarint(nil, 10*api.MaxDecodedBytes)), nil, tooLarge, "limit of 64 MiB")

	zstdWriter, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	zeros, copies := make([]byte, 1<<20), 10*api.MaxDecodedBytes>>20
	check("zstd", write, of(bytes.Repeat(zstdWriter.EncodeAll(zeros, nil), copies)), []string{"Content-Encoding", "zstd"}, tooLarge, "limit of 64 MiB")
	check("gzip", otlp, of(bytes.Repeat(gzipped(t, zeros), copies)), append(protobuf, "Content-Encoding", "gzip"), tooLarge, "limit of 64 MiB")
	check("line", "/api/v1/import", io.LimitReader(endless('1'), 10*jsonl.MaxLineBytes), nil, tooLarge, "line 1 is over the limit of 10 MiB")

	long := strings.Repeat("x", 10*parse.MaxLabelsBytes)
	check("label", write, of(v1(t, one(now, "up", "a", long))), nil, http.StatusBadRequest, "limit of 65536 bytes")
	check("tenant", write, of(v1(t)), []string{"X-Scope-OrgID", long[:1500]}, http.StatusBadRequest, "limit of 150")
	wide := one(now, "up")
	wide.Histograms = []prompb.Histogram{{Timestamp: now, PositiveDeltas: make([]int64, 10*parse.MaxHistogramBytes)}}
	check("histogram", write, of(v1(t, wide)), nil, http.StatusBadRequest, "over the limit of 65536")

	// Small bodies that would take gigabytes to hold.
	repeated := writev2.Request{Symbols: []string{"", "__name__", long[:60_000], "i"}}
	for i := range 100_000 {
		repeated.Symbols = append(repeated.Symbols, strconv.Itoa(i))
		repeated.Timeseries = append(repeated.Timeseries,
			writev2.TimeSeries{LabelsRefs: []uint32{1, 2, 3, uint32(4 + i)}, Samples: []writev2.Sample{{Timestamp: now}}})
	}
	check("repeated symbol", write, of(compressed(t, &repeated)), version2, tooLarge, "--write-memory-bytes")
	emptyPoints := nested(bytes.Repeat(nested(nil, 1), 7<<20), 10, 2, 2, 1)
	check("empty points", otlp, of(emptyPoints), protobuf, tooLarge, "--write-memory-bytes")
	check("empty objects", otlp, strings.NewReader(`{"resourceMetrics":[`+strings.Repeat("{},", 4<<20)+`{}]}`), json, tooLarge, "--write-memory-bytes")
	check("nested messages", otlp, of(nested(nil, slices.Repeat([]protowire.Number{1}, 640)...)), protobuf, http.StatusBadRequest, "limit of 64")
	check("nested arrays", otlp, strings.NewReader(strings.Repeat("[", 1<<20)), json, http.StatusBadRequest, "JSON")
	check("empty series", write, of(snappy.Encode(nil, bytes.Repeat(nested(nil, 2, 1), 1<<20))), nil, http.StatusBadRequest, "too_old: 1048576")
}

func TestABodyAtTheLimitIsTaken(t *testing.T) {
	unknownField := nested(make([]byte, api.MaxDecodedBytes-5), 15)
	require.Len(t, unknownField, api.MaxDecodedBytes)
	f := newFront(api.Config{})
	requireReply(t, f.write(snappy.Encode(nil, unknownField)), http.StatusNoContent)

	zstdWriter, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	require.NoError(t, err)
	requireReply(t, f.write(zstdWriter.EncodeAll(unknownField, nil), "Content-Encoding", "zstd"), http.StatusNoContent)
}

func TestOverloadIsRetryableAndSparesOtherTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFront(api.Config{WriteMemoryBytes: 16 << 20})
		slowDisk := make(chan struct{})
		f.before = func(b *rows.Batch) error {
			if b.Series[0].Tenant() == "flood" {
				<-slowDisk
			}
			return nil
		}
		body := v1(t, many("up", 2000)...)
		replies := make(chan *httptest.ResponseRecorder, 100)
		for range cap(replies) {
			go func() { replies <- f.write(body, "X-Scope-OrgID", "flood") }()
			synctest.Wait()
		}
		refused := len(replies)
		require.InDelta(t, 50, refused, 30)
		for range refused {
			w := <-replies
			requireReply(t, w, http.StatusServiceUnavailable, "--write-memory-bytes")
			require.Equal(t, "1", w.Header().Get("Retry-After"))
		}
		requireReply(t, f.write(body, "X-Scope-OrgID", "neighbour"), http.StatusNoContent)

		close(slowDisk)
		for range cap(replies) - refused {
			requireReply(t, <-replies, http.StatusNoContent)
		}
		requireReply(t, f.write(body, "X-Scope-OrgID", "flood"), http.StatusNoContent)
	})
}

func TestARequestThatWouldBeShedIsNotParsed(t *testing.T) {
	f := newFront(api.Config{Admitter: admitter(func(string) error { return errors.New("shed") })})
	requireReply(t, f.write([]byte("not a request")), http.StatusServiceUnavailable, "shed")
}

func TestAProcessShortOfMemoryRefusesEveryProtocol(t *testing.T) {
	f := newFront(api.Config{Overloaded: func() error { return memory.ErrOverloaded }})
	requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusServiceUnavailable, "--memory-bytes")
	requireReply(t, f.post("/api/v1/import", []byte("{}")), http.StatusServiceUnavailable, "--memory-bytes")
	requireReply(t, f.post("/otlp/v1/metrics", nil, "Content-Type", "application/json"), http.StatusServiceUnavailable, "--memory-bytes")
	require.Empty(t, f.saved)
}

func TestOnlyASmallWriteOutwaitsABriefShortageOfMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ends := time.Now().Add(time.Second)
		shares := pace.NewShares(schedtest.InBubble(), 2)
		f := newFront(api.Config{Shares: shares, Overloaded: func() error {
			if time.Now().Before(ends) {
				return memory.ErrOverloaded
			}
			return nil
		}})
		requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusServiceUnavailable, "--memory-bytes") // its tenant is alone
		shares.Standing("another")
		requireReply(t, f.write(make([]byte, 1<<20)), http.StatusServiceUnavailable, "--memory-bytes")
		requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusNoContent)
	})
}

func TestAnImportTakesMemoryByItsLongestLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFront(api.Config{WriteMemoryBytes: 16 << 20})
		slowDisk := make(chan struct{})
		f.before = func(*rows.Batch) error { <-slowDisk; return nil }
		line := fmt.Sprintf(`{"metric":{"__name__":"up"},"values":[1],"timestamps":[%d]}`, now)
		replies := make(chan *httptest.ResponseRecorder, 100)
		for range cap(replies) {
			go func() { replies <- f.post("/api/v1/import", []byte(line)) }()
		}
		synctest.Wait()
		long := []byte(line + strings.Repeat(" ", 3<<20))
		body, waiting := bytes.NewReader(long), make(chan *httptest.ResponseRecorder)
		go func() { waiting <- f.do(http.MethodPost, "/api/v1/import", body) }()
		time.Sleep(10 * time.Second)
		synctest.Wait()
		require.NotZero(t, body.Len(), "there is no room for the line")

		close(slowDisk)
		for range cap(replies) {
			requireReply(t, <-replies, http.StatusNoContent)
		}
		requireReply(t, <-waiting, http.StatusNoContent)
	})
}

func TestRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := limitedFront(t, "tenants: {default: {rows_per_second: 100, burst_rows: 100}}")
		body := v1(t, many("up", 100)...)
		for range 100 { // ten times the rate, for ten seconds
			if w := f.write(body); w.Code != http.StatusNoContent {
				requireReply(t, w, http.StatusTooManyRequests, "rows_per_second=100")
				require.Equal(t, "1", w.Header().Get("Retry-After"))
			}
			time.Sleep(100 * time.Millisecond)
		}
		require.Len(t, f.saved, 1100)
		requireReply(t, f.write(v1(t, many("up", 5000)...), "X-Scope-OrgID", "neighbour"), http.StatusNoContent)

		// An import waits instead.
		f.saved = nil
		began := time.Now()
		requireReply(t, f.post("/api/v1/import", []byte(strings.Repeat(upLine, 500))), http.StatusNoContent)
		requireReply(t, f.post("/api/v1/import", []byte(upLine)), http.StatusNoContent)
		require.Len(t, f.saved, 501)
		require.Greater(t, time.Since(began), 4*time.Second)
	})
}

func TestACardinalityExplosionNamesItsMetric(t *testing.T) {
	f := limitedFront(t, "default: {active_series: 100}")
	steady := many("steady", 10)
	requireReply(t, f.write(v1(t, steady...)), http.StatusNoContent)
	requireReply(t, f.write(v1(t, append(many("by_user_id", 1000), steady...)...)), http.StatusBadRequest,
		"saved 100 rows and rejected 910 (active_series: 910)", "active_series=100", "by_user_id (90), steady (10)")
	requireReply(t, f.write(v1(t, steady...)), http.StatusNoContent)
	requireReply(t, f.write(v1(t, many("other", 100)...), "X-Scope-OrgID", "neighbour"), http.StatusNoContent)

	requireReply(t, f.do(http.MethodGet, "/api/v1/status/limits", nil), http.StatusOK,
		`"top_metrics":[{"metric":"by_user_id","series":90},{"metric":"steady","series":10}]`)
}

func TestLabelLimits(t *testing.T) {
	f := limitedFront(t, "default: {labels_per_series: 2, label_name_bytes: 8, label_value_bytes: 4}")
	requireReply(t, f.write(v1(t, one(now, "four", "eight___", "four"))), http.StatusNoContent)
	for limit, series := range map[string]prompb.TimeSeries{
		"labels_per_series=2": one(now, "up", "a", "1", "b", "2"),
		"label_name_bytes=8":  one(now, "up", "nine_____", "1"),
		"label_value_bytes=4": one(now, "up", "a", "five_"),
	} {
		requireReply(t, f.write(v1(t, series)), http.StatusBadRequest, limit)
	}
	require.Len(t, f.saved, 1)
}
