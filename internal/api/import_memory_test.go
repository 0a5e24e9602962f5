package api_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func TestAnImportThatOnlyWaitersKeepFromItsMemoryIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The line's rows fit in a tenant's half, but not beside the buffer that has the line.
		f := newFront(api.Config{WriteMemoryBytes: 4 << 20})
		requireReply(t, f.post("/api/v1/import", []byte(lineOf("a", 9000))), http.StatusServiceUnavailable, "--write-memory-bytes")
	})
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
