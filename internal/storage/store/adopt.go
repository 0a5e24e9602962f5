package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
)

// Records that a peer ships keep its refs, so they go into a segment of their own. The index lists that with a length, which
// each commit raises after the fsync. A start ignores what lies beyond, and otherwise takes it for any other segment.
// The writes are held from their commit on, as a start's are before their replay.

// adoptionPause is how long nothing is adopted after a replay of an adopted segment has failed.
const adoptionPause = 10 * time.Minute

// adoptedShare is the part of the disk's room, by its denominator, that unflushed adopted segments may take. Their parts need room too.
const adoptedShare = 4

// ErrNoRoomToAdopt means that a shipment is larger than RoomToAdopt.
var ErrNoRoomToAdopt = errors.New("no room for a shipped log")

// Adoption takes in the parcels of one Manifest. It is for one task, which must end with Close.
type Adoption struct {
	store *Store
	wants extent.ByDay
	file  *segment.Copy
	job   replayJob
	// hasWrites says that more than labels have been added.
	hasWrites bool
	// loose says that the file may have bytes which no commit has made count.
	loose bool
	// reserved is its share of Store.adoptingBytes.
	reserved int64
}

// Adopt begins a segment for so many records and bytes, whose writes must lie in wants.
func (s *Store) Adopt(ctx context.Context, wants extent.ByDay, records uint64, bytes int64) (*Adoption, error) {
	if !s.isRunning() {
		return nil, ErrClosed
	}
	if err := s.fillReserves(); err != nil {
		return nil, err
	}
	if !s.reserveToAdopt(bytes) {
		return nil, ErrNoRoomToAdopt
	}
	a, err := s.beginAdoption(ctx, wants, records)
	if err != nil {
		s.locked(func() { s.adoptingBytes -= bytes })
		return nil, err
	}
	a.reserved = bytes
	return a, nil
}

func (s *Store) beginAdoption(ctx context.Context, wants extent.ByDay, records uint64) (*Adoption, error) {
	var number uint64
	release := hold(s.logging)
	s.locked(func() {
		s.lastSegment = s.logEdit().Log.Last + 1
		number = s.lastSegment
	})
	release()
	file, err := segment.NewCopy(ctx, s.cfg.Dir, s.logDir, number, s.rt.Uint64(), s.cfg.Table)
	if err != nil {
		return nil, err
	}
	seg := newLogSegment(file.Segment, ended, wal.HeaderBytes)
	seg.adopted, seg.pending = true, true
	a := &Adoption{store: s, wants: wants, file: file, job: replayJob{segment: seg}}
	if listed, err := a.list(records); listed && err != nil {
		a.Close()
		return nil, err
	} else if err != nil {
		file.End()
		_ = file.Close() // it is empty, and stays since the index may list it all the same
		return nil, err
	}
	return a, nil
}

// list puts the empty segment in the index, and sets aside the commit numbers of its records.
func (a *Adoption) list(records uint64) (listed bool, err error) {
	s, seg := a.store, a.job.segment
	defer hold(s.logging)()
	seg.startAt, seg.firstCommit = s.rt.Uptime(), s.lastNumber+1
	s.lastNumber += records
	a.file.NumberFrom(seg.firstCommit, records)
	var edit *index.Edit
	s.locked(func() { edit = s.logEdit() })
	edit.Log.Segments, edit.Bulk = append(edit.Log.Segments, index.Segment{Number: seg.Number, Length: seg.length}), true
	err = s.edit(&pendingEdit{Edit: edit, then: func() {
		at := len(s.segments)
		if s.writer != nil {
			at-- // the active segment stays last
		}
		s.segments, s.pendingSegments, listed = slices.Insert(s.segments, at, seg), s.pendingSegments+1, true
		s.noteReplaying()
	}})
	return listed, err
}

// Add writes the next parcel. After an error, only Close may follow.
func (a *Adoption) Add(parcel []byte, tenants []string) error {
	s, seg := a.store, a.job.segment
	if len(tenants) > 0 {
		all := slices.Concat(seg.tenants, tenants)
		slices.Sort(all)
		all = slices.Compact(all)
		s.locked(func() { seg.tenants = all })
	}
	a.loose = true
	return a.file.Add(parcel, func(e *segment.Entry) bool {
		a.hasWrites = true
		return a.wants.On(e.Day).HasWrite(e.Keys, e.ID)
	})
}

// HasWrites reports whether more than labels have been added.
func (a *Adoption) HasWrites() bool { return a.hasWrites }

// Uncommitted returns the bytes that have been added since the last Commit.
func (a *Adoption) Uncommitted() int64 { return a.file.Unsynced() }

// Commit makes the added writes durable and held. After an error, only Close may follow.
func (a *Adoption) Commit() error {
	s, seg := a.store, a.job.segment
	if a.Uncommitted() == 0 {
		return nil
	}
	if err := s.fillReserves(); err != nil {
		return err
	}
	entries, length, err := a.file.Sync()
	if err != nil {
		return fmt.Errorf("adopt: %w", err)
	}
	// A tombstone must find these writes either held or numbered above it, and so must the commit that is under way.
	defer hold(s.logging)()
	defer hold(s.shrinking)()
	edit, fresh := a.plan(entries, length)
	cells := knownOf(entries, func(i int) bool { return fresh[i] })
	for _, cell := range cells {
		edit.Days = append(edit.Days, index.Day{Day: cell.Day, Known: &cell.Known})
	}
	var applied bool
	err = s.edit(&pendingEdit{Edit: edit, then: func() {
		for i := range entries {
			seg.note(&entries[i])
		}
		a.unreserve(length - seg.length)
		seg.length, s.lastShipped, applied = length, max(s.lastShipped, seg.lastCommit), true
		s.holdUnreplayed(&a.job, cells)
	}})
	if applied {
		a.job.entries.Add(entries...)
		a.job.unflushed = append(a.job.unflushed, fresh...)
		a.file.Show(entries)
		a.loose = false
	}
	return err
}

// plan returns the edit that gives the segment its new length, and which of the entries add to held.
// The others have expired, have come another way, or have been buried since their numbers were set aside.
func (a *Adoption) plan(entries []segment.Entry, length int64) (edit *index.Edit, fresh []bool) {
	s, days := a.store, map[extent.Day]*day{}
	s.locked(func() {
		edit = s.logEdit()
		for _, w := range a.wants.Since(s.horizon) {
			d := s.dayIfAny(w.Day).settle(w.Extent.Hull())
			recent := slices.DeleteFunc(slices.Clone(d.tombstones), func(t index.Tombstone) bool { return t.Commit < a.job.segment.firstCommit })
			days[w.Day] = &day{held: d.held, tombstones: recent}
			if tenants := s.unlisted(w.Day, a.job.segment.tenants); len(tenants) > 0 { // it may spell out series of which it has no row
				edit.Days = append(edit.Days, index.Day{Day: w.Day, Tenants: tenants})
			}
		}
	})
	edit.Bulk = true
	for i, listed := range edit.Log.Segments {
		if listed.Number == a.job.segment.Number {
			edit.Log.Segments[i].Length = length
		}
	}
	fresh = make([]bool, len(entries))
	for i := range entries {
		e := &entries[i]
		d := days[e.Day]
		fresh[i] = !e.LabelsOnly && d != nil && !d.holds(e.Keys, e.ID) && !d.buried(e.Keys, e.ID, e.Commit)
	}
	return edit, fresh
}

// Close has the committed writes replayed in the background.
func (a *Adoption) Close() {
	s := a.store
	a.file.End()
	s.locked(func() {
		a.unreserve(a.reserved)
		a.job.segment.Torn = a.loose
		s.toReplay = append(s.toReplay, a.job)
	})
	s.wakeReplayer.Notify()
}

// unreserve gives back room for bytes that have come, or never will. The caller holds s.mu.
func (a *Adoption) unreserve(bytes int64) {
	bytes = min(bytes, a.reserved)
	a.reserved, a.store.adoptingBytes = a.reserved-bytes, a.store.adoptingBytes-bytes
}

// endAdoption follows the replay of an adopted segment. The caller holds s.mu.
func (s *Store) endAdoption(seg *logSegment, failed bool) {
	if seg.pending, s.pendingSegments = false, s.pendingSegments-1; failed {
		s.adoptsAgainAt = s.rt.Uptime() + adoptionPause
	}
}

// RoomToAdopt returns how many more bytes of log the node may be shipped. It is 0 while the log is not known to be
// readable, since each new copy would count until its replay had failed too, and would then be kept.
func (s *Store) RoomToAdopt() (room int64) {
	free, _, err := s.reserve.space()
	s.locked(func() { room = s.roomToAdopt(free, err) })
	return room
}

func (s *Store) reserveToAdopt(bytes int64) (fits bool) {
	free, _, err := s.reserve.space()
	s.locked(func() {
		if fits = bytes <= s.roomToAdopt(free, err); fits {
			s.adoptingBytes += bytes
		}
	})
	return fits
}

func (s *Store) roomToAdopt(free int64, err error) int64 {
	refused := s.reserve.short || s.rt.Uptime() < s.adoptsAgainAt || slices.ContainsFunc(s.segments, (*logSegment).loud)
	if refused || err != nil {
		return 0
	}
	var unflushed int64
	for _, seg := range s.segments {
		if seg.Shipped && seg.listed() {
			unflushed += seg.length
		}
	}
	return max((free+unflushed)/adoptedShare-unflushed-s.adoptingBytes, 0)
}
