// Package bucket keeps immutable, named objects in a local directory or in S3.
package bucket

import (
	"context"
	"io"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// Bucket is one node's flat set of objects. Its methods may be called concurrently.
//
// A missing object gives an error that matches fs.ErrNotExist, from Open or
// from the first read. No other failure matches it.
type Bucket interface {
	// Create starts an object, which is invisible until it is committed.
	Create(ctx context.Context, name string) (Upload, error)
	// Open returns an object for reading. The object outlives ctx.
	Open(ctx context.Context, name string) (Object, error)
	// Sync makes durable every object that has been placed.
	Sync() error
	// Delete durably removes some objects. Removing a missing one succeeds. After an error, any of them may be left.
	Delete(ctx context.Context, names ...string) error
	// List returns every committed object, sorted by name. All of them are durable.
	// One that cannot be looked up just now has its Err set. The parts in a pack are objects like any other.
	// The pack itself is listed only if it is empty, or with Err set, if it may have more parts than were found.
	List(ctx context.Context) ([]disk.Entry, error)
	// DropUploads removes what a crash left of unfinished uploads. Only the bucket's owner may call it, before it uploads.
	DropUploads() error
	// Leftovers tries again to remove the bytes of unfinished uploads and deleted parts that could not be, and names the files that still have any.
	Leftovers() []string
}

// Upload is an object being written.
type Upload interface {
	io.Writer
	// SkipCache says, before any write, that the object is not about to be read.
	SkipCache()
	// Commit makes the whole object durable and visible. After an error the
	// object is either whole or absent.
	Commit() error
	// Place is Commit, except that a power cut may take the object away until Bucket.Sync, which many can share.
	Place() error
	// Abort discards the upload. After Commit or Place it does nothing, so it may be deferred.
	Abort()
}

// Object is a committed object. A read fails with io.EOF only if the object
// ends before the range does, never because a connection broke.
type Object interface {
	io.ReaderAt
	io.Closer
}

// Series is uploads that one task creates in quick succession and commits together. They count as one change to the
// bucket, so what must be checked before a change, at a round trip to S3, is checked once. The zero value is ready.
type Series struct{ checked bool }

type seriesKey struct{}

// Context returns the context with which to create the uploads of the series.
func (s *Series) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, seriesKey{}, s)
}

// CheckOnce calls check, unless that has succeeded for the Series of ctx.
func CheckOnce(ctx context.Context, check func(context.Context) error) error {
	s, ok := ctx.Value(seriesKey{}).(*Series)
	if !ok {
		return check(ctx)
	}
	if !s.checked {
		if err := check(ctx); err != nil {
			return err
		}
		s.checked = true
	}
	return nil
}
