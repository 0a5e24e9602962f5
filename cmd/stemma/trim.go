package main

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sched"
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
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var looked, trimmed uint64
	for sched.Sleep(ctx, sched.Real, sched.Jitter(sched.Real, trimEvery)) {
		metrics.Read(samples)
		allocated, live := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		if allocated-looked < trimBytes && allocated-trimmed >= trimBytes && live <= trimHeapBytes {
			debug.FreeOSMemory()
			trimmed = allocated
		}
		looked = allocated
	}
}
