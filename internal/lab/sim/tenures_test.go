package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
)

// part cuts hosts off from all the processes of one control.
func (s *story) part(p *sim.ControlPlane, hosts ...*sim.Host) {
	for _, m := range p.Members {
		for _, h := range hosts {
			s.Net.Cut(h.Addr, m.Addr)
			s.Net.Cut(m.Addr, h.Addr)
		}
	}
}

func (s *story) onlyActive(old *sim.ControlPlane) {
	s.False(old.Active(), "two controls stay active")
	s.True(s.Control.Active())
}

func TestControlMachinesThatWereReplacedStandDown(t *testing.T) {
	for name, withDisk := range map[string]bool{"one disk is kept": true, "none is": false} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				old := s.ReplaceTwoControls(withDisk)
				s.part(old, s.Hosts...)
				s.Sleep(30 * time.Second)
				s.True(old.Active())
				s.save(s.a)

				s.heal()
				s.Sleep(20 * time.Second)
				s.onlyActive(old)
				for _, h := range []*sim.Host{s.a, s.b, s.c} {
					h.Stop()
					s.awaitProven(h)
				}
				old.Kill()
				old.Start()
				s.Sleep(5 * time.Second)
				s.onlyActive(old)
				s.Empty(s.Holes(s.a).Doubts)
				s.unaided()
			}, nodes(4))
		})
	}
}

// Such a start has to insist, once it has been refused.
func TestANodeOnAnOldDiskStartsWhileAnyOneControlProcessIsDown(t *testing.T) {
	play(t, func(s *story) {
		for _, m := range s.Control.Members {
			old := s.a.Disk.Durable()
			s.save(s.a)
			s.Sleep(5 * time.Second)
			m.Process.Kill()
			s.Control.Elect()
			s.a.RollBack(old)
			s.awaitProven(s.a)
			s.Control.Start()
			s.Converge()
		}
	})
}

func TestSeedsWithRivalControls(t *testing.T) {
	explore(t, max(*seedCount/25, 4), func(s *sim.Settings) {
		s.Controls, s.RivalControls = 3, true
	})
}

// The old machines go on with most of the nodes, and give out the epochs that the new ones do.
func TestWhatReplacedControlMachinesDidMeanwhileIsKept(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		stayed := append(s.outsiders(), s.a, s.b)
		old := s.ReplaceTwoControls(true)
		s.part(s.Control, stayed...)
		s.part(old, s.c)
		s.cut(s.c, stayed...)
		s.Sleep(time.Minute)
		s.Nil(s.a.Node.View.Table().At(s.Series[0].Key).Member(s.c.ID), "the old machines have seated a stand-in")
		s.save(s.a)
		s.spendEpochs(s.c, 40)

		s.heal()
		s.Sleep(time.Minute)
		s.onlyActive(old)
		s.whole(stayed...)
	}, nodes(5))
}

// replaceAllControls follows the runbook, with no pause but for readiness.
func (s *story) replaceAllControls() {
	for i := range s.Control.Members {
		s.ReplaceControl(i)
		for !s.Control.Ready() {
			s.Sleep(time.Millisecond)
		}
	}
}

func threeControls(s *sim.Settings) { s.Controls = 3 }

func TestNodesFollowControlMachinesThatAreReplacedAsFastAsTheyAreReady(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		began := s.World.Elapsed()
		s.replaceAllControls()
		s.Less(s.World.Elapsed()-began, 5*time.Second)
		s.Sleep(100 * time.Millisecond)
		for _, h := range s.Hosts {
			h.Kill()
		}
		s.awaitAllProven()
		s.unaided()
	}, threeControls)
}

func TestANodeThatMissedTheReplacementOfAllControlMachinesAsksItsPeers(t *testing.T) {
	for name, away := range map[string]func(*sim.Host){"down": (*sim.Host).Kill, "paused": func(h *sim.Host) { h.Process.Pause() }} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				away(s.c)
				s.replaceAllControls()
				s.c.Process.Resume()
				s.c.AwaitServing()
				s.Sleep(30 * time.Second)
				s.True(s.Status(s.c).Control.Up)
				s.unaided()
			}, threeControls)
		})
	}
}

// The old machines begin a move of which b does not hear. It bears out the record to the new ones, and is then asked to help with that move.
func TestRule16ANodeHelpsNoMoveOfAControlThatItHasLeft(t *testing.T) {
	playTwoControls(t, func(s *story) *sim.ControlPlane { return s.ReplaceTwoControls(true) })
}

func TestRule16ANodeHelpsNoMoveOfAControlWhoseAddressesOthersHaveTaken(t *testing.T) {
	playTwoControls(t, (*story).ReplaceTwoControlsInPlace)
}

func playTwoControls(t *testing.T, replace func(*story) *sim.ControlPlane) {
	play(t, func(s *story) {
		joiner, spare := s.zoneMate(s.c), s.zoneMate(s.a)
		record := func(h *sim.Host) *quorum.Record { return h.Node.View.Table().At(s.Series[0].Key) }
		s.save(s.a)
		s.Sleep(time.Minute)
		old := replace(s)
		s.part(s.Control, s.Hosts...)
		s.Sleep(10 * time.Second)
		for _, h := range s.Hosts {
			s.cut(h, s.Hosts...)
		}
		s.part(old, s.b, s.c, spare)
		s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) error {
			_, err := n.Admin.Drain(ctx, s.c.ID, false)
			return err
		}))
		s.Await("the old machines begin a move", func() bool { return record(s.a).Move != nil })

		for _, h := range []*sim.Host{s.b, s.c, spare} {
			s.link(h, s.Control.Members[0].Addr)
		}
		s.Sleep(30 * time.Second)
		s.part(s.Control, s.b)
		s.link(joiner, s.a.Addr, s.b.Addr)
		s.Sleep(10 * time.Second)
		s.cut(s.b, joiner)
		_ = s.Write(s.a, s.Scrape()) // on a and the joiner, if the move has finished

		for i := range int64(20) { // so that the next epoch is above those of the old machines
			s.throttleTo(s.c, 1<<30+i)
		}
		s.NoError(spare.Do(func(ctx context.Context, n *node.Node) error {
			return n.Session.Propose(ctx, []wire.Change{{Kind: wire.Stray, Shard: record(spare).Ref()}})
		}))
		s.link(s.b, s.c.Addr)
		s.Sleep(10 * time.Second)
		_ = s.QueryAll(s.c, false) // the ledger checks an answer
		s.heal()
		s.Sleep(time.Minute)
		s.onlyActive(old)
		s.unaided()
	}, nodes(6), func(s *sim.Settings) { s.Policy.StandInAfter, s.Policy.MoveTimeout = 5*time.Minute, time.Minute })
}

func TestAnEmptyNodeLeavesAnEmptyControlForTheOneThatHasTheCluster(t *testing.T) {
	for name, hidden := range map[string]bool{"at its start": false, "later": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				old := s.ReplaceTwoControls(false)
				s.part(s.Control, s.Hosts...)
				s.Sleep(30 * time.Second)
				s.c.Wipe()
				s.link(s.c, s.Control.Members[0].Addr)
				if hidden {
					s.part(old, s.c)
					s.c.AwaitServing()
					s.Sleep(10 * time.Second)
					s.Empty(s.c.Node.View.Table())
					s.heal()
					s.Await("it stops", func() bool { return !s.c.Running() })
					s.ErrorContains(s.c.Exit, "this control has no cluster")
				}
				s.c.Start()
				s.Await("it is proven", func() bool { return s.c.Serving() && s.c.Node.View.Ready() && s.proven(s.c) })
				s.whole(s.c)
			})
		})
	}
}

func TestANodeThatIsCutOffWhileControlMovesGoesOnServing(t *testing.T) {
	for name, count := range map[string]int{"it gets a stand-in": 4, "it keeps its seat": 3} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				s.part(s.Control, s.c)
				s.ReplaceControl(0)
				s.part(s.Control, s.c)
				s.Sleep(30 * time.Second)
				if count == 3 { // so that the record changes
					s.a.Wipe()
					s.a.PowerCut()
					s.a.Start()
					s.Sleep(10 * time.Second)
				}
				s.NotZero(s.b.Node.View.Table().At(s.Series[0].Key).Era)
				s.save(s.c)
				s.whole(s.c)
			}, nodes(count))
		})
	}
}

func TestANodeWhoseListWasEditedOnceStillKnowsWhereControlHasGone(t *testing.T) {
	play(t, func(s *story) {
		s.ReplaceControl(0)
		s.Sleep(5 * time.Second)
		for _, m := range s.Control.Members {
			s.c.Controls = append(s.c.Controls, m.Addr)
		}
		s.replaceAllControls()
		s.c.Stop()
		s.c.AwaitServing()
		s.unaided()
	}, threeControls)
}

// Only c reaches the new control, which then waits for nodes that have no reason to leave the old.
func TestOldMachinesStandDownForAControlThatIsStillBeingRebuilt(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		old := s.ReplaceTwoControls(true)
		s.part(s.Control, s.Hosts...)
		s.Sleep(10 * time.Second)
		s.spendEpochs(s.a, 3)
		s.Sleep(10 * time.Second)
		s.part(old, s.c)
		s.link(s.c, s.Control.Members[0].Addr)
		s.Sleep(25 * time.Second)
		s.heal()
		s.Sleep(time.Minute)
		s.onlyActive(old)
		s.awaitRebuilt(s.a)
		s.unaided()
	}, nodes(4))
}
