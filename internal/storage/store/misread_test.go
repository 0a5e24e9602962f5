package store_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// misreadings are the ways in which a file may seem to be other than it is.
var misreadings = map[string]func([]byte) []byte{
	"zeros":     func(b []byte) []byte { return make([]byte, len(b)) },
	"one byte":  func(b []byte) []byte { b[len(b)/4]++; return b },
	"too short": func(b []byte) []byte { return b[:len(b)*3/4] },
}

// misread has a file give other bytes until mend is called, which requires that the node has kept it.
func (n *node) misread(dir, name string, spoil func([]byte) []byte) (mend func()) {
	right := n.disk.Bytes(dir, name)
	n.disk.Put(dir, name, spoil(slices.Clone(right)))
	return func() {
		require.Contains(n.t, n.files(dir, ""), name, "the last copy was deleted")
		n.disk.Put(dir, name, right)
	}
}

func eachMisreading(t *testing.T, story func(w *world, spoil func([]byte) []byte)) {
	for name, spoil := range misreadings {
		t.Run(name, func(t *testing.T) { simulate(t, 1, func(w *world) { story(w, spoil) }) })
	}
}

func TestAMisreadPartComesBackByItself(t *testing.T) {
	eachMisreading(t, func(w *world, spoil func([]byte) []byte) {
		n, name, _ := w.onePart()
		for _, restart := range []bool{false, true} {
			mend := n.misread("bucket", name, spoil)
			require.Equal(w.t, 1, n.scrub().Damaged)
			if restart {
				n.start()
			}
			w.sleep(3 * time.Second)
			require.False(w.t, n.wants().IsEmpty())
			mend()
			w.sleep(10 * time.Second)
			require.Zero(w.t, n.Stats().Quarantined)
			n.checkWhole()
		}
	})
}

func TestAPartThatIsMisreadAsItIsAdoptedComesBackByItself(t *testing.T) {
	eachMisreading(t, func(w *world, spoil func([]byte) []byte) {
		from, name, _ := w.onePart()
		n := w.started(store.Config{})
		w.sleep(time.Minute)
		n.disk.Put("bucket", name, from.disk.Bytes("bucket", name))
		mend := n.misread("bucket", name, spoil)
		n.scrub()
		w.sleep(3 * time.Second)
		mend()
		w.sleep(10 * time.Second)
		requireExtent(w.t, from.cell(today).Held, n.cell(today).Held)
	})
}

// A start deletes a file that a tombstone names, unless it has something to offer.
func TestAStartKeepsADamagedFileThatWasMissingAndIsMisread(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, _ := w.onePart()
		right := n.disk.Bytes("bucket", name)
		n.misread("bucket", name, misreadings["one byte"])
		n.scrub()
		n.disk.Delete("bucket", name)
		n.scrub()
		n.kill()
		n.disk.Put("bucket", name, right)
		mend := n.misread("bucket", name, misreadings["zeros"])
		n.start()
		w.sleep(time.Minute)
		mend()
		w.sleep(2 * time.Minute)
		n.checkWhole()
	})
}

func TestARecheckFindsAtOnceWhatTheRecheckerWouldFindLater(t *testing.T) {
	check := func(n *node, mend func()) {
		n.scrub()
		n.sleep(time.Hour)
		require.False(n.t, n.wants().IsEmpty())
		mend()
		n.Recheck(ctx, extent.All, nil)
		n.checkWhole()
	}
	eachMisreading(t, func(w *world, spoil func([]byte) []byte) {
		n, name, _ := w.onePart()
		check(n, n.misread("bucket", name, spoil))
	})
	simulate(t, 1, func(w *world) {
		n, name, _ := w.onePart()
		right := n.disk.Bytes("bucket", name)
		n.disk.Delete("bucket", name)
		check(n, func() { n.disk.Put("bucket", name, right) })
	})
}

func TestARecheckThatRunsOutOfTimeIsFinishedSoon(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, _ := w.onePart()
		mend := n.misread("bucket", name, misreadings["zeros"])
		n.scrub()
		w.sleep(time.Hour)
		mend()
		over, cancel := w.main.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		w.sleep(time.Second)
		n.Recheck(over, extent.All, nil)
		w.sleep(5 * time.Second)
		n.checkWhole()
	})
}

func TestDamageIsReadAgainOnlyWhileItsWritesAreLacking(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, name, _ := w.onePart()
		peer := w.started(store.Config{})
		_, err := peer.fetch(n, n.cell(today).Held, 1<<30)
		require.NoError(t, err)
		n.misread("bucket", name, misreadings["one byte"])
		n.scrub()
		var reads int
		n.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Read && op.Name == name {
				reads++
			}
			return nil
		})
		w.sleep(time.Minute)
		require.NotZero(t, reads)
		n.heal(peer)
		reads = 0
		w.sleep(time.Hour)
		require.Zero(t, reads)
	})
}

// eachLogMisreading leaves out a wrong size, which only a remote bucket gives.
func eachLogMisreading(t *testing.T, story func(w *world, spoil func([]byte) []byte)) {
	for _, name := range []string{"zeros", "one byte"} {
		t.Run(name, func(t *testing.T) { simulate(t, 1, func(w *world) { story(w, misreadings[name]) }) })
	}
}

func TestALogThatAStartMisreadsIsKeptAndReadLater(t *testing.T) {
	eachLogMisreading(t, func(w *world, spoil func([]byte) []byte) {
		n := w.started(store.Config{})
		n.write(3)
		n.start() // which records the segment's length
		n.kill()
		name := n.files("data", ".log")[0]
		mend := n.misread("data", name, spoil)
		require.True(w.t, n.start().Damaged)
		w.sleep(time.Hour)
		n.start()
		w.sleep(time.Hour)
		mend()
		w.sleep(2 * time.Minute)
		n.checkWhole()
		require.Equal(w.t, []string{name}, n.Unread(), "a reading has ended the mark")
		n.dropUnread()
		require.Empty(w.t, n.Unread())
	})
}

func TestALogThatStaysDamagedGoesOnceNoRowIsShort(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(3)
		n.kill()
		name := n.files("data", ".log")[0]
		n.misread("data", name, misreadings["one byte"])
		n.start()
		w.sleep(time.Minute)
		require.Equal(t, []string{name}, n.Unread())
		n.dropUnread()
		w.sleep(time.Second)
		require.NotContains(t, n.files("data", ".log"), name)
		require.Empty(t, n.Unread())
	})
}

func TestAKeptLogWithTheLastCopyOutlivesAMisreading(t *testing.T) {
	eachLogMisreading(t, func(w *world, spoil func([]byte) []byte) {
		n, firstPart := w.stoppedWithAKeptLog()
		n.disk.Delete("bucket", firstPart)
		mend := n.misread("data", n.files("data", ".log")[0], spoil)
		n.start()
		w.sleep(24 * time.Hour)
		mend()
		w.sleep(2 * time.Minute)
		n.checkWhole()
	})
}

// The sync points are among the misread bytes, so the file alone passes for one with a torn tail.
func TestATailThatAStartMisreadsIsKeptIfCommitsAreMissing(t *testing.T) {
	half := func(b []byte) []byte { return b[:len(bytes.TrimRight(b, "\x00"))/2] }
	for name, test := range map[string]struct {
		spoil  func([]byte) []byte
		bySeal bool
	}{
		"zeros, and control's count": {func(b []byte) []byte { clear(b[len(half(b)):]); return b }, false},
		"too short, and the seal":    {half, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n := w.started(store.Config{})
				n.write(10)
				start := store.Start{Disk: 1, Commits: n.Commits()}
				n.kill()
				name := n.files("data", ".log")[0]
				mend := n.misread("data", name, test.spoil)
				misread := n.disk.Bytes("data", name)
				require.NoError(t, n.tryOpen())
				require.False(t, n.Boot().Damaged)
				if test.bySeal {
					start = store.Start{Disk: 1, BehindSeal: true}
				}
				require.NoError(t, n.Begin(ctx, start))
				for range 2 { // with the segment on the index's list, and then off it
					n.start()
					w.sleep(time.Hour)
					require.Equal(t, misread, n.disk.Bytes("data", name))
					require.Equal(t, []string{name}, n.Unread())
				}
				mend()
				w.sleep(2 * time.Minute)
				n.checkWhole()
				n.dropUnread()
				w.sleep(time.Second)
				require.NotContains(t, n.files("data", ".log"), name)
			})
		})
	}
}
