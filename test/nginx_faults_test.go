//go:build integration

package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/sys/outbound/outboundtest"
)

// standIns are three servers behind the shipped nginx, whose wait for a write is cut to 2 s.
type standIns struct {
	url       string
	firewalls []*outboundtest.Firewall
}

func startStandIns(t *testing.T, serve func(node int, w http.ResponseWriter, r *http.Request)) (s standIns) {
	f := start(t, harness.Config{}, oneTenant)
	shipped, err := os.ReadFile("../deploy/nginx.conf")
	f.must(err)
	site := strings.NewReplacer(" 25s;", " 2s;", "fail_timeout=5s", "fail_timeout=1h").Replace(string(shipped))
	for i := range 3 {
		node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			serve(i, w, r)
			_, _ = io.WriteString(w, `{"status":"success","data":{}}`)
		}))
		s.firewalls = append(s.firewalls, outboundtest.Before(t, node))
		node.Start()
		site = strings.Replace(site, fmt.Sprint("127.0.0.1:940", i, " "), node.Listener.Addr().String()+" ", 1)
	}
	s.url, _ = startNginx(f, site)
	return s
}

// post returns the status of the reply, or 0 if none comes in time.
func (s standIns) post(t *testing.T, path string, wait time.Duration) int {
	ctx, cancel := context.WithTimeout(t.Context(), wait)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url+path, nil)
	require.NoError(t, err)
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer reply.Body.Close()
	_, _ = io.Copy(io.Discard, reply.Body) // only the status matters
	return reply.StatusCode
}

func TestTheShippedNginxSendsADeletionOnce(t *testing.T) {
	var deletions atomic.Int64
	s := startStandIns(t, func(_ int, _ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && deletions.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
	})
	require.Equal(t, http.StatusBadGateway, s.post(t, "/api/v1/admin/tsdb/delete_series", time.Minute))
	require.EqualValues(t, 1, deletions.Load())
	require.Equal(t, http.StatusOK, s.post(t, "/api/v1/admin/tsdb/delete_series", time.Minute))
}

func TestTheShippedNginxTakesAnImpatientAgentOffAFrozenNode(t *testing.T) {
	var frozen atomic.Value // the node that gets the first write
	s := startStandIns(t, func(node int, _ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && (frozen.CompareAndSwap(nil, node) || frozen.Load() == node) {
			<-r.Context().Done()
		}
	})
	for attempt := 0; s.post(t, "/api/v1/write", 500*time.Millisecond) != http.StatusOK; attempt++ {
		require.Less(t, attempt, 60, "every attempt goes to the frozen node")
	}
}
