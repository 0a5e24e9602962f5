package fetch

import (
	"context"
	"errors"

	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// A block has whole series, so it can have any size. A long one travels in ranges of bytes, and neither end holds all of it.
// Its checksum is of the whole, so only the asker can verify it, at the end.

var errNotOneBlock = errors.New("the call is not for one block")

// copyLong adds a job of one long block. It fails only if a call does.
func (f *Fetcher) copyLong(ctx, reading context.Context, b *batch, intake *store.Intake, at int) error {
	if at > 0 && f.rt.Uptime() > b.began+batchTime {
		return errStopped
	}
	j := b.jobs[at]
	whole := j.read(j.slice.Blocks)
	var requests []*blocksRequest
	for from, size := int64(0), b.window.bytes; from < j.bytes; from, size = from+size, min(2*size, callBytes) {
		some := whole
		some.Range = &byteRange{From: from, Size: min(size, j.bytes-from)}
		requests = append(requests, &blocksRequest{Reads: []read{some}})
	}
	return f.copyLarge(ctx, reading, b, intake, at, requests)
}

func (f *Fetcher) readRange(ctx context.Context, r read, buf []byte) (result, error) {
	if len(r.Blocks) != 1 {
		return result{}, errNotOneBlock
	}
	return result{Size: int64(len(buf))}, f.store.ReadRange(ctx, r.Day, r.Part, r.Blocks[0], r.Range.From, buf)
}
