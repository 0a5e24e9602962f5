package fetch

import (
	"context"
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

const (
	// servedAtOnce bounds the reads that a node does for all askers together. Others wait.
	servedAtOnce = 16
	// supplyGap is the longest pause between the reads of a partner that is still fetching.
	supplyGap = 100 * time.Millisecond
	// maxRowsByID is the most rows that one call sends from the log, after its first write.
	maxRowsByID = 1 << 19
)

func (f *Fetcher) serveOffer(ctx context.Context, req *offerRequest) (*offerReply, error) {
	if err := f.serving.Acquire(ctx); err != nil {
		return nil, err
	}
	defer f.serving.Release()
	reply := &offerReply{Offers: make([]store.Offer, len(req.Wants))}
	var failure error
	served := false
	for i, w := range req.Wants {
		// One cell that cannot be read must not hold up the others.
		if o, err := f.store.Offer(ctx, w.Day, w.Extent, req.MaxBytes); err != nil {
			failure = err
		} else {
			reply.Offers[i], served = o, true
		}
	}
	if !served && failure != nil {
		return nil, failure
	}
	return reply, nil
}

func (f *Fetcher) serveBlocks(ctx context.Context, req *blocksRequest) (*blocksReply, error) {
	size := part.Bytes(req.Blocks)
	if size < 0 || size > rpc.MaxMessageBytes {
		return nil, fmt.Errorf("%d bytes of blocks is over the limit of %d", size, rpc.MaxMessageBytes)
	}
	if err := f.serving.Acquire(ctx); err != nil {
		return nil, err
	}
	defer f.serving.Release()
	f.supplyingTill.Store(int64(f.rt.Uptime() + supplyGap))
	buf := rpc.NewBuffer(int(size))
	if err := f.store.ReadBlocks(ctx, req.Day, req.Part, req.Blocks, buf); err != nil {
		return nil, err
	}
	f.bytesOut.Add(int64(len(buf)))
	return &blocksReply{rpc.Payload{Bytes: buf, Recycle: true}}, nil
}

func (f *Fetcher) serveWrites(ctx context.Context, req *writesRequest) (*writesReply, error) {
	if err := f.serving.Acquire(ctx); err != nil {
		return nil, err
	}
	defer f.serving.Release()
	writes, err := f.store.ReadWrites(ctx, req.Day, req.Extent, min(req.MaxRows, maxRowsByID))
	if err != nil {
		return nil, err
	}
	if len(writes) == 0 {
		return &writesReply{}, nil
	}
	reply, labels := &writesReply{}, rows.NewEncoder()
	for _, w := range writes {
		start := len(reply.Bytes)
		var defined rows.Defined
		reply.Bytes, defined = labels.Append(reply.Bytes, w.Batch)
		labels.Confirm(defined)
		reply.Writes = append(reply.Writes, loggedWrite{ID: w.ID, Keys: w.Keys, Size: len(reply.Bytes) - start})
	}
	reply.Bytes = s2.Encode(nil, reply.Bytes) // few rows of each series are mostly labels
	f.bytesOut.Add(int64(len(reply.Bytes)))
	return reply, nil
}

func (f *Fetcher) serveFlush(ctx context.Context, req *flushRequest) (*store.Offer, error) {
	if err := f.store.FlushWrites(ctx, req.Day, req.Extent); err != nil {
		return nil, err
	}
	flushed, err := f.store.Offer(ctx, req.Day, req.Extent, req.MaxBytes)
	return &flushed, err
}
