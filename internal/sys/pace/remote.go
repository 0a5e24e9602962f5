package pace

import (
	"context"
	"io"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// The window is the bytes of background requests that may be at S3, of which each counts for at least
	// requestBytes. The narrowest still moves 130 MB/s over a round trip of 30 ms.
	minWindowBytes, maxWindowBytes = 4 << 20, 64 << 20
	requestBytes                   = 256 << 10
	// The window is steered after every readsPerVerdict reads of queries, since single ones vary too much.
	readsPerVerdict = 8
	// Those reads are late if they take feltFactor times as long as without background work, and lateMargin more.
	feltFactor = 1.25
	// If they stay late for so many verdicts at the narrowest window, S3 itself has become slower.
	maxFutileVerdicts = 2
)

// remote is the gate for a bucket across a network. S3 is no single queue, and needs many requests under
// way, so work is held to a window and not to a rate. The window narrows while it slows the reads of queries.
type remote struct {
	gate
	window int64
	// calm is the usual time of a query's read with no background work under way, or zero if none has been seen.
	calm time.Duration
	// reads and took are those that ran beside such work since the last verdict.
	reads int
	took  time.Duration
	// futile counts the late verdicts in a row at the narrowest window.
	futile int
}

func newRemote(rt sched.Runtime) *remote { return &remote{gate: gate{rt: rt}, window: maxWindowBytes} }

func (r *remote) enter(ctx context.Context, class Class, bytes int64, d demand) (done func(), err error) {
	// A larger request is still one stream, and takes no more of the link.
	s := &step{class: class, cost: min(max(bytes, requestBytes), minWindowBytes), room: maxWindowBytes, alone: true}
	if d.queries && class != Blocking {
		r.mu.Lock()
		s.room = r.window
		r.mu.Unlock()
	}
	if err := r.pass(ctx, s); err != nil {
		return nil, err
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.release(s)
	}, nil
}

// queried takes in the time of one of a query's reads.
func (r *remote) queried(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.underWay == 0 && r.calm == 0:
		r.calm = took
	case r.underWay == 0:
		r.calm += (took - r.calm) / (2 * readsPerVerdict)
	case r.calm > 0:
		if r.reads, r.took = r.reads+1, r.took+took; r.reads == readsPerVerdict {
			r.steer(r.took / readsPerVerdict)
			r.reads, r.took = 0, 0
		}
	}
}

func (r *remote) steer(mean time.Duration) {
	switch {
	case mean <= time.Duration(feltFactor*float64(r.calm))+lateMargin:
		r.window, r.futile = min(r.window+r.window/8, maxWindowBytes), 0
	case r.window > minWindowBytes:
		r.window = max(r.window/2, minWindowBytes)
	case r.futile < maxFutileVerdicts:
		r.futile++
	default:
		r.window, r.calm, r.futile = maxWindowBytes, mean, 0
	}
}

// Request waits until the work of ctx may send S3 a request that moves so many bytes. The caller calls done at its end.
func Request(ctx context.Context, bytes int64) (done func(), err error) {
	l := labelOf(ctx)
	if l == nil {
		return func() {}, nil
	}
	return l.use(ctx, l.remote, bytes, l.demand())
}

// remoteReader has each read of the work of ctx wait for the window.
func remoteReader(ctx context.Context, object io.ReaderAt) io.ReaderAt {
	return readFunc(func(p []byte, offset int64) (int, error) {
		done, err := Request(ctx, int64(len(p)))
		if err != nil {
			return 0, err
		}
		defer done()
		return object.ReadAt(p, offset)
	})
}
