package rpc

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// How long work takes says nothing of whether its node is there, and a ping does. So a caller need not wait
// out a multiple of the usual time, which in a busy fleet is a second, and need not do a slow node's work twice.

const (
	// GoneAfter is for how long others must have gone on replying while a node leaves a ping unanswered. Congestion stretches it.
	GoneAfter = 100 * time.Millisecond
	// LookEvery is how often a caller whose call is overdue asks whether the node has gone.
	LookEvery = 25 * time.Millisecond
	// pingGap is how long a node is not pinged after its last ping or reply, however many calls wait for it.
	pingGap = 50 * time.Millisecond
	// pingTimeout ends a ping.
	pingTimeout = time.Second
)

// ping waits for nothing. A release that does not know it refuses it, which is as good an answer.
var ping = NewMethod[struct{}, struct{}]("peer.ping")

func servePing(context.Context, *struct{}) (*struct{}, error) { return &struct{}{}, nil }

// Gone reports whether n, or all of its zone, has stopped answering while others have not. That is no overload, of the
// fleet or of this node. It also finds out for next time, so only a caller whose call is overdue asks.
func (e *Endpoint) Gone(n quorum.NodeID) bool {
	if n == e.self {
		return false
	}
	h := &e.health
	now := h.rt.Uptime()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.zones.cutOff(n, now) {
		return true
	}
	for _, to := range append(h.zones.witnesses(n, now), n) {
		if addr := h.zones.addrs[to]; addr != "" && now >= h.nextPing[to] {
			h.nextPing[to] = now + e.Stretch(pingGap)
			h.rt.Go(func() { e.ping(to, addr) })
		}
	}
	return h.isGone(n, now)
}

func (e *Endpoint) ping(n quorum.NodeID, addr string) {
	ctx, cancel := e.health.rt.WithTimeout(context.Background(), pingTimeout)
	defer cancel()
	e.health.pinged(n)
	_, _ = ping.Call(ctx, e, addr, &struct{}{}) // the call notes its outcome
}

func (h *health) pinged(n quorum.NodeID) {
	now := h.asked(n, 0)
	h.mu.Lock()
	defer h.mu.Unlock()
	if s, ok := h.silent[n]; ok && s.pinged == 0 {
		s.pinged = now
		h.silent[n] = s
	}
}

func (h *health) isGone(n quorum.NodeID, now time.Duration) bool {
	s := h.silent[n]
	return s.pinged > 0 && now-s.last < forgiveAfter && h.zones.replied-s.pinged >= h.congestion.stretch(GoneAfter) || h.zones.cutOff(n, now)
}

// UnlessGone returns a context for a call to n, which also ends if n has gone and the caller then agrees to leave it.
func (e *Endpoint) UnlessGone(ctx context.Context, n quorum.NodeID, leave func() bool) (context.Context, context.CancelFunc) {
	rt := e.health.rt
	ctx, cancel := context.WithCancel(ctx)
	stop := sched.After(ctx, rt, e.Stretch(suspectAfter), func() {
		for !e.Gone(n) || !leave() {
			if !sched.Sleep(ctx, rt, LookEvery) {
				return
			}
		}
		cancel()
	})
	return ctx, func() {
		stop()
		cancel()
	}
}
