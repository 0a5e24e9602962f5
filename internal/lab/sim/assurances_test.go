package sim_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/verify"
)

// These stories are of what an operator is told is safe.

// verifyFinds requires verify to fail, with a kind of problem.
func (s *story) verifyFinds(via *sim.Host, kind verify.ProblemKind) {
	v := s.Verify(via)
	s.False(v.OK)
	s.True(slices.ContainsFunc(v.Problems, func(p verify.Problem) bool { return p.Kind == kind }), "%+v", v.Problems)
}

func TestVerifyOpensEachFileAfresh(t *testing.T) {
	for name, spoil := range map[string]func(sim.PartFile){"deleted": sim.PartFile.Delete, "bad footer": sim.PartFile.RotFooter} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(1, s.Hosts...)
				s.True(s.Verify(s.a).OK)
				spoil(s.b.Parts()[0])
				s.verifyFinds(s.a, verify.Damaged)
			}, partsOnly)
		})
	}
}

func TestVerifyFailsWhileABackfillIsShortOfACopy(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.backfill(20 * time.Second)
		stop := s.trickle(len(s.Series), s.b)
		s.True(s.Verify(s.b).OK)
		lift := s.starve(s.x, s.y, s.z)
		s.a.Wipe()
		s.a.AwaitServing()
		s.Sleep(time.Second)
		s.verifyFinds(s.b, verify.Behind)
		lift()
		s.Await("a is ready", func() bool { return ready(s.a) })
		s.True(s.Verify(s.b).OK)
		stop()
	})
}

func TestVerifyFailsInADoubt(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.c.Stop()
		s.save(s.a)
		s.a.Wipe()
		s.b.Wipe()
		for _, h := range s.Hosts {
			h.AwaitServing()
		}
		s.Sleep(time.Minute)
		s.verifyFinds(s.c, verify.Missing)
	}, noSeals)
}

func TestVerifyCountsLateRowsBesideThoseThatAreHandedOver(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.saveLate(s.a)
		v := s.Verify(s.a)
		s.True(v.OK, "%+v", v.Problems)
		s.EqualValues(2*len(s.Series), v.Rows)
	})
}

func TestVerifyFindsDamageInRowsThatAreHandedOverWhileItRuns(t *testing.T) {
	playShelved(t, func(s *shelved) {
		feed := s.starve(s.x, s.y, s.z)
		s.shelve(s.x, s.y, s.z)
		const pause = 20 * time.Second
		var listed bool
		var firstRead time.Duration
		s.delay(pause, func(p simnet.Packet) bool {
			listed = listed || p.Method == "verify.held"
			if !listed || firstRead > 0 || p.Method != "verify.compare" {
				return false
			}
			firstRead = s.World.Elapsed() + pause
			return true
		})
		verified := s.Go(func() { s.verifyFinds(s.x, verify.Damaged) })
		s.Await("verify has chosen whom to read", func() bool { return firstRead > 0 })
		feed()
		s.Await("the rows have changed hands", func() bool { return len(s.shelf().Former) == 0 })
		s.requireHolders(s.x, s.y, s.z)
		s.Sleep(firstRead - s.World.Elapsed() - time.Millisecond) // or y would find the damage itself, and mend it
		s.y.Parts()[0].RotBlock(0)
		verified()
	})
}

// moveToNewMachines replaces a, b and c. It returns the nodes that have no seat in the shard that is written to.
func (s *story) moveToNewMachines() (outsiders []*sim.Host) {
	s.save(s.a)
	old := []*sim.Host{s.a, s.b, s.c}
	for _, h := range old {
		s.NoError(s.Drain(h.ID, false))
	}
	s.Await("they hold nothing", func() bool {
		return !slices.ContainsFunc(s.Status(s.a).Nodes, func(n adminapi.NodeStatus) bool { return n.Draining && n.Holds() })
	})
	for _, h := range old {
		h.Destroy()
	}
	for _, h := range old {
		s.Forget(h.ID)
	}
	return s.outsiders()
}

// withholdRoutes keeps nodes from reading control's records of other nodes' shards.
func (s *story) withholdRoutes() {
	s.drop(func(p simnet.Packet) bool { return p.Method == "control.lookup" })
}

func TestVerifyGoesByTheNewestRecords(t *testing.T) {
	play(t, func(s *story) {
		s.withholdRoutes()
		s.drop(func(p simnet.Packet) bool { return p.Method == "member.records" })
		outsiders := s.moveToNewMachines()
		s.Sleep(5 * time.Second)
		for _, h := range outsiders {
			v := s.Verify(h)
			s.True(v.OK, "%+v", v.Problems)
		}
	}, nodes(9))
}

func TestPeersTellOfMovesWhileControlIsDown(t *testing.T) {
	play(t, func(s *story) {
		s.withholdRoutes()
		outsiders := s.moveToNewMachines()
		s.Control.Kill()
		s.Sleep(30 * time.Second)
		for _, h := range outsiders {
			s.save(h)
			s.whole(h)
		}
		s.Control.Start()
	}, nodes(9))
}

func TestAMemberWithAFailedDiskDoesNotLetAnotherStop(t *testing.T) {
	for name, fault := range map[string]func(*story){"control is up": func(*story) {}, "control is down": func(s *story) { s.Control.Kill() }} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(1, s.Hosts...)
				s.True(s.OkToStop(s.b, s.b).OK)
				fault(s)
				cure := s.a.ReadOnlyDisk()
				s.Sleep(time.Minute)
				s.False(s.Status(s.b).ThreeCopies)
				check := s.OkToStop(s.b, s.b)
				s.False(check.OK)
				s.Contains(check.Reasons[len(check.Reasons)-1], "is not healthy")
				cure()
				s.Control.Start()
			})
		})
	}
}

func TestAnOldAnswerOfASilentControlIsNoGoodNews(t *testing.T) {
	for name, saysUp := range map[string]func(*story) bool{
		"ok-to-stop": func(s *story) bool { return s.OkToStop(s.a, s.b).OK },
		"status":     func(s *story) bool { return s.Status(s.a).Control.Up },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				s.True(saysUp(s))
				s.keepFromControl(s.a)
				s.Sleep(5 * time.Second)
				s.False(saysUp(s))
			})
		})
	}
}

func TestANodeThatHasNotRegisteredCannotTell(t *testing.T) {
	play(t, func(s *story) {
		s.a.Stop()
		s.Control.Kill()
		s.a.Start()
		s.Sleep(time.Second)
		s.NoError(s.a.Ask(func(ctx context.Context, n *node.Node) error {
			_, err := n.Admin.Holes(ctx)
			s.ErrorContains(err, "not registered")
			_, err = n.Admin.Accept(ctx, adminapi.AcceptRequest{All: true, DryRun: true})
			s.ErrorContains(err, "not registered")
			check, err := n.Admin.OkToStop(ctx, []quorum.NodeID{s.b.ID}, "")
			s.False(check.OK)
			return err
		}))
		s.Control.Start()
	})
}

func TestAStatusDuringRegistrationHasAllNodes(t *testing.T) {
	play(t, func(s *story) {
		s.a.Stop()
		s.delay(100*time.Millisecond, calls(s.a, "control.register"))
		s.delay(200*time.Millisecond, calls(s.a, "control.overview"))
		s.a.Start()
		s.Sleep(50 * time.Millisecond)
		s.False(s.a.Serving())
		status := s.Status(s.a)
		s.True(s.a.Serving())
		s.Positive(status.Shards)
		s.Len(status.Nodes, len(s.Hosts))
	})
}

func TestANodeThatIsCutOffIsNotReady(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Control.Kill()
		s.Sleep(time.Minute)
		s.True(ready(s.a), "it reaches its peers")
		s.a.Isolate()
		s.soon(30*time.Second, "a is not ready", func() bool { return !ready(s.a) })
		s.Equal(health.Unreachable, s.a.Node.Vitals.State())
		s.True(ready(s.b))
		s.Net.Heal()
		s.soon(10*time.Second, "a is ready", func() bool { return ready(s.a) })
		s.Control.Start()
	}, nodes(6))
}

func TestNobodyWaitsForANodeThatWentAwayEmpty(t *testing.T) {
	for name, leave := range map[string]func(*sim.Host){"evicted": func(*sim.Host) {}, "dead": (*sim.Host).Kill} {
		t.Run(name, func(t *testing.T) {
			playShelved(t, func(s *shelved) {
				s.saveParts(2, s.a, s.b, s.c)
				s.a.Wipe()
				s.cut(s.a, slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return h == s.a })...)
				s.a.AwaitServing()
				s.Sleep(time.Second)
				leave(s.a)
				s.soon(2*time.Minute, "all rows have three copies", func() bool {
					s.Sleep(time.Second)
					return s.Status(s.b).ThreeCopies
				})
			})
		})
	}
}

func TestABackfillIsNotAtRest(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.Zero(s.Status(s.a).BytesToMove)
		s.backfill(10 * time.Second)
		s.Positive(s.Status(s.a).BytesToMove, "its members keep its shelf, but control has yet to weigh it")
		s.Await("nothing is left to move", func() bool {
			s.Sleep(time.Second)
			return s.Status(s.a).BytesToMove == 0
		})
	})
}
