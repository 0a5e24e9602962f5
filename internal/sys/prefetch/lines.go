//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines prefetches every cache line of the size bytes at p. It cannot fault, and does not wait.
//
//go:noescape
func lines(p unsafe.Pointer, size uintptr)
