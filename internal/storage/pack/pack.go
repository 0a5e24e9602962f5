// Package pack is the stored form of small parts that share one file, and so one inode, one name and one sync.
// A part's id says which pack it would be in, so nothing else need record that. docs/formats/pack.md gives the bytes.
package pack

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

const (
	// Suffix ends the name of every pack.
	Suffix = ".pack"
	// Slots is the most parts in a pack. Their ids differ only in the lowest six bits.
	Slots = 64

	magic   = "STEMPACK"
	version = 1
	// deleted is the mark of a slot whose part is gone. No flipped bit or inverted byte makes it from zero.
	deleted = 0xd5

	slotBytes  = 12
	sumBytes   = 8
	tableBytes = Slots*slotBytes + 8 + 4 + len(magic) + sumBytes
	// tailBytes ends a pack: the table twice, and a mark for each slot.
	tailBytes = 2*tableBytes + Slots
)

// ErrDamaged means that a pack's inode is corrupt, or that it does not end with an intact table.
var ErrDamaged = fmt.Errorf("the pack is damaged: %w", syscall.EBADMSG)

// ID names a pack. It is the id of the part in its first slot.
type ID uint64

// Of returns the only pack that can hold a part.
func Of(id lineage.PartID) ID { return ID(id - id%Slots) }

// Name returns the pack's name in the bucket, such as 00c0ffee00c0ffc0.pack.
func (id ID) Name() string { return lineage.PartID(id).String() + Suffix }

// ParseName is the inverse of ID.Name. It reports false for any other string.
func ParseName(name string) (ID, bool) {
	hex, isPack := strings.CutSuffix(name, Suffix)
	if !isPack {
		return 0, false
	}
	first, err := lineage.ParsePartID(hex)
	return Of(first), err == nil && name == Of(first).Name()
}

// Member is a part, and where it lies in its pack.
type Member struct {
	Day          extent.Day
	ID           lineage.PartID
	Offset, Size int64
}

// Name returns the name that the part would have as a file of its own.
func (m Member) Name() string { return part.Name(m.Day, m.ID) }

// Table says what a pack holds.
type Table struct {
	ID ID
	// Partial, if set, is why the pack's own table could not be used. It may have more parts, and takes no marks.
	Partial error

	slots [Slots]slot
	// marksAt is where the marks begin, in a pack that has been read, and marked says which were set.
	marksAt int64
	marked  [Slots]bool
}

// slot is empty if its size is zero.
type slot struct {
	day          extent.Day
	offset, size uint32
}

// Add gives a member its slot. It must end within 4 GiB.
func (t *Table) Add(m Member) { t.slots[m.ID%Slots] = slot{m.Day, uint32(m.Offset), uint32(m.Size)} }

// Members yields the parts that have not been deleted, in order.
func (t *Table) Members() iter.Seq[Member] {
	return func(yield func(Member) bool) {
		for i := range t.slots {
			if m := t.member(i); m.Size > 0 && !yield(m) {
				return
			}
		}
	}
}

func (t *Table) member(i int) Member {
	s := t.slots[i]
	return Member{s.day, lineage.PartID(t.ID) + lineage.PartID(i), int64(s.offset), int64(s.size)}
}

// Find returns a part, unless the pack never had it or it has been deleted.
func (t *Table) Find(day extent.Day, id lineage.PartID) (Member, bool) {
	m := t.member(int(id % Slots))
	return m, m.Size > 0 && m.Day == day && m.ID == id
}

// IsEmpty reports whether the pack has no part.
func (t *Table) IsEmpty() bool { return t.slots == [Slots]slot{} }

// HasOthers reports whether the pack has any part but those with these ids.
func (t *Table) HasOthers(ids ...lineage.PartID) bool {
	for m := range t.Members() {
		if !slices.Contains(ids, m.ID) {
			return true
		}
	}
	return false
}

// MarkDeleted changes one byte for each part, in the file that the table was read from, so no power cut can tear a mark.
func (t *Table) MarkDeleted(file io.WriterAt, ids ...lineage.PartID) error {
	for _, id := range ids {
		if _, err := file.WriteAt([]byte{deleted}, t.marksAt+int64(id%Slots)); err != nil {
			return err
		}
	}
	return nil
}

// MarkAgain writes the marks that were read. One whose sync has failed is only in the page cache, and no later sync would store it.
func (t *Table) MarkAgain(file io.WriterAt) error {
	for i, marked := range t.marked {
		if !marked {
			continue
		}
		if err := t.MarkDeleted(file, t.member(i).ID); err != nil {
			return err
		}
	}
	return nil
}

// Tail returns the bytes that follow the members.
func (t *Table) Tail() []byte {
	le, table := binary.LittleEndian, make([]byte, 0, tailBytes)
	for _, s := range t.slots {
		table = le.AppendUint32(le.AppendUint32(le.AppendUint32(table, uint32(s.day)), s.offset), s.size)
	}
	table = append(le.AppendUint32(le.AppendUint64(table, uint64(t.ID)), version), magic...)
	table = le.AppendUint64(table, xxh3.Hash(table))
	return append(append(table, table...), make([]byte, Slots)...)
}

// ReadTable reads the table of a pack of so many bytes.
func ReadTable(file io.ReaderAt, size int64) (*Table, error) {
	if size < int64(tailBytes) {
		return nil, ErrDamaged
	}
	var tail [tailBytes]byte
	if n, err := file.ReadAt(tail[:], size-int64(tailBytes)); n < tailBytes {
		return nil, err
	}
	t, err := decodeTable(tail[:tableBytes], size)
	if errors.Is(err, ErrDamaged) {
		t, err = decodeTable(tail[tableBytes:2*tableBytes], size)
	}
	if err != nil {
		return nil, err
	}
	// Marks have no checksum. One that lies among junk may be junk too, and to believe it would erase an intact part.
	marks := tail[2*tableBytes:]
	if set := bytes.Count(marks, []byte{deleted}); set > 0 && Slots-set-bytes.Count(marks, []byte{0}) > 1 {
		return nil, ErrDamaged
	}
	t.marksAt = size - Slots
	for i, mark := range marks {
		if mark == deleted {
			t.slots[i], t.marked[i] = slot{}, true
		}
	}
	return t, nil
}

func decodeTable(table []byte, fileBytes int64) (*Table, error) {
	le, body := binary.LittleEndian, table[:tableBytes-sumBytes]
	if !bytes.HasSuffix(body, []byte(magic)) || le.Uint64(table[len(body):]) != xxh3.Hash(body) {
		return nil, ErrDamaged
	}
	trailer := body[Slots*slotBytes:]
	if v := le.Uint32(trailer[8:]); v != version {
		return nil, fmt.Errorf("the pack has version %d, and this build reads %d", v, version)
	}
	t := &Table{ID: ID(le.Uint64(trailer))}
	for i := range t.slots {
		s := body[i*slotBytes:]
		t.slots[i] = slot{extent.Day(int32(le.Uint32(s))), le.Uint32(s[4:]), le.Uint32(s[8:])}
		if m := t.member(i); m.Offset+m.Size > fileBytes-int64(tailBytes) {
			return nil, ErrDamaged
		}
	}
	return t, nil
}

// Gap is bytes of a pack that belong to no part any more.
type Gap struct{ Offset, Size int64 }

// Gaps returns where deleted parts were, in a pack that has been read. A Partial table shows none.
func (t *Table) Gaps() (gaps []Gap) {
	if t.Partial != nil {
		return nil
	}
	members := slices.SortedFunc(t.Members(), func(a, b Member) int { return cmp.Compare(a.Offset, b.Offset) })
	var from int64
	for _, m := range append(members, Member{Offset: t.marksAt - int64(2*tableBytes)}) {
		if from < m.Offset {
			gaps = append(gaps, Gap{from, m.Offset - from})
		}
		from = max(from, m.Offset+m.Size)
	}
	return gaps
}

// Dump prints each part of a pack as part.Dump does. It goes on past one that it cannot read.
func Dump(w io.Writer, t *Table, file io.ReaderAt, rows bool) (failures error) {
	for m := range t.Members() {
		fmt.Fprintf(w, "== %s: %d bytes at %d\n", m.Name(), m.Size, m.Offset)
		r, err := part.Open(m.Name(), io.NewSectionReader(file, m.Offset, m.Size), m.Size, nil)
		if err == nil {
			err = part.Dump(w, r, rows)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
