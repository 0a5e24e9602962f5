package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func (w *world) seats(i int) (seats, former int) {
	n := w.overview().Nodes[i]
	return n.Seats, n.Former
}

func TestStandInAndMoveBack(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.run(w.nodes...)
		w.nodes[0].beating.Kill()
		w.sleep(10 * time.Second)
		require.Zero(t, w.overview().StandIns)
		w.sleep(7 * time.Second)
		require.Equal(t, 3, w.overview().StandIns)

		w.nodes[0].start()
		w.run(w.nodes[0])
		require.Zero(t, w.overview().StandIns)
		for _, r := range w.nodes[0].mine() {
			require.Positive(t, r.Member("n0").Since, "it is a new stay")
			require.Empty(t, r.Former)
		}

		w.nodes[0].beating.Kill()
		w.sleep(11 * time.Minute)
		seats, former := w.seats(0)
		require.Equal(t, []int{0, 0, 3}, []int{w.overview().StandIns, seats, former}, "it is replaced, but may yet have rows")
	})
}

func TestReturningMemberTakesTheSeatOfOneThatHasSinceFailed(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.run(w.nodes...)
		w.nodes[1].beating.Kill()
		w.sleep(20 * time.Second)
		w.nodes[2].beating.Kill()
		w.nodes[1].start()
		w.run(w.nodes[1])
		w.sleep(20 * time.Second)
		for _, r := range w.records() {
			require.ElementsMatch(t, []quorum.NodeID{"n0", "n1", "n3"}, r.Voters())
			require.Empty(t, r.Member("n1").For)
			require.True(t, r.Awaits("n2"))
		}
	})
}

func TestControlsOwnOutageMakesNobodyQuiet(t *testing.T) {
	for name, outage := range map[string]func(*world){
		"paused":    func(w *world) { w.controls["c0"].Pause(); w.sleep(time.Minute); w.controls["c0"].Resume() },
		"restarted": func(w *world) { w.controls["c0"].Kill(); w.sleep(time.Minute); w.startControl("c0", w.kv) },
		"cut off": func(w *world) {
			for _, n := range w.nodes {
				w.net.Cut(string(n.id), "c0")
			}
			w.sleep(time.Minute)
			w.net.Heal()
		},
	} {
		inWorld(t, 6, func(w *world) {
			w.run(w.nodes...)
			before := w.records()
			w.nodes[0].beating.Pause()
			outage(w)
			w.sleep(10 * time.Second)
			w.nodes[0].beating.Resume()
			w.sleep(time.Minute)
			require.Equal(t, before, w.records(), name)
		})
	}
}

func TestDrainThrottleAndBrakes(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.run(w.nodes...)
		call(w, wire.Drain, wire.DrainRequest{Node: "n0"})
		call(w, wire.Throttle, wire.ThrottleRequest{BytesPerSecond: 1000})
		w.sleep(5 * time.Second)
		seats, former := w.seats(0)
		require.Zero(t, seats+former)
		require.EqualValues(t, 1000, call(w, wire.Lookup, wire.LookupRequest{}).BulkBytesPerSecond)

		call(w, wire.Drain, wire.DrainRequest{Node: "n0", Undo: true})
		w.sleep(20 * time.Second)
		seats, _ = w.seats(0)
		require.Positive(t, seats)

		w.nodes[1].beating.Kill()
		w.nodes[2].beating.Kill()
		w.sleep(20 * time.Second)
		require.True(t, call(w, wire.Lookup, wire.LookupRequest{}).Braked)
	})
}

func TestSplitKeepsMembersAndDoubts(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		loseEverything(w.nodes[1])
		loseEverything(w.nodes[2])
		parent := w.first()
		for _, n := range w.nodes {
			n.rowsPerSecond = 1500
		}
		w.run(w.nodes...)
		for waited := 0; len(w.records()) == 4; waited++ {
			require.Less(t, waited, 120)
			w.sleep(time.Second)
		}
		records := w.records()
		require.True(t, quorum.Table(records).Complete())
		for _, child := range records[:2] {
			require.True(t, parent.Keys.Covers(child.Keys))
			require.Greater(t, child.Epoch, parent.Epoch)
			require.Equal(t, *parent.Member("n1"), *child.Member("n1"))
			require.Equal(t, parent.Doubts, child.Doubts)
		}
	})
}

func membersOf(records []*quorum.Record) (members [][]quorum.NodeID) {
	for _, r := range records {
		members = append(members, r.Voters())
	}
	return members
}

func TestRebuild(t *testing.T) {
	for name, fromBackup := range map[string]bool{"empty": false, "from an old backup": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 6, func(w *world) {
				w.cfg.Retention = year
				backup, _ := w.kv.Load(t.Context())
				w.run(w.nodes...)
				call(w, wire.Drain, wire.DrainRequest{Node: "n0"})
				w.sleep(5 * time.Second)
				before := w.records()
				away := w.nodes[5]
				away.beating.Kill()
				if !fromBackup {
					backup = nil
				}
				w.loseControl(backup...)
				w.sleep(9 * time.Second)
				require.True(t, w.overview().Rebuilding, "it waits a while for every node")
				_, err := try(w, wire.Register, away.registration())
				require.ErrorIs(t, err, wire.ErrBehind)

				w.sleep(4 * time.Second)
				require.Equal(t, membersOf(before), membersOf(w.records()))
				require.Greater(t, w.first().Epoch, before[0].Epoch)
				got := away.start()
				require.Empty(t, got.Seal.Proofs, "seals are void")
				require.Equal(t, got.Seal.Generation, w.nodes[1].seal.Generation, "running nodes are told")
				for _, r := range away.mine() {
					require.True(t, r.Member(away.id).Unchecked, "nothing shows that its disk is not old")
					require.Empty(t, r.Doubts, "the other two ran throughout")
				}
			})
		})
	}
}

func TestRebuildNeedsTwoVotersOfEveryShard(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.loseControl()
		w.run(w.nodes[0])
		w.sleep(time.Minute)
		require.True(t, w.overview().Rebuilding)
		w.run(w.nodes[1])
		w.sleep(time.Second)
		require.Len(t, w.records(), 3)
	})
}

func TestRebuildMarksADiskThatWasWipedMeanwhile(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.loseControl()
		loseEverything(w.nodes[0])
		w.run(w.nodes...)
		w.sleep(5 * time.Second)
		require.True(t, w.first().Member("n0").Forgetful)
	})
}
