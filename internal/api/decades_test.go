package api_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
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
