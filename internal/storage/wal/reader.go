package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// readAttempts is how often a read is tried before its bytes count as unreadable.
const readAttempts = 8

// Reader reads records whose locations are known. It is safe for concurrent use,
// also with the file's Writer.
type Reader struct {
	file disk.File
	salt uint64
}

// Body returns the verified body of the record at p. It reads into *scratch,
// which it grows as needed.
func (r *Reader) Body(p Location, scratch *[]byte) ([]byte, error) {
	*scratch = slices.Grow((*scratch)[:0], int(p.Size))
	record := (*scratch)[:p.Size]
	if err := readAt(r.file, record, p.Offset); err != nil {
		return nil, fmt.Errorf("offset %d: %w: %w", p.Offset, ErrUnreadable, err)
	}
	_, body, err := r.verify(record, p)
	return body, err
}

func (r *Reader) verify(record []byte, p Location) (head, body []byte, err error) {
	h := recordHeader(record)
	if !h.plausible(p.Size) || !headIntact(record, r.salt, p.Offset) || !bodyIntact(record) {
		return nil, nil, fmt.Errorf("offset %d: %w", p.Offset, ErrCorrupt)
	}
	return record[recordHeaderBytes:h.headEnd()], record[h.headEnd():h.size()], nil
}

// Visit verifies the records at some locations, which are in order, and passes each to visit, which may overwrite it.
// Records that lie close together share a read into *scratch.
func (r *Reader) Visit(locations []Location, scratch *[]byte, visit func(i int, head, body []byte) error) error {
	const nearBytes = 4 << 10 // copying them costs about as much as another call
	for i := 0; i < len(locations); {
		end, from := i+1, locations[i].Offset
		for end < len(locations) && locations[end].Offset-locations[end-1].End() <= nearBytes && locations[end].End()-from <= windowBytes {
			end++
		}
		size := int(locations[end-1].End() - from)
		*scratch = slices.Grow((*scratch)[:0], size)
		span := (*scratch)[:size]
		if err := readAt(r.file, span, from); err != nil {
			return fmt.Errorf("offset %d: %w: %w", from, ErrUnreadable, err)
		}
		for ; i < end; i++ {
			head, body, err := r.verify(span[locations[i].Offset-from:locations[i].End()-from], locations[i])
			if err == nil {
				err = visit(i, head, body)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// Salt returns the number that tells the file from any other of its name.
func (r *Reader) Salt() uint64 { return r.salt }

// Reopen returns another Reader of the file, which has the given name in dir.
func (r *Reader) Reopen(dir disk.Dir, name string) (*Reader, error) {
	file, err := dir.Open(name)
	if err != nil {
		return nil, err
	}
	return &Reader{file: file, salt: r.salt}, nil
}

// SumFrom is the function of that name for the reader's file.
func (r *Reader) SumFrom(offset int64) (uint64, error) { return SumFrom(r.file, offset) }

// SumFrom returns a checksum of a file's bytes from an offset on, which is 0 only if they are all zeros.
func SumFrom(file disk.File, offset int64) (sum uint64, err error) {
	size, err := file.Size()
	if err != nil || size <= offset {
		return 0, err
	}
	for buf := make([]byte, min(windowBytes, size-offset)); offset < size; offset += windowBytes {
		if err := readAt(file, buf, offset); err != nil {
			return 0, err
		}
		if !bytes.Equal(buf, zeros[:len(buf)]) {
			sum = xxh3.HashSeed(buf, sum+uint64(offset)) | 1
		}
	}
	return sum, nil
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
