//go:build integration

package test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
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
			if r.Method == http.MethodPost {
				assert.Equal(t, "127.0.0.1", r.Header.Get("X-Forwarded-For"), "the audit needs the client's address")
			}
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

func TestTheShippedNginxKeepsAnAgentOnOneNodeWhileThatWorks(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	text, err := os.ReadFile("../deploy/nginx.conf")
	f.must(err)
	site := strings.ReplaceAll(string(text), " 25s;", " 2s;")
	// The stand-ins answer with their names and the bodies that they got. The ailing one does as its ailment says.
	var ailing atomic.Value
	nodes := map[string]*httptest.Server{}
	for _, name := range []string{"127.0.0.1:9400", "127.0.0.1:9401", "127.0.0.1:9402"} {
		nodes[name] = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			switch ailing.Load() {
			case name + " refuses":
				w.WriteHeader(http.StatusServiceUnavailable)
			case name + " is frozen":
				<-r.Context().Done()
			default:
				_, _ = fmt.Fprintf(w, `{"status":"success","data":%q}`, name+r.Method+string(body))
			}
		}))
		t.Cleanup(nodes[name].Close)
		site = strings.Replace(site, name, nodes[name].Listener.Addr().String(), 1)
	}
	url, _ := startNginx(f, site)
	// served returns how many of some requests each node has answered.
	served := func(path string, requests int, tenant func(i int) string) (counts map[string]int, all int) {
		counts = map[string]int{}
		for i := range requests {
			request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, url+path, strings.NewReader("rows"))
			f.must(err)
			request.Header.Set("X-Scope-OrgID", tenant(i))
			reply, err := http.DefaultClient.Do(request)
			f.must(err)
			answer, err := io.ReadAll(reply.Body)
			f.must(errors.Join(err, reply.Body.Close()))
			for name := range nodes {
				if strings.Contains(string(answer), name+"POSTrows") {
					counts[name], all = counts[name]+1, all+1
				}
			}
		}
		return counts, all
	}
	acme := func(int) string { return "acme" }

	queries, _ := served("/api/v1/query", 6, acme)
	require.Len(t, queries, 3)
	tenants, _ := served("/api/v1/write", 100, strconv.Itoa)
	require.Len(t, tenants, 3)
	writes, _ := served("/api/v1/write", 6, acme)
	require.Len(t, writes, 1)
	own := slices.Collect(maps.Keys(writes))[0]

	ailing.Store(own + " refuses")
	_, saved := served("/api/v1/write", 30, acme)
	require.GreaterOrEqual(t, saved, 20, "as many as if nodes took turns")
	ailing.Store("")
	again, _ := served("/api/v1/write", 6, acme)
	require.Equal(t, writes, again, "refusals do not count against a node")

	ailing.Store(own + " is frozen")
	_, saved = served("/api/v1/write", 1, acme)
	require.Equal(t, 1, saved)
	nodes[own].Close()
	_, saved = served("/api/v1/write", 6, acme)
	require.Equal(t, 6, saved)
}
