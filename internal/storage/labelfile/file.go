package labelfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/lru"
)

// tailGuessBytes is read first by Open. A longer footer takes a second read.
const tailGuessBytes = 4 << 10

// File is a label file whose footer has been read. It keeps no descriptor, so each search is given
// the bytes again. It is safe for concurrent use.
type File struct {
	Footer
	ID   ID
	Size int64

	cache *Cache
	// memory has the bytes of a file that is not stored.
	memory []byte
	// selects has the results of MaySelect.
	selects sync.Map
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
	return &File{Footer: footer, ID: ID(binary.LittleEndian.Uint64(tail[len(tail)-checksumBytes:])), Size: size, cache: cache}, nil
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

// load returns a piece of a section that has this shift, checked and expanded. The caller must not change it.
func (f *File) load(from io.ReaderAt, p piece, shift int64) ([]byte, error) {
	if f.memory != nil {
		plain, _ := part.ExpandText(f.memory[p.offset:][:p.size])
		return plain, nil
	}
	if entry, ok := f.cache.Get(p); ok {
		return entry.plain, nil
	}
	if err := f.bound(p, shift); err != nil {
		return nil, err
	}
	stored, err := read(from, shift+p.offset, p.size)
	if err != nil {
		return nil, err
	}
	if err := p.check(stored); err != nil {
		return nil, err
	}
	plain, ok := part.ExpandText(stored)
	if !ok {
		return nil, damaged(fmt.Sprintf("malformed piece at byte %d", shift+p.offset))
	}
	f.keep(p, cached{plain: plain})
	return plain, nil
}

func (f *File) bound(p piece, shift int64) error {
	if at := shift + p.offset; at < 0 || p.size <= 0 || p.size > f.Size-at {
		return damaged("a piece lies outside it")
	}
	return nil
}

func (p piece) check(stored []byte) error {
	if xxh3.Hash(stored) != p.checksum {
		return damaged(fmt.Sprintf("checksum mismatch in the piece at %d", p.offset))
	}
	return nil
}

// A piece takes entryBytes in a Cache beside its contents, and a head pageEntryBytes for each page that it lists.
const entryBytes, pageEntryBytes = 160, 72

// Cache keeps recently used pieces of many files, which it tells apart by their places
// and checksums. It is safe for concurrent use, and a nil Cache keeps nothing.
type Cache = lru.Cache[piece, cached]

// cached is an expanded piece, and the head that it decodes to if it is one.
type cached struct {
	plain []byte
	head  *head
}

func (c cached) bytes() int64 {
	bytes := entryBytes + cap(c.plain)
	if c.head != nil {
		bytes += pageEntryBytes * (cap(c.head.keyPages) + cap(c.head.termPages))
	}
	return int64(bytes)
}

// NewCache returns a Cache that drops the least recently used pieces beyond maxBytes.
func NewCache(maxBytes int64) *Cache { return lru.New[piece, cached](maxBytes) }

func (f *File) keep(p piece, entry cached) { f.cache.Put(p, entry, entry.bytes()) }
