package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// These stories are of an operator's commands, and a control that loses its disks right after them.

func (s *story) throttleTo(via *sim.Host, rate int64) (done adminapi.Done) {
	s.NoError(via.Do(func(ctx context.Context, n *node.Node) (err error) {
		done, err = n.Admin.Throttle(ctx, rate)
		return err
	}))
	return done
}

func TestADrainOutlivesControlsDisks(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.b)
		s.NoError(s.Drain(s.a.ID, false))
		s.Sleep(time.Minute)
		s.Zero(s.seats(s.a))
		s.Control.Wipe()
		s.Control.Start()
		s.Sleep(10 * time.Minute)
		s.Zero(s.seats(s.a), "the drained node is given seats again")
	}, nodes(4))
}

func TestCommandsOutliveControlsDisksAsSoonAsTheyAreAnswered(t *testing.T) {
	for name, lose := range map[string]func(*story, []control.Entry){
		"empty":      func(s *story, _ []control.Entry) { s.loseControl() },
		"old copies": func(s *story, backup []control.Entry) { s.Control.Restore(backup) },
		"empty, after a power cut": func(s *story, _ []control.Entry) {
			s.cutPower()
			s.loseControl()
			s.startInTurn(s.Hosts...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				const rate = 12_345_678
				s.save(s.b)
				gone := s.outsiders()[0]
				s.NoError(s.Drain(s.b.ID, false))
				backup := s.Control.Backup()
				s.NoError(s.Drain(s.b.ID, true))
				s.NoError(s.Drain(s.a.ID, false))
				s.False(s.throttleTo(s.b, rate).Provisional)
				gone.Destroy()
				s.Forget(gone.ID)

				lose(s, backup)
				s.awaitRebuilt(s.b)
				s.Sleep(5 * time.Second)
				status := s.Status(s.b)
				s.EqualValues(rate, status.Control.BulkBytesPerSecond)
				s.Len(status.Nodes, len(s.Hosts), "the forgotten node is back")
				for _, n := range status.Nodes {
					s.Equal(n.ID == s.a.ID, n.Draining, "whether %s is draining", n.ID)
				}
			}, nodes(6))
		})
	}
}

func TestADrainedNodeThatMissedARebuildStaysDrained(t *testing.T) {
	play(t, func(s *story) {
		spare := s.outsiders()[0]
		s.NoError(s.Drain(spare.ID, false))
		s.Await("it has no seat", func() bool { return len(spare.Node.View.Mine())+len(spare.Node.View.MyShelves()) == 0 })
		s.Sleep(5 * time.Second)
		s.cutPower()
		s.loseControl()
		s.startInTurn(s.a, s.b, s.c)
		s.awaitRebuilt(s.a)
		spare.AwaitServing()
		s.Sleep(5 * time.Second)
		s.True(s.statusOf(spare, s.a).Draining)
	}, nodes(4))
}

func TestADrainedNodeTakesRowsBackWhileTooFewOthersAreLeft(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.b)
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("it has no seat", func() bool { return s.seats(s.a) == 0 })
		s.b.Destroy()
		s.Forget(s.b.ID)
		s.unaided()
		s.AddHost()
		s.Await("it has no seat again", func() bool { return s.seats(s.a) == 0 })
	}, nodes(4))
}

func TestOfTwoDrainedNodesTheOneThatRunsTakesRowsBack(t *testing.T) {
	play(t, func(s *story) {
		off, spare, lost := s.Hosts[0], s.Hosts[1], s.Hosts[2]
		s.save(lost)
		s.NoError(s.Drain(off.ID, false))
		s.NoError(s.Drain(spare.ID, false))
		s.Await("they have no seat", func() bool { return s.seats(off)+s.seats(spare) == 0 })
		s.Sleep(time.Minute)
		off.Stop()
		lost.Destroy()
		s.Forget(lost.ID)
		s.Await("all rows have three copies", func() bool {
			s.Sleep(time.Second)
			return s.Status(spare).ThreeCopies
		})
	}, nodes(5))
}

func TestACommandThatFewNodesHaveStoredSaysSo(t *testing.T) {
	play(t, func(s *story) {
		s.b.Kill()
		s.c.Kill()
		s.True(s.throttleTo(s.a, 1<<30).Provisional)
		s.b.AwaitServing()
		s.False(s.throttleTo(s.a, 1<<30).Provisional)
	})
}

func TestACommandToAnOldControlHidesNoEarlierOne(t *testing.T) {
	play(t, func(s *story) {
		spare := s.outsiders()[0]
		s.c.Kill()
		s.Sleep(time.Second)
		backup := s.Control.Backup()
		s.NoError(s.Drain(spare.ID, false))
		s.cutPower()
		s.Control.Restore(backup)
		s.spendEpochs(s.c, 2*s.newestEpoch()+40)
		s.True(s.throttleTo(s.c, 1<<30).Provisional)
		s.startInTurn(s.Hosts...)
		s.Sleep(30 * time.Second)
		s.True(s.statusOf(spare, s.a).Draining, "the drain is forgotten")
		s.EqualValues(1<<30, s.Status(s.a).Control.BulkBytesPerSecond, "the throttle is")
	}, nodes(4))
}

// The copy has commands that were undone later, and the controller that made it gave more.
func TestOnlyWhatAnOldControlWasToldSinceItCameBackOverrulesTheNodes(t *testing.T) {
	for name, epochs := range map[string]quorum.Epoch{"at a lower version": 0, "at a higher one": 200} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				undone, hidden, last := s.outsiders()[0], s.outsiders()[1], s.outsiders()[2]
				s.NoError(s.Drain(undone.ID, false))
				s.throttleTo(s.a, 1<<20)
				s.c.Kill()
				s.Sleep(time.Second)
				backup := s.Control.Backup()
				s.NoError(s.Drain(undone.ID, true))
				s.NoError(s.Drain(hidden.ID, false))
				s.throttleTo(s.a, 1<<30)
				s.cutPower()
				s.Control.Restore(backup)
				s.c.AwaitServing()
				s.spendEpochs(s.c, epochs)
				s.NoError(s.Drain(last.ID, false))
				s.startInTurn(s.Hosts...)
				s.Sleep(30 * time.Second)
				status := s.Status(s.a)
				s.EqualValues(1<<30, status.Control.BulkBytesPerSecond)
				for _, n := range status.Nodes {
					s.Equal(n.ID == hidden.ID || n.ID == last.ID, n.Draining, "whether %s is draining", n.ID)
				}
			}, nodes(6))
		})
	}
}

func TestANodeThatMissedTheCommandsOfManyControllersIsNotAhead(t *testing.T) {
	play(t, func(s *story) {
		s.throttleTo(s.a, 1<<20)
		s.c.Kill()
		for i := range int64(20) {
			s.Control.Kill()
			s.Control.Start()
			s.Sleep(2 * time.Second)
			s.throttleTo(s.a, 1<<30+i)
		}
		s.unaided()
		s.Less(s.newestEpoch(), quorum.Epoch(quorum.RebuildGap), "control was rebuilt")
	})
}

func TestDrainedNodesThatAreOffKeepNoNodeFromAStandIn(t *testing.T) {
	play(t, func(s *story) {
		old, kept := s.Hosts[:4], s.Hosts[4:]
		s.save(kept[0])
		for _, h := range old {
			s.NoError(s.Drain(h.ID, false))
		}
		for _, h := range old {
			s.Await("it holds nothing", func() bool { return len(h.Node.View.Mine())+len(h.Node.View.MyShelves()) == 0 })
		}
		for _, h := range old {
			h.Stop()
		}
		s.NotZero(s.seats(kept[0]))
		kept[0].Kill()
		s.Sleep(time.Minute)
		s.NotZero(s.Status(kept[1]).StandIns)
	}, nodes(8))
}
