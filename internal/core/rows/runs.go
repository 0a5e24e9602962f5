package rows

import (
	"encoding/binary"
	"iter"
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

// runs yields the first ref and the length of each run, until they add up to rows.
func (c *cursor) runs(rows int) iter.Seq2[uint64, int] {
	return func(yield func(uint64, int) bool) {
		for ref := uint64(0); rows > 0; {
			step, count := c.Varint(), 1
			if step&1 != 0 {
				count = c.Count(rows)
			}
			if ref += uint64(step >> 1); c.Failed || !yield(ref, count) {
				return
			}
			ref, rows = ref+uint64(count), rows-count
		}
	}
}
