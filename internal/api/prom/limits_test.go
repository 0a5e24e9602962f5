package prom

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/memory/memorytest"
)

// grid writes series of the metric m, each with a row every second from time 0.
func (f *fixture) grid(series, samples int) {
	batch := new(rows.Batch)
	for i := range series {
		s := rows.NewSeries("t", rows.EncodeLabels(labels.FromStrings("__name__", "m", "i", strconv.Itoa(i))))
		for j := range samples {
			batch.Add(s, int64(j)*1000, 0, "")
		}
	}
	f.Write(batch)
}

func TestASeriesTenTimesTooLongForAPageIsRefused(t *testing.T) {
	const pageBytes = 2000
	f := newFixture(t, querytest.Options{PageBytes: pageBytes}, engine.Config{})
	f.grid(1, 10*pageBytes/2) // each row takes two bytes
	for _, request := range []string{"query?query=m[1d]&time=20000", "export?match[]=m"} {
		f.fails(request, http.StatusUnprocessableEntity, "one series has more than the limit of 256 MiB")
	}
	status, body := f.ask("query?query=m[10m]&time=1000")
	require.Equal(t, http.StatusOK, status, body)
}

func TestTenTimesTheConcurrentQueriesAreRefusedWithoutWaiting(t *testing.T) {
	const limit, sent = 4, 40
	f := newFixture(t, querytest.Options{}, limited(engine.Limits{MaxConcurrent: limit}))
	f.writeSample()
	resume := make(chan struct{})
	f.Intercept = func(_ *querytest.Node, method string) error {
		if method == "query.read" {
			<-resume
		}
		return nil
	}
	serve := func(name, query string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		f.api.ServeHTTP(w, httptest.NewRequestWithContext(tenant.With(t.Context(), name), http.MethodGet, "/api/v1/query?time=0&query="+query, nil))
		return w
	}
	replies := make(chan *httptest.ResponseRecorder, sent)
	for range sent {
		go func() { replies <- serve("t", "up") }()
	}
	for range sent - limit {
		w := <-replies
		require.Equal(t, http.StatusTooManyRequests, w.Code, w.Body)
		require.Contains(t, w.Body.String(), "limit of 4 queries")
	}
	require.Equal(t, http.StatusOK, serve("neighbour", "1").Code)
	close(resume)
	for range limit {
		require.Equal(t, http.StatusOK, (<-replies).Code)
	}
	require.Equal(t, http.StatusOK, serve("t", "up").Code)
}

// Ten times the size may take twenty times the memory, since buffers grow by doubling.
// The count covers the replicas too.
func TestMemoryGrowsInProportionToTheQuery(t *testing.T) {
	for _, shape := range []struct {
		name string
		most int
		at   func(n int) (series, samples int, request string)
	}{
		{"series", 20_000, func(n int) (int, int, string) { return n, 1, "query?query=m&time=0" }},
		{"groups", 20_000, func(n int) (int, int, string) { return n, 1, "query?query=sum by (i) (m)&time=0" }},
		{"joined series", 20_000, func(n int) (int, int, string) { return n, 1, "query?query=m / m&time=0" }},
		{"label values", 20_000, func(n int) (int, int, string) { return n, 1, "label/i/values?" }},
		{"samples", 80_000, func(n int) (int, int, string) { return 1, n, "query?query=m[1d]&time=80000" }},
		{"steps", 10_000, func(n int) (int, int, string) {
			return 10, n, fmt.Sprintf("query_range?query=rate(m[1m])&start=0&end=%d&step=1", n)
		}},
		{"subquery steps", 200_000, func(n int) (int, int, string) {
			return 1, 1, fmt.Sprintf("query?query=sum_over_time(m[%dms:1ms])&time=200", n)
		}},
		{"bytes of a matcher", 100_000, func(n int) (int, int, string) {
			return 1, 1, `query?time=0&query=m{i!="` + strings.Repeat("x", n) + `"}`
		}},
	} {
		t.Run(shape.name, func(t *testing.T) {
			allocated := func(n int) uint64 {
				series, samples, request := shape.at(n)
				f := newFixture(t, querytest.Options{}, engine.Config{})
				f.grid(series, samples)
				for _, node := range f.Nodes {
					node.Flush()
				}
				f.Intercept = func(to *querytest.Node, method string) error {
					if method == "query.read" && to != f.Nodes[0] {
						return errors.New("only one replica reads, so that a hedge cannot double the count")
					}
					return nil
				}
				var status int
				var body string
				bytes := memorytest.Allocated(func() { status, body = f.ask(request) })
				require.Equal(t, http.StatusOK, status, "%.500s", body)
				require.NotContains(t, body, "[]", "the answer is empty")
				return bytes
			}
			tenth, whole := allocated(shape.most/10), allocated(shape.most)
			t.Logf("%d kB, then %d kB", tenth/1000, whole/1000)
			require.Less(t, whole, 20*tenth)
		})
	}
}
