package store

import (
	"fmt"
	"math"
	"syscall"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// As a disk fills, work stops in this order: merges and fetches, commits, flushes, and edits of the
// index. The last two draw on a reserve, because they are how a node starts, drains and frees room.
const (
	// backgroundFloorPercent of a disk is left for commits and flushes.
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

// reserve is the state of the file that keeps room. Store.mu guards it, and Store.reserving the file.
type reserve struct {
	// bytes is the room that the file keeps.
	bytes int64
	// drawers counts the writes under way that have drawn on it.
	drawers int
	// short means that the disk has no room for all of it.
	short bool
	// indexBytes is the size of the index.
	indexBytes int64
}

// Room returns how many more bytes of parts background work may write.
func (s *Store) Room() int64 {
	if s.cfg.RemoteBucket {
		return math.MaxInt64
	}
	if s.reserveIsShort() && s.fillReserve() != nil {
		return 0
	}
	free, total, err := s.cfg.BucketDir.Space()
	if err != nil {
		return 0
	}
	return max(free-total*backgroundFloorPercent/100, 0)
}

func (s *Store) reserveIsShort() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reserve.short
}

// reserveNeeded returns the room for a new index beside a grown one, and for the parts of all unflushed rows.
func (s *Store) reserveNeeded() int64 {
	need := s.cfg.ReserveBytes + 2*s.reserve.indexBytes
	for _, seg := range s.segments {
		if seg.listed() && !seg.flushed() {
			need += seg.length / 2
		}
	}
	return need
}

// fillReserve keeps the reserve at what is needed. It fails if the disk has no room for that.
func (s *Store) fillReserve() error {
	var need, have int64
	var short bool
	look := func() {
		if need, have, short = s.reserveNeeded(), s.reserve.bytes, s.reserve.short; s.reserve.drawers > 0 {
			have = 0 // all of it must be free then, or the room would be taken from the work that drew it
		}
	}
	if s.locked(look); s.cfg.ReserveBytes == 0 || need <= have && have <= 4*need && !short {
		return nil
	}
	defer hold(s.reserving)()
	s.locked(look)
	size := need + need/4 // so that it seldom grows
	err := errReserved
	if free, _, _ := s.cfg.Dir.Space(); free >= size-have {
		err = disk.SetReserve(s.cfg.Dir, size)
	}
	if !disk.Full(err) { // a file system that cannot keep a reserve still takes writes
		s.locked(func() { s.reserve.bytes, s.reserve.short = size, false })
		return nil
	}
	s.noteShortage()
	return err
}

// trimReserve gives back the room that was kept for rows which have been flushed.
func (s *Store) trimReserve() {
	var large bool
	if s.locked(func() { large = s.reserve.bytes > 4*s.reserveNeeded() }); large {
		_ = s.fillReserve() // the next commit tries again
	}
}

// noteShortage has the heads flushed when the reserve first falls short, so that the log can go.
func (s *Store) noteShortage() {
	var was bool
	s.locked(func() { was, s.reserve.short = s.reserve.short, true })
	if !was {
		s.cfg.Log.Warn("the disk is full; writes are refused, and the rest is kept for draining and expiry")
		s.Cut(extent.All)
	}
}

// withReserve calls write, and again with room from the reserve for as long as the disk is full.
// It leaves keep bytes in the reserve.
func (s *Store) withReserve(keep int64, write func() error) error {
	err := write()
	if !disk.Full(err) || s.cfg.ReserveBytes == 0 {
		return err
	}
	s.locked(func() { s.reserve.drawers++ })
	defer s.locked(func() { s.reserve.drawers-- })
	for disk.Full(err) && s.drawOnReserve(keep) {
		err = write()
	}
	return err
}

func (s *Store) drawOnReserve(keep int64) bool {
	defer hold(s.reserving)()
	s.noteShortage()
	defer func() {
		size := disk.ReserveSize(s.cfg.Dir)
		s.locked(func() { s.reserve.bytes = size })
	}()
	return disk.HalveReserve(s.cfg.Dir, keep)
}
