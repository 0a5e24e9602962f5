package query

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// startPause is how often a waiting query looks whether the node has started.
const startPause = 5 * time.Millisecond

// AwaitStart waits, for a few seconds at most, until the node has learnt the shards and the time, from control or a peer.
// Its port is open before that, and it should not refuse a query that any other node would answer.
func (r *Reader) AwaitStart(ctx context.Context) {
	deadline := r.rt.Uptime() + silencePatience
	for len(r.cfg.View.Shards(extent.All)) == 0 && r.rt.Uptime() < deadline {
		if !sched.Sleep(ctx, r.rt, startPause) {
			return
		}
	}
}
