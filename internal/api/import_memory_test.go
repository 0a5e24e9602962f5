package api_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

// lineOf has a row each minute up to now.
func lineOf(metric string, count int) string {
	times := make([]string, count)
	for i := range times {
		times[i] = fmt.Sprint(now - int64(count-1-i)*time.Minute.Milliseconds())
	}
	return fmt.Sprintf(`{"metric":{"__name__":%q},"values":[1%s],"timestamps":[%s]}`+"\n", metric, strings.Repeat(",1", count-1), strings.Join(times, ","))
}

func TestImportsWaitForMemory(t *testing.T) {
	const imports, lines, rowsPerLine = 8, 10, 2000
	synctest.Test(t, func(t *testing.T) {
		f := newFront(api.Config{WriteMemoryBytes: 8 << 20})
		f.before = func(*rows.Batch) error {
			time.Sleep(time.Second)
			return nil
		}
		var all sync.WaitGroup
		codes := make([]int, imports)
		for i := range imports {
			var body bytes.Buffer
			for line := range lines {
				body.WriteString(lineOf(fmt.Sprintf("m%d_%d", i, line), rowsPerLine))
			}
			all.Go(func() { codes[i] = f.post("/api/v1/import", body.Bytes()).Code })
		}
		all.Wait()
		for _, code := range codes {
			require.Equal(t, http.StatusNoContent, code)
		}
		distinct := map[rowstest.Row]bool{}
		for _, row := range f.saved {
			distinct[row] = true
		}
		require.Equal(t, []int{imports * lines * rowsPerLine, imports * lines * rowsPerLine}, []int{len(f.saved), len(distinct)})
	})
}

func TestAnImportSavesItsLinesBeforeTheyOutgrowItsShare(t *testing.T) {
	const lines, rowsPerLine = 20, 2000
	f := newFront(api.Config{WriteMemoryBytes: 8 << 20})
	var body bytes.Buffer
	for line := range lines {
		body.WriteString(lineOf(fmt.Sprint("m", line), rowsPerLine))
	}
	requireReply(t, f.post("/api/v1/import", body.Bytes()), http.StatusNoContent)
	require.Len(t, f.saved, lines*rowsPerLine)
	requireReply(t, f.post("/api/v1/import", []byte(lineOf("long", lines*rowsPerLine))), http.StatusRequestEntityTooLarge, "half of --write-memory-bytes")
}

func TestAnImportOutlastsAShortageOfTheNodesMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		f := newFront(api.Config{Overloaded: func() error {
			if n := asked.Add(1); n > 1 && n%7 == 0 && n < 100 {
				return errors.New("overloaded")
			}
			return nil
		}})
		body := lineOf("a", 2000) + "bad\n" + lineOf("b", 5000) + lineOf("c", 2000)
		requireReply(t, f.post("/api/v1/import", []byte(body)), http.StatusBadRequest, "saved 9000 rows and rejected 1 ", "line 2")
		require.Len(t, f.saved, 9000)
	})
}

func TestAnImportThatCanNeverFitIsNotToldToRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The line's rows fit in a tenant's half, but not beside the buffer that has the line.
		f := newFront(api.Config{WriteMemoryBytes: 4 << 20})
		requireReply(t, f.post("/api/v1/import", []byte(lineOf("a", 9000))), http.StatusRequestEntityTooLarge, "half of --write-memory-bytes")
	})
}

func TestAnImportThatOnlyWaitersKeepFromItsMemoryIsRefused(t *testing.T) {
	const rowsPerLine = 8000
	synctest.Test(t, func(t *testing.T) {
		// A line's rows fit in a tenant's half beside its own buffer, but not beside the other import's too.
		f := newFront(api.Config{WriteMemoryBytes: 4 << 20})
		replies := make(chan *httptest.ResponseRecorder, 2)
		var bodies []io.Closer
		for _, metric := range []string{"a", "b"} {
			body, sender := io.Pipe()
			go func() { replies <- f.do(http.MethodPost, "/api/v1/import", body) }()
			_, err := io.WriteString(sender, strings.Repeat(" ", 64<<10)+strings.TrimSpace(lineOf(metric, rowsPerLine)))
			require.NoError(t, err)
			bodies = append(bodies, sender)
		}
		synctest.Wait()
		for _, sender := range bodies {
			require.NoError(t, sender.Close())
		}
		requireReply(t, <-replies, http.StatusServiceUnavailable, "--write-memory-bytes")
		requireReply(t, <-replies, http.StatusNoContent)
		require.Len(t, f.saved, rowsPerLine)
	})
}

func TestAnImportCountsNoLineWhoseSaveFailedWhileItWasShortOfMemory(t *testing.T) {
	short := lineOf("a", 3000) + lineOf("b", 3000)
	frames := func(windows map[string]int, texts ...string) (body []byte) {
		for _, text := range texts {
			var frame bytes.Buffer
			w, err := zstd.NewWriter(&frame, zstd.WithWindowSize(windows[text]))
			require.NoError(t, err)
			_, err = io.WriteString(w, text)
			require.NoError(t, errors.Join(err, w.Flush(), w.Close()))
			body = append(body, frame.Bytes()...)
		}
		return body
	}
	for encoding, c := range map[string]struct {
		memory int64
		body   []byte
	}{
		"identity": {4 << 20, []byte(short + strings.Repeat(" ", 900<<10) + lineOf("c", 1))},       // the line's buffer must grow
		"zstd":     {10 << 20, frames(map[string]int{short: 1 << 20, "\n": 2 << 20}, short, "\n")}, // the window must
	} {
		f, failures := newFront(api.Config{WriteMemoryBytes: c.memory}), 1
		f.before = func(*rows.Batch) error {
			if failures--; failures >= 0 {
				return errors.New("no replica answers")
			}
			return nil
		}
		requireReply(t, f.post("/api/v1/import", c.body, "Content-Encoding", encoding), http.StatusServiceUnavailable, "no replica answers", "up to line 0 it saved 0 rows")
		require.Empty(t, f.saved, encoding)
	}
}

func TestASeriesOverTheActiveLimitKeepsItsOldRows(t *testing.T) {
	f := limitedFront(t, "default: {active_series: 1}")
	requireReply(t, f.write(v1(t, one(now, "live"))), http.StatusNoContent)
	requireReply(t, f.post("/api/v1/import", []byte(lineOf("history", 100))), http.StatusBadRequest, "saved 79 rows and rejected 21", "active_series")
	mixed := one(now-time.Hour.Milliseconds(), "mixed")
	mixed.Samples = append(mixed.Samples, one(now, "mixed").Samples...)
	f.saved = nil
	requireReply(t, f.write(v1(t, one(now, "new"), mixed, one(now, "live"))), http.StatusBadRequest, "saved 2 rows and rejected 2")
	require.Equal(t, []rowstest.Row{row(now-time.Hour.Milliseconds(), "mixed"), row(now, "live")}, f.saved)
}
