package wal

import (
	"bytes"
	"slices"
)

// Both copies of a file's header are in one sector, and no record can be checked without the salt that is there.
// So each sync point repeats it.

const (
	saltBytes      = 8
	syncPointBytes = recordHeaderBytes + saltBytes
	// maxBadWindows ends a search for the salt in a file that cannot be read.
	maxBadWindows = 8
)

// appendSyncPoint encodes the sync point that will lie at offset.
func appendSyncPoint(buf []byte, salt uint64, offset, durable int64) []byte {
	return appendRecord(buf, salt, offset, durable, nil, le.AppendUint64(nil, salt))
}

// AddSalt buffers a sync point, for a file that is written without commits.
func (w *Writer) AddSalt() {
	w.pending = appendSyncPoint(w.pending, w.salt, w.written+int64(len(w.pending)), w.durable)
}

// findSalt returns the salt of the file's last sync point. Any earlier one could be an image inside a payload.
func (c *Contents) findSalt() (salt uint64, found bool) {
	var window []byte
	for end, bad := c.Size, 0; end > HeaderBytes && bad < maxBadWindows; end -= windowBytes {
		start := max(end-windowBytes, HeaderBytes)
		size := int(min(end+syncPointBytes, c.Size) - start)
		window = slices.Grow(window[:0], size)[:size]
		s := stripe{Reader: c.Reader}
		if s.fill(window, start); s.unreadable != nil {
			c.Unreadable, bad = s.unreadable, bad+1
		}
		for rest := window; ; {
			at := bytes.LastIndex(rest, marker)
			if at < 0 {
				break
			}
			if salt, found = saltOf(window[at:], start+int64(at)); found {
				return salt, true
			}
			rest = rest[:at]
		}
	}
	return 0, false
}

// saltOf returns the salt in the sync point with which b begins, if it does.
func saltOf(b []byte, offset int64) (uint64, bool) {
	if len(b) < syncPointBytes || recordHeader(b).headEnd() != recordHeaderBytes || recordHeader(b).size() != syncPointBytes {
		return 0, false
	}
	salt := le.Uint64(b[recordHeaderBytes:])
	return salt, headIntact(b, salt, offset) && bodyIntact(b)
}
