package control_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// refound restarts control on a new KV with the given entries.
func (w *world) refound(id uint64, entries []control.Entry, addrs ...string) {
	w.kv, w.cfg.Peers = control.NewMemoryKV(entries...), addrs
	w.kv.Founded = id
	w.kv.SetLeader("c0")
	w.startControl("c0", w.kv)
}

func (w *world) entries() []control.Entry {
	entries, err := w.kv.Load(w.Context())
	require.NoError(w, err)
	return entries
}

func (n *node) beatError() error {
	_, err := try(n.w, wire.Beat, n.heartbeat(0))
	return err
}

func TestAControlWhoseAddressesOthersHaveTakenStandsDownUntilItIsFoundedAnew(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		n := w.nodes[0]
		w.refound(1, w.entries(), "c0")
		n.prove()
		first := w.kv
		w.refound(2, w.entries(), "c0")
		n.prove()

		w.kv = first // it has gone on running
		w.startControl("c0", first)
		require.ErrorContains(t, n.beatError(), "have been replaced")
		w.startControl("c0", first)
		require.ErrorContains(t, w.nodes[1].beatError(), "have been replaced")

		w.refound(3, w.entries(), "c0")
		left := n.tenure
		n.prove()
		require.True(t, n.tenure.Outranks(left))
	})
}

func TestOldCopiesOfControlsDisksGoOnOnlyAtItsLatestAddresses(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		n := w.nodes[0]
		w.refound(1, w.entries(), "c0")
		old := w.entries()
		for id := range uint64(3) {
			w.refound(2+id, w.entries(), "c0", "c1", "c2")
		}
		n.prove()
		latest, err := control.Serial(w.entries())
		require.NoError(t, err)

		w.refound(10, old, "c0")
		require.ErrorContains(t, n.beatError(), "replaced by those at c0,c1,c2")
		for id := range uint64(20) {
			w.refound(11+id, w.entries(), "c0")
			w.sleep(time.Second)
		}
		require.ErrorContains(t, n.beatError(), "have been replaced")
		serial, err := control.Serial(w.entries())
		require.NoError(t, err)
		require.Less(t, serial, latest, "a replaced disk would win a comparison")

		w.refound(40, old, "c0", "c1", "c2")
		left := n.tenure
		n.prove()
		require.True(t, n.tenure.Outranks(left))
	})
}

func TestWhatAnotherTenureToldANodeIsNoticedOnceItsEpochsAreGivenOutAgain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.refound(1, w.entries(), "c0")
		fork, n := w.entries(), w.nodes[0]
		w.nodes[1].start()
		n.prove()

		w.refound(2, fork, "c0", "c1", "c2")
		for range 3 {
			w.nodes[2].start()
		}
		require.GreaterOrEqual(t, w.overview().Epoch, n.seen)
		require.ErrorIs(t, n.beatError(), wire.ErrBehind)
	})
}

func TestAfterNewAddressesOnlyNodesThatHaveStoredThemConfirmARecord(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.refound(1, w.entries(), "c0")
		before := w.first()
		spare := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return !before.Involves(n.id) })]
		w.refound(2, w.entries(), "c0", "c1", "c2")
		for _, changes := range []bool{false, true} { // the first answers tell of the tenure
			for _, n := range w.nodes {
				n.prove()
			}
			spare.propose(wire.Stray, before)
			require.Equal(t, changes, w.first().Epoch > before.Epoch)
		}
		require.EqualValues(t, 2, w.first().Era)
	})
}

// Such starts may yet turn to the old machines, and help with a move there.
func TestStartsThatAreHeldTogetherGetInButConfirmNoRecord(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.refound(1, w.entries(), "c0")
		before := w.first()
		spare := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return !before.Involves(n.id) })]
		members := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == spare })
		for _, n := range w.nodes {
			n.prove()
		}
		w.refound(2, w.entries(), "c0")
		inherited := w.overview().Epoch
		spare.start()
		var held wire.Registration
		for i, n := range members {
			n.seal = nil
			held = n.registration()
			held.Damaged, held.Insists, held.Tenure = true, true, n.tenure
			if _, err := try(w, wire.Register, held); i < 2 {
				require.ErrorContains(t, err, "has not heard from")
			}
		}
		marked := w.first()
		require.True(t, marked.Member(held.Node.ID).Forgetful)
		require.Zero(t, marked.Era, "a member could take the record from a peer")
		spare.propose(wire.Stray, marked)
		require.Equal(t, marked, w.first())

		held.Shards = []quorum.Ref{{Keys: marked.Keys, Epoch: inherited + 1}} // from the old machines
		require.Less(t, inherited+1, marked.Epoch)
		_, err := try(w, wire.Register, held)
		require.ErrorIs(t, err, wire.ErrBehind)
	})
}

func TestADelayedFarewellDoesNotStopTheStartThatARebuildHasHeard(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		n := w.nodes[0]
		delayed := wire.Farewell{Identity: n.identity(), Commits: n.commits, Digest: n.digest}
		n.start()
		w.loseControl()
		w.run(w.nodes...)
		w.sleep(15 * time.Second)
		require.False(t, w.overview().Rebuilding)

		_, _ = try(w, wire.Leave, delayed)
		w.sleep(15 * time.Second)
		require.True(t, w.overview().Nodes[0].Live)
	})
}

// A disk may be part of a copy of the cluster, whose original has to go on.
func TestARebuildTellsTheOldMachinesOnlyOnTheWordOfARunningNode(t *testing.T) {
	for _, running := range []bool{false, true} {
		inWorld(t, 3, func(w *world) {
			n, told := w.nodes[0], false
			old := rpc.NewEndpoint(w.p, w.net.Transport(w.p, "old"), "cluster", wire.Name)
			wire.Announce.Handle(old, func(context.Context, *wire.Identity) (*wire.Empty, error) {
				told = true
				return &wire.Empty{}, nil
			})
			w.net.Listen(w.p, "old", old)
			w.refound(1, w.entries(), "old")
			fork := w.entries()
			w.nodes[1].start()
			n.prove()

			w.refound(2, fork, "c0")
			require.ErrorIs(t, n.beatError(), wire.ErrBehind)
			testimony := n.testimony()
			if !running {
				testimony.Start, testimony.Sealed = 0, true
			}
			call(w, wire.Testify, testimony)
			w.sleep(time.Minute)
			require.True(t, w.overview().Rebuilding)
			require.Equal(t, running, told)
		})
	}
}
