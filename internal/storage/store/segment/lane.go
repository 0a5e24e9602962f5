package segment

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
)

// BytesPerWrite is about how much memory an open segment takes for each of its writes.
const BytesPerWrite = 10

// markEvery is how many of a lane's writes lie between two places at which a search can begin.
const markEvery = 128

// A lane lists the readable writes of one cell. It only grows, so a copy of it stays as it is.
type lane struct {
	laneKey
	// packed has five varints for each write.
	packed  []byte
	streams []extent.StreamID
	marks   []laneMark
	count   int
	last    int64 // the offset of the last write
	// defining has the records that spell out series, whether they are writes or not.
	defining []wal.Location
}

type laneKey struct {
	day  extent.Day
	keys extent.Range
}

// laneMark is a position in packed, and the offset of the write before it.
type laneMark struct {
	at   int
	last int64
}

// add appends a write that lies after all the others.
func (l *lane) add(e *Entry) {
	if l.count%markEvery == 0 {
		l.marks = append(l.marks, laneMark{len(l.packed), l.last})
	}
	stream := slices.Index(l.streams, e.ID.Stream)
	if stream < 0 {
		stream, l.streams = len(l.streams), append(l.streams, e.ID.Stream)
	}
	for _, n := range [...]uint64{uint64(stream), uint64(e.ID.Seq), uint64(e.Rows), uint64(e.Location.Offset - l.last), uint64(e.Location.Size)} {
		l.packed = binary.AppendUvarint(l.packed, n)
	}
	l.count, l.last = l.count+1, e.Location.Offset
}

// writesFrom yields, in log order, the writes that begin at an offset or later.
func (l *lane) writesFrom(from int64) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		if l.count == 0 {
			return
		}
		mark := l.marks[max(sort.Search(len(l.marks), func(i int) bool { return l.marks[i].last >= from })-1, 0)]
		for rest, offset := l.packed[mark.at:], mark.last; len(rest) > 0; {
			var n [5]uint64
			for i := range n {
				var size int
				n[i], size = binary.Uvarint(rest)
				rest = rest[size:]
			}
			offset += int64(n[3])
			id := extent.WriteID{Stream: l.streams[n[0]], Seq: uint32(n[1])}
			if offset >= from && !yield(Write{id, int64(n[2]), wal.Location{Offset: offset, Size: int64(n[4])}}) {
				return
			}
		}
	}
}
