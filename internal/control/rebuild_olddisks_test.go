package control_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

func TestTwoEmptyDisksHaltAShardOnlyOnOtherMachines(t *testing.T) {
	for name, home := range map[string]uint64{"the same machines": 0, "other machines at the same addresses": 7} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 3, func(w *world) {
				for _, n := range w.nodes[:2] {
					n.home = home
					loseEverything(n)
				}
				require.Len(t, w.first().Doubts, 1)
				require.Equal(t, home != 0, w.first().Halted())
			})
		})
	}
}

func TestAnIntactDiskMayMoveToAnotherMachine(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		before := w.first()
		for _, n := range w.nodes {
			n.home, n.seal = 7, nil
			n.start()
		}
		require.Equal(t, before, w.first())
	})
}

func TestNoDiskFromBeforeARebuildOutranksIt(t *testing.T) {
	serial := func(w *world) uint64 {
		entries, _ := w.kv.Load(t.Context())
		serial, err := control.Serial(entries)
		require.NoError(t, err)
		return serial
	}
	inWorld(t, 3, func(w *world) {
		for range 50 {
			w.nodes[0].start()
		}
		w.run(w.nodes...)
		for range 2 {
			before := serial(w)
			w.loseControl()
			w.sleep(3 * time.Second)
			require.Len(t, w.records(), 3)
			require.Greater(t, serial(w), before)
		}
	})
}

// The old control would give the start a count that the node has had before, and its peers' fences would then stop it.
func TestAnEmptyDiskIsNotCountedByAnOldControl(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		backup, _ := w.kv.Load(t.Context())
		n := w.nodes[0]
		for range 3 {
			loseEverything(n)
		}
		w.nodes[1].prove()
		fence := w.first().Member(n.id).Fence
		w.loseControl(backup...)
		n.wipe()
		n.seal = nil
		reg := n.registration()
		_, err := try(w, wire.Register, reg)
		require.ErrorContains(t, err, "has not heard from")

		w.run(w.nodes[1:]...)
		w.sleep(15 * time.Second)
		require.Greater(t, n.startAs(reg).Seal.Start, fence)
	})
}

func TestWhatWasLoadedChangesOnlyOnceItIsConfirmed(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		before := w.first()
		w.startControl("c0", w.kv)
		w.run(w.nodes[0])
		w.nodes[0].propose(wire.Unsure, before)
		call(w, wire.Forget, wire.ForgetRequest{Node: "n2"})
		_, err := try(w, wire.ChangeTenants, wire.TenantChange{Action: wire.DeleteTenant, Names: []string{"acme"}})
		require.ErrorContains(t, err, "has not heard from n1 since")
		w.sleep(time.Minute)
		require.Equal(t, before, w.first())

		w.run(w.nodes[1])
		w.sleep(15 * time.Second)
		require.True(t, w.first().Member("n2").Forgotten)
		call(w, wire.ChangeTenants, wire.TenantChange{Action: wire.DeleteTenant, Names: []string{"acme"}})
	})
}

func TestTwoProvenMembersConfirmARecord(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.startControl("c0", w.kv)
		w.run(w.nodes[1:]...)
		w.sleep(30 * time.Second)
		for _, r := range w.records() {
			require.Nil(t, r.Member("n0"), "it has a stand-in")
		}
	})
}

func TestACloneWithTheSameAddressIsRefusedWhileTheNodeRuns(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		n, occupant := w.nodes[0], wire.Occupant{Disk: w.nodes[0].disk, Active: true}
		endpoint := rpc.NewEndpoint(w.p, w.net.Transport(w.p, "n0"), "cluster", n.id)
		wire.Hello.Handle(endpoint, func(context.Context, *wire.Empty) (*wire.Occupant, error) { return &occupant, nil })
		w.net.Listen(w.p, "n0", endpoint)
		_, err := try(w, wire.Register, n.registration())
		require.ErrorIs(t, err, wire.ErrRefused)

		occupant.Active = false // the start itself answers
		n.start()
	})
}

func TestAMarkedMemberThatRestartsBesideADisplacedOneRenewsTheDoubt(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		loseEverything(w.nodes[0])
		w.nodes[1].home = 7
		loseEverything(w.nodes[1])
		w.run(w.nodes[1:]...)
		w.sleep(time.Hour)
		w.nodes[0].seal = nil
		w.nodes[0].start()
		require.Greater(t, w.first().Doubts[0].Until, w.p.Now().UnixMilli())
	})
}

func TestABlankCopyOfAForgottenDiskIsNotTakenForANewOne(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		n := w.nodes[0]
		w.run(w.nodes[1:]...)
		w.sleep(time.Minute)
		call(w, wire.Forget, wire.ForgetRequest{Node: n.id})
		n.table, n.seen, n.seal = nil, 0, nil
		reg := n.registration()
		reg.Blank, reg.Insists = true, true
		_, err := try(w, wire.Register, reg)
		require.ErrorIs(t, err, wire.ErrRefused)

		reg.Disk, reg.NewDisk, reg.Blank = n.disk+1, n.disk+1, false
		_, err = try(w, wire.Register, reg)
		require.ErrorIs(t, err, wire.ErrRefused)

		reg.Blank = true
		require.True(t, n.startAs(reg).Lapsed)
	})
}
