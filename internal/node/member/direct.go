package member

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Any control process takes any call, but one that forwards it decodes and encodes both messages again.
// All nodes are given the same addresses, so one process would do that for the whole fleet.

// directEvery is the least time between two tries to call the active controller directly. The way to it may be a bad one.
const directEvery = time.Minute

// noteForwarded takes the Active of the answer to a heartbeat.
func (s *Session) noteForwarded(active string) {
	if active != "" {
		s.active.Store(&active)
		s.forwarded.Notify()
	}
}

// goDirect has the node prefer the active controller, once that has answered at its own address.
func (s *Session) goDirect(ctx context.Context) {
	for s.rt.Wait(ctx, s.forwarded, sched.Forever) && ctx.Err() == nil {
		addr, was := *s.active.Load(), s.preferred.Load()
		if at := slices.Index(s.controlsToTry(), addr); at >= 0 {
			calling, cancel := s.rt.WithTimeout(ctx, callTimeout)
			if p, err := wire.Describe.Call(calling, s.View.endpoint, addr, &wire.Empty{}); err == nil && p.Addr == addr {
				s.preferred.CompareAndSwap(was, int64(at))
			}
			cancel()
		}
		sched.Sleep(ctx, s.rt, sched.Jitter(s.rt, directEvery))
		s.rt.Wait(ctx, s.forwarded, 0) // that is old by now
	}
}
