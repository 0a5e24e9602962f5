package part

import (
	"bytes"
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/zeebo/xxh3"
)

// A block ends with the series that fills it, so only its last series can be long. One who has many blocks
// open at once leaves that series in the file, and reads a page of it at a time.

const (
	// UnheldBytes is the least size of a block that is worth opening in that way.
	UnheldBytes = 256 << 10
	// OpeningBytes is the most that it takes meanwhile, beside the block's other series.
	OpeningBytes = readAheadBytes
	// sumBytes is how much of such a block shares a checksum, and windowBytes the least that is read of it at once.
	sumBytes, windowBytes = 64 << 10, 256 << 10
)

// unheld is what is remembered of a series that was left in the file.
type unheld struct {
	// from is where the block's samples begin, within it.
	from int64
	// sums are of each sumBytes of the block. The format has one checksum for all of it, so these are made as that is verified.
	sums []uint64

	mu sync.Mutex
	// marks are pages that readers have passed, in order and at least windowBytes apart.
	marks []mark
}

// mark is where a page begins among a block's samples, and the last time of the page before.
type mark struct{ at, after int64 }

func (u *unheld) note(m mark) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if n := len(u.marks); n == 0 || m.at-u.marks[n-1].at >= windowBytes {
		u.marks = append(u.marks, m)
	}
}

// before returns the last mark that only rows before minT precede, if there is one.
func (u *unheld) before(minT int64) (mark, bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if n := sort.Search(len(u.marks), func(i int) bool { return u.marks[i].after >= minT }); n > 0 {
		return u.marks[n-1], true
	}
	return mark{}, false
}

// Unheld is Block, but the result holds no pages of the block's last series. It reads those when
// they are needed, so the part must stay open. If wait is set, it is called before each such read, and its result after.
func (r *Reader) Unheld(b Block, wait func() (resume func())) (*Contents, error) {
	c, err := cached(r.cache.blocks(), unheldID{r.footer.ID, b.Offset}, func() (*Contents, error) {
		c, err := r.openUnheld(b)
		if err == nil {
			c.reader = nil // the cache outlives it
		}
		return c, err
	})
	if err != nil {
		return nil, err
	}
	own := &Contents{Block: b, name: c.name, keys: c.keys, ends: c.ends, samples: c.samples, clock: c.clock, names: c.names}
	own.expand.Do(func() { own.expanded.Store(true) })
	own.unheld, own.reader, own.wait = c.unheld, r, wait
	return own, nil
}

// ScanUnheld is Scan, but opens large blocks as Unheld does.
func (r *Reader) ScanUnheld(blocks []Block) iter.Seq2[*Contents, error] {
	return func(yield func(*Contents, error) bool) {
		for rest := blocks; len(rest) > 0; {
			small := slices.IndexFunc(rest, func(b Block) bool { return b.Size > UnheldBytes })
			if small < 0 {
				small = len(rest)
			}
			for contents, err := range r.Scan(rest[:small]) {
				if !yield(contents, err) || err != nil {
					return
				}
			}
			if rest = rest[small:]; len(rest) == 0 {
				return
			}
			contents, err := r.openUnheld(rest[0])
			if rest = rest[1:]; !yield(contents, err) || err != nil {
				return
			}
		}
	}
}

func (r *Reader) openUnheld(b Block) (*Contents, error) {
	u := new(unheld)
	err := r.readPieces(b, func(from int64, piece []byte) {
		for u.sums = u.sums[:from/sumBytes]; len(piece) > 0; piece = piece[min(sumBytes, len(piece)):] {
			u.sums = append(u.sums, xxh3.Hash(piece[:min(sumBytes, len(piece))]))
		}
	})
	if err != nil {
		return nil, err
	}
	for size := min(2*DefaultBlockBytes, b.Size); ; size = min(2*size, b.Size) {
		start, err := r.readVerified(b, u, 0, size)
		if err != nil {
			return nil, err
		}
		c, err := decode(r.name, b, start, b.Size-int64(len(start)))
		if err != nil && size == b.Size {
			return nil, err
		} else if err != nil {
			continue // the labels go on past the start
		}
		u.from = int64(len(start) - len(c.samples))
		held := u.from + c.start(max(c.Len()-1, 0))
		if held > int64(len(start)) {
			continue
		}
		if c, err = decode(r.name, b, bytes.Clone(start[:held]), b.Size-held); err != nil {
			return nil, err
		}
		c.unheld, c.reader = u, r
		return c, c.expandNames()
	}
}

// readVerified returns a block's bytes from an offset on. It has at least those up to another.
func (r *Reader) readVerified(b Block, u *unheld, from, to int64) ([]byte, error) {
	first := from / sumBytes
	buf := make([]byte, min((to+sumBytes-1)/sumBytes*sumBytes, b.Size)-first*sumBytes)
	return buf[from%sumBytes:], Reread(r.file, func() error {
		if err := r.ReadRange(b, first*sumBytes, buf); err != nil {
			return err
		}
		for at := 0; at < len(buf); at += sumBytes {
			if xxh3.Hash(buf[at:min(at+sumBytes, len(buf))]) != u.sums[first+int64(at/sumBytes)] {
				return corrupt(r.name, b, "block checksum mismatch")
			}
		}
		return nil
	})
}

// readSamples returns the samples of a block from an offset on. It has at least size of them, which the block must have.
func (c *Contents) readSamples(at, size int64) ([]byte, error) {
	if c.wait != nil {
		defer c.wait()()
	}
	from := c.unheld.from + at
	return c.reader.readVerified(c.Block, c.unheld, from, from+max(size, windowBytes))
}
