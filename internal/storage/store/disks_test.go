package store_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func (n *node) failParts(kind simdisk.Kind, err error) {
	n.disk.SetHook(func(op simdisk.Op) error {
		if op.Kind == kind && op.Dir == "bucket" {
			return err
		}
		return nil
	})
}

func TestAnyLastingErrorOfTheDiskIsDamage(t *testing.T) {
	isDamage := map[error]bool{
		syscall.EBADMSG: true, syscall.EUCLEAN: true, syscall.EACCES: true, syscall.ENXIO: true, syscall.ESTALE: true,
		syscall.EMFILE: false, syscall.ENFILE: false, syscall.ENOMEM: false, errors.New("503 from S3"): false,
	}
	for cause, want := range isDamage {
		for _, kind := range []simdisk.Kind{simdisk.Open, simdisk.Read} {
			simulate(t, 1, func(w *world) {
				n, _, _ := w.onePart()
				n.failParts(kind, cause)
				snapshot := n.Snapshot(extent.All, today, today)
				n.Fail(ctx, snapshot.Days[0].Parts[0], cause)
				snapshot.Close()
				w.sleep(time.Second)
				require.Equal(t, want, !n.wants().IsEmpty(), "%v on %s", cause, kind)
				w.sleep(48 * time.Hour)
				require.Equal(t, want, !n.wants().IsEmpty(), "%v on %s, after scrubs", cause, kind)

				n.disk.SetHook(nil)
				w.sleep(time.Hour)
				n.checkWhole()
			})
		}
	}
}

func TestAPartThatCannotBeOpenedIsFoundWithNoReader(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{ScrubInterval: 1000 * 24 * time.Hour})
		n.flushed(3)
		n.failParts(simdisk.Open, syscall.EUCLEAN)
		w.sleep(15 * time.Minute)
		requireExtent(t, ids(1, 3), n.wants())
	})
}

func TestOneBadInodeDoesNotStopAStart(t *testing.T) {
	for _, c := range []struct {
		dir, suffix string
		held        extent.Extent
		forgetful   bool
	}{{"bucket", ".part", ids(4, 4), false}, {"data", ".log", ids(1, 3), true}, {"data", "index", ids(1, 4), true}} {
		simulate(t, 1, func(w *world) {
			n, _, _ := w.onePart()
			n.write(1)
			n.kill()
			n.disk.SpoilInode(c.dir, n.files(c.dir, c.suffix)[0], syscall.EBADMSG)
			require.Equal(t, c.forgetful, n.start().Damaged, c.suffix)
			w.sleep(time.Second)
			requireExtent(t, c.held, n.cell(today).Held)
			n.write(1)
			require.False(t, n.start().Damaged, c.suffix)
			n.checkHonest()
		})
	}
}

func TestAnIndexWithACorruptInodeIsReplacedAgainAndAgain(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _, _ := w.onePart()
		mend := n.disk.SpoilInode("data", "index", syscall.EUCLEAN)
		require.True(t, n.scrub().IndexRewritten)
		n.flushed(1)
		n.powerCut()
		require.False(t, n.start().Damaged)

		n.kill()
		n.disk.SpoilInode("data", "index.1", syscall.EBADMSG)
		require.True(t, n.start().Damaged)
		n.flushed(1)
		commits := n.Commits()
		mend()
		require.GreaterOrEqual(t, n.start().Commits, commits, "a repair of the file system has brought back an old index")
		n.checkWhole()
	})
}

func TestALeftoverWithACorruptInodeDoesNotKeepTheIndexFromBeingReplaced(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _, _ := w.onePart()
		n.kill()
		n.disk.Put("data", "index.tmp", nil)
		for _, name := range []string{"index", "index.tmp"} {
			n.disk.SpoilInode("data", name, syscall.EUCLEAN)
		}
		require.True(t, n.start().Damaged)
		require.False(t, n.start().Damaged)
		n.checkWhole()
	})
}

func TestTheScrubReadsBeneathTheCache(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, blocks := w.onePart()
		n.write(1)
		n.disk.FlipBeneath("bucket", name, blocks[1].Offset)
		n.disk.FlipBeneath("data", n.files("data", ".log")[0], 300)
		n.disk.FlipBeneath("data", "index", 110)
		report := n.scrub()
		require.Equal(t, []any{1, 1, true}, []any{report.Damaged, report.DamagedSegments, report.IndexRewritten})
	})
}

func TestTheScrubIsEvenAndOutlivesRestarts(t *testing.T) {
	const parts = 200
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		for range parts {
			n.write(1)
			n.flush()
		}
		for _, name := range n.files("bucket", ".part") {
			n.disk.FlipBeneath("bucket", name, 0)
		}
		// A crash every hour costs a step at most, which is a tenth of the hour.
		var hoursHidden, found int
		for hour := range 27 {
			w.sleep(time.Hour)
			before := found
			found = n.Stats().Quarantined
			require.Less(t, found-before, parts/8, "hour %d had far more than its share", hour)
			hoursHidden += parts - found
			n.start()
		}
		require.Equal(t, parts, found)
		require.InDelta(t, 12, float64(hoursHidden)/parts, 2)
		require.False(t, n.Stats().LastScrub.IsZero())
	})
}

func TestATurnThatMissedAPartIsNoScrub(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _, _ := w.onePart()
		n.start()
		n.failParts(simdisk.Read, syscall.ENOMEM)
		n.cfg.ScrubInterval = time.Hour
		n.start()
		w.sleep(3 * time.Hour)
		require.Greater(t, w.main.Now().Sub(n.Stats().LastScrub), 2*time.Hour)
	})
}

// fill has another program take all the room that the disk has.
func (n *node) fill() { n.disk.SetFaults(simdisk.Faults{Capacity: n.disk.Used()}) }

func TestAFullDiskStartsFlushesAndExpires(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{ReserveBytes: 64 << 10})
		n.flushed(3)
		n.write(3)
		n.fill()
		n.powerCut()
		n.start()
		require.ErrorIs(t, n.append(w.newWrite(today, extent.All, 40)), syscall.ENOSPC, "commits must leave the reserve alone")
		require.Error(t, n.WriteFailure(time.Second, false))
		require.Zero(t, n.Room())
		require.ErrorIs(t, n.compact(1), store.ErrNoRoom)
		for range 3 { // the other program goes on taking whatever is freed
			n.fill()
			n.flush()
			n.fill()
			n.start()
			n.checkWhole()
		}

		n.fill()
		require.NoError(t, n.Expire(ctx, today+1))
		w.sleep(time.Second)
		require.Empty(t, n.files("bucket", ""))
		n.disk.SetFaults(simdisk.Faults{})
		require.NoError(t, n.append(w.newWrite(today+1, extent.All, 40)))
		require.Positive(t, n.Room())
	})
}

func TestANodeThatFillsItsOwnDiskCanStillFlush(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.newNode(store.Config{ReserveBytes: 16 << 10})
		n.disk.SetFaults(simdisk.Faults{Capacity: 256 << 10})
		n.start()
		for refusals := 0; refusals < 20; {
			if err := n.append(w.newWrite(today, extent.All, 40)); err != nil {
				require.ErrorContains(t, err, "no space")
				refusals++
				w.sleep(time.Second)
			}
		}
		n.start()
		n.flush()
		n.checkWhole()
	})
}

func TestBackgroundWorkLeavesTheLastOfTheDisk(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, _, _ := w.onePart()
		n.disk.Put("other", "file", make([]byte, 4<<20))
		n.disk.SetFaults(simdisk.Faults{Capacity: n.disk.Used() + 50<<10})
		require.ErrorIs(t, n.compact(2), store.ErrNoRoom)
		n.write(1)
		n.flush()
	})
}

func TestAStrayThatAStartCouldNotOpenIsAdoptedWithoutAScrub(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{ScrubInterval: 1000 * 24 * time.Hour})
		n.flushed(3)
		n.kill()
		for _, name := range append(n.files("data", ".log"), "index") {
			n.disk.Delete("data", name)
		}
		n.failParts(simdisk.Open, syscall.EMFILE)
		n.start()
		w.sleep(time.Hour) // past the listings that follow a start on an empty disk
		require.Empty(t, n.Parts())

		n.disk.SetHook(nil)
		w.sleep(15 * time.Minute)
		requireExtent(t, ids(1, 3), n.cell(today).Held)
	})
}
