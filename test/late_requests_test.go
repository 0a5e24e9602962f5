package test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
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

// The connections stay open, as those of a proxy that does not pass a close on.
func TestAOneCallChangeThatWaitedInAFrozenNodeUndoesNoLaterOne(t *testing.T) {
	const retention, limits, rules = "/admin/v1/tenants/retention?tenant=acme&retention=", "/admin/v1/tenants/limits?tenant=acme&active_series=", "/prometheus/config/v1/rules/ns"
	const group = "name: g\nrules: [{record: %s, expr: vector(1)}]"
	f := start(t, harness.Config{}, uneven)
	f.write(1)
	post := func(n *harness.Node, path, body string) (status func() int) {
		req, err := http.NewRequestWithContext(f.ctx, http.MethodPost, n.URL+path, strings.NewReader(body))
		f.must(err)
		req.Header.Set("X-Scope-OrgID", "acme")
		conn, err := new(net.Dialer).DialContext(f.ctx, "tcp", req.Host)
		f.must(err)
		f.must(req.Write(conn))
		return func() int {
			reply, err := http.ReadResponse(bufio.NewReader(conn), req)
			f.must(err)
			f.must(errors.Join(reply.Body.Close(), conn.Close()))
			return reply.StatusCode
		}
	}
	f.must(f.victim.Pause())
	paused := time.Now()
	late := []func() int{
		post(f.victim, retention+"1d", ""), post(f.victim, limits+"77", ""), post(f.victim, rules, fmt.Sprintf(group, "late")),
		post(f.victim, "/api/v1/admin/tsdb/delete_series?match[]=up", ""),
	}
	require.Equal(t, http.StatusAccepted, post(f.peers[0], rules, fmt.Sprintf(group, "wanted"))())
	time.Sleep(time.Until(paused.Add(3 * time.Second)))
	f.must(f.victim.Resume())
	for i, status := range late {
		require.Equal(t, http.StatusServiceUnavailable, status(), "request %d", i)
	}
	f.expect("acme", f.peers[0], rules, "", http.StatusOK, "wanted")
	f.must(harness.Await(f.ctx, "the node to take changes again", 500*time.Millisecond, func(context.Context) error {
		if status := post(f.victim, rules, fmt.Sprintf(group, "again"))(); status != http.StatusAccepted {
			return fmt.Errorf("got %d", status)
		}
		return nil
	}))
}
