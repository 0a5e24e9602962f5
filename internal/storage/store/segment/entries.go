package segment

import (
	"encoding/binary"
	"iter"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// windowEntries is how many entries are unpacked at once.
const windowEntries = 4096

// Entries is a list in which each entry takes about 12 bytes, where an Entry takes ten times as much.
// A start has one for every write in the log, and may have little memory. The zero value is empty.
type Entries struct {
	packed []byte
	count  int
	// sources has each stream of each cell, with its last sequence number.
	sources  []source
	bySource map[sourceKey]int
	last     Entry
}

type sourceKey struct {
	laneKey
	stream extent.StreamID
}

type source struct {
	sourceKey
	seq uint32
}

// The flags of a packed entry.
const (
	packedDefines = 1 << iota
	packedLabelsOnly
	packedLost
)

func flagIf(set bool, flag int64) int64 {
	if set {
		return flag
	}
	return 0
}

// Len returns the number of entries.
func (l *Entries) Len() int { return l.count }

// Add appends some entries. Most fields are stored as their difference from the entry before.
func (l *Entries) Add(entries ...Entry) {
	for _, e := range entries {
		key := sourceKey{laneKey{e.Day, e.Keys}, e.ID.Stream}
		at, ok := l.bySource[key]
		if !ok {
			if l.bySource == nil {
				l.bySource = map[sourceKey]int{}
			}
			at, l.bySource[key], l.sources = len(l.sources), len(l.sources), append(l.sources, source{sourceKey: key})
		}
		for _, n := range [...]int64{
			int64(at), flagIf(e.Defines, packedDefines) | flagIf(e.LabelsOnly, packedLabelsOnly) | flagIf(e.Lost, packedLost),
			int64(e.ID.Seq) - int64(l.sources[at].seq), int64(e.Commit - l.last.Commit), int64(e.Rows),
			e.Location.Offset - l.last.Location.End(), e.Location.Size, e.MinTime - l.last.MinTime, e.MaxTime - e.MinTime,
		} {
			l.packed = binary.AppendVarint(l.packed, n)
		}
		l.sources[at].seq, l.last, l.count = e.ID.Seq, e, l.count+1
	}
}

// Windows yields the entries in order, some at a time, each window with the position of its first. The caller may keep or change them.
func (l *Entries) Windows() iter.Seq2[int, []Entry] {
	return func(yield func(int, []Entry) bool) {
		rest, seqs := l.packed, make([]uint32, len(l.sources))
		next := func() int64 {
			n, size := binary.Varint(rest)
			rest = rest[size:]
			return n
		}
		var e Entry
		for first := 0; first < l.count; first += windowEntries {
			window := make([]Entry, min(windowEntries, l.count-first))
			for i := range window {
				at, flags := next(), next()
				seqs[at] += uint32(next())
				e.Day, e.Keys, e.ID = l.sources[at].day, l.sources[at].keys, extent.WriteID{Stream: l.sources[at].stream, Seq: seqs[at]}
				e.Defines, e.LabelsOnly, e.Lost = flags&packedDefines != 0, flags&packedLabelsOnly != 0, flags&packedLost != 0
				e.Commit += uint64(next())
				e.Rows = uint32(next())
				e.Location.Offset = e.Location.End() + next()
				e.Location.Size = next()
				e.MinTime += next()
				e.MaxTime = e.MinTime + next()
				window[i] = e
			}
			if !yield(first, window) {
				return
			}
		}
	}
}

// All yields the entries one by one, with their positions.
func (l *Entries) All() iter.Seq2[int, *Entry] {
	return func(yield func(int, *Entry) bool) {
		for first, window := range l.Windows() {
			for i := range window {
				if !yield(first+i, &window[i]) {
					return
				}
			}
		}
	}
}
