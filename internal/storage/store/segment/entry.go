package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

const (
	// Magic opens a segment.
	Magic = wal.LogMagic

	nameFormat = "%016x.log"
	entryBytes = 77

	// These are the values of an entry's last byte, other than 0.
	defines, labelsOnly = 1, 2
)

var (
	le       = binary.LittleEndian
	errEntry = errors.New("malformed log entry")
)

// Name returns the file name of the segment with the given number.
func Name(number uint64) string { return fmt.Sprintf(nameFormat, number) }

// ParseName is the inverse of Name.
func ParseName(name string) (number uint64, ok bool) {
	_, err := fmt.Sscanf(name, nameFormat, &number)
	return number, err == nil && name == Name(number)
}

// Entry describes one write in a segment. It is the head of the write's
// record, so it outlives damage to the rows, which are the body.
type Entry struct {
	ID   extent.WriteID
	Keys extent.Range
	Day  extent.Day
	// MinTime and MaxTime bound the rows. MinTime is the greater if there are none.
	MinTime, MaxTime int64
	// Commit numbers the node's writes in log order, across segments and starts.
	Commit uint64
	Rows   uint32
	// Defines says that later entries may need the labels in this one's body.
	Defines bool
	// LabelsOnly says that the record is no write, and was shipped only for those labels. Nothing may go by its ID.
	LabelsOnly bool

	// Location and Lost are not stored. Lost means that the rows cannot be read.
	Location wal.Location
	Lost     bool
}

func (e *Entry) append(b []byte) []byte {
	for _, n := range [...]uint64{
		e.Commit, uint64(e.ID.Stream), e.Keys.First.Hi, e.Keys.First.Lo, e.Keys.Last.Hi, e.Keys.Last.Lo,
		uint64(e.MinTime), uint64(e.MaxTime),
	} {
		b = le.AppendUint64(b, n)
	}
	b = le.AppendUint32(le.AppendUint32(le.AppendUint32(b, e.ID.Seq), uint32(e.Day)), e.Rows)
	switch {
	case e.LabelsOnly:
		return append(b, labelsOnly)
	case e.Defines:
		return append(b, defines)
	}
	return append(b, 0)
}

func parseEntry(r wal.Record) (Entry, error) {
	b := r.Head
	if len(b) != entryBytes {
		return Entry{}, errEntry
	}
	key := func(at int) extent.Key { return extent.Key{Hi: le.Uint64(b[at:]), Lo: le.Uint64(b[at+8:])} }
	return Entry{
		Commit:   le.Uint64(b),
		ID:       extent.WriteID{Stream: extent.StreamID(le.Uint64(b[8:])), Seq: le.Uint32(b[64:])},
		Keys:     extent.Range{First: key(16), Last: key(32)},
		MinTime:  int64(le.Uint64(b[48:])),
		MaxTime:  int64(le.Uint64(b[56:])),
		Day:      extent.Day(le.Uint32(b[68:])),
		Rows:     le.Uint32(b[72:]),
		Defines:  b[76] != 0,
		Location: r.Location,
		Lost:     r.BodyLost,

		LabelsOnly: b[76] == labelsOnly,
	}, nil
}

// Dump prints a segment, one line for each write.
func Dump(w io.Writer, file disk.File) error {
	return wal.Dump(w, file, Magic, func(_ *wal.Reader, r wal.Record) string {
		e, err := parseEntry(r)
		if err != nil {
			return err.Error()
		} else if e.LabelsOnly {
			return fmt.Sprintf("commit=%d keys=%v labels only", e.Commit, e.Keys)
		}
		return fmt.Sprintf("commit=%d write=%v day=%v keys=%v rows=%d times=[%d,%d] defines=%t",
			e.Commit, e.ID, e.Day, e.Keys, e.Rows, e.MinTime, e.MaxTime, e.Defines)
	})
}
