package api_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/limits"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched/schedtest"
)

func TestAWaitingImportEndsWhenItsSenderHangsUp(t *testing.T) {
	overloaded := newFront(api.Config{Admitter: admitter(func(string) error { return errors.New("overloaded") })})
	slowed := limitedFront(t, "default: {rows_per_second: 1}")
	requireReply(t, slowed.write(v1(t, many("up", 10_000)...)), http.StatusNoContent)
	// It unpacks to several batches, so the body has not been read to its end when the first one waits.
	body := gzipped(t, bytes.Repeat([]byte(upLine), 100_000))
	for _, f := range []*front{overloaded, slowed} {
		address, _ := serve(t, f.handler)
		conn := dial(t, address)
		_, err := fmt.Fprintf(conn, "POST /api/v1/import HTTP/1.1\r\nHost: n\r\nContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		require.NoError(t, errors.Join(err, conn.(*net.TCPConn).CloseWrite()))
		status, text := readReply(t, bufio.NewReader(conn))
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Contains(t, text, "the sender has closed")
	}
}

// changingLimits returns a front, and a function that sets its tenants' rate.
func changingLimits(t *testing.T, rate int) (f *front, setRate func(int)) {
	path := filepath.Join(t.TempDir(), "limits.yml")
	write := func(rate int) {
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "default: {rows_per_second: %d}", rate), 0o600))
	}
	write(rate)
	registry, err := limits.Load(path, slog.New(slog.DiscardHandler), nil)
	require.NoError(t, err)
	return newFront(api.Config{Limits: registry}), func(rate int) {
		write(rate)
		require.NoError(t, registry.Reload())
	}
}

func TestASlowedImportGoesOnWhenItsLimitIsLifted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, setRate := changingLimits(t, 10)
		requireReply(t, f.write(v1(t, many("up", 10_000)...)), http.StatusNoContent)
		began := time.Now()
		time.AfterFunc(time.Minute, func() { setRate(0) })
		requireReply(t, f.post("/api/v1/import", []byte(upLine)), http.StatusNoContent)
		require.WithinRange(t, time.Now(), began.Add(time.Minute), began.Add(time.Minute+2*time.Second))
	})
}

func TestALowerRateMakesNoDebtOfRowsWithinTheOldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, setRate := changingLimits(t, 2000)
		requireReply(t, f.write(v1(t, many("up", 10_000)...)), http.StatusNoContent)
		requireReply(t, f.write(v1(t, many("up", 30_000)...), "X-Scope-OrgID", "debtor"), http.StatusNoContent)
		setRate(10)
		requireReply(t, f.write(v1(t, many("up", 1)...)), http.StatusNoContent)
		refusal := f.write(v1(t, many("up", 1)...), "X-Scope-OrgID", "debtor")
		requireReply(t, refusal, http.StatusTooManyRequests)
		require.Equal(t, "6", refusal.Header().Get("Retry-After"), "it was five seconds in debt, and is so still")
	})
}

func TestAnImportIsParsedInItsTenantsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shares := pace.NewShares(schedtest.InBubble(), 2)
		shares.Standing("neighbour")
		// One turn makes the tenant heavy, and the next takes the only shared processor.
		turn := shares.Turn("default")
		require.NoError(t, turn.Begin(t.Context()))
		time.Sleep(time.Second)
		turn.End()
		require.NoError(t, turn.Begin(t.Context()))

		f, body := newFront(api.Config{Shares: shares}), bytes.NewReader(bytes.Repeat([]byte("\n"), 1<<20))
		go f.do(http.MethodPost, "/api/v1/import", body)
		synctest.Wait()
		require.NotZero(t, body.Len())
		turn.End()
		synctest.Wait()
		require.Zero(t, body.Len())
	})
}

func TestAZstdStreamMayHaveAnyFrames(t *testing.T) {
	frame := func(window int, text string) []byte {
		var buf bytes.Buffer
		w, err := zstd.NewWriter(&buf, zstd.WithWindowSize(window), zstd.WithEncoderCRC(window > 1<<20))
		require.NoError(t, err)
		_, err = io.WriteString(w, text)
		require.NoError(t, errors.Join(err, w.Close()))
		return buf.Bytes()
	}
	padded := upLine + strings.Repeat(" ", 1<<20) + "\n" // in blocks of one byte repeated
	skippable := []byte{0x50, 0x2a, 0x4d, 0x18, 4, 0, 0, 0, 1, 2, 3, 4}
	stream := slices.Concat(skippable, frame(1<<20, padded), skippable, frame(1<<20, upLine), frame(32<<20, padded))
	post := func(f *front, body []byte, status int, phrases ...string) {
		requireReply(t, f.post("/api/v1/import", body, "Content-Encoding", "zstd"), status, phrases...)
	}
	f := newFront(api.Config{})
	post(f, stream, http.StatusNoContent)
	require.Len(t, f.saved, 3)
	post(newFront(api.Config{WriteMemoryBytes: 64 << 20}), stream, http.StatusRequestEntityTooLarge, "more memory")
	post(f, append(stream, frame(128<<20, padded)...), http.StatusRequestEntityTooLarge, "zstd window")
	last := frame(2<<20, upLine)
	for kept := 1; kept < len(last); kept++ {
		post(f, slices.Concat(skippable, last[:kept]), http.StatusBadRequest)
		post(f, slices.Concat(skippable, frame(1<<20, upLine), last[:kept]), http.StatusBadRequest)
	}
}

// pausedBody times out, and ends its request's context, as the server does.
type pausedBody struct{ end context.CancelFunc }

func (b pausedBody) Read([]byte) (int, error) {
	b.end()
	return 0, os.ErrDeadlineExceeded
}

func TestAnImportThatPausesIsToldOfTheLimit(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	defer end()
	w := httptest.NewRecorder()
	f := newFront(api.Config{Admitter: admitter(func(string) error { return ctx.Err() })})
	f.handler.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, "/api/v1/import", pausedBody{end}))
	requireReply(t, w, http.StatusServiceUnavailable, "within the limit of 30s")
}

// timedReader notes the longest time between two reads.
type timedReader struct {
	io.Reader
	last    time.Time
	longest time.Duration
}

func (r *timedReader) Read(buf []byte) (int, error) {
	r.longest, r.last = max(r.longest, time.Since(r.last)), time.Now()
	return r.Reader.Read(buf)
}

func TestASlowedImportReadsOftenEnoughForAnExport(t *testing.T) {
	const exportWaits = 2 * time.Minute
	var longest time.Duration
	synctest.Test(t, func(t *testing.T) {
		body := &timedReader{Reader: strings.NewReader(strings.Repeat(lineOf("m", 1000), 150)), last: time.Now()}
		requireReply(t, limitedFront(t, "default: {rows_per_second: 300}").do(http.MethodPost, "/api/v1/import", body), http.StatusNoContent)
		longest = body.longest
	})
	require.Less(t, longest, exportWaits, "the import stopped reading")
}
