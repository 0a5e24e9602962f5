package store_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// readsAllOf fails unless a snapshot has the writes, in parts that can be read.
func (n *node) readsAllOf(writes extent.Extent) error {
	snapshot := n.Snapshot(extent.All, today, today)
	defer snapshot.Close()
	for _, day := range snapshot.Days {
		for _, h := range day.Heads {
			writes = writes.Subtract(h.Extent)
		}
		for _, p := range day.Parts {
			if err := scanPart(p, extent.All, func(*rows.Series, *rows.Samples) {}); err != nil {
				return err
			}
			writes = writes.Subtract(p.Extent)
		}
	}
	if !writes.IsEmpty() {
		return fmt.Errorf("the snapshot lacks %v", writes)
	}
	return nil
}

// The simulator cannot interrupt a task between loading a view and pinning its parts, so this runs on goroutines.
func TestSnapshotsNeedNoLockAndMissNothingThroughFlushesAndMerges(t *testing.T) {
	n := (&world{t: t, seed: 1}).newNode(store.Config{})
	require.NoError(t, n.openOn(sched.Real))
	require.NoError(t, n.tryBegin(false))
	defer n.Close(ctx)
	var readers errgroup.Group
	var done atomic.Bool
	defer done.Store(true)
	for range 3 {
		readers.Go(func() (err error) {
			for err == nil && !done.Load() {
				err = n.readsAllOf(n.cell(today).Held)
			}
			return err
		})
	}
	for range 60 {
		n.write(5)
		n.flush()
		require.NoError(t, n.compact(2))
	}
	n.write(5)
	done.Store(true)
	require.NoError(t, readers.Wait())

	held, bytes := n.cell(today).Held, n.Stats().Bytes
	n.Locked(func() {
		require.NoError(t, n.readsAllOf(held))
		require.Equal(t, bytes, n.SizeOn(extent.All, today, today))
		require.Len(t, n.Parts(), 2)
	})
}
