package prom

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// cutRecorder remembers how long the body was after each write.
type cutRecorder struct {
	*httptest.ResponseRecorder
	cuts []int
}

func (r *cutRecorder) Write(p []byte) (int, error) {
	r.cuts = append(r.cuts, r.Body.Len()+len(p))
	return r.ResponseRecorder.Write(p)
}

func TestOnlyTheLastWriteOfAnExportEndsALine(t *testing.T) {
	const pods = 40
	f := newFixture(t, querytest.Options{}, engine.Config{})
	for pod := range pods {
		f.Write(minutely(labels.FromStrings("__name__", "x", "pod", fmt.Sprint(pod)), make([]float64, 10_000)...))
	}
	w := &cutRecorder{ResponseRecorder: httptest.NewRecorder()}
	ctx := tenant.With(t.Context(), "t")
	f.api.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodGet, "/api/v1/export?match[]=x", nil))

	goodAndBad := func(text []byte) (good, bad int) {
		for line := range bytes.Lines(text) {
			if _, err := jsonl.Parse(line); err == nil {
				good++
			} else {
				bad++
			}
		}
		return good, bad
	}
	require.Greater(t, len(w.cuts), 2)
	for _, cut := range w.cuts[:len(w.cuts)-1] {
		_, bad := goodAndBad(w.Body.Bytes()[:cut])
		require.Equal(t, 1, bad)
	}
	good, bad := goodAndBad(w.Body.Bytes())
	require.Equal(t, []int{pods, 0}, []int{good, bad})
}
