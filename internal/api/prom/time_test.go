package prom

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestOnlyAQueryWithNoTimeNeedsTheClusters(t *testing.T) {
	doubted := func() (time.Time, error) { return time.Unix(400, 0), errors.New("the time is in doubt") }
	f := newFixture(t, querytest.Options{}, engine.Config{Now: doubted})
	status, body := f.ask("query?query=time()")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, body, "in doubt")
	status, _ = f.ask("query?query=time()&time=4")
	require.Equal(t, http.StatusOK, status)
}
