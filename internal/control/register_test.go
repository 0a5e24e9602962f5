package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestWhatAStartKeeps(t *testing.T) {
	type outcome struct{ sealed, marked bool }
	reboot := func(n *node) { n.seal = nil }
	newTenure := func(n *node) {
		n.w.kv.Founded++
		n.w.startControl("c0", n.w.kv)
	}
	for name, c := range map[string]struct {
		before  func(*node)
		damaged bool
		want    outcome
	}{
		"a crash":                          {before: func(*node) {}, want: outcome{sealed: true}},
		"a swapped disk":                   {before: (*node).wipe, want: outcome{sealed: true}},
		"a reboot":                         {before: reboot},
		"a clean stop, and a reboot":       {before: func(n *node) { n.farewell(); reboot(n) }},
		"a crash, and a new tenure":        {before: newTenure},
		"a swapped disk, and a new tenure": {before: func(n *node) { n.wipe(); newTenure(n) }},
		"a new tenure, and then a crash":   {before: func(n *node) { newTenure(n); n.prove() }, want: outcome{sealed: true}},
		"an unproven start's seal":         {before: func(n *node) { n.seal.Proofs = nil }},
		"the seal of another stay":         {before: func(n *node) { n.seal.Proofs = []quorum.Proof{{Keys: extent.All, Since: 9}} }},
		"another control's seal":           {before: func(n *node) { n.seal.Generation++ }},
		"the seal of the start before last": {before: func(n *node) {
			old := *n.seal
			n.start()
			n.seal = &old
		}},
		"a wiped disk":                        {before: func(n *node) { n.wipe(); reboot(n) }, want: outcome{marked: true}},
		"another disk":                        {before: func(n *node) { n.disk++; reboot(n) }, want: outcome{marked: true}},
		"fewer commits than it reported":      {before: func(n *node) { n.commits--; reboot(n) }, want: outcome{marked: true}},
		"another digest than it stopped with": {before: func(n *node) { n.farewell(); n.digest[0]++; reboot(n) }, want: outcome{marked: true}},
		"a damaged index":                     {before: reboot, damaged: true, want: outcome{marked: true}},
		"fewer commits than an earlier controller heard": {before: func(n *node) {
			n.commits += 100
			n.prove()
			n.w.sleep(15 * time.Second)
			n.w.startControl("c0", n.w.kv)
			n.w.nodes[1].prove()
			n.w.nodes[2].prove()
			n.commits--
			reboot(n)
		}, want: outcome{marked: true}},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 3, func(w *world) {
				n, before := w.nodes[0], w.first()
				c.before(n)
				reg := n.registration()
				reg.Damaged = c.damaged
				got, after := n.startAs(reg), w.first()
				require.Equal(t, c.want, outcome{quorum.Proves(got.Seal.Proofs, after, n.id), after.Member(n.id).Forgetful})
				require.Equal(t, c.want.marked, after.Epoch > before.Epoch)
				require.Equal(t, c.want.marked, after.Member(n.id).Fence == got.Seal.Start)
				require.Empty(t, after.Doubts)
			})
		})
	}
}

func loseEverything(n *node) {
	n.wipe()
	n.seal = nil
	n.start()
}

func TestTwoMarksAreADoubt(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		loseEverything(w.nodes[0])
		stale := w.first()
		w.nodes[0].propose(wire.ClearMark, stale)
		loseEverything(w.nodes[1])
		require.Empty(t, w.first().Doubts, "the first had recovered")

		w.sleep(2 * time.Second)
		w.nodes[0].skew = -year
		loseEverything(w.nodes[0])
		w.nodes[0].propose(wire.ClearMark, stale)
		r := w.first()
		require.True(t, r.Member("n0").Forgetful, "proof from before the wipe clears nothing")
		require.Len(t, r.Doubts, 1)
		require.Equal(t, []quorum.NodeID{"n0", "n1"}, r.Doubts[0].Nodes)
		require.WithinDuration(t, w.p.Now().Add(10*time.Minute), time.UnixMilli(r.Doubts[0].Until), time.Second)

		accept := wire.AcceptRequest{Losses: []wire.Acceptance{{Shard: r.Ref(), Doubt: r.Doubts[0].ID, Loss: quorum.Loss{MaxTime: w.p.Now().UnixMilli()}}}}
		call(w, wire.Accept, accept)
		r = call(w, wire.Accept, accept).Records[0]
		require.Empty(t, r.Doubts)
		require.Len(t, r.Losses, 1)
		require.Len(t, w.records()[1].Doubts, 1, "other shards keep theirs")
	})
}

func TestRegistrationsThatArriveTwiceOrLate(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		n := w.nodes[0]
		first, neverSent := n.registration(), n.registration()
		answer := n.startAs(first)
		require.Equal(t, answer.Seal, call(w, wire.Register, first).Seal)

		old := n.heartbeat(0)
		w.sleep(time.Second)
		n.start()
		for _, late := range []wire.Registration{first, neverSent} {
			_, err := try(w, wire.Register, late)
			require.ErrorContains(t, err, "a start before the current one")
		}
		_, err := try(w, wire.Beat, old)
		require.ErrorIs(t, err, wire.ErrSuperseded)
		_, err = try(w, wire.Leave, wire.Farewell{Identity: old.Identity})
		require.ErrorIs(t, err, wire.ErrSuperseded)

		w.sleep(2 * time.Second)
		_, err = try(w, wire.Register, neverSent)
		require.ErrorIs(t, err, wire.ErrOvertaken, "it is late even when the node is out of touch")

		neverSent.Clock += year.Milliseconds()
		neverSent.Commits = 0
		_, err = try(w, wire.Register, neverSent)
		require.ErrorIs(t, err, wire.ErrOvertaken, "a clock that was ahead does not make it a rollback")

		n.skew = -year
		require.Equal(t, answer.Seal.Start+2, n.start().Seal.Start, "a clock that went back only delays a start")
	})
}

func TestOnlyTheFirstStartOfAnIDInAFormedClusterIsNew(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		n := &node{w: w, id: "n3"}
		first := n.registration()
		require.True(t, n.startAs(first).New)
		require.True(t, call(w, wire.Register, first).New, "the answer was lost")

		n.wipe()
		require.False(t, n.start().New, "it has no seat, but may have kept past days")

		n.farewell()
		call(w, wire.Forget, wire.ForgetRequest{Node: n.id})
		n.wipe()
		require.False(t, n.start().New, "a forgotten id")

		w.loseControl()
		n.wipe()
		require.False(t, n.start().New, "an empty control cannot tell")
	})
}

func TestARepeatedRegistrationIsAsNewAsItsFirstDelivery(t *testing.T) {
	t.Run("the cluster has formed since", func(t *testing.T) {
		beforeForming(t, 2, func(w *world) {
			n := &node{w: w, id: "n2"}
			first := n.registration()
			require.False(t, n.startAs(first).New)
			call(w, wire.Form, w.formRequest(3))
			require.True(t, call(w, wire.Register, first).New)
		})
	})
	t.Run("another controller has taken over", func(t *testing.T) {
		inWorld(t, 3, func(w *world) {
			n := &node{w: w, id: "n3"}
			first := n.registration()
			require.True(t, n.startAs(first).New)
			w.startControl("c0", w.kv)
			require.True(t, call(w, wire.Register, first).New)
			require.False(t, (&node{w: w, id: "n4"}).start().New, "no node has borne out the records")
		})
	})
}

// deluded is a KV as seen by a process that always takes itself for the leader.
type deluded struct{ *control.MemoryKV }

func (deluded) Leader() string { return "c0" }

func TestDeposedControllerAnswersNoRegistration(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.startControl("c0", deluded{w.kv})
		reg := w.nodes[0].registration()
		w.nodes[0].startAs(reg)
		w.kv.SetLeader("c1")
		w.startControl("c1", w.kv)
		before, _ := w.kv.Load(t.Context())
		_, err := try(w, wire.Register, reg)
		require.ErrorContains(t, err, wire.ErrNoLeader.Error(), "not even one that it answered before")
		after, _ := w.kv.Load(t.Context())
		require.Equal(t, before, after)
	})
}

func TestAnyProcessTakesAnyCall(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.kv.SetLeader("c1")
		w.startControl("c1", w.kv)
		require.Equal(t, "c1", w.overview().Active)
		require.NotEmpty(t, w.nodes[0].start().Seal.Proofs)
		_, err := try(w, wire.Drain, wire.DrainRequest{Node: "n0"})
		require.ErrorIs(t, err, wire.ErrRefused)
	})
}

func TestForget(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		for _, id := range []quorum.NodeID{"n0", "nobody"} {
			_, err := try(w, wire.Forget, wire.ForgetRequest{Node: id})
			require.ErrorIs(t, err, wire.ErrRefused)
		}
		w.nodes[1].propose(wire.Excuse, w.first())
		require.Empty(t, w.first().Doubts, "nobody is forgotten yet")

		w.nodes[0].farewell()
		call(w, wire.Forget, wire.ForgetRequest{Node: "n0"})
		_, err := try(w, wire.Register, w.nodes[0].registration())
		require.ErrorIs(t, err, wire.ErrRefused)

		w.nodes[1].propose(wire.Excuse, w.first())
		require.True(t, w.first().Member("n1").Excused)
		require.Len(t, w.first().Doubts, 1)
		w.nodes[1].seal = nil
		w.nodes[1].start()
		require.False(t, w.first().Member("n1").Excused, "an excuse lasts for one start")
	})
}

func TestAcceptedLossesAreClippedAndKeptOnce(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		day := extent.DayOf(w.p.Now().UnixMilli())
		lost := extent.OfWrite(extent.All, extent.WriteID{Stream: 1, Seq: 1})
		accept := wire.AcceptRequest{Losses: []wire.Acceptance{{Shard: quorum.Ref{Keys: extent.All}, Loss: quorum.Loss{Day: day, Extent: lost}}}}
		call(w, wire.Accept, accept)
		for _, r := range call(w, wire.Accept, accept).Records {
			require.Len(t, r.Losses, 1)
			require.True(t, r.Accepted(day).Equal(lost.Clip(r.Keys)))
		}
	})
}
