package memory

import (
	"context"
	"runtime/debug"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A process is idle if it allocates less than trimBytes in trimEvery.
	trimEvery = 5 * time.Second
	trimBytes = 1 << 20
	// trimHeapBytes is the largest heap that is worth a collection to save trimBytes.
	trimHeapBytes = 64 << 20
)

// trimWhenIdle returns a small, idle process's garbage to the system, until ctx ends. Left
// alone, the runtime lets it grow to the size of the live heap, in every node on the machine.
func trimWhenIdle(ctx context.Context) {
	var looked, trimmed int64
	for sched.Sleep(ctx, sched.Real, sched.Jitter(sched.Real, trimEvery)) {
		allocated := read("/gc/heap/allocs:bytes")
		if allocated-looked < trimBytes && allocated-trimmed >= trimBytes && liveBytes() <= trimHeapBytes {
			debug.FreeOSMemory()
			trimmed = allocated
		}
		looked = allocated
	}
}
