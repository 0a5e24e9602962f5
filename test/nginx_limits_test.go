//go:build integration

package test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestBehindNginxACapHoldsThroughRestartsAndAFlood(t *testing.T) {
	if *everywhereTLS {
		t.Skip("it speaks plain HTTP")
	}
	const nodes, limit, steady = 12, 5000, 50
	f := start(t, harness.Config{Nodes: nodes}, oneTenant)
	shipped, err := os.ReadFile("../deploy/nginx.conf")
	f.must(err)
	url, _ := startNginx(f, regexp.MustCompile(`server 127.*\n`).ReplaceAllString(inTurns(shipped), strings.Repeat("$0", nodes/3)))
	succeed(t, f.operator("tenants", "limits", "acme", "--active-series", fmt.Sprint(limit)))

	ctx, stop := context.WithCancel(f.ctx)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	var scrapes, refusals atomic.Int64
	await := func(count *atomic.Int64) {
		want := count.Load() + 2*nodes
		for count.Load() < want {
			f.must(f.ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}
	}
	senders.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			status, text := push(f, url, "acme", "steady", steady)
			assert.NotEqual(t, 4, status/100, "an agent drops the scrape: %s", text)
			if status == http.StatusNoContent {
				scrapes.Add(1)
			}
		}
	})
	// restartCounter kills the node that counts the most series, and starts it again.
	restartCounter := func(meanwhile func()) {
		held := make([]float64, nodes)
		for i, n := range f.Nodes {
			held[i], err = n.Counter(f.ctx, "stemma_limits_memory_bytes")
			f.must(err)
		}
		counter := f.Nodes[slices.Index(held, slices.Max(held))]
		f.must(counter.Kill(f.ctx))
		meanwhile()
		f.must(counter.Run(f.ctx))
	}
	await(&scrapes)
	restartCounter(func() {})
	for sender := range 4 {
		senders.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				if status, _ := push(f, url, "acme", fmt.Sprintf("flood_%d_%d", sender, i), 200); status == http.StatusBadRequest {
					refusals.Add(1)
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	for range 2 {
		await(&refusals)
		restartCounter(func() { await(&refusals) })
		await(&scrapes)
	}
	stop()
	senders.Wait()

	f.converge()
	active := ask[adminapi.Tenants](f, "tenants", "show", "acme").Tenants[0].ActiveSeries
	t.Logf("%d series are active, after %d scrapes and %d refused requests of the flood", active, scrapes.Load(), refusals.Load())
	require.InEpsilon(t, limit, active, 0.1)
}
