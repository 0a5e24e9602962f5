package test

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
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
	_, err = adminapi.NewClient(proxy.URL, "", nil).SetRetention(f.ctx, names, day, false)
	require.ErrorContains(t, err, "may have been made")
	_, err = f.peers[0].Admin.SetRetention(f.ctx, names, 2*day, false)
	f.must(err)

	require.ErrorContains(t, f.victim.Admin.Request(f.ctx, http.MethodPost, <-held), "has changed since it was given")
	listed, err := f.peers[0].Admin.Tenants(f.ctx, names...)
	f.must(err)
	require.Equal(t, "2d", listed.Tenants[0].Retention)
}

func TestAOneCallClientThatHangsUpOnAFrozenNodeChangesNothing(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	f.write(1)
	f.must(f.victim.Pause())
	for path, body := range map[string]string{
		"/admin/v1/tenants/retention?tenant=acme&retention=1d":  "",
		"/admin/v1/tenants/limits?tenant=acme&active_series=77": "",
		"/prometheus/config/v1/rules/ns":                        "name: late\nrules: [{record: a, expr: vector(1)}]",
	} {
		req, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.victim.URL+path, strings.NewReader(body))
		f.must(err)
		req.Header.Set("X-Scope-OrgID", "acme")
		conn, err := new(net.Dialer).DialContext(f.ctx, "tcp", req.Host)
		f.must(err)
		f.must(errors.Join(req.Write(conn), conn.Close()))
	}
	f.must(f.victim.Resume())
	time.Sleep(2 * time.Second)
	for path, change := range map[string]string{"/admin/v1/tenants?tenant=acme": `"1d"`, "/admin/v1/tenants/limits": "77", "/prometheus/config/v1/rules": "late"} {
		status, text := f.as("acme", f.peers[0], path, "")
		require.Equal(t, http.StatusOK, status, text)
		require.NotContains(t, text, change)
	}
}
