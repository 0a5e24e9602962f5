package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/verify"
)

// These stories are of what status and the operator's commands say about copies.

func (s *story) requireSafe(via *sim.Host) adminapi.Status {
	status := s.Status(via)
	s.True(status.ThreeCopies && status.Converged, "%q", status.Reasons)
	s.Zero(status.BytesOnTwoCopies + status.BytesOnOneCopy)
	return status
}

func (s *story) requireExposed(via *sim.Host, reason string) adminapi.Status {
	status := s.Status(via)
	s.False(status.ThreeCopies || status.Converged)
	s.Contains(status.Reasons, reason)
	return status
}

func (s *story) okToStop(via *sim.Host, hosts ...*sim.Host) (check adminapi.StopCheck) {
	check = s.OkToStop(via, hosts...)
	s.NotEmpty(check.Nodes, "no answer")
	return check
}

func (s *story) verified(via *sim.Host) (result adminapi.Verification) {
	result = s.Verify(via)
	s.True(result.Done, "no answer")
	return result
}

func TestAHandOverLeavesThreeCopies(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.Zero(s.requireSafe(s.a).BytesToMove)
		feed := s.starve(s.y, s.z)
		s.shelve(s.x, s.y, s.z)
		s.Sleep(time.Second)
		s.Positive(s.requireSafe(s.a).BytesToMove)
		s.True(s.verified(s.a).OK, "a keeper may lack what three others have")
		for feed(); len(s.shelf().Former) > 0; s.Sleep(time.Millisecond) {
			s.requireSafe(s.x)
		}
		s.Zero(s.requireSafe(s.a).BytesToMove)
		s.EqualValues(len(s.Series), s.verified(s.a).Rows)
	})
}

func TestLateRowsLeaveThreeCopiesAndAskNoKeeper(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.requireSafe(s.a)
		defer s.drop(func(p simnet.Packet) bool { return p.Method == "keep.census" })()
		defer s.starve(s.x, s.y, s.z)()
		for range 5 {
			s.saveLate(s.b)
			s.Positive(s.requireSafe(s.a).BytesToMove)
		}
	})
}

func TestAMoveForBalanceLeavesThreeCopies(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.a, s.b, s.c)
		next := s.zoneMate(s.c)
		feed := s.drop(calls(next, "repair.offer"))
		s.NoError(s.Drain(s.c.ID, false))
		for began := s.World.Elapsed(); s.World.Elapsed() < began+10*time.Second; s.Sleep(5 * time.Millisecond) {
			s.Positive(s.requireSafe(s.a).BytesToMove)
		}
		s.True(s.proven(next))
		feed()
		s.Await("the drained node has let go", func() bool { return s.requireSafe(s.a).BytesToMove == 0 })
		s.Zero(held(s.c))
		s.NoError(s.Drain(s.c.ID, true))
	}, nodes(6))
}

func TestStatusNoticesWhatAKeeperLosesAfterItWasSeen(t *testing.T) {
	for name, lose := range map[string]func(*shelved){
		"a wiped disk": func(s *shelved) { s.z.Wipe(); s.z.AwaitServing() },
		"a lost part":  func(s *shelved) { s.z.DeleteParts(); s.NoError(s.z.Scrub()) },
	} {
		t.Run(name, func(t *testing.T) {
			playShelved(t, func(s *shelved) {
				s.handOver()
				s.requireSafe(s.a)
				size := s.x.Node.Store.Stats().Bytes
				feed := s.starve(s.Hosts...)
				lose(s)
				status := s.Status(s.a)
				s.False(status.ThreeCopies || status.Converged)
				s.InEpsilon(size, status.BytesOnTwoCopies, 0.5)
				s.Zero(status.BytesOnOneCopy)
				feed()
				s.unaided()
			})
		})
	}
}

func TestStatusDoesNotCountACopyThatAFormerKeeperHasDeleted(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		for range 2 { // the first look at new keepers only discards what was seen on the old
			s.requireSafe(s.a)
		}
		s.shelve(s.x, s.y, s.c)
		s.Await("the rows have changed hands", func() bool { return len(s.shelf().Former) == 0 })
		feed := s.starve(s.Hosts...)
		s.c.DeleteParts()
		s.NoError(s.c.Scrub())
		s.requireExposed(s.a, string(s.c.ID)+" lacks rows of past days (1 shard)")
		feed()
	})
}

func TestCommandsCountKeepers(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		size := s.x.Node.Store.Stats().Bytes
		s.True(s.okToStop(s.a, s.y).OK)
		s.Contains(s.okToStop(s.a, s.y, s.z).Reasons, "rows of past days would have fewer than two copies (1 shard)")

		defer s.starve(s.Hosts...)()
		s.x.Kill()
		for range 2 { // the second time from memory
			s.InEpsilon(size, s.requireExposed(s.a, string(s.x.ID)+" keeps past days, and is down (1 shard)").BytesOnTwoCopies, 0.5)
		}
		s.Contains(s.okToStop(s.a, s.y).Reasons, "rows of past days would have fewer than two copies (1 shard)")
		s.False(s.verified(s.a).OK)

		s.y.Kill()
		s.InEpsilon(size, s.Status(s.a).BytesOnOneCopy, 0.5)
		s.z.Kill()
		s.Sleep(2 * time.Second)
		s.ErrorContains(s.a.Do(func(ctx context.Context, n *node.Node) error {
			_, err := n.Admin.Forget(ctx, s.z.ID, false)
			return err
		}), "it may have the last copy of rows of past days")
	})
}

func TestKeepersInTooFewZonesHaveNotConverged(t *testing.T) {
	playShelved(t, func(s *shelved) {
		defer s.starve(s.x)()
		s.shelve(s.a, s.b, s.x)
		s.Await("the node has heard", func() bool { return s.a.Node.View.PastDays().Shelves.At(s.Series[0].Key).Keeps(s.x.ID) })
		s.Contains(s.Status(s.a).Reasons, "past days are kept in fewer than 3 zones (1 shelf)")
		s.shelve(s.a, s.b, s.c)
	})
}

func TestVerifyReadsTheKeepers(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.y.Parts()[0].RotBlock(0)
		result := s.verified(s.a)
		s.NotEmpty(result.Problems)
		s.Equal([]any{verify.Damaged, s.y.ID}, []any{result.Problems[0].Kind, result.Problems[0].Node})
	})
}

func TestVerifyLeavesOutAForgottenNode(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		s.c.Destroy()
		s.Forget(s.c.ID)
		s.Await("the node has heard", func() bool { return s.a.Node.View.Forgotten(s.c.ID) })
		problems := s.verified(s.a).Problems
		s.Len(problems, 1, "it is not asked, but its copy is missed")
		s.Equal([]any{verify.Behind, quorum.NodeID("")}, []any{problems[0].Kind, problems[0].Node})
		s.AddHost().Start()
		s.Converge()
		s.Empty(s.verified(s.a).Problems)
	})
}

func TestLateRowsKeepNoMemberOnAShelfThatItHasLeft(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.shelve(s.x, s.y, s.z)
		for began := s.World.Elapsed(); len(s.shelf().Former) > 0; s.Sleep(time.Second) {
			s.Less(s.World.Elapsed()-began, 5*time.Minute)
			s.saveLate(s.a)
		}
	})
}

func TestStatusOfAQuietClusterMakesNoCallsBetweenMembers(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.save(s.a)
		s.requireSafe(s.a)
		defer s.drop(func(p simnet.Packet) bool { return p.Method == "keep.census" || p.Method == "repair.survey" })()
		s.save(s.a)
		s.requireSafe(s.x)
	})
}

func TestStatusNoticesAMemberThatHasMissedAWrite(t *testing.T) {
	for name, save := range map[string]func(*shelved){
		"today": func(s *shelved) { s.save(s.a) },
		"late":  func(s *shelved) { s.saveLate(s.a) },
	} {
		t.Run(name, func(t *testing.T) {
			playShelved(t, func(s *shelved) {
				s.handOver()
				s.requireSafe(s.a)
				s.starve(s.Hosts...)
				s.drop(func(p simnet.Packet) bool { return p.To == s.c.Addr && p.Method == "ingest.replicate" })
				save(s)
				status := s.Status(s.a)
				s.False(status.ThreeCopies)
				s.Positive(status.BytesOnTwoCopies)
			})
		})
	}
}

func TestAMemberBackFromAStandInConvergesOnlyWithItsRows(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		s.c.Kill()
		s.Await("a stand-in has the seat", func() bool { return s.Table().At(s.Series[0].Key).Awaits(s.c.ID) })
		s.Sleep(time.Second)
		s.saveParts(1, s.a, s.b)
		s.drop(fetches(s.c))
		s.c.AwaitServing()
		s.Await("the stand-ins have gone", func() bool { return s.Status(s.a).StandIns == 0 && s.proven(s.c) })
		s.Sleep(5 * time.Second)
		status := s.Status(s.a)
		s.True(status.ThreeCopies, "the stand-in's copy counts")
		s.False(status.Converged)
	}, nodes(6))
}

func TestLineageNamesTheKeepers(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		var keepers []quorum.NodeID
		s.NoError(s.a.Do(func(ctx context.Context, n *node.Node) error {
			found, err := n.Admin.Lineage(ctx, s.x.Node.Store.Parts()[0].ID)
			for _, family := range found.Replicas {
				if family.Keeper && family.Missing.IsEmpty() {
					keepers = append(keepers, family.Node)
				}
			}
			return err
		}))
		s.ElementsMatch([]quorum.NodeID{s.x.ID, s.y.ID, s.z.ID}, keepers)
	})
}

func TestAZoneCountsWhileItsOnlyNodeAnswersThoughControlHasGivenUpOnIt(t *testing.T) {
	play(t, func(s *story) {
		lone, via := s.Hosts[1], s.Hosts[0]
		s.drop(calls(lone, "control."))
		s.Await("its seat has gone to another zone", func() bool { return !s.seated(lone) })
		s.Sleep(30 * time.Second)
		s.save(via)
		status := s.Status(via)
		s.False(status.ThreeCopies || status.Converged)
	}, nodes(4), func(s *sim.Settings) { s.Policy.StandInAfter, s.Policy.ReplaceAfter = 2*time.Second, 6*time.Second })
}
