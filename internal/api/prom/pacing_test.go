package prom

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// watchedClock stands still, and calls a function whenever a turn looks at how long it has lasted.
type watchedClock struct {
	sched.Runtime
	looked func()
}

func (c watchedClock) Uptime() time.Duration {
	c.looked()
	return time.Hour
}

// The client leaves once the query has offered its turn a thousand times. Reading its few series offers it far less often,
// so a query whose work never does is answered.
func TestLongWorkOffersItsTurnAndEndsWithItsRequest(t *testing.T) {
	f, batch := newFixture(t, querytest.Options{}, engine.Config{}), new(rows.Batch)
	for pod := range 200 {
		batch.Add(rows.NewSeries("t", rowstest.Labels("x", "pod", fmt.Sprint(pod), "url", fmt.Sprint(math.Sin(float64(pod)), strings.Repeat("/shop", 50)))), 0, 0, "")
	}
	f.Write(batch)
	for name, text := range map[string]string{
		"nothing long":  "abs(x)",
		"label_replace": `label_replace(x, "a", "b", "url", "` + strings.Repeat(".*customer-1.*|.*client-2.*|", 400) + `")`,
		"one match":     `label_replace(absent(none{a="` + strings.Repeat("a", 20_000) + `"}), "a", "b", "a", "` + strings.Repeat("a*b*", 2000) + `")`,
		"label_join":    strings.Repeat("label_join(", 100) + "x" + strings.Repeat(`, "a", ""`+strings.Repeat(`, "url"`, 15)+")", 100),
		"sort_by_label": `sort_by_label(x, "url")`,
		"operators":     "max_over_time((vector(time()) + 1)[1h:1s])",
		"signs":         strings.Repeat("-(", 1000) + "x" + strings.Repeat(")", 1000),
	} {
		t.Run(name, func(t *testing.T) {
			ctx, leave := context.WithCancel(tenant.With(t.Context(), "t"))
			defer leave()
			var looks atomic.Int64
			clock := watchedClock{sched.Real, func() {
				if looks.Add(1) == 1000 {
					leave()
				}
			}}
			w, form := httptest.NewRecorder(), url.Values{"query": {text}, "time": {"0"}}
			newAPI(engine.Config{Reader: f.cfg.Reader, Experimental: true, Shares: pace.NewShares(clock, 2)}).
				ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodGet, "/api/v1/query?"+form.Encode(), nil))
			if name == "nothing long" {
				require.Equal(t, http.StatusOK, w.Code)
			} else {
				require.Contains(t, w.Body.String()[:50], `"canceled"`, "after %d looks", looks.Load())
			}
		})
	}
}

// The long alternative matches nothing, and makes the query one that is paced.
func TestPacedRelabellingGivesTheSameAnswers(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	for pod := range 30 {
		batch := minutely(labels.FromStrings("__name__", "x", "pod", fmt.Sprint("web-", pod), "pad", strings.Repeat("p", 1000)), float64(pod*7%30), 1)
		batch.Times[1] = int64(pod+1) * 600_000
		f.Write(batch)
	}
	for _, text := range []string{
		`label_replace(%s, "n", "$2/${kind}", "pod", "(?P<kind>.*)-(1.*)")`, `label_replace(%s, "pad", "", "pod", ".*2")`,
		`label_replace(%s, "__name__", "y", "none", "")`, `label_replace(%s, "pod", "same", "", "")`, `label_replace(%s, "", "a", "", "")`,
		`label_replace(%s, "a", "b", "pod", "(")`, `label_join(%s, "pad", "+", "pod", "none", "__name__")`, `label_join(%s, "pad", "")`,
		`label_join(%s, "a", "", "")`, `label_join(sort(%s), "pad", "")`,
	} {
		for _, path := range []string{"query?time=0&query=", "query_range?start=600&end=20000&step=100&query="} {
			_, want := f.ask(path + fmt.Sprintf(text, `label_replace(x, "a", "b", "pad", "q"`+strings.Repeat(" ", 9999)+")"))
			_, got := f.ask(path + fmt.Sprintf(text, `label_replace(x, "a", "b", "pad", "`+strings.Repeat("q", 10_000)+`")`))
			require.Equal(t, want, got, path+text)
		}
	}
}

// Prometheus's matcher would take years over this value.
func TestNestedWildcardsHoldUpNoScan(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	for pod := range 300 {
		f.Write(minutely(labels.FromStrings("__name__", "x", "pod", fmt.Sprint(strings.Repeat("a", 100), pod)), 1))
	}
	nested := `x{pod!~"` + strings.Repeat(".+a(?:", 20) + "b" + strings.Repeat("|xy)", 20) + `"}`
	for range 2 {
		f.answers("query?time=0&query=count("+nested+")", `"300"`)
		f.answers("series?match[]="+nested+"&match[]=x", "a299")
		f.answers("label/pod/values?match[]="+nested, "a299")
		for _, n := range f.Nodes {
			n.Flush()
			n.Index()
		}
	}
}
