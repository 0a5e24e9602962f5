package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// beforeCommit is a bucket that calls do, with an upload's context, as that is committed.
type beforeCommit struct {
	bucket.Bucket
	do func(context.Context)
}

func (b beforeCommit) Create(ctx context.Context, name string) (bucket.Upload, error) {
	upload, err := b.Bucket.Create(ctx, name)
	return committing{upload, func() { b.do(ctx) }}, err
}

type committing struct {
	bucket.Upload
	before func()
}

func (u committing) Commit() error {
	u.before()
	return u.Upload.Commit()
}

func TestAWaitForTheWriteBudgetIsNoHang(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.newNode(store.Config{})
		var stalled []time.Duration
		n.wrap = func(b bucket.Bucket) bucket.Bucket {
			return beforeCommit{b, func(ctx context.Context) {
				w.sleep(time.Minute) // until the turn comes
				done, err := pace.Write(ctx, 1)
				require.NoError(t, err)
				defer done()
				stalled = append(stalled, n.Stalled().Round(time.Second))
				w.sleep(time.Minute) // in the sync
				stalled = append(stalled, n.Stalled().Round(time.Second))
			}}
		}
		n.start()
		n.write(1)
		n.flush()
		require.Equal(t, []time.Duration{0, time.Minute}, stalled)
	})
}
