// Package prefetch asks the processor to load memory that will soon be used.
// A node's series are far larger than its caches, so a row mostly waits for memory.
package prefetch

import "unsafe"

// Value starts loading *p.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Slice starts loading the items of s.
func Slice[T any](s []T) {
	var item T
	lines(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(item))
}

// String starts loading the bytes of s.
func String(s string) { lines(unsafe.Pointer(unsafe.StringData(s)), uintptr(len(s))) }
