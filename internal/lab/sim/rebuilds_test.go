package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
)

// Two rebuilds from one testimony give out the same epochs and counts. The first seats b's new machine, which alone
// hears of it, and the second seats the old one. Each would make a quorum with one peer, and miss the other's writes.
func TestRule8StartsOfRivalRebuildsDoNotBothSit(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Converge()
		twin := s.replace(s.b)
		s.cut(s.b, s.a, s.c, twin)
		s.loseARebuildThatOnlyBHeardOf()
		s.link(twin, s.a.Addr, s.c.Addr)
		for _, m := range s.Control.Members {
			s.link(twin, m.Addr)
		}
		for _, h := range []*sim.Host{s.a, s.c, twin} {
			s.awaitRebuilt(h)
		}

		s.link(s.b, s.a.Addr, s.c.Addr)
		s.ErrorContains(s.b.Do(func(ctx context.Context, n *node.Node) error {
			_, err := wire.Hello.Call(ctx, n.Endpoint, n.View.Addr(s.a.ID), &wire.Empty{})
			return err
		}), "different rebuilds")
		s.Sleep(5 * time.Second)
		s.cut(s.c, s.a, s.b)
		s.cut(twin, s.a)
		s.save(twin)
		s.Error(s.QueryAll(s.b, false))
		s.Error(s.Write(s.b, s.Scrape()))
		twin.Scrap()
		s.unaided()
	})
}

// loseARebuildThatOnlyBHeardOf has control rebuilt, and lost again before a or c learns the result. b is then kept from it.
func (s *story) loseARebuildThatOnlyBHeardOf() {
	lifts := []func(){s.keepFromControl(s.a), s.keepFromControl(s.c)}
	s.loseControl()
	s.b.AwaitServing()
	for _, lift := range lifts {
		lift()
	}
	lifts = []func(){s.muteOnceTestified(s.a), s.muteOnceTestified(s.c)}
	s.awaitRebuilt(s.b)

	s.keepFromControl(s.b)
	s.loseControl()
	for _, lift := range lifts {
		lift()
	}
}

func TestANodeThatRanThroughARebuildHasASealAgain(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.loseControl()
		s.awaitRebuilt(s.a)
		s.Sleep(5 * time.Second)
		s.save(s.a)
		s.b.PowerCut()
		s.a.Kill()
		s.a.AwaitServing()
		s.True(s.proven(s.a), "its seal is void")
		s.whole(s.a, s.c)
		s.b.Wipe()
		s.unaided()
	})
}

func loseAShardWithControl(s *story) {
	s.save(s.a)
	survivor := s.outsiders()[0]
	for _, h := range []*sim.Host{s.a, s.b, s.c} {
		h.Wipe()
		h.PowerCut()
	}
	s.loseControl()
	s.startInTurn(s.a, s.b, s.c)
	s.awaitRebuilt(survivor)
	r := s.Table().At(s.Series[0].Key)
	s.True(r.Halted())
	s.False(r.Doubts[0].Remembered)
	s.refused(survivor)
}

func TestARebuildEndsWithoutAnyMemberOfAShard(t *testing.T) { play(t, loseAShardWithControl, nodes(6)) }

// It takes a layout in which none of the lost nodes gets a seat in the keys that nobody remembers.
func TestADoubtOfForgottenKeysNamesNodesThatWereLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		playSeed(t, seed+1, loseAShardWithControl, nodes(6))
	}
}

func TestASpareNodeThatMissedARebuildRaisesNoDoubt(t *testing.T) {
	type history struct{ membersRestart, witnessesKnowIt bool }
	for name, when := range map[string]history{"running witnesses name it": {false, true}, "their disks do": {true, true}, "no witness does": {true, false}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				spare := s.outsiders()[0]
				members := []*sim.Host{s.a, s.b, s.c}
				s.NoError(s.Drain(spare.ID, false))
				s.Await("it has no seat", func() bool { return len(spare.Node.View.Mine())+len(spare.Node.View.MyShelves()) == 0 })
				s.save(s.a)
				if when.membersRestart {
					for _, h := range members {
						h.Kill()
					}
				}
				if !when.witnessesKnowIt {
					spare.Kill()
					spare = s.AddHost()
					spare.AwaitServing()
				}
				spare.Isolate()
				process := spare.Process
				s.loseControl()
				s.startInTurn(members...)
				s.awaitRebuilt(s.a)
				if when.membersRestart {
					s.dismissNow()
				}
				s.Sleep(10 * time.Second)
				for _, h := range members {
					h.Stop()
					s.awaitProven(h)
				}
				s.heal()
				s.Sleep(15 * time.Second)
				s.unaided()
				s.Equal(when.witnessesKnowIt, spare.Process == process, "it starts again only if control cannot place it")
			}, nodes(4))
		})
	}
}

func TestAForgottenIDIsUsedAgainByTheFirstNodeToReachAnEmptyControl(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.c.Wipe()
		s.c.Memory.Wipe()
		s.Forget(s.c.ID)
		s.Sleep(time.Minute)
		s.part(s.Control, s.Hosts...)
		s.loseControl()
		s.link(s.c, s.Control.Members[0].Addr)
		s.c.AwaitServing()
		s.Sleep(time.Second)
		s.heal()
		s.Await("it stops", func() bool { return !s.c.Running() })
		s.c.Start()
		s.Sleep(time.Minute)
		s.True(s.c.Serving(), "it was refused: %v", s.c.Exit)
		s.False(s.a.Node.View.Forgotten(s.c.ID))
		s.whole(s.Hosts...)
	}, nodes(4))
}

func TestNoRowWaitsForItsThirdCopyAfterARebuild(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.backfill(20 * time.Second)
		s.a.Wipe()
		s.a.Start()
		s.readyWithThreeCopies(s.a)
		for second := range 45 {
			if second == 20 { // balance moves seats about then
				s.NoError(s.Drain(s.c.ID, false))
			}
			s.save(s.b)
			s.saveLate(s.b)
			s.soon(6*time.Second, "all rows have three copies", func() bool { return s.Status(s.b).ThreeCopies })
			s.Sleep(time.Second)
		}
	})
}
