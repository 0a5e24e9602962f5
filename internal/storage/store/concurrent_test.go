package store_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

var busyConfig = store.Config{
	SegmentRows: 200, FlushInterval: 20 * time.Millisecond, KeepLog: 20 * time.Millisecond,
	CatalogClaims: 8, MaxPartBytes: 4 << 10, ScrubInterval: 100 * time.Millisecond, KeepUnread: time.Nanosecond,
}

// everythingAtOnce has several tasks write to, compact, damage, scrub and read
// n, while it heals from a sound peer that commits every write first.
func everythingAtOnce(n, peer *node, steps int) error {
	lacking := func() extent.Extent { return peer.cell(today).Held.Subtract(n.cell(today).Held) }
	shards := append(extent.All.Split(2), extent.All)
	jobs := []func(*rand.Rand) error{
		func(r *rand.Rand) error {
			w := n.newWrite(today, shards[r.IntN(3)], 30)
			if err := peer.append(w); err != nil || r.IntN(4) == 0 {
				return err
			}
			return n.append(w)
		},
		func(r *rand.Rand) error { return n.Flush(ctx, shards[r.IntN(3)]) },
		func(r *rand.Rand) error { return n.compact(1 + r.IntN(3)) },
		func(r *rand.Rand) error { _, err := n.fetch(peer, lacking(), r.Int64N(4000)); return err },
		func(*rand.Rand) error {
			writes, _ := peer.ReadWrites(ctx, today, lacking(), 100) // its segments may go at any time
			return n.append(writes...)
		},
		func(*rand.Rand) error { return n.Inherit(ctx, peer.Cells(extent.All, today, today)) },
		func(*rand.Rand) error { _, err := n.Scrub(ctx); return err },
		func(*rand.Rand) error { return n.Sweep(ctx, always) },
		func(r *rand.Rand) error {
			if files := n.disk.Files("bucket"); len(files) > 0 {
				file := files[r.IntN(len(files))]
				n.disk.Flip("bucket", file.Name, r.Int64N(file.Size+1))
			}
			return nil
		},
	}
	const tasks = 6
	return sched.Each(n.cfg.Runtime, tasks, tasks, func(task int) error {
		r := rand.New(rand.NewPCG(n.seed, uint64(task)))
		for range steps {
			err := jobs[max(0, r.IntN(len(jobs)+4)-4)](r)
			if _, damage := errors.AsType[*part.CorruptError](err); err != nil && !damage && !errors.Is(err, store.ErrConflict) {
				return err
			}
		}
		return nil
	})
}

// checkHeals requires that n ends up with all the peer's rows and no damaged file.
func (n *node) checkHeals(peer *node) {
	peer.flush()
	n.flush()
	n.scrub()
	n.checkHonest()
	n.heal(peer)
	require.NoError(n.t, n.Sweep(ctx, always), "seed %d", n.seed)
	n.dropUnread()
	require.Zero(n.t, n.Stats().Quarantined, "seed %d", n.seed)
	requireExtent(n.t, peer.cell(today).Held, n.cell(today).Held)
	n.checkWhole()
}

func TestEverythingAtOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		simulate(t, seed, func(w *world) {
			n, peer := w.started(busyConfig), w.started(busyConfig)
			n.disk.SetFaults(simdisk.Faults{Latency: time.Millisecond, SyncLatency: 3 * time.Millisecond})
			for range 2 {
				require.NoError(t, everythingAtOnce(n, peer, 20), "seed %d", seed)
				known := n.cell(today).Known.Extent
				n.powerCut()
				require.False(t, n.start().Damaged, "seed %d", seed)
				require.True(t, n.cell(today).Known.Extent.Contains(known), "seed %d", seed)
			}
			n.checkHeals(peer)
		})
	}
}

// The simulator runs one task at a time, so the race detector needs this.
func TestEverythingAtOnceOnGoroutines(t *testing.T) {
	w := &world{t: t, seed: 1}
	n, peer := w.newNode(busyConfig), w.newNode(busyConfig)
	for _, n := range []*node{n, peer} {
		require.NoError(t, n.openOn(sched.Real))
		require.NoError(t, n.tryBegin(false))
		defer n.Close(ctx)
	}
	require.NoError(t, everythingAtOnce(n, peer, 150))
	n.checkHeals(peer)
}
