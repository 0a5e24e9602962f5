package fetch

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// transferTimeout is how long one call to a source may take.
	transferTimeout = 10 * time.Second
	// callsAhead is how many calls a copy has under way, so that it never waits a round trip for the next.
	callsAhead = 2
)

// call makes one call to a source.
func call[Req, Reply any](ctx context.Context, f *Fetcher, m rpc.Method[Req, Reply], to quorum.NodeID, req *Req) (*Reply, error) {
	ctx, cancel := f.rt.WithTimeout(ctx, transferTimeout)
	defer cancel()
	return m.Call(ctx, f.cfg.Endpoint, f.view.Addr(to), req)
}

func (f *Fetcher) askOffers(ctx context.Context, from quorum.NodeID, req *offerRequest) (*offerReply, error) {
	reply, err := call(ctx, f, offer, from, req)
	if err == nil && len(reply.Offers) != len(req.Wants) {
		return nil, fmt.Errorf("%d offers for %d wants", len(reply.Offers), len(req.Wants))
	}
	return reply, err
}

// run does one job. Whatever it fetches is committed on its own.
func (f *Fetcher) run(ctx context.Context, j job) error {
	switch {
	case j.slice != nil:
		slice := store.Slice{Source: *j.slice, Raw: f.readBlocks(ctx, j), Within: j.from.want.Within, Chain: j.from.Chain, Times: j.from.Times}
		if j.from.want.Unvouched {
			slice.Times = extent.AllDay(j.slice.Info.Extent).Times
		}
		return f.store.Install(ctx, slice)
	case !j.flush.IsEmpty():
		return f.flushAndCopy(ctx, j)
	default:
		return f.copyWrites(ctx, j)
	}
}

// readBlocks yields the bytes of a job's slice. The next runs of blocks are on their way while one is written.
func (f *Fetcher) readBlocks(ctx context.Context, j job) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		runs := slices.Collect(part.Runs(j.slice.Blocks))
		read := func(ctx context.Context, i int) (*blocksReply, error) {
			return call(ctx, f, fetchBlocks, j.from.node, &blocksRequest{j.day, j.slice.Info.ID, runs[i]})
		}
		for reply, err := range sched.Ahead(ctx, f.rt, len(runs), callsAhead, read) {
			if err != nil {
				yield(nil, err)
				return
			}
			f.bytesIn.Add(int64(len(reply.Bytes)))
			more := yield(reply.Bytes, nil)
			if rpc.FreeBuffer(reply.Bytes); !more {
				return
			}
		}
	}
}

// flushAndCopy copies the new parts at once, beside the cycle's other jobs. Like
// those, it starts no more after a failure, or after cycleTime.
func (f *Fetcher) flushAndCopy(ctx context.Context, j job) error {
	flushed, err := call(ctx, f, flush, j.from.node, &flushRequest{cellWant{j.day, j.flush}, f.cfg.CycleBytes})
	if err != nil {
		return err
	}
	from := *j.from
	from.Offer = *flushed
	copies, end := cover(j.flush, &from), f.rt.Uptime()+cycleTime
	var failed atomic.Bool
	return sched.Each(f.rt, len(copies), jobsPerSource, func(i int) error {
		if failed.Load() || f.rt.Uptime() > end {
			return nil
		}
		copies[i].day = j.day
		err := f.run(ctx, copies[i])
		failed.CompareAndSwap(false, err != nil)
		return err
	})
}

func (f *Fetcher) copyWrites(ctx context.Context, j job) error {
	reply, err := call(ctx, f, fetchWrites, j.from.node, &writesRequest{cellWant{j.day, j.writes}, max(j.from.sliceBytes/logRowBytes, 1)})
	if err != nil {
		return err
	}
	f.bytesIn.Add(int64(len(reply.Bytes)))
	if len(reply.Writes) == 0 {
		return errors.New("the writes have left the peer's log")
	}
	if size, _ := s2.DecodedLen(reply.Bytes); size > rpc.MaxMessageBytes { // Decode reports a bad header
		return fmt.Errorf("%d bytes of writes is over the limit of %d", size, rpc.MaxMessageBytes)
	}
	rest, err := s2.Decode(nil, reply.Bytes)
	if err != nil {
		return err
	}
	labels := rows.NewDecoder(f.cfg.Table)
	writes := make([]rows.Write, len(reply.Writes))
	for i, w := range reply.Writes {
		if w.Size < 0 || w.Size > len(rest) {
			return fmt.Errorf("write %v overruns the reply", w.ID)
		}
		batch, err := labels.Decode(rest[:w.Size])
		if err != nil {
			return err
		}
		writes[i], rest = rows.Write{ID: w.ID, Keys: w.Keys, Day: j.day, Batch: batch}, rest[w.Size:]
	}
	return f.store.Commit(ctx, writes)
}

// CopyLogged fetches wants by write id, from the log of the first holder of each, and returns once all are held.
func (f *Fetcher) CopyLogged(ctx context.Context, wants []Want) error {
	return sched.Each(f.rt, len(wants), maxJobsAtOnce, func(i int) error {
		w := wants[i]
		for j := (job{from: &source{node: w.Holders[0], sliceBytes: maxSliceBytes}, day: w.Day}); ; {
			j.writes = w.Extent.Subtract(f.store.Held(w.Within, w.Day, w.Day).On(w.Day))
			if j.writes.IsEmpty() {
				return nil
			}
			if err := f.copyWrites(ctx, j); err != nil {
				return err
			}
		}
	})
}
