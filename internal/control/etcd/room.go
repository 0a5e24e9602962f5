package etcd

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// etcd ends the process when a write fails, and a new member needs room beside the last one's files. Yet it takes
// control to purge the rows that have filled a disk. So a process keeps a reserve, and starts no member without room.

const (
	// slackBytes is what a running member is to find free, and spareBytes how much of the reserve it may be given for that.
	slackBytes = 1 << 20
	spareBytes = 12 << 20
	// roomPoll is how often the free space is looked at.
	roomPoll = 50 * time.Millisecond
)

// room looks after the reserve in a control process's directory.
type room struct {
	// mu keeps the reserve from growing while a member is about to start.
	mu   sync.Mutex
	path string
}

// startBytes is what a new member needs: two segments of the log, and a database that it may be sent a second time.
func (r *room) startBytes() int64 {
	const blockBytes = 512
	var database int64
	for _, name := range []string{currentDir, keptDir} {
		var stat unix.Stat_t
		if unix.Stat(datadir.ToBackendFileName(filepath.Join(r.path, name)), &stat) == nil {
			database = max(database, stat.Blocks*blockBytes) // the file is sparse
		}
	}
	return 2*wal.SegmentSizeBytes + 2*database + 2*slackBytes
}

// clear frees the reserve if a new member needs that. It fails, and keeps the reserve, if that would not be enough.
func (r *room) clear() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	dir, err := disk.OpenDir(r.path)
	if err != nil {
		return nil // starting will tell what is wrong
	}
	need := r.startBytes()
	if free, _, err := dir.Space(); err != nil || free >= need {
		return nil
	}
	_ = os.RemoveAll(filepath.Join(r.path, currentDir)) // as the start would; keepBest has moved it if it counts
	// Only taking the room shows that it is there: root has more than is called free.
	if err := disk.SetReserve(dir, need); disk.Full(err) {
		return err
	}
	_ = errors.Join(dir.Remove(disk.ReserveName), dir.Sync()) // freed blocks can be used once the journal has that
	return nil
}

// tend keeps a little of the disk free, and the reserve as large as it can be, whenever running reports true.
func (r *room) tend(ctx context.Context, running func() bool) {
	for sched.Sleep(ctx, sched.Real, roomPoll) {
		if r.adjust(running) != nil {
			sched.Sleep(ctx, sched.Real, remindEvery) // some file systems keep no reserve
		}
	}
}

func (r *room) adjust(running func() bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !running() {
		return nil
	}
	dir, err := disk.OpenDir(r.path)
	if err != nil {
		return err
	}
	free, _, err := dir.Space()
	if err != nil {
		return err
	}
	had, least := disk.ReserveRoom(dir, disk.ReserveSize(dir)), r.startBytes()
	// Whoever filled the disk may take all that is given up, so enough for a start is never given.
	switch grown := min(least+spareBytes, had+free-2*slackBytes); {
	case free < slackBytes && had-slackBytes >= least:
		return disk.SetReserve(dir, had-slackBytes)
	case grown >= had+slackBytes:
		return disk.SetReserve(dir, grown)
	}
	return nil
}
