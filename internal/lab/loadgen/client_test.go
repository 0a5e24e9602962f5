package loadgen_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestTheLineThatEndsAFailedExportIsNoSeries(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(jsonl.AppendError(nil, errors.New("rows may be missing")))
	}))
	defer server.Close()
	err := loadgen.NewClient(nil, server.URL).Export(t.Context(), server.URL, "acme", "up", 0, 1, func(*loadgen.Series) error {
		return errors.New("a series")
	})
	require.ErrorContains(t, err, "rows may be missing")
}
