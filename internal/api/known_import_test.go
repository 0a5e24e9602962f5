package api_test

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownAnImportThatCanNeverFitIsNotToldToRetry(t *testing.T) {
	known.Fails(t, "lone-import-503-for-ever", `an idle node says that it is overloaded`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := newFront(api.Config{WriteMemoryBytes: 4 << 20})
			reply := f.post("/api/v1/import", []byte(lineOf("a", 9000)))
			require.NotEqual(t, http.StatusServiceUnavailable, reply.Code, "an idle node says that it is overloaded")
		})
	})
}
