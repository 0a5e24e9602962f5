package disk

import (
	"context"
	"sync/atomic"
)

type counterKey struct{}

// Counting returns a context whose Bulk files add to bytes as they reach the disk.
func Counting(ctx context.Context, bytes *atomic.Int64) context.Context {
	return context.WithValue(ctx, counterKey{}, bytes)
}

func countWritten(ctx context.Context, bytes int64) {
	if counter, ok := ctx.Value(counterKey{}).(*atomic.Int64); ok {
		counter.Add(bytes)
	}
}
