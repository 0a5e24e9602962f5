package labelfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// tailGuessBytes is read first by Open. A longer footer takes a second read.
const tailGuessBytes = 4 << 10

// File is a label file whose footer has been read. It keeps no descriptor, so each search is given
// the bytes again. It is safe for concurrent use.
type File struct {
	Footer
	Size int64

	cache *Cache
}

// Open reads the footer of a file of size bytes. The cache may be nil.
func Open(from io.ReaderAt, size int64, cache *Cache) (*File, error) {
	if size < trailerBytes {
		return nil, ErrOtherFormat
	}
	tail, err := read(from, max(size-tailGuessBytes, 0), min(size, tailGuessBytes))
	if err != nil {
		return nil, err
	}
	trailer := tail[len(tail)-trailerBytes:]
	n := int64(binary.LittleEndian.Uint32(trailer)) + trailerBytes
	if string(trailer[8:16]) != magic || n > size {
		return nil, ErrOtherFormat
	}
	if n > int64(len(tail)) {
		if tail, err = read(from, size-n, n); err != nil {
			return nil, err
		}
	}
	footer, err := decodeFooter(tail[int64(len(tail))-n:])
	if err != nil {
		return nil, err
	}
	return &File{Footer: footer, Size: size, cache: cache}, nil
}

func read(from io.ReaderAt, offset, size int64) ([]byte, error) {
	buf := make([]byte, size)
	switch n, err := from.ReadAt(buf, offset); {
	case n == len(buf):
		return buf, nil
	case errors.Is(err, io.EOF):
		return nil, damaged("it is cut short")
	default:
		return nil, err
	}
}

// load returns a piece, checked and expanded. The caller must not change it.
func (f *File) load(from io.ReaderAt, p piece) ([]byte, error) {
	if entry, ok := f.cache.Get(p); ok {
		return entry.plain, nil
	}
	if p.offset < 0 || p.size <= 0 || p.size > f.Size-p.offset {
		return nil, damaged("a piece lies outside it")
	}
	stored, err := read(from, p.offset, p.size)
	if err != nil {
		return nil, err
	}
	if xxh3.Hash(stored) != p.checksum {
		return nil, damaged(fmt.Sprintf("checksum mismatch at byte %d", p.offset))
	}
	plain, ok := part.ExpandText(stored)
	if !ok {
		return nil, damaged(fmt.Sprintf("malformed piece at byte %d", p.offset))
	}
	f.keep(p, cached{plain: plain})
	return plain, nil
}
