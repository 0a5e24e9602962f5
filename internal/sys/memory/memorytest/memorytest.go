// Package memorytest measures memory for tests.
package memorytest

import "runtime"

// Allocated returns the bytes that the whole process allocates while f runs.
// It empties the pools first, or what f takes from one would go uncounted.
func Allocated(f func()) uint64 {
	runtime.GC() // a pooled object survives one collection
	runtime.GC()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}
