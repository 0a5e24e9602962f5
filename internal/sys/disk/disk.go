// Package disk is the small part of a file system that a node uses, so that the
// simulator can stand in for it.
package disk

import (
	"context"
	"io"
	"sync/atomic"
)

// Dir is one flat directory. Missing files give errors that match fs.ErrNotExist.
//
// Written bytes survive a power cut only after File.Sync, and a created,
// renamed or removed name only after Dir.Sync.
type Dir interface {
	// Create makes an empty file for reading and writing, replacing any of that name.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing. One that may only be
	// read opens too, and then its writes fail.
	Open(name string) (File, error)
	Rename(from, to string) error
	Remove(name string) error
	// List returns the directory's regular files, sorted by name.
	List() ([]Entry, error)
	Sync() error
	// Space returns the free and total bytes of the file system. As for df's percentage, reserved blocks count in neither.
	Space() (free, total int64, err error)
	// Stamp identifies a file, which may be missing, by what a copy cannot keep.
	Stamp(name string) (Stamp, error)
}

// Stamp stays the same while a file and its file system are left alone.
type Stamp struct {
	// Mount changes when the file system is mounted again.
	Mount uint64
	// File is 0 if there is no such file. A copy of the file has another.
	File uint64
}

// File is an open file. Its methods may be called concurrently.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the file's bytes and size durable. After it fails, bytes
	// written before it may be lost even if a later Sync succeeds.
	Sync() error
}

// Entry is a file's name and size.
type Entry struct {
	Name string
	// Size may be 0 if Err is set.
	Size int64
	// Err is why the file could not be looked up. It is there and may be intact: it is neither empty nor damaged.
	Err error
	// Cold says that S3 has the object in a class from which it may have moved to an archive. Only a read can tell.
	Cold bool
}

type counterKey struct{}

// Counting returns a context whose Bulk files add to bytes as they reach the disk.
func Counting(ctx context.Context, bytes *atomic.Int64) context.Context {
	return context.WithValue(ctx, counterKey{}, bytes)
}

func countWritten(ctx context.Context, bytes int64) {
	if counter, ok := ctx.Value(counterKey{}).(*atomic.Int64); ok {
		counter.Add(bytes)
	}
}
