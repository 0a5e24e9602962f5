package rows

import (
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// runWriter encodes refs as runs of consecutive numbers. Ref 0 is a run by itself.
type runWriter struct {
	buf []byte
	// The open run is [first, next), and the one before it ended at previous.
	previous, first, next uint64
}

// add appends count refs, from ref on.
func (w *runWriter) add(ref uint64, count int) {
	if ref != w.next || w.first == 0 {
		w.start(ref)
	}
	w.next += uint64(count)
}

func (w *runWriter) start(ref uint64) {
	if count := w.next - w.first; count > 0 {
		step := int64(w.first-w.previous) << 1
		if count == 1 {
			w.buf = binary.AppendVarint(w.buf, step)
		} else {
			w.buf = binary.AppendUvarint(binary.AppendVarint(w.buf, step|1), count)
		}
	}
	w.previous, w.first, w.next = w.next, ref, ref
}

func (w *runWriter) finish() []byte {
	w.start(0)
	return w.buf
}

// runs yields the first ref and the length of each run, until they add up to rows. Only then does the cursor move.
func (c *cursor) runs(rows int) iter.Seq2[uint64, int] {
	return func(yield func(uint64, int) bool) {
		rest := c.Rest
		for ref := uint64(0); rows > 0; {
			code, n := uvarint(rest)
			step, count := protowire.DecodeZigZag(code), uint64(1)
			if n > 0 && step&1 != 0 {
				rest = rest[n:]
				count, n = uvarint(rest)
			}
			if n <= 0 || count > uint64(rows) {
				c.Fail()
				return
			}
			if rest, ref = rest[n:], ref+uint64(step>>1); !yield(ref, int(count)) {
				return
			}
			ref, rows = ref+count, rows-int(count)
		}
		c.Rest = rest
	}
}
