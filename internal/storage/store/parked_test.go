package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// parking returns a node that has parked three writes.
func (w *world) parking(cfg store.Config) *node {
	n := w.started(cfg)
	n.ParkOn(extent.Ranges{extent.All})
	n.write(3)
	w.sleep(time.Second)
	require.EqualValues(w.t, 3*40, n.Stats().ParkedRows)
	return n
}

func (n *node) inParts() (all extent.Extent) {
	for _, p := range n.Parts() {
		all = all.Union(p.Extent)
	}
	return all
}

func TestParkedWritesAreHeldAndTakeNoHead(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.parking(store.Config{})
		requireExtent(t, ids(1, 3), n.Held(extent.All, today, today).On(today))
		requireExtent(t, ids(1, 3), n.Known(extent.All, today, today).On(today))
		requireExtent(t, ids(1, 3), n.cell(today).Held)
		require.Empty(t, n.Heads())
		require.Contains(t, n.Tenants(extent.All), "tenant6")
		require.False(t, n.Replayed(extent.All, today, today))
		require.False(t, n.Replaying())

		commits := n.Commits()
		require.NoError(t, n.append(n.writes[1]))
		require.Equal(t, commits, n.Commits(), "a write that is held is not logged again")

		sent, err := n.ReadWrites(ctx, today, ids(1, 3), 1<<20)
		require.NoError(t, err)
		require.Len(t, sent, 3)
		require.Empty(t, n.Heads(), "a peer is served from the log")
	})
}

func TestAReadEndsTheParkingOfItsKeys(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n, halves := w.started(store.Config{}), extent.All.Split(2)
		writeBoth := func() {
			n.ParkOn(extent.Ranges{extent.All})
			require.NoError(t, n.append(n.newWrite(today, halves[0], 40), n.newWrite(today, halves[1], 40)))
		}
		writeBoth()
		n.Snapshot(halves[0], today, today).Close()
		writeBoth()
		require.True(t, n.Replayed(halves[0], today, today))
		require.False(t, n.Replayed(halves[1], today, today))
		n.checkWhole()
	})
}

func TestParkedWritesSurviveAPowerCut(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.parking(store.Config{KeepLog: time.Millisecond})
		w.sleep(time.Minute)
		n.powerCut()
		n.start()
		n.checkWhole()
	})
}

func TestParkedWritesAreFlushedWhenAHeadWouldBe(t *testing.T) {
	for name, cause := range map[string]func(*node){
		"their age":      func(n *node) { n.sleep(store.DefaultFlushInterval) },
		"a flush":        (*node).flush,
		"a peer's flush": func(n *node) { require.NoError(t, n.FlushWrites(ctx, today, ids(1, 3))) },
		"a full segment": func(n *node) { n.write(30) },
		"a purge":        (*node).DropLog,
		"a full disk": func(n *node) {
			for n.fill(); n.append(n.newWrite(today, extent.All, 1)) == nil; {
				continue
			}
		},
		"a closed day": func(n *node) { n.CutIdle(today + 1) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n := w.parking(store.Config{SegmentRows: 1000, ReserveBytes: 1 << 20})
				cause(n)
				w.sleep(5 * time.Second)
				require.True(t, n.inParts().Contains(ids(1, 3)))
				n.checkWhole()
			})
		})
	}
}

func TestWritesAreReplayedOnceTheirKeysAreNoLongerParked(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.parking(store.Config{})
		n.ParkOn(extent.Ranges{extent.All.Split(2)[0]})
		n.write(1)
		w.sleep(time.Second)
		require.True(t, n.Replayed(extent.All, today, today))
		require.Empty(t, n.Parts())
		n.checkWhole()
	})
}

func TestAParkedWriteThatHasRottedIsWanted(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.parking(store.Config{})
		require.True(t, n.disk.Flip("data", n.files("data", ".log")[0], n.Stats().LogBytes-100))
		n.read(today)
		requireExtent(t, ids(3, 3), n.wants())
		n.checkHonest()
	})
}

func TestParkedWritesGoWithTheirDay(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.parking(store.Config{KeepLog: time.Second})
		require.NoError(t, n.Expire(ctx, today+1))
		w.sleep(5 * time.Second)
		require.Empty(t, n.files("data", ".log"))
		require.Empty(t, n.Cells(extent.All, today, today))
	})
}

func TestAReleaseDropsParkedWritesOnlyIfAllAreConfirmed(t *testing.T) {
	for last, left := range map[uint32]extent.Extent{2: ids(1, 3), 3: {}} {
		simulate(t, 1, func(w *world) {
			n := w.parking(store.Config{})
			cell := n.cell(today)
			cell.Held = ids(1, last)
			require.NoError(t, n.Release(ctx, extent.All, []store.Cell{cell}))
			require.Equal(t, left.IsEmpty(), len(n.files("bucket", "")) == 0)
			for range 2 {
				requireExtent(t, left, n.cell(today).Known.Extent)
				requireExtent(t, left, n.cell(today).Held)
				n.checkHonest()
				n.start()
			}
		})
	}
}

func TestTheReplayOfParkedWritesGivesWayWhoeverWaitsForIt(t *testing.T) {
	for name, wait := range map[string]func(*node){
		"a flush": func(n *node) { n.flush() },
		"a read":  func(n *node) { n.Snapshot(extent.All, today, today).Close() },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				budget := pace.New(pace.Config{Runtime: crowded{w.main}, Processors: 1})
				n, waiter := w.parking(store.Config{Budget: budget}), sched.NewGroup(w.main)
				budget.Queried()
				waiter.Go(func() { wait(n) })
				w.sleep(time.Second / 2)
				require.True(t, n.Replaying())
				waiter.Wait()
				require.False(t, n.Replaying())
			})
		})
	}
}
