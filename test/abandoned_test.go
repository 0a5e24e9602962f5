package test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
)

// A proxy holds back the request that would make the change, as a frozen node's socket does.
func TestARequestThatArrivesLateUndoesNoLaterCommand(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	node, err := url.Parse(f.victim.URL)
	f.must(err)
	held := make(chan string, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/retention") {
			held <- r.URL.RequestURI()
			w.WriteHeader(http.StatusGatewayTimeout)
			return
		}
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	const day = 24 * time.Hour
	names := []string{"acme"}

	f.write(1)
	_, err = admin.NewClient(proxy.URL, "", nil).SetRetention(f.ctx, names, day, false)
	require.ErrorContains(t, err, "may have been made")
	_, err = f.peers[0].Admin.SetRetention(f.ctx, names, 2*day, false)
	f.must(err)

	require.ErrorContains(t, f.victim.Admin.Request(f.ctx, http.MethodPost, <-held), "has changed since it was given")
	listed, err := f.peers[0].Admin.Tenants(f.ctx, names...)
	f.must(err)
	require.Equal(t, "2d", listed.Tenants[0].Retention)
}
