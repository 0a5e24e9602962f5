package labelfile

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// SetSectionSeries has the writer end sections early.
func (w *Writer) SetSectionSeries(n int) { w.sectionSeries = n }

// Forge returns a file of one section that is made of any bytes, under checksums that hold.
func Forge(series uint16, keys, terms, postings, moreHead []byte) []byte {
	w := NewWriter(Footer{})
	var head []byte
	for range (int(series) + keysPerPage - 1) / keysPerPage {
		head = w.put(keys, true).append(appendKey(head, extent.Key{}))
	}
	head = w.put(postings, true).append(w.put(terms, true).append(append(head, 0)))
	w.Footer.Sections = []Section{{Keys: extent.All, Series: int(series), headAt: w.put(append(head, moreHead...), true), valid: extent.All}}
	w.Finish()
	return w.Take()
}

// Reseal returns a file with the checksum of its footer made good.
func Reseal(file []byte) []byte {
	if len(file) < trailerBytes {
		return file
	}
	file = bytes.Clone(file)
	start := len(file) - trailerBytes - int(binary.LittleEndian.Uint32(file[len(file)-trailerBytes:]))
	end := len(file) - checksumBytes
	binary.LittleEndian.PutUint64(file[end:], xxh3.Hash(file[max(start, 0):end]))
	return file
}
