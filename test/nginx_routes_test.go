//go:build integration

package test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// The nodes are stand-ins, so that one can be unserving, and remote reads can outwait nginx in a second.
func TestTheShippedNginxKeepsOnlyServingNodesInUse(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	text, err := os.ReadFile("../deploy/nginx.conf")
	f.must(err)
	site := strings.Replace(string(text), "proxy_read_timeout 150s", "proxy_read_timeout 1s", 1)
	for i, shipped := range []string{"127.0.0.1:9400", "127.0.0.1:9401", "127.0.0.1:9402"} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/api/v1/read":
				<-r.Context().Done()
			case i == 2 && r.URL.Path != "/-/healthy":
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		defer node.Close()
		site = strings.Replace(site, shipped, node.Listener.Addr().String(), 1)
	}
	url, _ := startNginx(f, site)
	post := func(path string) int {
		request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, url+path, nil)
		f.must(err)
		reply, err := http.DefaultClient.Do(request)
		f.must(err)
		f.must(reply.Body.Close())
		return reply.StatusCode
	}
	for range 4 {
		require.Equal(t, http.StatusGatewayTimeout, post("/api/v1/read"))
	}
	for range 6 {
		require.Equal(t, http.StatusOK, post("/api/v1/import"))
	}
}
