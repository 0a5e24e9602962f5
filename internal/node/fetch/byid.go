package fetch

import (
	"context"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// copyBatchOfWrites does a batch of jobs by id, with one call and one commit.
func (f *Fetcher) copyBatchOfWrites(ctx, reading context.Context, b *batch) error {
	req := &writesRequest{MaxRows: max(b.jobs[0].from.sliceBytes/logRowBytes, 1)}
	for _, j := range b.jobs {
		req.Wants = append(req.Wants, cellWant{Day: j.from.want.Day, Extent: j.writes})
	}
	if err := f.awaiting(b, 0); err != nil {
		return err
	}
	writes, err := f.readWrites(reading, b.node, req)
	if err = f.answered(b, countRows(writes)*logRowBytes, err); err == nil {
		err = f.store.Commit(ctx, writes)
	}
	if err == nil {
		clear(b.errs) // what did not fit, or has left the log, is still wanted afterwards
	}
	return err
}

func countRows(writes []rows.Write) (n int64) {
	for _, w := range writes {
		n += int64(w.Batch.Len())
	}
	return n
}

// readWrites returns some of the requested writes from a node's log, and at least one.
func (f *Fetcher) readWrites(ctx context.Context, from quorum.NodeID, req *writesRequest) ([]rows.Write, error) {
	reply, err := call(ctx, f, fetchWrites, from, req)
	if err != nil {
		return nil, err
	}
	f.bytesIn.Add(int64(len(reply.Bytes)))
	if len(reply.Writes) == 0 {
		return nil, errors.New("the writes have left the peer's log")
	}
	if size, _ := s2.DecodedLen(reply.Bytes); size > rpc.MaxMessageBytes { // Decode reports a bad header
		return nil, fmt.Errorf("%d bytes of writes is over the limit of %d", size, rpc.MaxMessageBytes)
	}
	rest, err := s2.Decode(nil, reply.Bytes)
	if err != nil {
		return nil, err
	}
	labels := rows.NewDecoder(f.cfg.Table)
	writes := make([]rows.Write, len(reply.Writes))
	for i, w := range reply.Writes {
		if w.Size < 0 || w.Size > len(rest) {
			return nil, fmt.Errorf("write %v overruns the reply", w.ID)
		}
		batch, err := labels.Decode(rest[:w.Size])
		if err != nil {
			return nil, err
		}
		writes[i], rest = rows.Write{ID: w.ID, Keys: w.Keys, Day: w.Day, Batch: batch}, rest[w.Size:]
	}
	return writes, nil
}

// CopyLogged fetches wants by write id, from the log of the first holder of each, and returns once all are held.
func (f *Fetcher) CopyLogged(ctx context.Context, wants []Want) error {
	return sched.Each(f.rt, len(wants), maxBatches, func(i int) error {
		for w := wants[i]; ; {
			lacking := w.Extent.Subtract(f.store.Held(w.Within, w.Day, w.Day).On(w.Day))
			if lacking.IsEmpty() {
				return nil
			}
			writes, err := f.readWrites(ctx, w.Holders[0], &writesRequest{[]cellWant{{Day: w.Day, Extent: lacking}}, maxRowsByID})
			if err == nil {
				err = f.store.Commit(ctx, writes)
			}
			if err != nil {
				return err
			}
		}
	})
}
