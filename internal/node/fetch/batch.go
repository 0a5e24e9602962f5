package fetch

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// batchTime is how long a batch goes on making calls, and so about how long a more urgent want can wait for its source.
const batchTime = 5 * time.Second

// errStopped ends the jobs of a batch that has run long enough, or has been overtaken. It is nobody's failure.
var errStopped = errors.New("the batch was stopped")

// batch is jobs of one kind and urgency for one source. They share their calls, and are committed together.
type batch struct {
	node    quorum.NodeID
	kind    jobKind
	urgency Urgency
	jobs    []job
	bytes   int64
	// small is the share of bytes that the flight bounds, and beside the same for all batches when this one began.
	small, beside int64
	// written is how much of it has reached the disk.
	written atomic.Int64
	began   time.Duration
	// hurried says that it is of Bulk, and that urgent rows wait for it to end.
	hurried atomic.Bool
	// window is how its calls are made.
	window window
	// cancel ends its calls. What has come by then is kept.
	cancel context.CancelFunc
	// errs has the outcome of each job, and stored the size of the parts committed. Only the batch's task uses them until the end.
	errs   []error
	stored int64

	// Fetcher.mu guards the rest. got is the bytes that have come, and done the number of jobs that they complete.
	state batchState
	got   int64
	done  int
	// waited is how long the source has held it up, before the wait that began at waitingSince.
	waited, waitingSince time.Duration
	// starved is how much of waited was for the source's disk, and not for the link.
	starved time.Duration
}

type batchState uint8

const (
	working batchState = iota
	waiting            // for the source
	stopped
	committing // it has done with the source
)

// callBytes returns about how much the awaited call brings.
func (b *batch) callBytes() int64 { return min(max(b.window.bytes, b.jobs[b.done].bytes), callBytes) }

// bestSpeed returns the speed of a waiting batch's source, were the awaited call about to end.
func (b *batch) bestSpeed(now time.Duration) speed {
	return speed{bytes: b.got + min(b.bytes-b.got, b.callBytes()), waited: b.waited + now - b.waitingSince - reliefEvery}
}

func (b *batch) stop() {
	b.state = stopped
	b.cancel()
}

// pacedFor labels the context of a batch's own work.
func (f *Fetcher) pacedFor(ctx context.Context, b *batch) context.Context {
	if b.urgency != Bulk {
		return f.paced(ctx, b.urgency)
	}
	return f.cfg.Budget.ForChanging(ctx, func() pace.Class {
		if b.hurried.Load() {
			return pace.TwoCopies
		}
		return pace.Balance
	})
}

// runBatch does a batch's jobs. Its calls end with reading.
func (f *Fetcher) runBatch(ctx, reading context.Context, b *batch) {
	defer b.cancel()
	b.errs = slices.Repeat([]error{errStopped}, len(b.jobs))
	ctx = disk.Counting(f.pacedFor(ctx, b), &b.written)
	var err error
	switch b.kind {
	case copying:
		err = f.copySlices(ctx, reading, b)
	case byID:
		err = f.copyBatchOfWrites(ctx, reading, b)
	case shipped:
		err = f.copyShipments(ctx, reading, b)
	case flushing:
		err = f.flushFor(reading, b)
	}
	if ctx.Err() != nil {
		return
	}
	if err != nil && !errors.Is(err, errStopped) {
		for i := range b.errs {
			if errors.Is(b.errs[i], errStopped) {
				b.errs[i] = err
			}
		}
		f.sourceFailed(b.node, err)
	} else if i := slices.IndexFunc(b.errs, func(err error) bool { return err != nil && !errors.Is(err, errStopped) }); i >= 0 {
		f.jobFailed(b.node, b.errs[i])
	} else {
		f.sourceServed(b.node)
	}
	now := f.rt.Uptime()
	f.mu.Lock()
	f.queue.endBatch(b, now)
	f.mu.Unlock()
	f.changed.Notify()
	f.cfg.Log.Debug("repair batch", "peer", b.node, "kind", b.kind, "jobs", len(b.jobs), "bytes", b.got, "took", now-b.began, "waited", b.waited)
}

// awaiting notes that the batch has done so many jobs, and now waits for its source.
// It returns errStopped if the batch should end instead.
func (f *Fetcher) awaiting(b *batch, done int) error {
	now := f.rt.Uptime()
	f.mu.Lock()
	defer f.mu.Unlock()
	if b.state == stopped {
		return errStopped
	}
	b.state, b.done, b.waitingSince = waiting, done, now
	return nil
}

// answered ends that wait. It returns the call's error, or errStopped if that is why it failed.
func (f *Fetcher) answered(b *batch, bytes int64, err error) error {
	now := f.rt.Uptime()
	f.mu.Lock()
	defer f.mu.Unlock()
	b.got, b.waited = b.got+bytes, b.waited+now-b.waitingSince
	if b.state != stopped {
		b.state = working
	} else if err != nil {
		return errStopped
	}
	return err
}

// startCommit lets the batch's source begin the next, while this one waits for its syncs.
func (f *Fetcher) startCommit(b *batch) {
	f.mu.Lock()
	b.state = committing
	f.mu.Unlock()
	f.changed.Notify()
}

// flushFor has a source flush, and queues the copying of the new parts.
func (f *Fetcher) flushFor(ctx context.Context, b *batch) error {
	j := b.jobs[0]
	want := f.asked(j.from.want)
	want.Extent = j.flush
	// The source says nothing until it is done, and a call that is given up throws its work away.
	const leastBytesPerSecond, longestFlush = 2 << 20, 2 * time.Minute
	bytes := j.from.rowsOf(j.flush) * partRowBytes // of the whole head, whose flush a piece may have to wait for
	patient := flush.UntilSilentFor(transferSilence + min(time.Duration(bytes/leastBytesPerSecond)*time.Second, longestFlush))
	req := &flushRequest{want, j.from.terms(f.cfg.CycleBytes), b.urgency, j.piece}
	req.Terms.PartsOnly = true
	flushed, err := patient.Call(ctx, f.cfg.Endpoint, f.view.Addr(b.node), req)
	if err != nil && ctx.Err() != nil {
		return errStopped
	} else if err != nil {
		return err
	}
	copies, now := cover(j.flush, j.from.offering(*flushed)), f.rt.Uptime()
	f.mu.Lock()
	defer f.mu.Unlock()
	j.cycle.add(copies, f.cfg.CycleBytes)
	j.cycle.ends, b.errs[0] = now+cycleTime, nil
	return nil
}
