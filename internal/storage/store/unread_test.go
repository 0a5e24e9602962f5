package store_test

import (
	"cmp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// dropUnread does what a node does once it has seen three copies of every row for a while.
func (n *node) dropUnread() {
	sched.Sleep(ctx, n.cfg.Runtime, cmp.Or(n.cfg.KeepUnread, store.DefaultKeepUnread)+time.Millisecond)
	require.NoError(n.t, n.DropUnread(ctx, n.UnreadOutside()))
	n.judge(kept.Safe)
}

func (n *node) fail(kind simdisk.Kind, suffix string, err error) {
	n.disk.SetHook(func(op simdisk.Op) error {
		if op.Kind == kind && strings.Contains(op.Name, suffix) {
			return err
		}
		return nil
	})
}

func TestALogThatAStartCannotReadIsKeptAndReadLater(t *testing.T) {
	for _, kind := range []simdisk.Kind{simdisk.Open, simdisk.Read} {
		simulate(t, 1, func(w *world) {
			n := w.started(store.Config{})
			n.write(3)
			name := n.files("data", ".log")[0]
			n.fail(kind, name, syscall.EIO)
			require.True(t, n.start().Damaged)
			n.write(1)
			w.sleep(time.Hour)
			n.powerCut()
			require.False(t, n.start().Damaged, "the node has been taken for forgetful once")
			w.sleep(time.Hour)
			require.Equal(t, []string{name}, n.Unread())

			n.disk.SetHook(nil)
			w.sleep(2 * time.Minute)
			n.checkWhole()
			require.Equal(t, []string{name}, n.Unread(), "a reading has ended the mark")
			n.flushed(1)
			require.Empty(t, n.Unread())
		})
	}
}

func TestALogThatNeverReadsGoesOnceNoRowIsShort(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(3)
		n.fail(simdisk.Read, n.files("data", ".log")[0], syscall.EIO)
		n.start()
		n.dropUnread()
		w.sleep(time.Second)
		require.Empty(t, n.files("data", ".log"))
		require.Empty(t, n.Unread())
	})
}

func TestAReadErrorDuringReplayLosesNothing(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.ENOMEM} {
		simulate(t, 1, func(w *world) {
			n := w.started(store.Config{})
			n.write(3)
			require.NoError(t, n.tryOpen())
			n.fail(simdisk.Read, ".log", cause)
			require.NoError(t, n.tryBegin(false))
			w.sleep(time.Hour)
			requireExtent(t, ids(1, 3), n.wants())

			n.disk.SetHook(nil)
			w.sleep(2 * time.Minute)
			n.checkWhole()
		})
	}
}

func TestAKeptLogWithTheLastCopyOutlivesErrorsAgeAndPurges(t *testing.T) {
	for name, threat := range map[string]func(n *node){
		"a read error": func(n *node) {
			_, err := n.Refill(ctx, today, n.wants())
			require.ErrorIs(t, err, syscall.EIO)
		},
		"age":       func(*node) {},
		"a purge":   func(n *node) { n.DropLog() },
		"a restart": func(n *node) { n.start() },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n, firstPart := w.stoppedWithAKeptLog()
				n.start()
				n.write(1)
				n.flush()
				w.sleep(time.Second)
				require.NoError(t, n.compact(1))
				w.sleep(time.Second)
				require.NotContains(t, n.files("bucket", ""), firstPart)
				n.fail(simdisk.Read, ".log", syscall.EIO)
				n.disk.Delete("bucket", n.files("bucket", "")[0])
				n.scrub()
				threat(n)
				w.sleep(time.Hour)
				requireExtent(t, ids(1, 6), n.custody())

				n.disk.SetHook(nil)
				w.sleep(2 * time.Minute)
				n.checkWhole()
				n.flushed(1)
			})
		})
	}
}

func TestAStartOnAFullDiskKeepsTheLogOfALostPart(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, firstPart := w.stoppedWithAKeptLog()
		n.disk.Delete("bucket", firstPart)
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Write && len(n.files("data", ".log")) > 2 {
				return syscall.ENOSPC
			}
			return nil
		})
		require.NoError(t, n.tryOpen())
		require.ErrorIs(t, n.tryBegin(false), syscall.ENOSPC)
		require.NoError(t, n.tryBegin(false))
		n.disk.SetHook(nil)
		w.sleep(time.Hour)
		n.checkWhole()
	})
}

func TestAKeptLogThatCannotBeLookedUpIsNoLeftover(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, firstPart := w.stoppedWithAKeptLog()
		n.disk.Delete("bucket", firstPart)
		mend := n.disk.SpoilInode("data", n.files("data", ".log")[0], syscall.EIO)
		require.NoError(t, n.tryOpen())
		mend()
		require.NoError(t, n.tryBegin(false))
		w.sleep(time.Hour)
		n.checkWhole()
	})
}

func TestAStartWaitsForAnIndexThatCannotBeRead(t *testing.T) {
	for _, kind := range []simdisk.Kind{simdisk.Open, simdisk.Read} {
		simulate(t, 1, func(w *world) {
			n, _, _ := w.onePart()
			n.fail(kind, "index", syscall.EIO)
			w.main.World().After(20*time.Second, func() { n.disk.SetHook(nil) })
			require.False(t, n.start().Damaged)
			n.checkWhole()
		})
	}
}

func TestAnIndexThatNeverReadsIsKeptAndRebuilt(t *testing.T) {
	for _, kind := range []simdisk.Kind{simdisk.Open, simdisk.Read} {
		simulate(t, 1, func(w *world) {
			n, _, _ := w.onePart()
			n.write(1)
			n.kill()
			old := n.disk.Bytes("data", "index")
			n.fail(kind, "index", syscall.EIO)
			require.True(t, n.start().Damaged)
			n.checkWhole()
			require.Equal(t, old, n.disk.Bytes("data", "index.unread"))

			n.disk.SetHook(nil)
			n.powerCut()
			require.False(t, n.start().Damaged)
			n.checkWhole()
		})
	}
}

func TestReleaseDeletesOnlyWhatWasConfirmed(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, _ := w.onePart()
		n.disk.SetHook(failReadsOf(name))
		n.scrub()
		require.NoError(t, n.Release(ctx, extent.All, cellOf(ids(1, 3))))
		require.NoError(t, n.Sweep(ctx, always))
		w.sleep(time.Minute)
		requireExtent(t, ids(1, 3), n.custody())

		n.disk.SetHook(nil)
		w.sleep(time.Hour)
		n.checkWhole()
	})
}

func TestDropEndsTheCustodyOfLostRows(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(3)
		n.flush()
		n.disk.SetHook(failReadsOf(".part"))
		n.scrub()
		require.NoError(t, n.Drop(ctx, extent.ByDay{}.With(today, ids(1, 3))))
		for range 2 {
			w.sleep(time.Second)
			requireExtent(t, extent.Extent{}, n.custody())
			require.Empty(t, n.files("bucket", ""))
			n.start()
		}
	})
}

func TestAnAdoptedPartKeepsTheBlocksThatCouldNotBeRead(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, name, _ := w.onePart()
		n := w.started(store.Config{})
		n.disk.Put("bucket", name, source.disk.Bytes("bucket", name))
		reads := 0
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Read && op.Name == name {
				if reads++; reads > 1 { // the first is of the footer
					return syscall.EIO
				}
			}
			return nil
		})
		n.scrub()
		require.NoError(t, n.Sweep(ctx, always))
		n.disk.SetHook(nil)
		w.sleep(time.Minute)
		requireExtent(t, ids(1, 3), n.cell(today).Held)
	})
}

func TestThePartsOfAPackWithNoTableAreFound(t *testing.T) {
	for _, cut := range []int{1, 1000, 1656} {
		for _, withIndex := range []bool{true, false} {
			simulate(t, 1, func(w *world) {
				n, _, name := w.onePack()
				if n.kill(); !withIndex {
					n.disk.Delete("data", "index")
				}
				data := n.disk.Bytes("bucket", name)
				n.disk.Put("bucket", name, data[:len(data)-cut])
				n.start()
				n.scrub()
				n.checkWhole()

				require.Equal(t, []string{name}, n.Unread())
				n.dropUnread()
				require.NotContains(t, n.files("bucket", ""), name)
				n.powerCut()
				n.start()
				require.Zero(t, n.scrub().Damaged)
				n.checkWhole()
			})
		}
	}
}

func TestAPackThatIsBeingCopiedInIsLeftAlone(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, _, name := w.onePack()
		n, data := w.started(store.Config{}), source.disk.Bytes("bucket", name)
		for size := 0; size < len(data); size += len(data)/7 + 1 {
			n.disk.Put("bucket", name, data[:size])
			n.scrub()
			w.sleep(time.Minute)
			require.NoError(t, n.DropUnread(ctx, n.UnreadOutside()))
			require.Contains(t, n.files("bucket", ""), name)
		}
		n.disk.Put("bucket", name, data)
		n.scrub()
		requireExtent(t, ids(1, 6), n.cell(today).Held)
		require.Empty(t, n.Unread())
	})
}

func TestAKeptLogOutlivesItsSeriesInMemory(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.newNode(store.Config{})
		n.seriesBytes = 200_000
		n.start()
		n.write(1)
		n.flush()
		first := n.files("bucket", "")[0]
		for i := range 20 {
			var batch rows.Batch
			for j := range 500 {
				batch.Add(rows.NewSeries(testSeries(1000+500*i+j)), today.Start(), 0, "")
			}
			require.NoError(t, n.append(rows.Write{ID: extent.WriteID{Stream: stream + 1, Seq: uint32(i + 1)}, Keys: extent.All, Day: today, Batch: batch.Pack()}))
			n.flush()
		}
		w.sleep(time.Minute)
		n.disk.Delete("bucket", first)
		n.scrub()
		refilled, err := n.Refill(ctx, today, n.wants())
		require.NoError(t, err)
		requireExtent(t, ids(1, 1), refilled)
		n.checkWhole()
		n.flushed(1)
	})
}

func TestAPartThatIsCopiedInIsSyncedBeforeItCounts(t *testing.T) {
	simulate(t, 1, func(w *world) {
		source, name, _ := w.onePart()
		n := w.started(store.Config{})
		file, err := n.disk.Dir(w.main, "bucket").Create(name)
		require.NoError(t, err)
		_, err = file.WriteAt(source.disk.Bytes("bucket", name), 0)
		require.NoError(t, err)
		n.kill()
		n.start()
		requireExtent(t, ids(1, 3), n.cell(today).Held)

		n.kill()
		n.disk.DropUnsynced()
		n.start()
		requireExtent(t, ids(1, 3), n.cell(today).Held)
	})
}

func TestAFileThatCannotBeDeletedIsGivenUpAllTheSame(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, source, name := w.onePack()
		n.kill()
		n.disk.SpoilInode("bucket", name, syscall.EUCLEAN)
		n.start()
		w.sleep(time.Second)
		n.heal(source)
		require.NoError(t, n.Sweep(ctx, always))
		require.Equal(t, []string{name}, n.Stats().Unread)

		w.sleep(store.DefaultKeepUnread)
		require.NoError(t, n.DropUnread(ctx, n.UnreadOutside()))
		w.sleep(time.Hour)
		require.Empty(t, n.Stats().Unread, "a drain would wait for ever")
	})
}

func TestAStartWaitsOutAStalledRead(t *testing.T) {
	for _, suffix := range []string{".log", "index"} {
		simulate(t, 1, func(w *world) {
			n := w.started(store.Config{})
			n.write(3)
			n.powerCut()
			until := w.main.Uptime() + 10*time.Minute
			n.disk.SetHook(func(op simdisk.Op) error {
				if op.Kind == simdisk.Read && strings.HasSuffix(op.Name, suffix) && w.main.Uptime() < until {
					sched.Sleep(ctx, n.process, until-w.main.Uptime())
				}
				return nil
			})
			require.False(t, n.start().Damaged, suffix)
			n.checkWhole()
		})
	}
}

func TestAnUnreadPackStaysForALossOfAnyDay(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, source, name := w.onePack()
		n.kill()
		n.disk.SpoilInode("bucket", name, syscall.EUCLEAN)
		n.start()
		w.sleep(time.Second)
		n.heal(source)
		require.NoError(t, n.Sweep(ctx, always))

		w.sleep(store.DefaultKeepUnread)
		require.NoError(t, n.DropUnread(ctx, n.UnreadOutside(extent.Period{MinTime: (today - 9).Start(), MaxTime: (today - 9).End()})))
		require.Equal(t, []string{name}, n.Stats().Unread)
	})
}

func TestAStartThatCannotReadALogLeavesNoFalseDamage(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(30)
		n.kill()
		name := n.files("data", ".log")[0]
		n.disk.Put("data", name, append(n.disk.Bytes("data", name), make([]byte, 5000)...)) // as are written ahead
		n.fail(simdisk.Read, name, syscall.EIO)
		require.True(t, n.start().Damaged)
		n.kill()
		n.disk.SetHook(nil)
		require.False(t, n.start().Damaged)
		w.sleep(time.Second)
		n.checkWhole()
	})
}
