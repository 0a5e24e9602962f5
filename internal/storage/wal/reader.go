package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// readAttempts is how often a read is tried before its bytes count as unreadable.
const readAttempts = 8

// Reader reads records whose places are known. It is safe for concurrent use,
// also with the file's Writer.
type Reader struct {
	file disk.File
	salt uint64
}

// Body returns the verified body of the record at p. It reads into *scratch,
// which it grows as needed.
func (r *Reader) Body(p Place, scratch *[]byte) ([]byte, error) {
	*scratch = slices.Grow((*scratch)[:0], int(p.Size))
	record := (*scratch)[:p.Size]
	if err := readAt(r.file, record, p.Offset); err != nil {
		return nil, fmt.Errorf("offset %d: %w: %w", p.Offset, ErrUnreadable, err)
	}
	h := recordHeader(record)
	if !h.plausible(p.Size) || !headIntact(record, r.salt, p.Offset) || !bodyIntact(record) {
		return nil, fmt.Errorf("offset %d: %w", p.Offset, ErrCorrupt)
	}
	return record[h.headEnd():h.size()], nil
}

// Close closes the file.
func (r *Reader) Close() error { return r.file.Close() }

// readAt fills buf, with zeros past the end of the file, and retries passing errors.
func readAt(file io.ReaderAt, buf []byte, offset int64) (err error) {
	for range readAttempts {
		var n int
		if n, err = file.ReadAt(buf, offset); err == nil || errors.Is(err, io.EOF) {
			clear(buf[n:])
			return nil
		}
	}
	return err
}
