package fetch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// copyBatchOfWrites does a batch of jobs by id, with one call and one commit.
func (f *Fetcher) copyBatchOfWrites(ctx, reading context.Context, b *batch) error {
	req := &writesRequest{MaxBytes: min(b.jobs[0].from.sliceBytes, f.store.LogReadBytes())}
	for _, j := range b.jobs {
		req.Wants = append(req.Wants, cellWant{Day: j.from.want.Day, Extent: j.writes})
	}
	if err := f.awaiting(b, 0); err != nil {
		return err
	}
	writes, size, err := f.readWrites(reading, b.node, req)
	if err = f.answered(b, max(countRows(writes)*logRowBytes, size), err); err == nil {
		err = f.commitPaced(ctx, writes, size)
	}
	if err == nil {
		clear(b.errs) // what did not fit, or has left the log, is still wanted afterwards
	}
	return err
}

// awaitMemory returns once the node has memory for more rows. Logged writes are decoded at both ends, and those
// that a node has refused for lack of memory would otherwise reach it this way.
func (f *Fetcher) awaitMemory(ctx context.Context) error {
	const pause = 50 * time.Millisecond
	for f.cfg.Overloaded != nil && f.cfg.Overloaded() != nil {
		if !sched.Sleep(ctx, f.rt, pause) {
			return ctx.Err()
		}
	}
	return nil
}

// commitPaced logs writes of some size in all, a piece at a time. As one commit they would hang a slow disk for seconds.
func (f *Fetcher) commitPaced(ctx context.Context, writes []rows.Write, size int64) error {
	each := size/int64(len(writes)) + 1
	for len(writes) > 0 {
		n := min(max(pace.WriteBytes(ctx)/each, 1), int64(len(writes)))
		done, err := pace.Write(ctx, n*each)
		if err != nil {
			return err
		}
		err = f.store.CommitSparingly(ctx, writes[:n])
		if done(); err != nil {
			return err
		}
		writes = writes[n:]
	}
	return nil
}

func countRows(writes []rows.Write) (n int64) {
	for _, w := range writes {
		n += int64(w.Batch.Len())
	}
	return n
}

// readWrites returns some of the requested writes from a node's log, and at least one, with about their size in a log.
func (f *Fetcher) readWrites(ctx context.Context, from quorum.NodeID, req *writesRequest) ([]rows.Write, int64, error) {
	reply, err := call(ctx, f, fetchWrites, from, req)
	if err == nil {
		err = f.awaitMemory(ctx)
	}
	if err != nil {
		return nil, 0, err
	}
	f.bytesIn.Add(int64(len(reply.Bytes)))
	if len(reply.Writes) == 0 {
		return nil, 0, errors.New("the writes have left the peer's log")
	}
	if size, _ := s2.DecodedLen(reply.Bytes); size > rpc.MaxMessageBytes { // Decode reports a bad header
		return nil, 0, fmt.Errorf("%d bytes of writes is over the limit of %d", size, rpc.MaxMessageBytes)
	}
	rest, err := s2.Decode(nil, reply.Bytes)
	if err != nil {
		return nil, 0, err
	}
	size := int64(len(rest))
	labels := rows.NewDecoder(f.cfg.Table)
	writes := make([]rows.Write, len(reply.Writes))
	for i, w := range reply.Writes {
		if w.Size < 0 || w.Size > len(rest) {
			return nil, 0, fmt.Errorf("write %v overruns the reply", w.ID)
		}
		sched.Yield(f.rt)
		batch, err := labels.Decode(rest[:w.Size])
		if err != nil {
			return nil, 0, err
		}
		writes[i], rest = rows.Write{ID: w.ID, Keys: w.Keys, Day: w.Day, Batch: batch}, rest[w.Size:]
	}
	return writes, size, nil
}

// CopyLogged fetches wants by write id, from the log of the first holder of each, and returns once all are held.
func (f *Fetcher) CopyLogged(ctx context.Context, wants []Want) error {
	byHolder := map[quorum.NodeID][]Want{}
	for _, w := range wants {
		byHolder[w.Holders[0]] = append(byHolder[w.Holders[0]], w)
	}
	holders := slices.Sorted(maps.Keys(byHolder))
	return sched.Each(f.rt, len(holders), maxBatches, func(i int) error {
		for {
			req := &writesRequest{MaxBytes: f.store.LogReadBytes()}
			for _, w := range byHolder[holders[i]] {
				if lacking := w.Extent.Subtract(f.store.Held(w.Within, w.Day, w.Day).On(w.Day)); !lacking.IsEmpty() {
					req.Wants = append(req.Wants, cellWant{Day: w.Day, Extent: lacking})
				}
			}
			if len(req.Wants) == 0 {
				return nil
			}
			writes, _, err := f.readWrites(ctx, holders[i], req)
			if err == nil {
				err = f.store.CommitSparingly(ctx, writes)
			}
			if err != nil {
				return err
			}
		}
	})
}
