package store

import (
	"context"
	"io"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Reads that were left behind may hold maxLeftBytes, and each counts as at least minLeftBytes. Beyond that, readers wait for theirs.
const maxLeftBytes, minLeftBytes = 32 << 20, 64 << 10

// leavable is a part on S3 for a query to read. A read that hangs takes half a minute to fail, and its scan would keep its places
// and memory that long. So the read is left behind when ctx ends. It is not cancelled, since its failure is what has the part checked.
type leavable struct {
	ctx  context.Context //nolint:containedctx // ReadAt takes none
	part *Part
	file io.ReaderAt
}

// untilLeft returns the part's file with reads that end with ctx, if it is on S3.
func (p *Part) untilLeft(ctx context.Context, file io.ReaderAt) io.ReaderAt {
	if !p.store.cfg.RemoteBucket {
		return file
	}
	return leavable{ctx, p, file}
}

func (l leavable) ReadAt(p []byte, offset int64) (int, error) {
	if err := l.ctx.Err(); err != nil {
		return 0, err
	}
	var (
		s, cost = l.part.store, int64(max(len(p), minLeftBytes))
		buf     = make([]byte, len(p))
		n       int
		err     error
		done    = sched.NewSignal()
		// settled is set by the first of the read's end and its reader's leaving.
		settled atomic.Bool
	)
	l.part.file.pin()
	s.rt.Go(func() {
		if n, err = l.file.ReadAt(buf, offset); settled.Swap(true) {
			if s.readers.leftBytes.Add(-cost); NeedsCheck(err) {
				s.Fail(l.ctx, l.part, err)
			}
		}
		s.unpinAll([]*Part{l.part})
		done.Notify()
	})
	if !s.rt.Wait(l.ctx, done, sched.Forever) {
		if s.readers.leftBytes.Add(cost) <= maxLeftBytes && !settled.Swap(true) {
			return 0, l.ctx.Err()
		}
		s.readers.leftBytes.Add(-cost)
		s.rt.Wait(context.Background(), done, sched.Forever)
	}
	return copy(p, buf[:n]), err
}
