package part

import (
	"fmt"
	"io"
	"iter"

	"github.com/zeebo/xxh3"
)

// longBlockBytes is the size above which a block is copied and checked in pieces. A block has whole series, so no size is too large for one.
const longBlockBytes = 4 << 20

// IsLong reports whether the block is too large to be held whole just to copy it.
func (b Block) IsLong() bool { return b.Size > longBlockBytes }

// ReadRange fills buf with the bytes of a block from an offset within it. Only all of a block can be verified, so they are not.
func (r *Reader) ReadRange(b Block, from int64, buf []byte) error {
	if from < 0 || int64(len(buf)) > b.Size-from {
		return fmt.Errorf("read part %s: a block of %d bytes has no %d from byte %d", r.name, b.Size, len(buf), from)
	}
	n, err := r.read(buf, b.Offset+from)
	if err == nil && n < len(buf) {
		return corrupt(r.name, b, "file is cut short")
	}
	return err
}

// VerifyBlock reads a block a piece at a time, and fails unless its checksum is right.
func (r *Reader) VerifyBlock(b Block) error {
	_, err := r.readStart(b)
	return err
}

// readStart is VerifyBlock, and returns the first piece.
func (r *Reader) readStart(b Block) ([]byte, error) {
	start := make([]byte, min(b.Size, readAheadBytes))
	return start, r.readPieces(b, func(from int64, piece []byte) {
		if from == 0 {
			copy(start, piece)
		}
	})
}

// readPieces shows each piece of a block to see, and then verifies it. After a mismatch it may begin again.
func (r *Reader) readPieces(b Block, see func(from int64, piece []byte)) error {
	buf := make([]byte, min(b.Size, readAheadBytes))
	return Reread(r.file, func() error {
		hash := xxh3.New()
		for from := int64(0); from < b.Size; from += readAheadBytes {
			piece := buf[:min(b.Size-from, readAheadBytes)]
			if err := r.ReadRange(b, from, piece); err != nil {
				return err
			}
			_, _ = hash.Write(piece)
			see(from, piece)
		}
		if hash.Sum64() != b.Checksum {
			return corrupt(r.name, b, "block checksum mismatch")
		}
		return nil
	})
}

// ScanSeries is Scan for a caller that reads keys, labels and sizes, and no samples. It does not hold a long block whole.
func (r *Reader) ScanSeries(blocks []Block) iter.Seq2[*Contents, error] {
	return func(yield func(*Contents, error) bool) {
		for run := range Runs(blocks) {
			if b := run[0]; b.IsLong() { // and so alone in its run
				start, err := r.readStart(b)
				if err != nil {
					yield(nil, err)
					return
				}
				if contents, err := decode(r.name, b, start, b.Size-int64(len(start))); err == nil { // or the labels go on past the start
					if !yield(contents, nil) {
						return
					}
					continue
				}
			}
			for contents, err := range r.Scan(run) {
				if !yield(contents, err) || err != nil {
					return
				}
			}
		}
	}
}

// AddBlockInPieces is AddBlocks for one block, whose bytes are written as they come and verified at the end.
func (w *Writer) AddBlockInPieces(b Block, pieces iter.Seq2[[]byte, error]) error {
	if err := w.endBlock(); err != nil {
		return err
	}
	hash, left := xxh3.New(), b.Size
	for piece, err := range pieces {
		if err == nil {
			_, err = io.MultiWriter(hash, w.out).Write(piece)
		}
		if left -= int64(len(piece)); err != nil {
			return err
		}
	}
	if left != 0 {
		return fmt.Errorf("write part: got %d bytes for a block of %d", b.Size-left, b.Size)
	}
	if hash.Sum64() != b.Checksum {
		return corrupt("being copied", b, "block checksum mismatch")
	}
	return w.list([]Block{b})
}
