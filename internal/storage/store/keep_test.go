package store_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
)

// startAfter starts a node as control would, which has counted so many of its commits.
func (n *node) startAfter(counted uint64) {
	require.NoError(n.t, n.tryOpen())
	n.starts++
	behind := n.BehindSeal(extent.Ranges{extent.All})
	require.NoError(n.t, n.Begin(ctx, store.Start{Disk: 1, Commits: counted, BehindSeal: behind, Formed: true, Seal: quorum.Seal{Start: n.starts}}))
}

// reboot is a power cut that takes the seal too.
func (n *node) reboot() {
	n.powerCut()
	n.seal.Wipe()
}

// judgeTruly gives the verdict of a cluster in which the node has the last copy of all that it has saved.
func (n *node) judgeTruly(orElse kept.Verdict) {
	if n.cell(today).Held.Contains(n.saved[today]) {
		orElse = kept.Safe
	}
	n.judge(orElse)
}

// A disk lies about its log at some starts, and later recovers. Every write must come back, and the log must then go.
func TestNoLieAboutTheLogLosesAWrite(t *testing.T) {
	for seed := range uint64(150) {
		simulate(t, seed, func(w *world) {
			draw := rand.New(rand.NewPCG(seed, 1))
			n := w.started(store.Config{SegmentRows: 40 << draw.IntN(6)})
			for range 1 + draw.IntN(3) {
				n.write(1 + draw.IntN(6))
				if draw.IntN(3) == 0 {
					n.flush()
				}
				counted := n.Commits() * draw.Uint64N(2)
				switch draw.IntN(3) {
				case 0:
					n.kill()
				case 1:
					_, err := n.Close(ctx)
					require.NoError(t, err)
					fallthrough
				default:
					n.reboot()
				}
				for _, name := range n.files("data", ".log") {
					if draw.IntN(2) == 0 {
						used := len(bytes.TrimRight(n.disk.Bytes("data", name), "\x00"))
						n.disk.Tell("data", name, simdisk.DrawLie(draw.Int64N, int64(used)))
					}
				}
				n.startAfter(counted)
				for range draw.IntN(4) {
					if draw.IntN(3) == 0 {
						n.DropLog() // as for a purge
					}
					w.sleep(time.Second << draw.IntN(12))
					n.judgeTruly(kept.Verdict(draw.IntN(int(kept.Safe))))
				}
			}
			image := w.newNode(store.Config{})
			image.disk.Restore(n.disk)
			image.saved = n.saved
			image.start()
			unread, err := image.ReadWholeLog(ctx)
			require.NoError(t, err)
			require.Empty(t, unread, "seed %d", seed)
			image.checkWhole()

			n.disk.Recant()
			w.sleep(2 * time.Minute)
			n.checkWhole()
			n.reboot()
			n.start() // which finds the files that were missing, and that nothing needed
			n.flushed(1)
			n.checkWhole()
		})
	}
}

func TestAPowerCutKeepsTheLogQuietly(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(200)
		name := n.files("data", ".log")[0]
		for range 2 {
			n.reboot()
			n.start()
		}
		w.sleep(time.Second)
		require.Empty(t, n.Unread())
		require.Positive(t, n.RoomToAdopt())
		require.NotEmpty(t, n.Manifests(extent.ByDay{}.With(today, ids(1, 200)), 1<<20))
		require.Empty(t, n.files("bucket", ""), "its flush was hurried")

		n.judge(kept.Safe)
		w.sleep(time.Hour)
		require.Contains(t, n.files("data", ".log"), name, "a verdict from before it was due let it go")
		n.judge(kept.Safe)
		require.Empty(t, n.files("data", ".log"))
	})
}

func TestAPurgeWaitsForALogThatMayHaveAnAcceptedLoss(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(3)
		n.kill()
		name := n.files("data", ".log")[0]
		n.disk.Tell("data", name, simdisk.Lie{From: 200, To: 210})
		n.start()
		w.sleep(time.Minute)
		n.DropLog()
		n.judge(kept.Accepted)
		w.sleep(time.Hour)
		require.Equal(t, []string{name}, n.Unread())

		right := n.disk.Bytes("data", name)
		n.disk.Delete("data", name) // as an operator may, to let the purge end
		w.sleep(2 * time.Minute)
		n.judge(kept.Accepted)
		n.start()
		w.sleep(2 * time.Minute)
		require.Empty(t, n.Unread())

		n.disk.Recant()
		n.disk.Put("data", name, right)
		w.sleep(2 * time.Minute)
		n.checkWhole()
	})
}

func TestAKeptLogThatAnOperatorDeletesIsClosed(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(3)
		n.kill()
		name := n.files("data", ".log")[0]
		n.start()
		n.DropLog()
		w.sleep(time.Minute)
		n.judge(kept.Accepted)
		w.sleep(time.Hour)
		open := n.disk.OpenFiles()
		n.disk.Delete("data", name)
		w.sleep(2 * time.Minute)
		require.Equal(t, open-1, n.disk.OpenFiles())
	})
}

func TestTheMisreadEndOfAFlushedLogIsNoProofThatItLacksALostWrite(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, firstPart := w.stoppedWithAKeptLog()
		n.disk.Delete("bucket", firstPart)
		n.disk.Tell("data", n.files("data", ".log")[0], simdisk.Lie{From: 100, To: 1 << 20})
		n.start()
		w.sleep(24 * time.Hour)
		n.disk.Recant()
		w.sleep(2 * time.Minute)
		n.checkWhole()
		n.flushed(1)
	})
}

func TestAnIndexThatLosesItsEndCutsNoAdoptedLog(t *testing.T) {
	for _, counted := range []bool{false, true} {
		simulate(t, 1, func(w *world) {
			source, n := w.started(store.Config{}), w.started(store.Config{})
			source.write(5)
			wants := extent.ByDay{}.With(today, ids(1, 5))
			m := source.Manifests(wants, 1<<20)[0]
			adoption, err := n.Adopt(ctx, wants, m.Records, m.Bytes[0])
			require.NoError(t, err)
			order := store.ParcelOrder{Number: m.Number, Salt: m.Salt, Wants: wants, To: m.Ends[0]}
			parcel, err := source.ReadParcel(ctx, order, func(size int) []byte { return make([]byte, size) })
			require.NoError(t, err)
			require.NoError(t, adoption.Add(parcel.Bytes, parcel.Tenants))
			old := n.disk.Bytes("data", "index")
			require.NoError(t, adoption.Commit())
			n.save(today, ids(1, 5))
			var commits uint64
			if counted {
				commits = n.Commits()
			}
			n.reboot()
			n.disk.Put("data", "index", old)
			n.startAfter(commits)
			w.sleep(time.Minute)
			n.checkWhole()
		})
	}
}

func TestAMisreadTailIsKeptIfTheIndexNamesItsWrites(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(10)
		n.disk.Flip("data", "index", 70)
		require.True(t, n.scrub().IndexRewritten)
		n.kill()
		name := n.files("data", ".log")[0]
		mend := n.misread("data", name, func(b []byte) []byte { clear(b[len(bytes.TrimRight(b, "\x00"))/2:]); return b })
		size := len(n.disk.Bytes("data", name))

		require.NoError(t, n.tryOpen())
		require.NoError(t, n.Begin(ctx, store.Start{Disk: 1, BehindSeal: n.BehindSeal(extent.Ranges{extent.All})}))
		w.sleep(time.Hour)
		cut := size - len(n.disk.Bytes("data", name))
		require.Zero(t, cut, "the tail was cut off")
		mend()
		w.sleep(2 * time.Minute)
		n.checkWhole()
	})
}

func TestParkedWritesOutliveAMisreadEnd(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.ParkOn(extent.Ranges{extent.All})
		n.write(10)
		name := n.files("data", ".log")[0]
		n.disk.Tell("data", name, simdisk.Lie{From: int64(len(bytes.TrimRight(n.disk.Bytes("data", name), "\x00"))) / 2, To: 1 << 20})
		n.ParkOn(nil)
		w.sleep(time.Hour)
		require.False(t, n.wants().IsEmpty())
		n.disk.Recant()
		w.sleep(2 * time.Minute)
		n.checkWhole()
	})
}

// The last process's shards do not cover those that came since, or the late rows that a keeper fetches.
func TestALogWithAFaultMayHaveRowsOfAnyKeys(t *testing.T) {
	for name, harm := range map[string]func(*world, *node, func()){
		"at a start": func(_ *world, n *node, misread func()) {
			n.kill()
			misread()
			n.start()
		},
		"after its part is lost": func(w *world, n *node, misread func()) {
			n.flush()
			misread()
			n.disk.Delete("bucket", n.files("bucket", ".part")[0])
			n.scrub()
			w.sleep(time.Hour)
		},
	} {
		simulate(t, 1, func(w *world) {
			n := w.started(store.Config{StakeOf: func([]byte) kept.Stake { return kept.Stake{Keys: extent.Ranges{{}}} }})
			n.write(3)
			harm(w, n, func() { n.disk.Tell("data", n.files("data", ".log")[0], simdisk.Lie{From: 200, To: 210}) })
			require.NotEmpty(t, n.Unread(), name)
			log, err := n.KeptLog(ctx, 0)
			require.NoError(t, err)
			require.Equal(t, extent.Ranges{extent.All}, log.Keys, name)
		})
	}
}
