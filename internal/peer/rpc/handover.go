package rpc

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// Work has been handed over once there has been none for handedOverAfter. Peers that have no better node get longestHandOver.
	handedOverAfter, longestHandOver = 100 * time.Millisecond, time.Second
	// leavingFor outlasts a stop.
	leavingFor = time.Minute
)

// isChosenFor reports whether the callers of a method choose its node by the Score, and a client waits for it.
func isChosenFor(method string) bool {
	return method == "ingest.forward" || method == "ingest.relay" || method == "query.read" || method == "query.ask"
}

// chosenWork is the calls of such methods that a node serves.
type chosenWork struct {
	running atomic.Int64
	// quietAt is the uptime from which the last to end is long enough ago.
	quietAt atomic.Int64
}

func (w *chosenWork) end(rt sched.Runtime) {
	w.quietAt.Store(int64(rt.Uptime() + handedOverAfter))
	w.running.Add(-1)
}

// HandOver has peers choose other nodes from now on, and waits until they do, and what they had asked for is done.
// It is for a node that is about to stop. It serves all calls meanwhile.
func (e *Endpoint) HandOver(ctx context.Context) {
	rt := e.health.rt
	e.SayHealing(leavingFor)
	ctx, cancel := rt.WithTimeout(ctx, longestHandOver)
	defer cancel()
	for e.chosen.running.Load() > 0 || int64(rt.Uptime()) < e.chosen.quietAt.Load() {
		if !sched.Sleep(ctx, rt, handedOverAfter/10) {
			return
		}
	}
}
