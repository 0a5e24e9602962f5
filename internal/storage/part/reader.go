package part

import (
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/zeebo/xxh3"
)

const (
	// tailGuessBytes is read first by Open. A longer footer takes a second read.
	tailGuessBytes = 16 << 10
	// readAheadBytes bounds one read of a scan, unless a single block is larger.
	readAheadBytes = 1 << 20
)

// Reader reads one part. It is safe for concurrent use.
type Reader struct {
	name   string
	file   io.ReaderAt
	footer *Footer
	cache  *Cache
}

// Open reads the footer of a part of size bytes. The name appears in errors, and cache may be nil.
func Open(name string, file io.ReaderAt, size int64, cache *Cache) (*Reader, error) {
	r := &Reader{name: name, file: file, cache: cache}
	err := Reread(file, func() (err error) {
		r.footer, err = r.readFooter(size)
		return err
	})
	if err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Reader) readFooter(size int64) (*Footer, error) {
	tail, err := r.readTail(size, min(size, tailGuessBytes))
	if err != nil {
		return nil, err
	}
	n, ok := tailBytes(tail)
	if !ok || n > size {
		return nil, corruptFooter(r.name, max(size-trailerBytes, 0), "no part trailer")
	}
	if n > int64(len(tail)) {
		if tail, err = r.readTail(size, n); err != nil {
			return nil, err
		}
	}
	return decodeFooter(r.name, tail[int64(len(tail))-n:], size)
}

func (r *Reader) readTail(size, n int64) ([]byte, error) {
	tail := make([]byte, n)
	got, err := r.read(tail, size-n)
	if err == nil && got < len(tail) {
		return nil, corruptFooter(r.name, size-n+int64(got), "file is cut short")
	}
	return tail, err
}

// read fills as much of buf as the file has. Only an I/O failure is an error.
func (r *Reader) read(buf []byte, offset int64) (int, error) {
	n, err := r.file.ReadAt(buf, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, fmt.Errorf("read part %s: %w", r.name, err)
	}
	return n, nil
}

// Footer returns the part's footer, which the caller must not change.
func (r *Reader) Footer() *Footer { return r.footer }

// ReadRaw fills the first Bytes(blocks) bytes of buf with adjacent blocks, and
// verifies them. A CorruptError names the first bad one.
func (r *Reader) ReadRaw(blocks []Block, buf []byte) error {
	if len(blocks) == 0 {
		return nil
	}
	if size := Bytes(blocks); !adjacent(blocks) || size > int64(len(buf)) {
		return fmt.Errorf("read part %s: %d blocks are not adjacent, or do not fit in %d bytes", r.name, len(blocks), len(buf))
	}
	return Reread(r.file, func() error {
		n, err := r.read(buf[:Bytes(blocks)], blocks[0].Offset)
		if err != nil {
			return err
		}
		if bad := check(r.name, blocks, buf[:n]); len(bad) > 0 {
			return bad[0]
		}
		return nil
	})
}

// Check verifies every block, given the bytes of the whole file. A CorruptError names the first bad one.
func (r *Reader) Check(file []byte) error {
	if bad := check(r.name, r.footer.Blocks, file); len(bad) > 0 {
		return bad[0]
	}
	return nil
}

// adjacent reports whether blocks lie end to end.
func adjacent(blocks []Block) bool {
	for i, b := range blocks {
		if b.Size <= 0 || (i > 0 && b.Offset != blocks[i-1].Offset+blocks[i-1].Size) {
			return false
		}
	}
	return true
}

// check returns the damage among blocks, whose bytes lie end to end in raw.
func check(name string, blocks []Block, raw []byte) (bad []*CorruptError) {
	for _, b := range blocks {
		n := min(b.Size, int64(len(raw)))
		if n < b.Size {
			bad = append(bad, corrupt(name, b, "file is cut short"))
		} else if xxh3.Hash(raw[:n]) != b.Checksum {
			bad = append(bad, corrupt(name, b, "block checksum mismatch"))
		}
		raw = raw[n:]
	}
	return bad
}

// Runs cuts blocks into runs that are adjacent and small enough for one read.
func Runs(blocks []Block) iter.Seq[[]Block] {
	return func(yield func([]Block) bool) {
		for rest := blocks; len(rest) > 0; {
			n, size := 1, rest[0].Size
			for n < len(rest) && rest[n].Offset == rest[0].Offset+size && size+rest[n].Size <= readAheadBytes {
				size += rest[n].Size
				n++
			}
			if !yield(rest[:n:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// Block opens one of the footer's blocks, through the cache.
func (r *Reader) Block(b Block) (*Contents, error) {
	cache, id := r.cache.blocks(), blockID{r.footer.ID, b.Offset}
	return cached(cache, id, func() (*Contents, error) {
		raw := make([]byte, b.Size)
		if err := r.ReadRaw([]Block{b}, raw); err != nil {
			return nil, err
		}
		c, err := Decode(r.name, b, raw)
		if err == nil {
			c.grown = func() { keep(cache, id, c) }
		}
		return c, err
	})
}

// Scan opens some of the footer's blocks in order, with few reads and without
// disturbing the cache. It ends after an error.
func (r *Reader) Scan(blocks []Block) iter.Seq2[*Contents, error] {
	return func(yield func(*Contents, error) bool) {
		for run := range Runs(blocks) {
			raw := make([]byte, Bytes(run))
			if err := r.ReadRaw(run, raw); err != nil {
				yield(nil, err)
				return
			}
			if !decodeAll(r.name, run, raw, yield) {
				return
			}
		}
	}
}

// decodeAll yields verified blocks, whose bytes lie end to end in raw, and reports whether to go on.
func decodeAll(name string, blocks []Block, raw []byte, yield func(*Contents, error) bool) bool {
	for _, b := range blocks {
		contents, err := Decode(name, b, raw[:b.Size])
		if !yield(contents, err) || err != nil {
			return false
		}
		raw = raw[b.Size:]
	}
	return true
}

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
