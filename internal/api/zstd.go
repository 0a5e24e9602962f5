package api

import (
	"bufio"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// leastWindowBytes is charged for however small a frame is.
	leastWindowBytes = 1 << 20
	// maxPooledWindowBytes keeps rare, huge zstd decoders from being kept.
	maxPooledWindowBytes = 8 << 20
	// windowCopies is how many times its window a decoder takes.
	windowCopies = 2
)

var zstdDecoders sync.Pool

// zstdStream decodes any number of frames, and charges for the largest of their windows.
func (q *request) zstdStream(compressed *bufio.Reader) (_ io.Reader, done func(), _ error) {
	frames := &frameReader{q: q, from: compressed}
	if err := frames.beginFrame(); err != nil {
		return nil, nil, readFailure("zstd header", err)
	}
	decoder, ok := zstdDecoders.Get().(*zstd.Decoder)
	if !ok {
		decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(MaxDecodedBytes)) // the options are valid
	}
	if err := decoder.Reset(frames); err != nil {
		return nil, nil, readFailure("zstd header", err)
	}
	return decoder, func() {
		if decoder.Reset(nil) == nil && q.windowBytes <= windowCopies*maxPooledWindowBytes {
			zstdDecoders.Put(decoder)
		}
		q.lease.shrink(q.windowBytes)
		q.windowBytes = 0
	}, nil
}

// frameReader passes a zstd stream on, and charges for each frame's window before the decoder learns of it.
type frameReader struct {
	q    *request
	from *bufio.Reader
	// left is the bytes before the next header, which is a block's if inFrame.
	left              int64
	inFrame, checksum bool
}

func (r *frameReader) Read(buf []byte) (int, error) {
	if r.left == 0 {
		begin := r.beginFrame
		if r.inFrame {
			begin = r.beginBlock
		}
		if err := begin(); err != nil {
			return 0, err
		}
	}
	n, err := r.from.Read(buf[:min(int64(len(buf)), r.left)])
	if r.left -= int64(n); err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func (r *frameReader) beginFrame() error {
	start, err := r.from.Peek(zstd.HeaderMaxSize)
	if err != nil && (err != io.EOF || len(start) == 0) { // a short header fails below
		return err
	}
	var header zstd.Header
	if err := header.Decode(start); err != nil {
		return readFailure("zstd header", err) // the decoder would take a bare unexpected end here for the stream's
	}
	r.left, r.inFrame, r.checksum = int64(header.HeaderSize)+int64(header.SkippableSize), !header.Skippable, header.HasCheckSum
	window := header.WindowSize
	if header.SingleSegment {
		window = header.FrameContentSize
	}
	if window > MaxDecodedBytes {
		return tooLarge("zstd window or decompressed body", MaxDecodedBytes)
	}
	if more := windowCopies*int64(max(window, leastWindowBytes)) - r.q.windowBytes; more > 0 {
		if err := r.q.despiteShortage(func() error { return r.q.lease.grow(more) }); err != nil {
			return err
		}
		r.q.windowBytes += more
	}
	return nil
}

// beginBlock reads a block's header: a bit for the last, two for its type, and its size (RFC 8878, 3.1.1.2).
func (r *frameReader) beginBlock() error {
	const headerBytes, checksumBytes, oneByteRepeated = 3, 4, 1
	start, err := r.from.Peek(headerBytes)
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	header := int64(start[0]) | int64(start[1])<<8 | int64(start[2])<<16
	if r.left = headerBytes + header>>3; header>>1&3 == oneByteRepeated {
		r.left = headerBytes + 1
	}
	if r.inFrame = header&1 == 0; !r.inFrame && r.checksum {
		r.left += checksumBytes
	}
	return nil
}
