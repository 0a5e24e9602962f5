package store_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func always(extent.Day, extent.Extent) bool { return true }
func never(extent.Day, extent.Extent) bool  { return false }

// onePart returns a node that has writes 1 to 3 in one part of several blocks, and in no log.
func (w *world) onePart() (n *node, name string, blocks []part.Block) {
	n = w.started(store.Config{})
	n.flushed(3)
	name = n.Parts()[0].File
	blocks = n.blocksOf(name)
	require.Greater(w.t, len(blocks), 3)
	return n, name, blocks
}

func TestAFlipAnywhereIsReportedOrHarmless(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		require.NoError(t, n.append(w.newWrite(today, extent.All, 4)))
		n.flush()
		for _, series := range []int{4, 6, 2, 6} {
			require.NoError(t, n.append(w.newWrite(today, extent.All, series)))
		}
		n.start() // which syncs the last sync point too
		n.kill()
		image := n.disk.Durable()
		for _, dir := range []string{"data", "bucket"} {
			for _, file := range image.Files(dir) {
				for offset := range file.Size {
					n.kill()
					n.disk.Restore(image)
					n.disk.Flip(dir, file.Name, offset)
					boot := n.start()
					require.True(t, boot.Damaged || n.cell(today).Known.Extent.Equal(ids(1, 5)), "%s@%d: forgot silently", file.Name, offset)
					require.Equal(t, dir == "bucket", n.scrub().Damaged == 1, "%s@%d", file.Name, offset)
					n.checkHonest()
					if file.Name == "index" {
						requireExtent(t, ids(1, 5), n.cell(today).Held)
					}
				}
			}
		}
	})
}

func TestTheLogIsReadPastDamage(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		var ends []int64
		for _, series := range []int{10, 20, 10, 20} { // the fourth write needs the labels of the second
			require.NoError(t, n.append(w.newWrite(today, extent.All, series)))
			ends = append(ends, n.Stats().LogBytes)
		}
		n.kill()
		n.disk.Flip("data", n.files("data", ".log")[0], ends[1]-1)
		require.True(t, n.start().Damaged)
		for range 2 {
			requireExtent(t, ids(1, 1).Union(ids(3, 3)), n.cell(today).Held)
			requireExtent(t, ids(1, 4), n.cell(today).Known.Extent)
			n.checkHonest()
			w.sleep(time.Second)
			require.False(t, n.start().Damaged, "the damaged segment should have been flushed and retired")
		}
	})
}

func TestMissingFilesAreDamage(t *testing.T) {
	for _, suffix := range []string{".log", "index"} {
		simulate(t, 1, func(w *world) {
			n := w.started(store.Config{})
			n.flushed(2)
			n.write(1)
			n.kill()
			n.disk.Delete("data", n.files("data", suffix)[0])
			require.True(t, n.start().Damaged)
			require.True(t, n.cell(today).Held.Contains(ids(1, 2)))
			n.checkHonest()
			require.False(t, n.start().Damaged)
		})
	}
}

func TestABadBlockCostsOnlyItsKeys(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, blocks := w.onePart()
		peer := w.started(store.Config{})
		peer.heal(n)
		id := n.Parts()[0].ID
		n.disk.Flip("bucket", name, blocks[1].Offset)

		snapshot := n.Snapshot(extent.All, today, today)
		p := snapshot.Days[0].Parts[0]
		n.Fail(ctx, p, scanPart(p, extent.All, func(*rows.Series, *rows.Samples) {}))
		snapshot.Close()
		require.Equal(t, int64(1), n.changes.Load())

		n.powerCut()
		n.start()
		lost := ids(1, 3).Clip(blocks[1].Keys)
		requireExtent(t, lost, n.wants())
		require.Equal(t, []store.LostPart{{ID: id, Extent: lost, Cause: "block checksum mismatch"}}, n.Lost(extent.All, today))
		n.checkHonest()

		require.NoError(t, n.Sweep(ctx, always))
		require.Equal(t, 1, n.Stats().Quarantined, "it must stay while this node lacks its extent")
		require.Equal(t, blocks[1].Size, n.heal(peer))
		require.Empty(t, n.Lost(extent.All, today))
		require.NoError(t, n.Sweep(ctx, never))
		require.Equal(t, 1, n.Stats().Quarantined)

		require.NoError(t, n.Sweep(ctx, always))
		w.sleep(time.Second)
		require.NotContains(t, n.files("bucket", ""), name)
		require.Zero(t, n.Stats().Quarantined)
		n.checkWhole()
	})
}

func TestReplicasWithDifferentBadBlocksHealEachOther(t *testing.T) {
	simulate(t, 1, func(w *world) {
		a, name, blocks := w.onePart()
		b := w.started(store.Config{})
		b.heal(a)
		a.disk.Flip("bucket", name, blocks[0].Offset)
		b.disk.Flip("bucket", b.Parts()[0].File, blocks[2].Offset)
		require.Equal(t, 1, a.scrub().Damaged)

		_, err := a.fetch(b, ids(1, 3), 1<<20)
		require.ErrorAs(t, err, new(*part.CorruptError), "a source finds its own damage as it reads")
		a.heal(b)
		b.heal(a)
		a.checkWhole()
		b.checkWhole()
	})
}

func TestAStartNoticesAMissingOrShortPart(t *testing.T) {
	for _, size := range []int{-1, 100} {
		simulate(t, 1, func(w *world) {
			n, name, _ := w.onePart()
			data := n.disk.Bytes("bucket", name)
			if n.kill(); size < 0 {
				n.disk.Delete("bucket", name)
			} else {
				n.disk.Put("bucket", name, data[:size])
			}
			require.False(t, n.start().Damaged)
			requireExtent(t, ids(1, 3), n.wants())

			n.scrub()
			n.disk.Put("bucket", name, data)
			n.scrub()
			w.sleep(time.Second)
			require.Zero(t, n.Stats().Quarantined)
			n.checkWhole()
			n.start()
			n.checkWhole()
		})
	}
}

func TestScrubAdoptsAPartThatIsPutBack(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, _ := w.onePart()
		peer := w.started(store.Config{})
		peer.heal(n)
		require.NoError(t, peer.compact(2))
		w.sleep(time.Second)
		data := n.disk.Bytes("bucket", name)

		for _, putBack := range []func(){
			func() {
				for _, name := range peer.files("bucket", "") {
					n.disk.Put("bucket", name, peer.disk.Bytes("bucket", name))
				}
			},
			func() { n.disk.Put("bucket", name, data) },
		} {
			for _, name := range n.files("bucket", "") {
				n.disk.Delete("bucket", name)
			}
			require.Positive(t, n.scrub().Damaged)
			requireExtent(t, ids(1, 3), n.wants())
			putBack()
			require.Positive(t, n.scrub().Adopted)
			n.checkWhole()
		}
		fresh := w.started(store.Config{})
		fresh.heal(n)
		requireExtent(t, ids(1, 3), fresh.cell(today).Held)
	})
}

// healedOnce returns a node whose one part lost a block and got it back from a peer, and the part as it was.
func (w *world) healedOnce() (n *node, name string, intact []byte) {
	n, name, blocks := w.onePart()
	peer := w.started(store.Config{})
	peer.heal(n)
	intact = n.disk.Bytes("bucket", name)
	n.disk.Flip("bucket", name, blocks[1].Offset)
	n.scrub()
	n.heal(peer)
	return n, name, intact
}

func TestARebuildKeepsTheSliceThatHealedADamagedPart(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _, _ := w.healedOnce()
		n.kill()
		n.disk.Delete("data", "index")
		n.start()
		w.sleep(time.Second)
		require.Equal(t, 1, n.scrub().Damaged)
		n.checkWhole()
	})
}

func TestAStartAdoptsAGoodCopyOfASweptPart(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, intact := w.healedOnce()
		require.NoError(t, n.Sweep(ctx, always))
		w.sleep(time.Second)
		n.kill()
		for _, other := range n.files("bucket", "") {
			n.disk.Delete("bucket", other)
		}
		n.disk.Put("bucket", name, intact)
		n.start()
		n.checkWhole()
	})
}

func TestAnUnreadableStrayIsKeptUntilNothingIsMissing(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, _ := w.onePart()
		peer := w.started(store.Config{})
		peer.heal(n)
		n.kill()
		n.disk.Delete("data", "index")
		n.disk.Flip("bucket", name, int64(len(n.disk.Bytes("bucket", name))-1))
		require.Zero(t, n.start().Disk)
		require.NoError(t, n.Inherit(ctx, peer.Cells(extent.All, today, today)))
		n.flushed(1)
		require.NoError(t, n.compact(1))
		require.NoError(t, n.Sweep(ctx, always))
		require.Equal(t, 1, n.Stats().Quarantined)

		n.heal(peer)
		require.NoError(t, n.Sweep(ctx, always))
		require.Equal(t, []string{name}, n.Unread(), "it may have writes that this node has not heard of")
		n.dropUnread()
		w.sleep(time.Second)
		require.NotContains(t, n.files("bucket", ""), name)
		n.checkWhole()
	})
}

func TestOnlyALastingIOErrorIsDamage(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _, _ := w.onePart()
		for _, failures := range []int{3, 1000} {
			left := failures
			n.disk.SetHook(func(op simdisk.Op) error {
				if left--; op.Kind == simdisk.Read && left > 0 {
					return syscall.EIO
				}
				return nil
			})
			snapshot := n.Snapshot(extent.All, today, today)
			n.Fail(ctx, snapshot.Days[0].Parts[0], syscall.EIO)
			snapshot.Close()
			w.sleep(time.Minute)
			require.Equal(t, failures == 3, n.wants().IsEmpty())
		}
		n.disk.SetHook(nil)
		n.scrub()
		n.checkWhole()
	})
}

func TestScrubMendsTheLogAndTheIndexFromMemory(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{ScrubInterval: time.Minute})
		n.write(3)
		n.disk.Flip("data", n.files("data", ".log")[0], 300)
		n.disk.Flip("data", "index", 110)
		w.sleep(2 * time.Minute)
		require.False(t, n.Stats().LastScrub.IsZero())
		n.powerCut()
		require.False(t, n.start().Damaged)
		n.checkWhole()
	})
}

func TestAStrayThatCouldNotBeReadAtFirstIsAdoptedLater(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, _ := w.onePart()
		n.kill()
		n.disk.Delete("data", "index")
		n.disk.SetHook(failReadsOf(name))
		n.start()
		require.Equal(t, 1, n.Stats().Quarantined)

		n.disk.SetHook(nil)
		w.sleep(time.Minute)
		require.Zero(t, n.Stats().Quarantined)
		require.False(t, n.Parts()[0].Extent.IsEmpty())
		n.checkWhole()
	})
}

func TestAStartDeletesAStrayThatTurnsOutToBeCovered(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, _ := w.onePart()
		saved := n.disk.Bytes("bucket", name)
		n.flushed(1)
		require.NoError(t, n.compact(1))
		w.sleep(time.Second)
		n.kill()
		n.disk.Put("bucket", name, saved)
		n.disk.SetHook(failReadsOf(name))
		n.start()
		require.Equal(t, 1, n.Stats().Quarantined)

		n.kill()
		n.disk.SetHook(nil)
		n.start()
		w.sleep(time.Second)
		require.NotContains(t, n.files("bucket", ""), name)
		n.checkWhole()
	})
}

func failReadsOf(name string) func(simdisk.Op) error {
	return func(op simdisk.Op) error {
		if op.Kind == simdisk.Read && strings.HasSuffix(op.Name, name) {
			return syscall.EIO
		}
		return nil
	}
}

func TestAStartDoesNotBelieveADamagedFileThatAMergeLeftBehind(t *testing.T) {
	for name, healed := range map[string]bool{"its bad block was fetched again": true, "it was handed over": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n, peer := w.started(store.Config{}), w.started(store.Config{})
				require.NoError(t, n.append(n.newWrite(today, extent.All, 400)))
				n.flushed(0)
				peer.heal(n)
				file := n.files("bucket", ".part")[0]
				blocks := n.blocksOf(file)
				handOver := func(keys extent.Range) {
					require.NoError(t, n.Drop(ctx, extent.ByDay{{Day: today, Extent: ids(1, 1).Clip(keys)}}))
				}
				if !healed {
					handOver(blocks[1].Keys)
				}
				n.disk.Flip("bucket", file, blocks[1].Offset)
				n.scrub()
				if healed {
					n.heal(peer)
					require.NoError(t, n.Sweep(ctx, always))
					handOver(blocks[0].Keys) // so the merge's output will not cover the file
				}
				require.Zero(t, n.Stats().Quarantined)
				require.Contains(t, n.files("bucket", ".part"), file)

				damaged := n.disk.Bytes("bucket", file)
				require.NoError(t, n.compact(1))
				n.kill()
				n.disk.Put("bucket", file, damaged) // it was not deleted in time
				n.start()
				w.sleep(time.Second)
				n.checkHonest()
			})
		})
	}
}
