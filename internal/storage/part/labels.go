package part

import (
	"encoding/binary"
	"math/bits"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// A block stores names as a table with a row for each series. Column 0 is the
// tenant, and column i is the series' i-th encoded label, or empty if it has
// fewer. Each column is a dictionary of its distinct entries and a fixed-width
// reference for each series, so one series' name is read without the others'.

// maxColumns bounds the table's width. The last column takes all remaining labels.
const maxColumns = 64

// cutLabel splits off the first field of a canonical label encoding. Entries are
// only ever joined again, so a cut in the wrong place would lose nothing.
func cutLabel(labels string) (first, rest string) {
	if len(labels) > 1 && labels[1] < 0x80 {
		end := min(2+int(labels[1]), len(labels))
		return labels[:end], labels[end:]
	}
	size, at := 0, 1 // past the field's tag
	for shift := 0; at < len(labels) && shift < 28; shift += 7 {
		size |= int(labels[at]&0x7f) << shift
		if at++; labels[at-1] < 0x80 {
			break
		}
	}
	end := min(at+size, len(labels))
	return labels[:end], labels[end:]
}

// tableEncoder builds one block's table after another.
type tableEncoder struct {
	columns    []*columnEncoder // the first width are in use
	width      int
	series     int
	entryBytes int
	plain      []byte
}

func (t *tableEncoder) add(tenant, labels string) {
	t.entryBytes += t.column(0).add(tenant)
	for i := 1; labels != "" || i < t.width; i++ {
		entry := labels
		if labels = ""; i < maxColumns-1 {
			entry, labels = cutLabel(entry)
		}
		t.entryBytes += t.column(i).add(entry)
	}
	t.series++
}

// column returns column i, which is new if i is the width.
func (t *tableEncoder) column(i int) *columnEncoder {
	if i == len(t.columns) {
		t.columns = append(t.columns, new(columnEncoder))
	}
	if i == t.width {
		t.width++
		for range t.series {
			t.columns[i].add("")
		}
	}
	return t.columns[i]
}

func refWidth(entries int) uint { return uint(bits.Len(uint(entries - 1))) }

// finish appends the table to dst and starts a new one.
func (t *tableEncoder) finish(dst []byte) []byte {
	dst, t.plain = fields.AppendCount(dst, t.width), t.plain[:0]
	for _, c := range t.columns[:t.width] {
		dst = appendPacked(fields.AppendCount(dst, len(c.entries)), c.refs, 0, 0, refWidth(len(c.entries)))
		t.plain = append(t.plain, c.plain...)
		c.reset()
	}
	t.width, t.series, t.entryBytes = 0, 0, 0
	return appendText(dst, t.plain)
}

type column struct {
	first, entries int // the column's place among the table's entries
	width          uint
	refs           []byte
}

// table is a stored table. Its entries are read by expand.
type table struct {
	columns []column
	count   int // of entries, in all columns
	text    text

	plain   []byte
	entries []span
}

// span is the place of an entry among the bytes of a dictionary.
type span struct{ from, to uint32 }

func (c *cursor) table(series int) (t table) {
	t.columns = make([]column, c.Count(maxColumns))
	for i := range t.columns {
		entries := c.Count(series)
		if entries == 0 {
			c.Fail()
			return table{}
		}
		width, refs := refWidth(entries), c.Rest
		c.Take(packedBytes(series, width))
		t.columns[i] = column{first: t.count, entries: entries, width: width, refs: refs}
		t.count += entries
	}
	if t.text = c.text(); series > 0 && len(t.columns) == 0 {
		c.Fail()
	}
	return t
}

// expand reads the dictionaries and reports whether they are well formed.
func (t *table) expand() bool {
	c := t.text.open()
	if t.count > len(c.Rest) {
		return false
	}
	t.plain, t.entries = c.Rest, make([]span, t.count)
	at := 0
	for i := range t.entries {
		if at >= len(t.plain) {
			return false
		}
		size, n := uint64(t.plain[at]), 1
		if size >= 0x80 {
			if size, n = binary.Uvarint(t.plain[at:]); n <= 0 || size > uint64(len(t.plain)) {
				return false
			}
		}
		t.entries[i], at = span{uint32(at + n), uint32(at + n + int(size))}, at+n+int(size)
	}
	return !c.Failed && at == len(t.plain)
}

// entryOf returns the place of a series' entry among the table's. A reference past
// the dictionary's end reads as its last entry.
func (c *column) entryOf(series int) int {
	if c.width == 0 {
		return c.first
	}
	return c.first + min(int(packedAt(c.refs, series, c.width)), c.entries-1)
}

// entry returns a series' entry in one column.
func (t *table) entry(series int, c *column) []byte {
	at := c.entryOf(series)
	return t.plain[t.entries[at].from:t.entries[at].to]
}

func (t *table) tenant(series int) []byte { return t.entry(series, &t.columns[0]) }

func (t *table) appendLabels(dst []byte, series int) []byte {
	for i := 1; i < len(t.columns); i++ {
		dst = append(dst, t.entry(series, &t.columns[i])...)
	}
	return dst
}

// is reports whether a series has this tenant and these labels.
func (t *table) is(series int, tenant, labels string) bool {
	for i := 1; i < len(t.columns); i++ {
		entry := t.entry(series, &t.columns[i])
		if len(entry) > len(labels) || labels[:len(entry)] != string(entry) {
			return false
		}
		labels = labels[len(entry):]
	}
	return labels == "" && string(t.tenant(series)) == tenant
}
