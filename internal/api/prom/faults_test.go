package prom

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// The simulator runs one task at a time, so it cannot see a race. Here real threads meet calls that fail and stall, new epochs, and
// clients that leave. A mistake on the asking node would show as a 500, and one on a replica in the text of a 503.
func TestQueriesAmidFailingCallsAreRightOrRefused(t *testing.T) {
	const clients, queries = 20, 100
	f := newFixture(t, querytest.Options{BlockBytes: 256, PageRows: 100}, engine.Config{})
	for i := range 24 {
		f.Write(minutely(labels.FromStrings("__name__", "pair", "w", fmt.Sprint(i%3), "i", fmt.Sprint(i/6), pairs.DefaultLabel, fmt.Sprint(i%2)), 1, 2, 4))
		f.Nodes[i%quorum.Replicas].Flush()
	}
	var faulty atomic.Bool
	var epoch atomic.Uint64
	f.Intercept = func(to *querytest.Node, _ string) error {
		switch chance := rand.IntN(100); {
		case !faulty.Load():
		case chance < 15:
			return errors.New("connection reset")
		case chance < 20:
			time.Sleep(rand.N(200 * time.Millisecond))
		case chance < 21:
			rec := querytest.Record(extent.All, f.Nodes[:quorum.Replicas]...)
			rec.Epoch = quorum.Epoch(1 + epoch.Add(1))
			to.Adopt(rec)
		}
		return nil
	}
	var apis []*API
	for _, n := range f.Nodes {
		apis = append(apis, newAPI(engine.Config{Reader: n.Reader, Shares: n.Shares, MemoryBytes: 64 << 10}))
	}
	ask := func(patience time.Duration, params string) (int, string) {
		ctx, leave := context.WithCancel(tenant.With(t.Context(), "t"))
		defer leave()
		defer time.AfterFunc(patience, leave).Stop()
		w := httptest.NewRecorder()
		path, form := splitRequest(`query_range?start=0&end=180&step=3&dedup=false&query=count by (w) (stdvar_over_time({__name__=~"pai.*"}[4501ms]))` + params)
		apis[rand.IntN(len(apis))].ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodGet, "/api/v1/"+path+"?"+form.Encode(), nil))
		return w.Code, w.Body.String()
	}
	_, want := ask(time.Hour, "")
	require.Contains(t, want, `[120,"8"]`)
	faulty.Store(true)

	var all sync.WaitGroup
	var answered atomic.Int64
	// With two filters, no replica evaluates the query.
	kinds := []string{"", "&partial_response=true", "&timeout=0.01", `&extra_filters[]={w!=""}&extra_filters[]={w="0"}`}
	for client := range clients {
		all.Go(func() {
			for range queries {
				status, body := ask(time.Second>>rand.IntN(14), kinds[client%len(kinds)])
				assert.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable, engine.StatusOf(context.Canceled)}, status, body)
				assert.NotContains(t, body, "runtime error")
				if status == http.StatusOK && !strings.Contains(body, "may be missing") {
					assert.Equal(t, want, body)
					answered.Add(1)
				}
			}
		})
	}
	all.Wait()
	require.Positive(t, answered.Load())
}
