// Package segment is one file of a node's write log. A segment is written by
// one process, spells out each series' labels once, and can find and return
// any of its writes by id.
package segment

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// Segment is a log file open for reading. It is safe for concurrent use.
type Segment struct {
	Number uint64
	// Shipped says that its records came from another node.
	Shipped bool
	// Torn says that it has bytes that are damaged, or lie past its last write. They count for nothing, but may be rows.
	Torn bool

	file     *wal.Reader
	table    *rows.SeriesTable
	decoder  *rows.Decoder
	definers *definers // nil unless another process wrote the segment

	mu    sync.Mutex
	lanes []*lane // in order of first use
	byDay map[extent.Day][]*lane
	byKey map[laneKey]*lane
	// refused has the writes of a commit whose fsync failed. They count for nothing, but may be in the file.
	refused []lane
	// cleanTo has, for each purge that was searched for, the offset before which no write has its rows.
	cleanTo map[purgeID]int64
}

func newSegment(number uint64, file *wal.Reader, table *rows.SeriesTable) *Segment {
	return &Segment{
		Number: number, file: file, table: table, decoder: rows.NewDecoder(table),
		byDay: map[extent.Day][]*lane{}, byKey: map[laneKey]*lane{}, cleanTo: map[purgeID]int64{},
	}
}

// Scanned is a segment that an earlier process wrote.
type Scanned struct {
	*Segment
	// Entries are the writes whose ids can be read, in log order.
	Entries Entries
	// Damaged means that bytes which were once durable are bad.
	Damaged bool
	// Unreadable is why some of those could not be read. They may be intact, and have writes that Entries lacks.
	Unreadable error
	// Intact is where the writes lie that are not Lost.
	Intact Spans
	// Tail is a checksum of the bytes after the last of those, or 0 if they can have no write.
	Tail uint64

	contents *wal.Contents
}

// Scan opens a segment and verifies it, without writing. length is as for
// wal.Scanner.Scan. Rows are decoded only if there is damage, to find out
// which of them have lost their labels.
func Scan(scanner wal.Scanner, dir disk.Dir, number uint64, length int64, table *rows.SeriesTable) (*Scanned, error) {
	scanner.Magic = Magic
	var entries Entries
	var malformed bool
	scanner.Visit = func(r wal.Record) {
		if e, err := parseEntry(r); err == nil {
			entries.Add(e)
		} else {
			malformed = true
		}
	}
	contents, err := scanner.Open(dir, Name(number), length)
	if err != nil {
		return nil, fmt.Errorf("log segment %s: %w", Name(number), err)
	}
	s := &Scanned{
		Segment:  newSegment(number, contents.Reader, table),
		Entries:  entries,
		Damaged:  malformed || len(contents.Damage) > 0,
		contents: contents, Unreadable: contents.Unreadable,
	}
	s.definers, s.Shipped = &definers{noted: map[int64]bool{}}, contents.Version == wal.LogFormatAdopted
	if s.Damaged {
		s.findLost()
	}
	for _, window := range s.Entries.Windows() {
		for i := range window {
			if !window[i].Lost {
				s.Intact = s.Intact.add(window[i].Location)
			}
		}
		s.locate(window)
	}
	s.Tail, err = contents.SumFrom(s.Intact.tail())
	s.Torn = s.Tail != 0 || err != nil || s.Fault() != nil
	return s, nil
}

// findLost marks the writes that cannot be decoded.
func (s *Scanned) findLost() {
	var checked Entries
	var scratch []byte
	for _, e := range s.Entries.All() {
		if !e.Lost {
			_, err := s.Read(e.Location, &scratch)
			if e.Lost = err != nil; errors.Is(err, wal.ErrUnreadable) {
				s.Unreadable = err
			}
		}
		checked.Add(*e)
	}
	s.Entries = checked
}

// Fault returns why the segment may have writes that the scan could not give, or nil. Another scan may find them.
func (s *Scanned) Fault() error {
	if s.Unreadable == nil && s.Damaged {
		return wal.ErrCorrupt
	}
	return s.Unreadable
}

// Length returns the bytes that count, which leaves out a torn tail.
func (s *Scanned) Length() int64 { return max(s.contents.End, wal.HeaderBytes) }

// Secure makes durable whatever the earlier process wrote and did not sync. It changes no byte, since what seems a torn tail may not be.
func (s *Scanned) Secure() error { return s.contents.Secure() }

func (s *Segment) locate(entries []Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range entries {
		e := &entries[i]
		if e.Lost {
			continue
		}
		key := laneKey{e.Day, e.Keys}
		l := s.byKey[key]
		if l == nil {
			l = &lane{laneKey: key}
			s.lanes, s.byDay[key.day], s.byKey[key] = append(s.lanes, l), append(s.byDay[key.day], l), l
		}
		if e.Defines {
			l.defining = append(l.defining, e.Location)
		}
		if !e.LabelsOnly {
			l.add(e)
		}
	}
}

// Found is the writes of one key range that a want needs, in log order.
type Found struct {
	Keys   extent.Range
	Writes []Write
}

// Write is where a write's rows lie.
type Write struct {
	ID       extent.WriteID
	Rows     int64
	Location wal.Location
}

// Extent returns what the writes cover.
func (f Found) Extent() extent.Extent {
	const recentRuns = 4 // a cell has a stream for each member, whose writes are nearly in order
	var runs []extent.Run
	for _, w := range f.Writes {
		recent := runs[max(len(runs)-recentRuns, 0):]
		if at := slices.IndexFunc(recent, func(r extent.Run) bool { return r.Stream == w.ID.Stream && r.Last+1 == w.ID.Seq && w.ID.Seq > 0 }); at >= 0 {
			recent[at].Last++
		} else {
			runs = append(runs, extent.Run{Stream: w.ID.Stream, First: w.ID.Seq, Last: w.ID.Seq})
		}
	}
	return extent.Of(f.Keys, extent.IDsOf(runs...))
}

// Find returns the segment's writes that overlap want.
func (s *Segment) Find(day extent.Day, want extent.Extent) []Found {
	var lanes []lane
	keys := want.Keys()
	s.mu.Lock()
	for _, l := range s.byDay[day] {
		if keys.Overlaps(l.keys) {
			lanes = append(lanes, *l)
		}
	}
	s.mu.Unlock()

	var all []Found
	for _, l := range lanes {
		ids := want.Clip(l.keys).IDs()
		if ids.IsEmpty() {
			continue
		}
		found := Found{Keys: l.keys}
		for w := range l.writesFrom(0) {
			if ids.Has(w.ID) {
				found.Writes = append(found.Writes, w)
			}
		}
		if len(found.Writes) > 0 {
			all = append(all, found)
		}
	}
	return all
}

// Read returns the rows of the write at p. In a scanned segment it may fail with
// rows.ErrUnknownSeries until every earlier entry that Defines has been through Read or Learn.
func (s *Segment) Read(p wal.Location, scratch *[]byte) (batch *rows.Packed, err error) {
	err = s.decode(p, scratch, func(d *rows.Decoder, body []byte) (err error) {
		batch, err = d.Decode(body)
		return err
	})
	return batch, err
}

// Unpack is Read for rows that go only to a head.
func (s *Segment) Unpack(p wal.Location, scratch *[]byte, into *rows.Batch) error {
	return s.decode(p, scratch, func(d *rows.Decoder, body []byte) error { return d.Unpack(body, into) })
}

// decode passes the body at p to read, with a decoder that has its labels.
func (s *Segment) decode(p wal.Location, scratch *[]byte, read func(*rows.Decoder, []byte) error) error {
	body, err := s.body(p, scratch)
	if err != nil {
		return err
	}
	outgrown, err := s.outgrown(p, body)
	if err != nil {
		return err
	}
	if !outgrown {
		err = read(s.decoder, body)
		emptied := errors.Is(err, rows.ErrUnknownSeries) && s.definers != nil && (s.Stale() || s.definers.alone.Load()) // by another reader
		if !emptied {
			return err
		}
	}
	recalled, err := s.recall(body)
	if err != nil {
		return err
	}
	return read(recalled, body)
}

// Learn reads only the labels of the write at p.
func (s *Segment) Learn(p wal.Location, scratch *[]byte) error {
	body, err := s.body(p, scratch)
	if err != nil {
		return err
	}
	if outgrown, err := s.outgrown(p, body); outgrown || err != nil {
		return err
	}
	return s.decoder.Learn(body)
}

// Stale reports that the segment's series take memory that is needed; see rows.Decoder.Stale.
func (s *Segment) Stale() bool { return s.decoder.Stale() }

// Close closes the file. Reads fail from then on.
func (s *Segment) Close() error { return s.file.Close() }

// Writer appends to a new segment. It is not safe for concurrent use.
type Writer struct {
	*Segment
	log          *wal.Writer
	encoder      rows.Encoder
	rows, series int64
	// remembered counts the decoder's series, which may include those of earlier segments.
	remembered int64
	head, body []byte
}

// Create durably makes an empty segment.
func Create(dir disk.Dir, number, salt uint64, table *rows.SeriesTable) (*Writer, error) {
	log, err := wal.Create(dir, Name(number), Magic, salt)
	if err != nil {
		return nil, err
	}
	return &Writer{Segment: newSegment(number, log.Reader, table), log: log}, nil
}

// Follow has a segment that nobody uses yet share the previous one's series in memory, if
// most of them were still in use. A copy for each kept segment would slow the collector.
func (w *Writer) Follow(previous *Writer) {
	if previous != nil && !previous.Stale() && 4*previous.series >= 3*previous.remembered {
		w.decoder, w.remembered = previous.decoder, previous.remembered
	}
}

// Commit makes the writes durable with one fsync, numbering them from first.
func (w *Writer) Commit(writes []rows.Write, first uint64) ([]Entry, error) {
	entries := make([]Entry, len(writes))
	var tooLarge error
	for i, write := range writes {
		var defined rows.Defined
		w.body, defined = w.encoder.Append(w.body[:0], write.Batch)
		e := &entries[i]
		*e = Entry{
			ID: write.ID, Keys: write.Keys, Day: write.Day,
			Commit: first + uint64(i), Rows: uint32(write.Batch.Len()), Defines: !defined.IsEmpty(),
		}
		e.MinTime, e.MaxTime = write.Batch.Bounds()
		w.head = e.append(w.head[:0])
		if e.Location, tooLarge = w.log.Add(w.head, w.body); tooLarge != nil {
			break
		}
		if e.Defines {
			w.encoder.Confirm(defined)
			w.series += int64(defined.Len())
			w.remembered += int64(w.decoder.Remember(write.Batch.Series))
		}
		w.rows += int64(e.Rows)
	}
	if err := errors.Join(tooLarge, w.log.Commit()); err != nil {
		w.encoder.Reset() // the labels just confirmed may not be in the file
		if w.Broken() {
			w.noteRefused(entries)
		}
		return nil, fmt.Errorf("log segment %s: %w", Name(w.Number), err)
	}
	w.locate(entries)
	return entries, nil
}

// Reserve makes the next commits faster; see wal.Writer.Reserve.
func (w *Writer) Reserve(limit int64) bool { return w.log.Reserve(limit) }

// Counts returns how many rows, and of how many series, have been appended.
func (w *Writer) Counts() (rows, series int64) { return w.rows, w.series }

// Length returns the bytes that are durable.
func (w *Writer) Length() int64 { return w.log.Durable() }

// Broken reports whether an fsync failed, after which the segment takes no more writes.
func (w *Writer) Broken() bool { return w.log.Broken() }
