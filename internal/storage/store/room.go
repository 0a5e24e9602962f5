package store

import (
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// As a disk fills, work stops in this order: merges and moves, commits and repairs, flushes, and edits
// of the index. The last two draw on a reserve, because they are how a node starts, drains and frees room.
const (
	// backgroundFloorPercent of a disk is left for commits, repairs and flushes.
	backgroundFloorPercent = 2
	// flushFloorShare is the fraction of Config.ReserveBytes, by its denominator, that flushes leave to the index.
	flushFloorShare = 4
)

var (
	// ErrNoRoom refuses background work on a disk that is nearly full.
	ErrNoRoom = fmt.Errorf("the last %d%% of the disk is kept for writes: %w", backgroundFloorPercent, syscall.ENOSPC)
	// errReserved refuses a commit.
	errReserved = fmt.Errorf("what is left of the disk is kept in reserve: %w", syscall.ENOSPC)
)

// reserve is the file that keeps room on one disk.
type reserve struct {
	dir disk.Dir
	// space measures the disk.
	space func() (free, total int64, err error)
	// changing guards the file, and Store.mu the rest.
	changing *sched.Semaphore
	// bytes is the room that the file keeps.
	bytes int64
	// drawers counts the writes under way that have drawn on it.
	drawers int
	// short means that the disk has no room for all of it.
	short bool
}

func (s *Store) openReserves() {
	s.reserve = &reserve{dir: s.cfg.Dir, space: s.cfg.Dir.Space, changing: sched.NewSemaphore(s.rt, 1)}
	s.partsReserve = s.reserve
	if dir := s.cfg.BucketDir; dir != nil { // if that hangs, the node must go on beating, to say so
		s.partsReserve = &reserve{dir: dir, space: disk.NewGauge(dir, s.rt).Space, changing: sched.NewSemaphore(s.rt, 1)}
	}
}

// countIn takes over the file that a start has found in a listing.
func (r *reserve) countIn(entries []disk.Entry) {
	if i := slices.IndexFunc(entries, func(e disk.Entry) bool { return e.Name == disk.ReserveName }); i >= 0 {
		r.bytes = disk.ReserveRoom(r.dir, entries[i].Size)
	}
}

// Room returns how many more bytes of parts background work may write.
func (s *Store) Room() int64 { return s.roomAbove(backgroundFloorPercent) }

// RepairRoom is Room for rows that are short of a copy. Had the node not missed them, they would have taken the writes' room too.
func (s *Store) RepairRoom() int64 { return s.roomAbove(0) }

func (s *Store) roomAbove(floorPercent int64) int64 {
	if s.cfg.RemoteBucket {
		return math.MaxInt64
	}
	for _, r := range s.reserves() {
		if s.isShort(r) && s.fillReserve(r) != nil {
			return 0
		}
	}
	free, total, err := s.partsReserve.space()
	if err != nil {
		return 0
	}
	return max(free-total*floorPercent/100, 0)
}

func (s *Store) reserves() []*reserve { return slices.Compact([]*reserve{s.reserve, s.partsReserve}) }

func (s *Store) isShort(r *reserve) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return r.short
}

// reserveNeeded returns the room for a new index beside a grown one, and for the parts of all unflushed rows, if they go to the disk of r.
func (s *Store) reserveNeeded(r *reserve) int64 {
	need := s.cfg.ReserveBytes
	if r == s.reserve {
		need += 2 * s.indexBytes
	}
	for _, seg := range s.segments {
		if r == s.partsReserve && seg.listed() && !seg.flushed() {
			need += seg.length / 2
		}
	}
	return need
}

// fillReserves keeps the reserves at what is needed. It fails if a disk has no room for that.
func (s *Store) fillReserves() error {
	if err := s.fillReserve(s.reserve); err != nil || s.partsReserve == s.reserve {
		return err
	}
	return s.fillReserve(s.partsReserve)
}

func (s *Store) fillReserve(r *reserve) error {
	var need, have int64
	var short bool
	look := func() {
		if need, have, short = s.reserveNeeded(r), r.bytes, r.short; r.drawers > 0 {
			have = 0 // all of it must be free then, or the room would be taken from the work that drew it
		}
	}
	if s.locked(look); s.cfg.ReserveBytes == 0 || need <= have && have <= 4*need && !short {
		return nil
	}
	defer hold(r.changing)()
	s.locked(look)
	size := need + need/4 // so that it seldom grows
	err := errReserved
	if free, _, _ := r.space(); free >= size-have {
		err = disk.SetReserve(r.dir, size)
	}
	if !disk.Full(err) { // a file system that cannot keep a reserve still takes writes
		s.locked(func() { r.bytes, r.short = size, false })
		return nil
	}
	s.noteShortage(r)
	return err
}

// trimReserves gives back the room that was kept for rows which have been flushed.
func (s *Store) trimReserves() {
	for _, r := range s.reserves() {
		var large bool
		if s.locked(func() { large = r.bytes > 4*s.reserveNeeded(r) }); large {
			_ = s.fillReserve(r) // the next commit tries again
		}
	}
}

// noteShortage has the heads flushed when a reserve first falls short, so that the log can go.
func (s *Store) noteShortage(r *reserve) {
	var was bool
	s.locked(func() { was, r.short = r.short, true })
	if !was {
		s.cfg.Log.Warn("the disk is full; writes are refused, and the rest is kept for draining and expiry")
		s.Cut(extent.All)
	}
}

// drawingOn calls write, and again with room from r for as long as the disk is full. It leaves keep bytes in r.
func (s *Store) drawingOn(r *reserve, keep int64, write func() error) error {
	err := write()
	if !disk.Full(err) || s.cfg.ReserveBytes == 0 {
		return err
	}
	s.locked(func() { r.drawers++ })
	defer s.locked(func() { r.drawers-- })
	for disk.Full(err) && s.drawOnReserve(r, keep) {
		err = write()
	}
	return err
}

func (s *Store) drawOnReserve(r *reserve, keep int64) bool {
	defer hold(r.changing)()
	s.noteShortage(r)
	defer func() {
		size := disk.ReserveSize(r.dir)
		s.locked(func() { r.bytes = size })
	}()
	return disk.HalveReserve(r.dir, keep)
}

// withReserve is drawingOn for a write of parts.
func (s *Store) withReserve(keep int64, write func() error) error {
	return s.drawingOn(s.partsReserve, keep, write)
}

// space is the room on one file system. It is zero if that is unknown.
type space struct{ free, total int64 }

func (s space) fullerThan(o space) bool {
	return s.total > 0 && (o.total == 0 || float64(s.free)/float64(s.total) < float64(o.free)/float64(o.total))
}

// measureDisks fills in the free space. A local bucket may be on a disk of its own, and either disk can fill.
func (s *Store) measureDisks(stats *Stats) {
	var data space
	data.free, data.total, _ = s.cfg.Dir.Space()
	parts := data
	if s.cfg.BucketDir != nil {
		parts.free, parts.total, _ = s.partsReserve.space()
	}
	fuller := parts
	if data.fullerThan(parts) {
		fuller = data
	}
	stats.DirFreeBytes, stats.TwoDisks = data.free, s.cfg.BucketDir != nil
	stats.FreeBytes, stats.TotalBytes, stats.PartsFreeBytes, stats.PartsTotalBytes = fuller.free, fuller.total, parts.free, parts.total
}
