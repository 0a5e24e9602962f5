// Package earlyheap keeps the garbage collector from running while packages are initialised and flags are parsed.
// Those collections find next to nothing, and delay a node's start.
//
// Go initialises the packages that are ready in order of path, so this one comes early as long as it imports little.
package earlyheap

import (
	"os"
	"runtime/debug"
)

// The first collection is due at 4 MiB times the percentage.
const earlyPercent, usualPercent = 800, 100

func init() { setPercent(earlyPercent) }

// End gives the collector its usual setting.
func End() { setPercent(usualPercent) }

func setPercent(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}
