package store_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// openCounter counts the objects that are open.
type openCounter struct {
	bucket.Bucket
	open *atomic.Int64
}

func (c openCounter) Open(ctx context.Context, name string) (bucket.Object, error) {
	object, err := c.Bucket.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	c.open.Add(1)
	return openObject{object, c.open}, nil
}

type openObject struct {
	bucket.Object
	open *atomic.Int64
}

func (o openObject) Close() error {
	o.open.Add(-1)
	return o.Object.Close()
}

func TestPinnedPartsKeepToTheBoundOnOpenFiles(t *testing.T) {
	const bound, workers = 4, 3
	var open atomic.Int64
	n := (&world{t: t, seed: 1}).newNode(store.Config{OpenParts: bound})
	n.wrap = func(b bucket.Bucket) bucket.Bucket { return openCounter{b, &open} }
	require.NoError(t, n.openOn(sched.Real))
	require.NoError(t, n.tryBegin(false))
	for range 10 * bound {
		n.write(5)
		n.flush()
	}
	snapshot := n.Snapshot(extent.All, today, today)
	var readers []*part.Reader
	for _, p := range snapshot.Days[0].Parts {
		r, err := p.Reader(ctx)
		require.NoError(t, err)
		readers = append(readers, r)
	}
	require.Len(t, readers, 10*bound)
	var scans errgroup.Group
	scans.SetLimit(workers)
	for range 30 {
		scans.Go(func() error {
			for _, r := range readers {
				for _, err := range r.Scan(r.Footer().Blocks) {
					if err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	require.NoError(t, scans.Wait())
	require.LessOrEqual(t, open.Load(), int64(bound+workers))
	snapshot.Close()
	_, err := n.Close(ctx)
	require.NoError(t, err)
	require.Zero(t, open.Load())
}
