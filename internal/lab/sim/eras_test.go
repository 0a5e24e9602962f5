package sim_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// recordAt returns a host's record of the shard that is written to.
func (s *story) recordAt(h *sim.Host) *quorum.Record { return h.Node.View.Table().At(s.Series[0].Key) }

// raiseEpochs has the hosts' control give out many epochs, and then one to each shard that lacks any of them. No member changes.
func (s *story) raiseEpochs(hosts ...*sim.Host) {
	for i := range int64(40) {
		s.throttleTo(hosts[0], 1<<30+i)
	}
	for _, h := range hosts {
		s.NoError(h.Do(func(ctx context.Context, n *node.Node) error {
			var changes []wire.Change
			for _, r := range n.View.Table() {
				changes = append(changes, wire.Change{Kind: wire.Stray, Shard: r.Ref()})
			}
			return n.Session.Propose(ctx, changes)
		}))
	}
}

// moveBehindTheOldMachines leaves c and a spare node with the old control machines, which raise the shard's epoch.
// At lower epochs, the new ones give c's seat to a joiner. A write is then saved on b and the joiner, and a can fetch nothing.
func (s *story) moveBehindTheOldMachines(replace func(*story) *sim.ControlPlane) (old *sim.ControlPlane) {
	spare := s.zoneMate(s.a)
	s.save(s.a)
	s.Sleep(time.Minute)
	old = replace(s)
	others := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return h == s.c || h == spare })
	s.part(s.Control, s.Hosts...)
	s.Sleep(10 * time.Second) // for the old machines to confirm the record
	for _, h := range others {
		s.link(h, s.Control.Members[0].Addr)
	}
	s.part(old, others...)
	s.cut(s.c, others...)
	s.cut(spare, s.Hosts...)
	s.Sleep(10 * time.Second)
	s.raiseEpochs(spare, s.c)
	s.Await("c has a stand-in", func() bool { return s.recordAt(s.a).Member(s.c.ID) == nil })
	s.Sleep(time.Second)
	s.Less(s.recordAt(s.a).Epoch, s.recordAt(s.c).Epoch)
	s.cut(s.a, others...)
	s.NoError(s.Write(s.b, s.Scrape()))
	return old
}

func TestRule16ARebuildKeepsAMoveThatALaterEpochOfOtherMachinesLacks(t *testing.T) {
	play(t, func(s *story) {
		old := s.moveBehindTheOldMachines(func(s *story) *sim.ControlPlane { return s.ReplaceTwoControls(true) })
		s.part(old, s.c)
		s.link(s.c, s.Control.Members[0].Addr, s.a.Addr)
		s.Sleep(time.Minute)
		s.CheckVouchers()
		_ = s.QueryAll(s.c, false) // the ledger checks an answer
		s.heal()
		s.Sleep(time.Minute)
		s.onlyActive(old)
	}, nodes(6))
}

// No address is a former one, so nobody announces the new machines, and each node goes on with the control that answers it.
func TestRule16NodesDoNotStaySplitBetweenTwoControlsAtTheSameAddresses(t *testing.T) {
	play(t, func(s *story) {
		old := s.moveBehindTheOldMachines((*story).ReplaceTwoControlsInPlace)
		s.Sleep(time.Minute)
		s.heal()
		s.Sleep(2 * time.Minute)
		s.onlyActive(old)
		s.unaided()
	}, nodes(6))
}

// startBesideTheOldMachines has a restart where it reaches only c and the old machines, which are then switched off.
// It reports whether they let a in on their own records.
func (s *story) startBesideTheOldMachines(old *sim.ControlPlane) (admitted bool) {
	s.a.Kill()
	s.part(s.Control, s.a)
	s.link(s.a, old.Members[0].Addr, old.Members[1].Addr, s.c.Addr)
	s.a.Start()
	s.Sleep(time.Minute)
	s.CheckVouchers()
	_ = s.QueryAll(s.c, false) // the ledger checks an answer
	admitted = s.a.Serving() && s.recordAt(s.a).Epoch < quorum.RebuildGap
	old.Kill()
	s.heal()
	s.Sleep(time.Minute)
	return admitted
}

func TestRule16AStartDoesNotBringBackControlMachinesThatWereReplaced(t *testing.T) {
	play(t, func(s *story) {
		s.startBesideTheOldMachines(s.moveBehindTheOldMachines((*story).ReplaceTwoControlsInPlace))
		s.True(s.Control.Active(), "the new machines have stood down")
		s.unaided()
	}, nodes(6))
}

func (s *story) startBesideRestartedOldMachines() {
	old := s.moveBehindTheOldMachines((*story).ReplaceTwoControlsInPlace)
	old.Kill()
	old.Start()
	s.False(s.startBesideTheOldMachines(old), "the old machines have not noticed the other branch")
}

func TestRule16OldControlMachinesThatRestartDoNotUndoTheirSuccessorsMove(t *testing.T) {
	play(t, func(s *story) {
		s.startBesideRestartedOldMachines()
		s.Control.Kill()
		s.Control.Start()
	}, nodes(6))
}

func TestControlDoesNotYieldToOldMachinesThatRestart(t *testing.T) {
	play(t, func(s *story) {
		old := s.ReplaceTwoControlsInPlace()
		s.part(old, s.Hosts...)
		s.Sleep(30 * time.Second) // for the nodes to follow the new machines
		old.Kill()
		old.Start()
		s.startBesideTheOldMachines(old)
		s.True(s.Control.Active(), "the new machines have stood down")
	}, nodes(6))
}

// doubtBeforeTheOldMachines has a and b lose a write with their disks, and register with the old control machines.
// The new ones have given c's seat to a joiner, and know nothing of that.
func (s *story) doubtBeforeTheOldMachines(atLowerEpochs bool) (old *sim.ControlPlane) {
	joiner := s.outsiders()[0]
	s.save(s.a)
	s.Sleep(time.Minute)
	old = s.ReplaceTwoControls(true)
	s.part(s.Control, s.Hosts...)
	s.Sleep(10 * time.Second) // for the old machines to confirm the record
	for _, h := range []*sim.Host{s.a, s.b, joiner} {
		s.link(h, s.Control.Members[0].Addr, s.Control.Members[1].Addr, s.Control.Members[2].Addr)
		s.part(old, h)
		s.cut(s.c, h)
	}
	if atLowerEpochs {
		s.Sleep(2 * time.Second)
		s.raiseEpochs(s.a)
	}
	s.Await("c has a stand-in", func() bool { return s.proven(joiner) })
	s.cut(joiner, s.a, s.b)
	s.save(s.a)
	s.part(s.Control, s.a, s.b)
	for _, h := range []*sim.Host{s.a, s.b} {
		h.Wipe()
		h.PowerCut()
		s.link(h, old.Members[0].Addr, old.Members[1].Addr, s.c.Addr)
	}
	s.awaitAllProven()
	s.Sleep(5 * time.Second) // for the marks to go
	s.NotEmpty(s.recordAt(s.c).Doubts)
	s.Equal(atLowerEpochs, s.recordAt(s.c).Epoch < s.recordAt(joiner).Epoch)
	return old
}

func TestRule16ARebuildKeepsADoubtThatOnlyTheOldMachinesRecorded(t *testing.T) {
	for name, lower := range map[string]bool{"at a higher epoch": false, "at a lower one": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.doubtBeforeTheOldMachines(lower).Kill()
				s.heal()
				s.Sleep(time.Minute)
				s.refused(s.Hosts...)
			}, nodes(4))
		})
	}
}

func TestRule16ARebuildKeepsALossThatOnlyTheOldMachinesRecorded(t *testing.T) {
	play(t, func(s *story) {
		old := s.doubtBeforeTheOldMachines(false)
		s.NoError(s.Accept(s.c, adminapi.AcceptRequest{All: true}))
		s.Sleep(5 * time.Second)
		old.Kill()
		s.heal()
		s.Sleep(time.Minute)
		s.Len(s.recordAt(s.a).Losses, 1)
		s.Empty(s.recordAt(s.a).Doubts)
	}, nodes(4))
}

// The old machines change the shard at the very epoch at which the new ones have seated the joiner.
func TestRule16RecordsOfTwoControlsAtOneEpochMakeNoQuorum(t *testing.T) {
	play(t, func(s *story) {
		spare := s.zoneMate(s.a)
		s.save(s.a)
		s.Sleep(time.Minute)
		old := s.ReplaceTwoControls(true)
		others := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return h == s.c || h == spare })
		s.part(s.Control, s.Hosts...)
		s.Sleep(10 * time.Second) // for the old machines to confirm the record
		for _, h := range others {
			s.link(h, s.Control.Members[0].Addr, s.Control.Members[1].Addr, s.Control.Members[2].Addr)
		}
		s.part(old, others...)
		s.cut(s.c, others...)
		s.cut(spare, s.Hosts...)
		s.Sleep(10 * time.Second)
		s.raiseEpochs(s.a)
		s.Await("c has a stand-in", func() bool { return s.recordAt(s.a).Member(s.c.ID) == nil })
		s.Sleep(10 * time.Second)
		for i := int64(0); s.c.Node.View.Orders().Version < s.recordAt(s.a).Epoch-1; i++ {
			s.throttleTo(s.c, 1<<30+i)
			s.Sleep(100 * time.Millisecond)
		}
		s.NoError(spare.Do(func(ctx context.Context, n *node.Node) error {
			return n.Session.Propose(ctx, []wire.Change{{Kind: wire.Stray, Shard: s.recordAt(s.c).Ref()}})
		}))
		s.Sleep(time.Second)
		s.Equal(s.recordAt(s.a).Ref(), s.recordAt(s.c).Ref())
		s.cut(s.a, others...)
		s.NoError(s.Write(s.b, s.Scrape()))
		s.link(s.c, s.a.Addr)
		s.Sleep(time.Second)
		s.CheckVouchers()
		s.Error(s.QueryAll(s.c, false))
		s.Error(s.Write(s.c, s.Scrape()))
		old.Kill()
		s.heal()
		s.Sleep(time.Minute)
	}, nodes(6))
}

// The former holder has the record from before the doubt. A start then marks the one with the doubt, before two members have stored the era.
func TestARebuildFromNothingKeepsTheDoubtOfAProvisionalRecord(t *testing.T) {
	play(t, func(s *story) {
		former := s.c
		s.c = s.outsiders()[0]
		s.save(s.a)
		s.cut(former, s.a, s.b, s.c) // so that it cannot give up its rows
		s.NoError(s.Drain(former.ID, false))
		s.Await("the seat has moved", func() bool { return s.proven(s.c) })
		s.Sleep(time.Minute)
		former.Isolate()
		s.c.Kill()
		s.save(s.a)
		s.a.Wipe()
		s.b.Wipe()
		s.awaitAllProven()
		s.Sleep(5 * time.Second) // for the marks to go

		s.Control.Kill()
		lift := s.drop(func(p simnet.Packet) bool { return p.To == s.b.Addr && strings.HasPrefix(p.Method, "control.") })
		s.c.Wipe()
		s.cut(s.c, s.a, s.b)
		s.Control.Start()
		s.c.AwaitServing()
		lift()
		s.Await("b has the mark", func() bool { return s.recordAt(s.b).Member(s.c.ID).Forgetful })
		s.Zero(s.recordAt(s.a).Era)
		s.NotEmpty(s.recordAt(s.a).Doubts)
		s.Empty(s.recordAt(former).Doubts)

		s.Control.Wipe()
		s.heal()
		s.cut(former, s.a, s.b, s.c) // or they would tell it
		s.Control.Start()
		s.Sleep(time.Minute)
		s.refused(s.a, s.b, s.c)
	}, nodes(4), noSeals)
}

// No start can store the new era before it is let in, and each has a mark to get first.
func TestThreeMembersOnOldDisksStartAfterControlHasRestarted(t *testing.T) {
	play(t, func(s *story) {
		old := images(s.Hosts...)
		s.save(s.a)
		s.Sleep(5 * time.Second)
		s.cutPower()
		for _, h := range s.Hosts {
			h.RollBack(old[h])
		}
		s.Control.Start()
		s.awaitAllProven()
		s.refused(s.Hosts...)
	})
}

func TestAMemberThatMissedSeveralTenuresCatchesUpWhileControlIsDown(t *testing.T) {
	play(t, func(s *story) {
		restartControl := func() {
			s.Control.Kill()
			s.Control.Start()
			s.Sleep(6 * time.Second)
		}
		s.save(s.a)
		s.c.Isolate()
		restartControl()
		s.b.Wipe()
		s.b.PowerCut()
		s.b.AwaitServing()
		s.Sleep(3 * time.Second)
		s.Less(s.recordAt(s.c).Epoch, s.recordAt(s.a).Epoch)
		restartControl()
		s.Control.Kill()
		s.heal()
		s.Sleep(30 * time.Second)
		s.save(s.c)
		s.whole(s.Hosts...)
		s.Control.Start()
	})
}
