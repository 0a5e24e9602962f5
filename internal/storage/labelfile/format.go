// Package labelfile reads, writes and searches label files: immutable inverted indexes of the
// series that some writes of one day have. docs/formats/labels.md gives the bytes.
//
// A file is a run of sections, each an index of a few tens of thousands of series with
// neighbouring keys. So a writer needs memory for only one, and a search reads a few small
// pieces of the sections at its keys.
//
// A whole file lists exactly the series of its writes. A delta lists only those that some other deltas lack.
package labelfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// A file ends with a trailer: the footer's size (4 bytes), the version (4), the
// magic (8), and a checksum of the footer and those three fields (8).
const (
	magic         = "STEMLABL"
	version       = 2
	trailerBytes  = 24
	checksumBytes = 8
)

// ErrDamaged is the cause of every error about a file's contents, one of a later version included.
var ErrDamaged = errors.New("the label file is damaged")

// ErrOtherFormat means that a file does not end as a label file does.
var ErrOtherFormat = fmt.Errorf("%w: it has no trailer", ErrDamaged)

func damaged(reason string) error { return fmt.Errorf("%w: %s", ErrDamaged, reason) }

// Suffix ends the name of every label file.
const Suffix = ".labels"

// Name returns the name of a day's file, such as 2027-01-05_3.labels.
func Name(day extent.Day, number uint64) string {
	return time.UnixMilli(day.Start()).UTC().Format(time.DateOnly) + "_" + strconv.FormatUint(number, 10) + Suffix
}

// ParseName is the inverse of Name. It reports false for any other string.
func ParseName(name string) (day extent.Day, number uint64, ok bool) {
	date, digits, _ := strings.Cut(strings.TrimSuffix(name, Suffix), "_")
	start, dateErr := time.Parse(time.DateOnly, date)
	number, numberErr := strconv.ParseUint(digits, 10, 64)
	day = extent.DayOf(start.UnixMilli())
	return day, number, dateErr == nil && numberErr == nil && name == Name(day, number)
}

// Footer is all that a file says about itself.
type Footer struct {
	Day extent.Day
	// Extent is the writes whose series the file lists: all of them, and no others. A delta does so with those that it needs, and may have others.
	Extent extent.Extent
	// Delta is nil in a whole file.
	Delta    *Delta
	Sections []Section
}

// ID is the checksum of a file's footer, and so of all that the file says. A copy has the same.
type ID uint64

// Delta is what the file of one flush says of itself.
type Delta struct {
	// Needs are the deltas whose own sections list the rest of the series.
	Needs []ID
	// Distinct says that no two series of those deltas and this one share a key.
	Distinct bool
	// MinTime and MaxTime bound the rows of the extent, inclusively.
	MinTime, MaxTime int64
}

// The kinds of file, from version 2 on.
const (
	wholeKind = iota
	deltaKind
	distinctDeltaKind
)

// Section describes one section of a file. Sections may overlap, and then may list the same series.
type Section struct {
	Keys extent.Range
	// MinTime and MaxTime bound the rows of its series, inclusively.
	MinTime, MaxTime int64
	Series           int

	headAt piece
	// start is where the section begins in the file, and shift is added to the offsets of its pieces.
	start, shift int64
	// valid is the keys for which it was copied. Its series at others need not be of the file's extent.
	valid extent.Range
	// decoded is its head, if the file is in memory.
	decoded *head
}

// Series counts the series of all sections.
func (f *Footer) Series() (n int64) {
	for _, s := range f.Sections {
		n += int64(s.Series)
	}
	return n
}

// piece locates the bytes that one read returns and one checksum covers.
type piece struct {
	offset, size int64
	checksum     uint64
}

func (p piece) append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(p.offset)), uint64(p.size))
	return binary.LittleEndian.AppendUint64(dst, p.checksum)
}

// cursor reads the fields of a file.
type cursor struct{ fields.Cursor }

func cursorAt(b []byte) *cursor { return &cursor{fields.Cursor{Rest: b}} }

func (c *cursor) piece() piece { return piece{int64(c.Uvarint()), int64(c.Uvarint()), c.Uint64()} }

func (c *cursor) key() extent.Key { return extent.Key{Hi: c.Uint64(), Lo: c.Uint64()} }

func appendKey(dst []byte, k extent.Key) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, k.Hi), k.Lo)
}

// encode returns the footer and the trailer.
func (f *Footer) encode() []byte {
	dst := fields.AppendSized(binary.AppendVarint(nil, int64(f.Day)), f.Extent.Append(nil))
	dst = fields.AppendCount(f.Delta.append(dst, f.Day), len(f.Sections))
	for _, s := range f.Sections {
		dst = appendKey(appendKey(dst, s.Keys.First), s.Keys.Last)
		dst = binary.AppendVarint(binary.AppendVarint(dst, s.MinTime-f.Day.Start()), s.MaxTime-s.MinTime)
		dst = s.headAt.append(fields.AppendCount(dst, s.Series))
		if s.valid == extent.All {
			dst = binary.AppendVarint(dst, s.shift<<1)
		} else {
			dst = appendKey(appendKey(binary.AppendVarint(dst, s.shift<<1|1), s.valid.First), s.valid.Last)
		}
	}
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(dst)))
	dst = append(binary.LittleEndian.AppendUint32(dst, version), magic...)
	return binary.LittleEndian.AppendUint64(dst, xxh3.Hash(dst))
}

func (d *Delta) append(dst []byte, day extent.Day) []byte {
	switch {
	case d == nil:
		return append(dst, wholeKind)
	case d.Distinct:
		dst = append(dst, distinctDeltaKind)
	default:
		dst = append(dst, deltaKind)
	}
	dst = binary.AppendVarint(binary.AppendVarint(dst, d.MinTime-day.Start()), d.MaxTime-d.MinTime)
	dst = fields.AppendCount(dst, len(d.Needs))
	for _, id := range d.Needs {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(id))
	}
	return dst
}

func (c *cursor) delta(day extent.Day) *Delta {
	kind := c.Count(distinctDeltaKind)
	if kind == wholeKind {
		return nil
	}
	d := &Delta{Distinct: kind == distinctDeltaKind, MinTime: day.Start() + c.Varint()}
	d.MaxTime = d.MinTime + c.Varint()
	for n := c.Items(); n > 0 && !c.Failed; n-- {
		d.Needs = append(d.Needs, ID(c.Uint64()))
	}
	return d
}

// decodeFooter decodes exactly a footer and its trailer.
func decodeFooter(tail []byte) (Footer, error) {
	summed := len(tail) - checksumBytes
	if xxh3.Hash(tail[:summed]) != binary.LittleEndian.Uint64(tail[summed:]) {
		return Footer{}, damaged("footer checksum mismatch")
	}
	v := binary.LittleEndian.Uint32(tail[len(tail)-trailerBytes+4:])
	if v < 1 || v > version {
		return Footer{}, damaged(fmt.Sprintf("it has version %d, and this release reads up to %d", v, version))
	}
	c := cursorAt(tail[:len(tail)-trailerBytes])
	f := Footer{Day: extent.Day(c.Varint())}
	if f.Extent.UnmarshalBinary(c.Sized()) != nil {
		c.Fail()
	}
	if v > 1 {
		f.Delta = c.delta(f.Day)
	}
	var start int64
	for n := c.Items(); n > 0 && !c.Failed; n-- {
		s := Section{Keys: extent.Range{First: c.key(), Last: c.key()}, MinTime: f.Day.Start() + c.Varint(), start: start, valid: extent.All}
		s.MaxTime, s.Series, s.headAt = s.MinTime+c.Varint(), c.Count(maxSectionSeries), c.piece()
		if v > 1 {
			shift := c.Varint()
			if s.shift = shift >> 1; shift&1 == 1 {
				s.valid = extent.Range{First: c.key(), Last: c.key()}
			}
		}
		if start = s.end(); s.Keys.Last.Less(s.Keys.First) || s.valid.Last.Less(s.valid.First) {
			c.Fail()
		}
		f.Sections = append(f.Sections, s)
	}
	if !c.Done() {
		return Footer{}, damaged("malformed footer")
	}
	return f, nil
}
