package store_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// withParts returns a node that has so many parts, each with one write.
func (w *world) withParts(count int) *node {
	n := w.started(store.Config{})
	for range count {
		n.write(1)
		n.flush()
	}
	return n
}

// fetchTogether copies all of a peer's parts in one Intake. It spoils the bytes of those at the given indexes.
func (n *node) fetchTogether(from *node, spoiled ...int) error {
	offer, err := from.Offer(ctx, today, from.cell(today).Held, store.Terms{MaxBytes: 1 << 30})
	require.NoError(n.t, err)
	intake := n.NewIntake(len(offer.Parts))
	var added extent.Extent
	for i, source := range offer.Parts {
		raw := make([]byte, part.Bytes(source.Blocks))
		require.NoError(n.t, from.ReadBlocks(ctx, today, source.Info.ID, source.Blocks, raw))
		if slices.Contains(spoiled, i) {
			raw[0]++
		}
		failure := intake.Add(ctx, store.Slice{Source: source, Raw: inOnePiece(raw), Origin: originOf(offer)})
		if err = errors.Join(err, failure); failure == nil {
			added = added.Union(source.Info.Extent)
		}
	}
	failure := intake.Commit()
	if failure == nil {
		n.save(today, added)
	}
	return errors.Join(err, failure)
}

// onePack returns a node whose six parts are in one pack, and the node that they came from.
func (w *world) onePack() (n, source *node, name string) {
	source, n = w.withParts(6), w.started(store.Config{})
	require.NoError(w.t, n.fetchTogether(source))
	require.Len(w.t, n.files("bucket", ""), 1)
	return n, source, n.files("bucket", pack.Suffix)[0]
}

func TestSmallPartsShareAFileAndASync(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, n := w.withParts(pack.Slots+6), w.started(store.Config{})
		syncs := 0
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Dir == "bucket" && op.Kind == simdisk.Sync {
				syncs++
			}
			return nil
		})
		require.Error(t, n.fetchTogether(source, 3), "a part that came damaged does not keep the others out")
		require.Len(t, n.files("bucket", ""), 2)
		require.Equal(t, 2, syncs)
		n.powerCut()
		n.start()
		require.Equal(t, pack.Slots+5, n.scrub().Parts)
		n.checkWhole()
	})
}

func TestPackedPartsAreAdoptedWithoutTheIndex(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _, _ := w.onePack()
		n.kill()
		n.disk.Delete("data", "index")
		n.start()
		n.checkWhole()
	})
}

func TestAPackGoesWithItsLastPart(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, n := w.withParts(1), w.started(store.Config{})
		require.NoError(t, source.compact(6))
		require.NoError(t, n.fetchTogether(source))
		for i, keys := range extent.All.Split(2) {
			require.Len(t, n.files("bucket", pack.Suffix), 1)
			n.saved[today] = n.saved[today].Without(keys)
			require.NoError(t, n.Release(ctx, keys, n.Cells(keys, today, today)))
			w.sleep(time.Second)
			n.kill()
			n.disk.DropUnsynced()
			n.disk.Delete("data", "index") // so that only the pack can say what has gone
			n.start()
			require.Len(t, n.Parts(), 3*(1-i))
			n.checkWhole()
		}
		require.Empty(t, n.files("bucket", ""))
	})
}

func TestOneBadByteOfAPackCostsAtMostOneBlock(t *testing.T) {
	const step = 37
	for offset, size := int64(0), int64(1); offset < size; offset += step {
		simulate(t, 1, func(w *world) {
			n, source, name := w.onePack()
			size = int64(len(n.disk.Bytes("bucket", name)))
			n.kill()
			n.disk.Flip("bucket", name, offset)
			n.start()
			require.LessOrEqual(t, n.scrub().Damaged, 1, "offset %d", offset)
			n.checkHonest()
			n.heal(source)
			n.checkWhole()
		})
	}
}

func TestARuinedPackIsHealedAndThenDeleted(t *testing.T) {
	for fault, ruin := range map[string]func(n *node, name string) (mend func()){
		"truncated": func(n *node, name string) func() {
			n.disk.Put("bucket", name, n.disk.Bytes("bucket", name)[:3000])
			return func() {}
		},
		"bad inode": func(n *node, name string) func() { return n.disk.SpoilInode("bucket", name, syscall.EUCLEAN) },
	} {
		t.Run(fault, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n, source, name := w.onePack()
				n.kill()
				mend := ruin(n, name)
				n.start()
				w.sleep(time.Second)
				require.Equal(t, map[string]int{"truncated": 5, "bad inode": 6}[fault], n.Stats().Quarantined) // the first part ends before the cut
				n.scrub()
				require.Contains(t, n.files("bucket", ""), name, "it may be the last copy")
				n.heal(source)
				mend() // no name can be removed while its inode is bad
				require.NoError(t, n.Sweep(ctx, func(extent.Day, extent.Extent) bool { return true }))
				w.sleep(time.Second)
				n.dropUnread()
				w.sleep(2 * time.Minute)
				require.NotContains(t, n.files("bucket", ""), name)
				n.checkWhole()
			})
		})
	}
}

func TestAPackThatCannotBeReadForAWhileLosesNothing(t *testing.T) {
	for _, withIndex := range []bool{true, false} {
		simulate(t, 1, func(w *world) {
			n, _, name := w.onePack()
			if n.kill(); !withIndex {
				n.disk.Delete("data", "index")
			}
			mend := n.disk.SpoilInode("bucket", name, syscall.EIO)
			n.start()
			w.sleep(5 * time.Second)
			mend()
			w.sleep(time.Minute)
			n.checkWhole()
		})
	}
}

func TestCrashBeforeEveryDiskOperationOnAPack(t *testing.T) {
	for i, crash := range []func(*simdisk.Disk){(*simdisk.Disk).Detach, (*simdisk.Disk).PowerCut, (*simdisk.Disk).DropUnsynced} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			for step, crashed := 1, true; crashed; step++ {
				simulate(t, uint64(step), func(w *world) {
					source, n := w.withParts(4), w.started(store.Config{})
					crashed = false
					n.disk.CrashBefore(step, func() {
						crashed = true
						crash(n.disk)
					})
					if n.fetchTogether(source) == nil && n.compact(1) == nil {
						w.sleep(time.Second)
					}
					n.disk.SetHook(nil)
					n.start()
					n.checkWhole()
					require.NoError(t, n.compact(1))
					w.sleep(time.Second)
					n.checkRecovered(0)
				})
			}
		})
	}
}

func TestJunkOverAPacksMarksDeletesNoPart(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _, name := w.onePack()
		n.kill()
		file := slices.Clone(n.disk.Bytes("bucket", name))
		copy(file[len(file)-pack.Slots:], "\x17\xd5\x9c\x42")
		n.disk.Put("bucket", name, file)
		n.start()
		n.scrub()
		n.checkWhole()
		require.Equal(t, file, n.disk.Bytes("bucket", name))
	})
}

func TestTheCreationOfAPackIsTimed(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, n := w.withParts(6), w.started(store.Config{})
		var stalled time.Duration
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Create && strings.Contains(op.Name, pack.Suffix) {
				w.sleep(time.Minute)
				stalled = n.Stalled()
			}
			return nil
		})
		require.NoError(t, n.fetchTogether(source))
		require.GreaterOrEqual(t, stalled, time.Minute)
	})
}
