package test

import (
	"context"
	"errors"
	"net/url"
	"syscall"
	"testing"
	"time"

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
