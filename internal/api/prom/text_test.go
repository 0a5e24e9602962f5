package prom

import (
	"cmp"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestLongRegularExpressionsAreCharged(t *testing.T) {
	small, large := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 4 << 20}), newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 48 << 20})
	large.writeSample()
	selector := `up{job=~"` + strings.Repeat(`web.example.com|`, 6000) + `api"}`
	for _, request := range []string{
		"query?time=0&query=", "series?match[]=", "labels?match[]=", "export?match[]=", "series?match[]=up&extra_filters[]=", "format_query?query=",
	} {
		small.fails(request+selector, http.StatusUnprocessableEntity, "4.0 MiB in memory")
		large.answers(request+selector, "job")
	}
}

func TestLongTextsAreBoundedWhileTheyWait(t *testing.T) {
	node := engine.New(engine.Config{MemoryBytes: 1 << 20})
	admit := func(tenant string, length int) (func(), error) {
		// A chunked body, whose length nothing tells in advance.
		r := httptest.NewRequest(http.MethodPost, "/", io.MultiReader(strings.NewReader(strings.Repeat("x", length))))
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		text, err := node.AdmitText(tenant, 0, r.Body)
		r.Body = text
		if err = cmp.Or(err, parseForm(httptest.NewRecorder(), r)); err != nil {
			text.Leave()
			require.Equal(t, http.StatusTooManyRequests, engine.Classify(err).Status)
		}
		return text.Leave, err
	}
	leave, err := admit("flood", 200_000)
	require.NoError(t, err)
	_, err = admit("flood", 200_000)
	require.ErrorContains(t, err, "too many long queries")
	_, err = admit("flood", 1000)
	require.NoError(t, err, "a short one")
	_, err = admit("other", 100_000)
	require.NoError(t, err, "another tenant's")
	leave()
	_, err = admit("flood", 200_000)
	require.NoError(t, err)
}

// stoppedClock keeps each tenant that was seen present.
type stoppedClock struct{ sched.Runtime }

func (stoppedClock) Uptime() time.Duration { return time.Hour }

func TestLongSelectorsAreParsedInATurn(t *testing.T) {
	shares := pace.NewShares(stoppedClock{sched.Real}, 1)
	shares.Standing("other") // which makes it present
	f := newFixture(t, querytest.Options{}, engine.Config{Shares: shares})
	requests, bad := []string{"series?match[]=", "labels?extra_filters[]=", "format_query?query="}, `up{job=~"`+strings.Repeat("w.b|", 2000)+`("}`
	for range 1 + shares.Room() {
		turn := shares.Turn("t")
		require.NoError(t, turn.Begin(t.Context()))
		defer turn.End()
	}
	for _, request := range requests {
		f.fails(request+bad+"&timeout=0.01", http.StatusServiceUnavailable, "timed out")
	}
}
