package main

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A server that just shuts down fails the requests that are on their way to it. So a node that is told to stop
// first gets its clients to leave. journal/edges-of-a-fault.md has the figures.

const (
	// A health check within balancedFor shows that there is a load balancer, which has up to balancerPatience to act on one that fails.
	balancedFor, balancerPatience = 30 * time.Second, 5 * time.Second
	// hangUpPatience is how long clients then have to use their connections for the last time.
	hangUpPatience = time.Second
	// Clients have left once no request has come for leftAfter.
	leftAfter = 200 * time.Millisecond
)

// clientWatch notices when requests and health checks come.
type clientWatch struct {
	http.Handler
	// These are the uptimes until which clients count as present, and as sent by a load balancer.
	presentTill, balancedTill atomic.Int64
	hangingUp                 atomic.Bool
}

func (c *clientWatch) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	now := sched.Real.Uptime()
	if r.URL.Path == "/-/serving" || r.URL.Path == "/-/ready" && r.URL.Query().Has("exclude") { // the second is for Kubernetes
		c.balancedTill.Store(int64(now + balancedFor))
	} else {
		c.presentTill.Store(int64(now + leftAfter))
	}
	if c.hangingUp.Load() {
		w.Header().Set("Connection", "close")
	}
	c.Handler.ServeHTTP(w, r)
}

// seeOff returns once clients have gone elsewhere, or have had their time. Health checks must be failing by now.
// Those that get no hint from a load balancer find the port closed, which every client knows to be safe to retry.
func (c *clientWatch) seeOff(listener io.Closer) {
	if int64(sched.Real.Uptime()) < c.balancedTill.Load() {
		c.awaitLeft(balancerPatience)
	}
	c.hangingUp.Store(true)
	_ = listener.Close() // the port is of no more use either way
	c.awaitLeft(hangUpPatience)
}

func (c *clientWatch) awaitLeft(patience time.Duration) {
	for end := sched.Real.Uptime() + patience; ; {
		left := min(time.Duration(c.presentTill.Load()), end) - sched.Real.Uptime()
		if left <= 0 {
			return
		}
		time.Sleep(left)
	}
}

// endingAfter returns a context that ends once ctx has, and last has then returned.
func endingAfter(ctx context.Context, last func()) (_ context.Context, release func() bool) {
	later, cancel := context.WithCancel(context.WithoutCancel(ctx))
	return later, context.AfterFunc(ctx, func() {
		defer cancel()
		last()
	})
}
