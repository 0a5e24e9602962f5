// Package extent is the set algebra that replicas reason with.
//
// A row lives at a [Key] and arrived in a write that has a [WriteID]. An
// [Extent] is a set of (key, write) pairs: for each key range, the exact writes
// whose rows are there. Two replicas that cut their files differently still
// have equal extents when they hold the same rows.
//
// Every value is immutable and canonical: equal sets have equal fields, bytes
// and digests. Results share memory with their operands, so the slices that
// accessors return must not be modified. The zero value of each set is empty.
//
// The package is pure: no I/O, clock or goroutine.
package extent
