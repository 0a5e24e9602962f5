package part

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// Text outside these sizes is stored as it is: below them compression does not
// pay, and the upper one bounds what a crafted part can make a reader allocate.
const (
	minCompressBytes = 192
	maxCompressBytes = 32 << 20
)

// The coders are pooled, not shared, so that their memory follows the load and
// no call ever waits for one. Their options are constant and valid.
var (
	compressors = sync.Pool{New: func() any {
		enc, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(256<<10), zstd.WithLowerEncoderMem(true))
		return enc
	}}
	decompressors = sync.Pool{New: func() any {
		dec, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxCompressBytes))
		return dec
	}}
)

// text is a stored run of bytes that may be compressed.
type text struct {
	size   int // when expanded; 0 if stored is not compressed
	stored []byte
}

// AppendText appends bytes in the form that docs/formats/part.md calls text.
func AppendText(dst, plain []byte) []byte { return appendText(dst, plain) }

// ExpandText is the inverse of AppendText. The result may refer to stored.
func ExpandText(stored []byte) (plain []byte, ok bool) {
	c := cursorAt(stored)
	expanded := c.text().open()
	return expanded.Rest, c.Done() && !expanded.Failed
}

func appendText(dst, plain []byte) []byte {
	if len(plain) >= minCompressBytes && len(plain) <= maxCompressBytes {
		enc := compressors.Get().(*zstd.Encoder)
		packed := enc.EncodeAll(plain, make([]byte, 0, len(plain)/2))
		compressors.Put(enc)
		if len(packed) < len(plain) {
			return fields.AppendSized(fields.AppendCount(dst, len(plain)), packed)
		}
	}
	return AppendPlainText(dst, plain)
}

// AppendPlainText is AppendText without compression.
func AppendPlainText(dst, plain []byte) []byte {
	return fields.AppendSized(fields.AppendCount(dst, 0), plain)
}

func (c *cursor) text() text { return text{size: c.Count(maxCompressBytes), stored: c.Sized()} }

// open returns a cursor over the expanded bytes.
func (t text) open() cursor {
	if t.size == 0 {
		return cursorAt(t.stored)
	}
	const slackBytes = 16 // lets zstd copy in whole words
	dec := decompressors.Get().(*zstd.Decoder)
	plain, err := dec.DecodeAll(t.stored, make([]byte, 0, t.size+slackBytes))
	decompressors.Put(dec)
	if err != nil || len(plain) != t.size {
		return cursor{fields.Cursor{Failed: true}}
	}
	return cursorAt(plain)
}
