// Package store is one node's index and rows. It knows nothing of shards: its
// state is kept for each UTC day over the whole key space.
//
// A write is committed to the log (package commit, append.go) and waits in a head until a flush
// writes it into parts (flush.go). Writes that were missed may come as a peer's log records (ship.go, adopt.go). Every other change is an edit of the index
// (edit.go). Both become durable first, then go into the seal, and only then show
// in memory. So at all times, for each day:
//
//	held = extents of listed parts ∪ heads ∪ writes awaiting replay (replay.go), which may be put off (parked.go)
//	held ⊆ known ⊆ what a start would find on the disk
//
// A crash can leave a file in the bucket that the index does not list, never
// the reverse. Such a file is adopted, or deleted if listed parts cover it
// and it cannot be what replaced them.
package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/sealfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store/commit"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

var (
	// ErrBusy means that unflushed rows have reached Config.MaxHeadBytes.
	ErrBusy = errors.New("too many rows are waiting to be flushed")
	// ErrClosed means that the store has been closed, or has not begun.
	ErrClosed = commit.ErrClosed
	// ErrConflict means that an input of Rewrite was damaged or dropped meanwhile.
	ErrConflict = errors.New("an input part is no longer live")
	// ErrGone means that an offered part has since been deleted.
	ErrGone = errors.New("part is no longer here")
)

// Store is safe for concurrent use.
type Store struct {
	cfg Config
	rt  sched.Runtime
	// logDir is Config.Dir for reading the log and the index.
	logDir   disk.Dir
	changing changes
	cache    *part.Cache
	metrics  *metrics
	// pipeline queues writes for the log. Its lock may be taken under mu.
	pipeline *commit.Pipeline
	boot     Boot
	found    *found // what Open leaves for Begin
	// reserve is that of Config.Dir. partsReserve is the same, unless the bucket has a disk of its own.
	reserve, partsReserve *reserve

	// These locks are held while blocking, and are taken in this order.
	scrubbing *sched.Semaphore // one scrub at a time
	piecing   *sched.Semaphore // piecesAtOnce
	flushing  *sched.Semaphore // one flush at a time
	logging   *sched.Semaphore // guards writer, and changes to the list of segments
	shrinking *sched.Semaphore // held from planning to applying any edit that takes something away
	editing   *sched.Semaphore // guards index and unsaved
	sealing   *sched.Semaphore // guards sealFile; held until what it was given shows in memory

	writer      *segment.Writer // nil until a write needs a segment
	writerShare float64         // of the limit on rows, at which this segment ends
	zeros       zerosStep
	index       *index.File
	unsaved     []*index.Edit // applied, though their commit failed
	sealFile    *sealfile.Writer
	// sealIsStale says that the seal has released writes, which may go from the uptime trimSealAfter. mu guards both.
	sealIsStale   bool
	trimSealAfter time.Duration

	tasks *sched.Group
	stop  context.CancelFunc
	// Each of these wakes one background task.
	wakeIndexer, wakeFlusher, wakeJanitor, wakeRechecker, wakeRereader, wakeCheckpointer, wakeReplayer sched.Signal
	// grew is notified when held grows, and drained when heads shrink or replay ends.
	grew, drained sched.Broadcast
	// rereadDone is notified after each of the rereader's attempts.
	rereadDone sched.Broadcast
	// keptChanged is notified when a segment is kept, and when a kept one is due.
	keptChanged sched.Broadcast

	// shownDays, isBegun, isAtWork and isReplayed follow days, state and the replays that are pending, for readers that take no lock (view.go).
	shownDays                     atomic.Pointer[[]*day]
	isBegun, isAtWork, isReplayed atomic.Bool
	readers                       readers
	// parkedKeys is where writes are parked. It changes under mu.
	parkedKeys atomic.Pointer[extent.Ranges]

	mu    sync.Mutex // guards all that follows
	state state
	days  []*day // sorted
	// The fields of the index other than days.
	disk           uint64
	meta           []byte
	shelves        []byte
	tenantPolicies []byte
	lodged         []byte
	horizon        extent.Day
	scrubbed       int64
	scrubStep      uint64
	distrusted     *extent.Day // nil only while Open reads
	listed         index.Log
	marks          kept.Numbers
	storedStake    *kept.Stake
	editCount      uint64
	// losses and mishaps are what Losses and Mishaps return.
	losses, mishaps uint64

	edits    []*pendingEdit // waiting for editing
	segments []*logSegment  // oldest first
	// stake is that of the kept segments, and nil while there are none. startStake is what Config.StakeOf gave.
	stake      *kept.Stake
	startStake kept.Stake
	// lastCommit numbers the last write committed, and lastNumber the last one tried.
	lastCommit, lastNumber uint64
	// lastShipped is lastCommit for adopted records. They count as edits of the index, since their numbers would hide the loss of earlier writes.
	lastShipped uint64
	// The estimated memory of heads, and of the share of heads not yet indexed.
	headBytes, unindexedBytes int64
	// replaying says that the segments which the start found are being replayed. pendingSegments counts
	// the adopted ones that have yet to be, and woken has such cells. toReplay has the jobs of both that could begin.
	replaying       bool
	pendingSegments int
	woken           []*parkedCell
	toReplay        []replayJob
	// readParked is the keys on which reads have ended the parking.
	readParked extent.Ranges
	// adoptingBytes is what the adoptions that are under way have yet to commit.
	adoptingBytes int64
	// adoptsAgainAt is the uptime at which an adoptionPause ends.
	adoptsAgainAt time.Duration
	// lastSegment is the highest number that a start has found or an adoption has taken. It changes only under logging.
	lastSegment uint64
	// unreconciled is found, kept until the index has been reconciled with a bucket that was away at the start.
	unreconciled *found

	files   map[fileKey]*file // every file of the bucket in use, by its own id
	aliases map[fileKey]*file // by the ids that claims gave them later
	garbage []*file           // those to delete
	kept    []keptFile        // and those to delete later, the soonest first

	// passedAt is the latest uptime at which a fetched part or a write came, of those that the store has since got rid of (remains.go).
	passedAt time.Duration

	suspects suspects

	// deletesPending says that listed parts may yet vanish, by DELETEs that this disk knows nothing of (relist.go).
	deletesPending bool
	// strayUnread says that a passing error kept a file in the bucket from being adopted.
	strayUnread bool
	relisting   relisting
	// unreadObjects has the files of unknown contents that the last listing showed, by name (unread.go).
	unreadObjects map[string]unreadObject

	// indexBytes is the size of the index.
	indexBytes int64
	troubles   [troubleSources]trouble
	// flushFailed says that the flusher is retrying.
	flushFailed bool
	// flushesWaiting has the class of each call that waits for a flush, and replayWaiting of each that needs replay.
	flushesWaiting, replayWaiting []pace.Class
	// restDue is the uptime until which more pieces of heads are expected.
	restDue time.Duration
	// readsWaiting counts the snapshots that wait for replay.
	readsWaiting atomic.Int64
	// nearlyFull says that writes will soon be refused unless a flush ends.
	nearlyFull atomic.Bool
	// roomWanted says that one has been, since a flush last began to be announced.
	roomWanted atomic.Bool
}

type state uint8

const (
	opened state = iota
	running
	closing // background work is ending; the index still takes edits
	closed
)

// isRunning reports whether Begin has returned and Close has not been called.
// Every exported method that can change the disk asks first: until Begin, the
// disk is evidence that control has not yet recorded (rule 9).
func (s *Store) isRunning() bool { return s.isAtWork.Load() }

// locked runs f, which must not block, under s.mu.
func (s *Store) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

// hold takes a lock that is only ever held briefly, and returns its release.
// Not heeding a context keeps a commit's outcome definite.
func hold(lock *sched.Semaphore) (release func()) {
	_ = lock.Acquire(context.Background())
	return lock.Release
}

// daysIn returns the days from from to to, as a slice of s.days.
func (s *Store) daysIn(from, to extent.Day) []*day { return daysIn(s.days, from, to) }

func daysIn(days []*day, from, to extent.Day) []*day {
	first, _ := findDay(days, from)
	end, found := findDay(days, to)
	if found {
		end++
	}
	return days[first:max(first, end)]
}

func findDay(days []*day, n extent.Day) (int, bool) {
	return slices.BinarySearchFunc(days, n, func(d *day, n extent.Day) int { return int(d.number) - int(n) })
}

// dayIfAny returns a day's state, or an empty one that is not part of the store.
func (s *Store) dayIfAny(n extent.Day) *day {
	if i, ok := findDay(s.days, n); ok {
		return s.days[i]
	}
	return &day{number: n}
}

// day returns a day's state, adding it if need be.
func (s *Store) day(n extent.Day) *day {
	i, ok := findDay(s.days, n)
	if !ok {
		d := &day{number: n}
		d.show()
		s.setDays(slices.Insert(slices.Clip(s.days), i, d))
	}
	return s.days[i]
}

// CountIn has a pool count the store's heads and its lists of logged writes, and resize its cache.
func (s *Store) CountIn(pool *memory.Pool) {
	pool.Cache("blocks", 2*s.cfg.CacheBytes, s.cache.Bytes, s.cache.Resize)
	pool.Count("heads", s.cfg.MaxHeadBytes, func() (bytes int64) {
		s.locked(func() { bytes = s.headBytes })
		return bytes
	})
	pool.Count("log", 3*s.maxSegmentWrites()*segment.BytesPerWrite, func() (bytes int64) {
		s.locked(func() {
			for _, seg := range s.segments {
				bytes += seg.writes * segment.BytesPerWrite
			}
		})
		return bytes
	})
}

// ProbeLocks returns unless the store is deadlocked. It waits for no disk and no bucket.
func (s *Store) ProbeLocks() { sched.ProbeLocks(&s.mu) }
