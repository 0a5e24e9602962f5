package api

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/klauspost/compress/snappy"
)

// Limits on the body of a remote write or OTLP request.
const (
	// MaxBodyBytes bounds the body as it is sent.
	MaxBodyBytes = 16 << 20
	// MaxDecodedBytes bounds the body after decompression.
	MaxDecodedBytes = 64 << 20
	// BodyTimeout is how long a client may take to send the body. An import
	// has this long for each read.
	BodyTimeout = 30 * time.Second
)

// firstReadBytes is the most that a client can reserve without sending it.
const firstReadBytes = 256 << 10

// encoding returns the request's Content-Encoding in lower case.
func (q *request) encoding() string {
	return strings.ToLower(strings.TrimSpace(q.Header.Get("Content-Encoding")))
}

// readBody returns the whole body as it was sent.
func (q *request) readBody() (*[]byte, error) {
	if q.ContentLength > MaxBodyBytes {
		return nil, tooLarge("body", MaxBodyBytes)
	}
	sizeHint := int(min(q.ContentLength+1, firstReadBytes))
	q.setReadDeadline(time.Now().Add(BodyTimeout))
	body, err := q.readAll(wireReader{q.Body}, q.buffer, sizeHint, "body", MaxBodyBytes)
	if err != nil {
		return nil, err
	}
	q.setReadDeadline(time.Time{})
	return body, nil
}

// parseBody calls parse with the body, decompressed, and frees it. The bytes are
// used again afterwards, so they are not held while the rows are being saved.
func (q *request) parseBody(body *[]byte, encoding string, parse func(body []byte) error) (err error) {
	defer q.leaveLane()
	if err := q.enterLane(len(*body)); err != nil {
		return err
	}
	if encoding != "" && encoding != "identity" {
		compressed := body
		body, err = q.decompress(encoding, *compressed)
		if q.free(compressed); err != nil {
			return err
		}
	}
	defer q.free(body)
	return parse(*body)
}

func (q *request) decompress(encoding string, compressed []byte) (*[]byte, error) {
	const what = "decompressed body"
	if encoding != "snappy" {
		stream, done, err := q.decompressStream(encoding, bytes.NewReader(compressed))
		if err != nil {
			return nil, err
		}
		defer done()
		return q.readAll(stream, q.decodeBuffer, 8*len(compressed), what, MaxDecodedBytes)
	}

	size, err := snappy.DecodedLen(compressed)
	if err == nil && size > MaxDecodedBytes {
		return nil, tooLarge(what, MaxDecodedBytes)
	}
	// Snappy cannot expand further, so a few bytes cannot claim a large buffer.
	const maxExpansion = 22
	if err == nil && size <= maxExpansion*len(compressed) {
		var body *[]byte
		if body, err = q.decodeBuffer(size); err != nil {
			return nil, err
		}
		if _, err = snappy.Decode(*body, compressed); err == nil {
			*body = (*body)[:size]
			return body, nil
		}
	}
	return nil, fail(http.StatusBadRequest, "the body is not in snappy's block format")
}

// decompressStream returns a reader of the decoded bytes, and a function to
// call when it is no longer needed.
func (q *request) decompressStream(encoding string, compressed io.Reader) (_ io.Reader, done func(), _ error) {
	switch encoding {
	case "", "identity":
		return compressed, func() {}, nil
	case "gzip":
		stream, err := gzip.NewReader(compressed)
		if err != nil {
			return nil, nil, readFailure("gzip header", err)
		}
		return stream, func() {}, nil
	case "zstd":
		return q.zstdStream(bufio.NewReader(compressed))
	}
	return nil, nil, fail(http.StatusUnsupportedMediaType, "Content-Encoding %.40q is not supported here", encoding)
}

// readAll reads to the end, doubling its buffer up to limit, a power of two.
func (q *request) readAll(from io.Reader, buffer func(int) (*[]byte, error), sizeHint int, what string, limit int) (*[]byte, error) {
	buf, err := buffer(min(sizeHint, limit))
	if err != nil {
		return nil, err
	}
	for filled := 0; ; {
		if filled == len(*buf) && filled < limit {
			full := buf
			if buf, err = buffer(2 * filled); err == nil {
				copy(*buf, *full)
			}
			if q.free(full); err != nil {
				return nil, err
			}
		}
		room := (*buf)[filled:]
		if filled == limit {
			room = make([]byte, 1)
		}
		n, err := from.Read(room)
		switch filled += n; {
		case filled > limit:
			q.free(buf)
			return nil, tooLarge(what, limit)
		case err == io.EOF:
			*buf = (*buf)[:filled]
			return buf, nil
		case err != nil:
			q.free(buf)
			return nil, readFailure(what, err)
		}
	}
}

func (q *request) setReadDeadline(deadline time.Time) {
	_ = http.NewResponseController(q.response).SetReadDeadline(deadline) // only test recorders lack deadlines
}

func tooLarge(what string, limit int) *statusError {
	return fail(http.StatusRequestEntityTooLarge, "the %s is over the limit of %s", what, humanize.IBytes(uint64(limit)))
}

// wireReader reads a body as it comes off the network. Its failures are the network's
// and not the rows', so they get a status that is retried: clients drop rows on a 4xx.
type wireReader struct{ body io.Reader }

func (r wireReader) Read(buf []byte) (int, error) {
	switch n, err := r.body.Read(buf); {
	case err == nil || err == io.EOF:
		return n, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return n, unavailable("the body did not arrive within the limit of %s", BodyTimeout)
	default:
		return n, unavailable("the body ended early: %v", err)
	}
}

// readFailure blames what was sent, unless the error already has a status.
func readFailure(what string, err error) *statusError {
	if failure, ok := errors.AsType[*statusError](err); ok {
		return failure
	}
	return fail(http.StatusBadRequest, "cannot read the %s: %v", what, err)
}
