package part

import (
	"errors"
	"io"
)

// CachedFile is a file that is read through memory which can rot, such as the page cache.
type CachedFile struct {
	io.ReaderAt
	// Evict makes the next reads come from the disk.
	Evict func()
}

// Reread runs a read that verifies its bytes. If they are bad and file is a CachedFile, it runs it again on the
// disk's own bytes. Otherwise a bad page would condemn a sound part, which the scrub would give back, time after time.
func Reread(file io.ReaderAt, read func() error) error {
	err := read()
	cached, ok := file.(CachedFile)
	if _, bad := errors.AsType[*CorruptError](err); !bad || !ok {
		return err
	}
	cached.Evict()
	return read()
}
