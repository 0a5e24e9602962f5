package sched

import (
	"context"
	"time"
)

// After runs f as a task once d has passed, unless ctx has ended by then. The caller must call stop when it ends ctx.
// Outside the simulator no task exists meanwhile, which suits a time limit that is seldom reached.
func After(ctx context.Context, rt Runtime, d time.Duration, f func()) (stop func() bool) {
	if Simulated(rt) {
		rt.Go(func() {
			if Sleep(ctx, rt, d) {
				f()
			}
		})
		return func() bool { return false }
	}
	return time.AfterFunc(d, func() {
		if ctx.Err() == nil {
			f()
		}
	}).Stop
}
