//go:build integration

package test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownBehindNginxQueriesAvoidANodeThatDoesNotServe(t *testing.T) {
	known.Fails(t, "nginx-queries-a-cut-off-node", "a query is refused", func(t *testing.T) {
		var cutOff atomic.Bool
		s := startStandIns(t, func(node int, w http.ResponseWriter, _ *http.Request) {
			if node == 0 && cutOff.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		cutOff.Store(true)
		for range 6 {
			require.Equal(t, http.StatusOK, s.post(t, "/api/v1/query", time.Minute), "a query is refused")
		}
	})
}

func TestKnownBehindNginxQueriesDoNotWaitForALostMachine(t *testing.T) {
	known.Fails(t, "nginx-queries-wait-for-a-lost-machine", "a query still waits", func(t *testing.T) {
		s := startStandIns(t, func(int, http.ResponseWriter, *http.Request) {})
		for range 6 {
			require.Equal(t, http.StatusOK, s.post(t, "/api/v1/query", time.Minute))
		}
		s.firewalls[0].Forget()
		for range 6 {
			require.Equal(t, http.StatusOK, s.post(t, "/api/v1/query", 15*time.Second), "a query still waits")
		}
	})
}
