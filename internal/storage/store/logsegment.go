package store

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
)

// stage is how far a segment has come. It goes from active to ended to retired, and is then deleted.
type stage uint8

const (
	// active takes writes. Only the last segment can be, and Store.writer is its writer.
	active stage = iota
	// ended has its final length. The index lists it, and a start reads it.
	ended
	// retired has all its writes in parts and in a checkpoint of known, so the
	// index no longer lists it. It serves wants until it is deleted.
	retired
	// dormant is retired, and is not open: an earlier process retired it, a start could not open it, or its series took too much memory.
	dormant
)

// haste is how soon a segment's heads are to be flushed. It only ever rises.
type haste uint8

const (
	// unhurried heads are flushed when they are due.
	unhurried haste = iota
	// hurried heads are flushed as soon as the segment has ended.
	hurried
	// distrusted is hurried because the segment has bad or unreadable bytes, or purged rows. It serves no wants.
	distrusted
)

// stillNeeded is the flushedAt of a segment that some head needs.
const stillNeeded time.Duration = -1

// logSegment is one file of the log. Store.mu guards it.
type logSegment struct {
	*segment.Segment
	stage  stage
	haste  haste
	length int64
	// startAt is the uptime from which its age counts, and flushedAt the one since which no head has needed it.
	startAt, flushedAt time.Duration
	rows               int64

	// adopted says that this process has copied it from a peer, and pending that it still grows or has yet to be replayed.
	adopted, pending bool
	// tenants has, sorted, those whose series an adopted segment spells out.
	tenants []string

	// mark says whether it is kept, since it may have writes that the node has not taken.
	mark kept.Mark
	// due says that it is past its time, and stays only for that or for being spared.
	due bool
	// unsized says that length is only the size of the file, so that no reading is known to have reached its last write.
	unsized bool
	// spared says that it would have been deleted, but may have writes that were lost here.
	spared bool
	// reread paces the attempts to get either kind out of it.
	reread backoff

	writes                  int64
	firstCommit, lastCommit uint64
	days                    []extent.Day
}

func newLogSegment(file *segment.Segment, at stage, length int64) *logSegment {
	return &logSegment{
		Segment: file, stage: at, length: length,
		flushedAt: stillNeeded, firstCommit: math.MaxUint64,
	}
}

// listed reports whether a start would read the segment.
func (seg *logSegment) listed() bool { return seg.stage <= ended }

func (seg *logSegment) loud() bool { return seg.mark.Level() == kept.Loud }

// knownLength returns how far a whole reading of the file must get.
func (seg *logSegment) knownLength() int64 {
	if seg.unsized {
		return 0
	}
	return seg.length
}

func (seg *logSegment) flushed() bool { return seg.flushedAt != stillNeeded }

func (seg *logSegment) hurry(to haste) { seg.haste = max(seg.haste, to) }

// grow notes writes that have been committed to the segment, which now has length bytes.
func (seg *logSegment) grow(length int64) {
	seg.require(seg.stage == active, "takes a write")
	seg.length, seg.flushedAt = length, stillNeeded
}

func (seg *logSegment) end() {
	seg.require(seg.stage == active, "ends")
	seg.stage = ended
}

// retire may follow only once no head needs the segment. Otherwise a start would miss saved rows.
func (seg *logSegment) retire() {
	seg.require(seg.stage == ended && seg.flushed(), "retires")
	seg.stage = retired
}

func (seg *logSegment) require(ok bool, change string) {
	if !ok {
		panic(fmt.Sprintf("store: log segment %d %s at stage %d, flushed: %t", seg.Number, change, seg.stage, seg.flushed()))
	}
}

// note counts one of the segment's writes.
func (seg *logSegment) note(e *segment.Entry) {
	seg.firstCommit, seg.lastCommit = min(seg.firstCommit, e.Commit), max(seg.lastCommit, e.Commit)
	seg.rows, seg.writes = seg.rows+int64(e.Rows), seg.writes+1
	if !slices.Contains(seg.days, e.Day) {
		seg.days = append(seg.days, e.Day)
	}
}

// Close closes the segment's file, if it was ever opened.
func (seg *logSegment) Close() error {
	if seg.stage == dormant {
		return nil
	}
	return seg.Segment.Close()
}
