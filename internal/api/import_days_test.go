package api_test

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/api/limits"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

func TestAnImportOfDecadesHasTimeForEachSpanOfDays(t *testing.T) {
	const days, daysInATimeout = 10_000, 1000
	today, samples := extent.DayOf(now), new(rows.Samples)
	for day := today - days; day < today; day++ {
		samples.Append(day.Start(), 0, "")
	}
	f := newFront(api.Config{Horizon: func() extent.Day { return 0 }})
	f.before = func(b *rows.Batch) error {
		if b.Len() > daysInATimeout {
			return context.DeadlineExceeded
		}
		return nil
	}
	line := jsonl.Append(nil, rows.NewSeries("default", rowstest.Labels("m")), samples)
	requireReply(t, f.post("/api/v1/import", line), http.StatusNoContent)
	require.Len(t, f.saved, days)
}

func TestSpansThatWereSavedCountAgainstTheRateIfALaterOneFails(t *testing.T) {
	const days = 1000
	today, samples := extent.DayOf(now), new(rows.Samples)
	for day := today - days; day < today; day++ {
		samples.Append(day.Start(), 0, "")
	}
	path := filepath.Join(t.TempDir(), "limits.yml")
	require.NoError(t, os.WriteFile(path, []byte("default: {rows_per_second: 1}"), 0o600))
	registry, err := limits.Load(path, slog.New(slog.DiscardHandler), nil)
	require.NoError(t, err)
	f := newFront(api.Config{Horizon: func() extent.Day { return 0 }, Limits: registry})
	f.before = func(b *rows.Batch) error {
		if _, last := b.Bounds(); extent.DayOf(last) == today-1 {
			return context.DeadlineExceeded
		}
		return nil
	}
	line := jsonl.Append(nil, rows.NewSeries("default", rowstest.Labels("m")), samples)
	requireReply(t, f.post("/api/v1/import", line), http.StatusServiceUnavailable)
	require.Greater(t, len(f.saved), days/2)
	requireReply(t, f.write(v1(t, one(now, "up"))), http.StatusTooManyRequests)
}
