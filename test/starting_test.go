package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// A load balancer may send a node queries from the moment that its port opens.
func TestANodeRefusesNoQueryWhileItStartsAndRefills(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	f.write(20)
	f.settle(f.Nodes...)
	f.must(f.victim.Stop(f.ctx))
	f.must(f.victim.Wipe(f.ctx))
	f.must(f.victim.Start())

	refilling, refilled := context.WithCancel(f.ctx)
	go func() {
		_ = f.victim.AwaitReady(refilling)
		refilled()
	}()
	form := url.Values{"query": {`count(last_over_time({__name__=~".+"}[3d]))`}}
	for last := false; !last; time.Sleep(time.Millisecond) {
		last = refilling.Err() != nil
		_, err := f.d.Client.Get(f.ctx, f.victim.URL, f.d.Workload.Tenant(0), "query", form)
		if last || !errors.Is(err, syscall.ECONNREFUSED) {
			f.must(err)
		}
	}
}

func TestANodeThatStartsWhileControlIsDownAnswersQueries(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	c := newCustomers(f)
	code, reply := f.call(http.MethodPost, "/api/v1/import", fmt.Sprintf(
		`{"metric":{"__name__":"up"},"values":[777],"timestamps":[%d]}`, time.Now().Add(-time.Second).UnixMilli()))
	require.Equal(t, http.StatusNoContent, code, reply)
	f.converge()
	for _, control := range f.Control {
		f.must(control.Kill(f.ctx))
	}
	n := f.peers[0]
	f.must(n.Kill(f.ctx))
	f.must(n.Start())
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.NoError(t, n.Healthy(f.ctx)) }, time.Minute, 10*time.Millisecond)

	code, reply = f.call(http.MethodGet, "/api/v1/query?query=up", "")
	require.Equal(t, http.StatusOK, code, reply)
	require.Contains(t, reply, `"777"`)
	code, _ = f.call(http.MethodGet, "/-/ready", "")
	require.Equal(t, http.StatusServiceUnavailable, code)

	for _, control := range f.Control {
		f.must(control.Start())
	}
	f.converge()
	require.EqualValues(t, 1, c.bill().Usage[0].Queries, "it counted the query, though it had not heard the time")
}
