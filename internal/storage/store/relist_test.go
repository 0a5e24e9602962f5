package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// mergedWithLateDeletes merges two parts, and then puts back the disk from before, with a bucket that has the
// output and still has the inputs. It returns the commits that the node had made, and what carries out the DELETEs.
func mergedWithLateDeletes(w *world) (n *node, commits uint64, land func()) {
	n = w.started(store.Config{KeepLog: time.Millisecond})
	middle := extent.Key{Hi: 1 << 63}
	for _, keys := range []extent.Range{{Last: middle}, {First: middle.Next(), Last: extent.All.Last}} {
		require.NoError(w.t, n.append(n.newWrite(today, keys, 40)))
		n.flush()
	}
	w.sleep(time.Second)
	before, inputs := n.disk.Durable(), n.files("bucket", ".part")
	require.NoError(w.t, n.compact(1))
	w.sleep(time.Second)
	output := n.files("bucket", ".part")[0]
	merged, commits := n.disk.Bytes("bucket", output), n.Commits()
	n.kill()
	n.disk.Restore(before)
	n.disk.Put("bucket", output, merged)
	return n, commits, func() {
		for _, name := range inputs {
			n.disk.Delete("bucket", name)
		}
	}
}

func TestAnOldIndexDoesNotDeleteTheOutputOfAMergeThatItMissed(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _, land := mergedWithLateDeletes(w)
		n.start() // no witness says that the disk is old
		w.sleep(time.Second)
		land()
		n.scrub()
		require.True(t, n.wants().IsEmpty())
		n.checkWhole()
	})
}

func TestPartsThatVanishAfterAStartOnAnOldDiskAreSoonMissed(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, commits, land := mergedWithLateDeletes(w)
		require.NoError(t, n.tryOpen())
		require.NoError(t, n.Begin(ctx, store.Start{Disk: 1, Commits: commits}))
		w.sleep(time.Second)
		land()
		w.sleep(2 * time.Second)
		require.Len(t, n.Parts(), 1)
		n.checkWhole()
	})
}

func TestAFetchDropsNoPartInFavourOfOthersThatMayVanish(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _, land := mergedWithLateDeletes(w)
		peer := w.started(store.Config{})
		bucket := map[string][]byte{}
		for _, name := range n.files("bucket", ".part") {
			bucket[name] = n.disk.Bytes("bucket", name)
			peer.disk.Put("bucket", name, bucket[name])
		}
		peer.scrub()
		peer.flushed(5)
		require.NoError(t, peer.compact(4))

		n.disk.Wipe()
		for name, bytes := range bucket {
			n.disk.Put("bucket", name, bytes)
		}
		n.start()
		_, err := n.fetch(peer, peer.cell(today).Held.Subtract(n.cell(today).Held), 1)
		require.NoError(t, err)
		w.sleep(time.Second)
		land()
		n.scrub()
		n.checkWhole()
	})
}

func TestAPartThatWasMissingForAWhileIsFoundAgain(t *testing.T) {
	for name, notice := range map[string]func(*node){"by a scrub": func(n *node) { n.scrub() }, "by a start": func(n *node) { n.start() }} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n := w.started(store.Config{})
				n.flushed(1)
				file := n.files("bucket", ".part")[0]
				data := n.disk.Bytes("bucket", file)
				n.disk.Delete("bucket", file)
				notice(n)
				w.sleep(10 * time.Second)
				require.True(t, n.cell(today).Held.IsEmpty())
				requireExtent(t, ids(1, 1), n.Custody(extent.All, today, today).On(today))

				n.disk.Put("bucket", file, data)
				w.sleep(time.Minute)
				requireExtent(t, ids(1, 1), n.cell(today).Held)
			})
		})
	}
}
