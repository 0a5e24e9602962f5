// Package wal is a file of checksummed records that grows only at its end. The
// write log, the index and the seal all use it; docs/formats/log.md gives the bytes.
//
// Every record states how much of the file was durable when it was written.
// Bad bytes below the highest such offset are damage, and bad bytes above it are
// the torn tail of a commit that nobody was told about. Checksums depend on the
// file and the offset, so a reader can find the next record after damage and is
// not fooled by a record's image inside another's payload.
package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
)

// Magic is the four bytes that say what a file's records mean.
type Magic string

// These open a node's index, and a segment of its log.
const (
	IndexMagic Magic = "STIX"
	LogMagic   Magic = "STLG"
)

// LogFormatAdopted is the version of a segment that was shipped from another node.
const LogFormatAdopted = 3

// The versions of an index, by the cluster version at which they are written.
const (
	IndexFormatUnheard = 3
	IndexFormatV7      = 4
	IndexFormatV8      = 5
	IndexFormatV9      = 6
)

// version returns the one that is written unless another is asked for. It covers what the file's records mean, too.
func (m Magic) version() uint32 {
	if m == IndexMagic {
		return IndexFormatUnheard
	}
	return oldestVersion
}

// newest returns the last version that is read.
func (m Magic) newest() uint32 {
	switch m {
	case IndexMagic:
		return IndexFormatV9
	case LogMagic:
		return LogFormatAdopted
	}
	return m.version()
}

const (
	// oldestVersion is the first that is read. Later versions of a kind of file read what earlier ones wrote.
	oldestVersion = 2

	fileHeaderBytes = 32
	// HeaderBytes is the offset of the first record. The file's header is
	// stored twice, because no record can be checked without it.
	HeaderBytes = 2 * fileHeaderBytes

	// RecordHeaderBytes is what a record takes besides its head and body.
	RecordHeaderBytes = 36
	recordHeaderBytes = RecordHeaderBytes
	// MaxRecordBytes bounds one record. Writer.Add refuses a larger one.
	MaxRecordBytes = 1 << 30
)

var (
	marker = []byte{0xd7, 'R', 'E', 'C'}
	le     = binary.LittleEndian

	// ErrCorrupt means that a record's bytes do not match its checksums.
	ErrCorrupt = errors.New("record does not match its checksum")
	// ErrVersion means that an intact file was written by a release with another format.
	ErrVersion = errors.New("unknown format version")
	// ErrMaybeReplaced means that Create failed so late that the name may lead to either file.
	ErrMaybeReplaced = errors.New("name is not durable")
	// ErrTooLarge means that a record exceeds MaxRecordBytes.
	ErrTooLarge = errors.New("record is too large")
)

// fileHeader opens a file. base is the length that was durable before the file
// got its name, so a shorter file has been damaged.
type fileHeader struct {
	version uint32
	salt    uint64
	base    int64
}

func (h fileHeader) append(buf []byte, magic Magic) []byte {
	start := len(buf)
	buf = append(buf, magic...)
	buf = le.AppendUint32(buf, h.version)
	buf = le.AppendUint64(buf, h.salt)
	buf = le.AppendUint64(buf, uint64(h.base))
	buf = le.AppendUint64(buf, xxh3.Hash(buf[start:]))
	return append(buf, buf[start:]...)
}

func parseFileHeader(b []byte, magic Magic) (fileHeader, error) {
	if Magic(b[:4]) != magic || le.Uint64(b[24:]) != xxh3.Hash(b[:24]) {
		return fileHeader{}, ErrCorrupt
	}
	v := le.Uint32(b[4:])
	if v < oldestVersion || v > magic.newest() {
		return fileHeader{}, fmt.Errorf("%w %d: this build reads up to version %d, and CHANGELOG.md says how to upgrade", ErrVersion, v, magic.newest())
	}
	return fileHeader{version: v, salt: le.Uint64(b[8:]), base: int64(le.Uint64(b[16:]))}, nil
}

// Location is where a record lies in its file.
type Location struct{ Offset, Size int64 }

// End returns the offset just past the record.
func (p Location) End() int64 { return p.Offset + p.Size }

// recordHeader is the fixed part of a record. A record's head and body have
// separate checksums, so the head survives damage to the much larger body.
// A record with no head is a sync point.
type recordHeader []byte

func (h recordHeader) durable() int64 { return int64(le.Uint64(h[20:])) }
func (h recordHeader) headEnd() int64 { return recordHeaderBytes + int64(le.Uint32(h[28:])) }
func (h recordHeader) size() int64    { return h.headEnd() + int64(le.Uint32(h[32:])) }

// plausible reports whether the header is worth checksumming, given that room
// bytes of the file start with it.
func (h recordHeader) plausible(room int64) bool {
	return bytes.HasPrefix(h, marker) && h.size() <= min(room, MaxRecordBytes)
}

func headSum(record []byte, salt uint64, offset int64) uint64 {
	return xxh3.HashSeed(record[12:recordHeader(record).headEnd()], salt+uint64(offset))
}

func headIntact(record []byte, salt uint64, offset int64) bool {
	return le.Uint64(record[4:]) == headSum(record, salt, offset)
}

func bodyIntact(record []byte) bool {
	h := recordHeader(record)
	return le.Uint64(record[12:]) == xxh3.Hash(record[h.headEnd():h.size()])
}

// appendRecord encodes the record that will lie at offset.
func appendRecord(buf []byte, salt uint64, offset, durable int64, head, body []byte) []byte {
	start := len(buf)
	buf = append(buf, marker...)
	buf = le.AppendUint64(buf, 0)
	buf = le.AppendUint64(buf, xxh3.Hash(body))
	buf = le.AppendUint64(buf, uint64(durable))
	buf = le.AppendUint32(buf, uint32(len(head)))
	buf = le.AppendUint32(buf, uint32(len(body)))
	buf = append(append(buf, head...), body...)
	le.PutUint64(buf[start+4:], headSum(buf[start:], salt, offset))
	return buf
}

// Raise durably rewrites the file's header with a later version, so that a release which cannot read that one refuses the
// file. The header lies in one sector, so a power cut leaves the old or the new. After an error the Writer is Broken.
func (w *Writer) Raise(magic Magic, version uint32) error {
	if w.header.version >= version {
		return nil
	}
	if w.broken != nil {
		return w.broken
	}
	header := w.header
	header.version = version
	if _, w.broken = w.file.WriteAt(header.append(nil, magic), 0); w.broken == nil {
		w.broken = w.file.Sync()
	}
	if w.broken == nil {
		w.header = header
	}
	return w.broken
}
