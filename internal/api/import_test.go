package api_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

const upLine = `{"metric":{"__name__":"up"},"values":[1],"timestamps":[1800000000000]}` + "\n"

func TestExportThenImportLosesNothing(t *testing.T) {
	text := rapid.StringN(1, 10, -1)
	rapid.Check(t, func(t *rapid.T) {
		name := text.Filter(func(name string) bool { return name != rows.MetricName }).Draw(t, "name")
		series := rows.NewSeries("default", rowstest.Labels(text.Draw(t, "metric"), name, text.Draw(t, "value")))
		b := rowstest.Batches(rapid.Just(series), rapid.Int64Range(now-5, now)).Draw(t, "rows")

		f := newFront(api.Config{})
		w := f.post("/api/v1/import", jsonl.Append(nil, series, &b.Samples))
		require.Equal(t, http.StatusNoContent, w.Code, w.Body)
		require.Equal(t, rowstest.List(b), f.saved)
	})
}

func TestALongImportIsSavedInPieces(t *testing.T) {
	const total = 200_000
	var samples rows.Samples
	for i := range total {
		samples.Append(now-int64(i), math.Float64bits(float64(i)), "")
	}
	body := gzipped(t, jsonl.Append(nil, rows.NewSeries("default", rowstest.Labels("up")), &samples))

	f := newFront(api.Config{})
	f.before = func(b *rows.Batch) error {
		require.LessOrEqual(t, b.Len(), total/4)
		return nil
	}
	requireReply(t, f.post("/api/v1/import", body, "Content-Encoding", "gzip"), http.StatusNoContent)
	require.Len(t, f.saved, total)

	f.before = func(*rows.Batch) error {
		if len(f.saved) > total {
			return errors.New("no quorum")
		}
		return nil
	}
	requireReply(t, f.post("/api/v1/import", body, "Content-Encoding", "gzip"), http.StatusServiceUnavailable,
		"no quorum", "up to line 5 it saved 50000 rows")
}

func TestASlowImportIsJudgedByThePresentTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := new(front)
		f.handler = api.New(api.Config{Writer: f, Table: rows.NewSeriesTable(0)})
		body, stream := io.Pipe()
		go func() {
			defer stream.Close()
			for range 100 {
				fmt.Fprintf(stream, `{"metric":{"__name__":"up"},"values":[1],"timestamps":[%d]}`+"\n", time.Now().UnixMilli())
				time.Sleep(15 * time.Second)
			}
		}()
		requireReply(t, f.do(http.MethodPost, "/api/v1/import", body), http.StatusNoContent)
		require.Len(t, f.saved, 100)
	})
}

func TestAnImportWaitsOutAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calm := time.Now().Add(time.Minute)
		admit := func(string) error {
			if time.Now().Before(calm) {
				return errors.New("overloaded")
			}
			return nil
		}
		f := newFront(api.Config{Admitter: admitter(admit)})
		f.before = func(*rows.Batch) error { return admit("") }
		requireReply(t, f.post("/api/v1/import", []byte(upLine)), http.StatusNoContent)
		require.Len(t, f.saved, 1)
	})
}

func TestBadLinesCountAgainstTheRate(t *testing.T) {
	f := limitedFront(t, "default: {rows_per_second: 1}")
	requireReply(t, f.post("/api/v1/import", bytes.Repeat([]byte("bad\n"), 1000)), http.StatusBadRequest, "bad_line: 1000")
	requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusTooManyRequests)
}

func TestImportTakesFilesAsEditorsSaveThem(t *testing.T) {
	f := newFront(api.Config{})
	body := "\ufeff" + strings.ReplaceAll(upLine+"\n  \n", "\n", "\r\n") + strings.TrimSpace(upLine)
	requireReply(t, f.post("/api/v1/import", []byte(body)), http.StatusNoContent)
	require.Equal(t, []rowstest.Row{row(now, "up"), row(now, "up")}, f.saved)
}

func TestImportTakesAPartialExportOnlyIfAsked(t *testing.T) {
	f := newFront(api.Config{})
	body := jsonl.AppendPartial([]byte(upLine), []string{"an accepted loss"})
	requireReply(t, f.post("/api/v1/import", body), http.StatusBadRequest,
		"is partial", "an accepted loss", "partial_response=true", "saved 1 rows")
	requireReply(t, f.post("/api/v1/import?partial_response=true", body), http.StatusNoContent)
	requireReply(t, f.post("/api/v1/import?partial_response=perhaps", body), http.StatusBadRequest, "true or false")
	require.Len(t, f.saved, 2)
}

func TestABrokenStreamIsNeverASuccess(t *testing.T) {
	f := newFront(api.Config{})
	requireReply(t, f.post("/api/v1/import", jsonl.AppendError([]byte(upLine), errors.New("n2 is away"))), http.StatusBadRequest,
		"saved 1 rows", "line 2: the export that wrote this stream failed", "n2 is away")
	requireReply(t, f.post("/api/v1/import", []byte(upLine+upLine[:40])), http.StatusBadRequest, "saved 1 rows", "line 2")

	cutOff := io.MultiReader(strings.NewReader(upLine+upLine[:40]), iotest.ErrReader(io.ErrUnexpectedEOF))
	requireReply(t, f.do(http.MethodPost, "/api/v1/import", cutOff), http.StatusServiceUnavailable,
		"unexpected EOF", "up to line 1 it saved 1 rows\n")

	whole := gzipped(t, []byte(upLine))
	requireReply(t, f.post("/api/v1/import", whole[:len(whole)-4], "Content-Encoding", "gzip"), http.StatusBadRequest, "the import stopped")
}
