package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// These stories are of a node that has lost rows whose new owner is away, or that cannot see whether it has lost any.

// readyAgain requires a host to be ready soon, with every row on three disks, whether those are up or down.
func (s *story) readyAgain(h *sim.Host) {
	s.soon(time.Minute, h.Addr+" is ready", func() bool { return ready(h) })
	s.RequireThreeCopies()
}

func TestAWipedNodeMakesUpForTheSuccessorToItsSeat(t *testing.T) {
	play(t, func(s *story) {
		successor := s.zoneMate(s.a)
		s.saveParts(2, s.a, s.b, s.c)
		s.drop(fetches(successor))
		lift := s.drop(fetches(s.a))
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("the seat has moved", func() bool { return s.seated(successor) })
		s.a.Wipe()
		s.staysUnready(s.a)
		successor.Kill()
		s.staysUnready(s.a)
		s.staysUnready(s.a)
		lift()
		s.readyAgain(s.a)
	}, nodes(6))
}

func TestAWipedNodeMakesUpForTheSuccessorToItsShelfInAnotherZone(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.starve(s.z, s.c)
		s.shelve(s.x, s.a, s.y) // two are in one zone
		s.Sleep(300 * time.Millisecond)
		lift := s.starve(s.x)
		s.shelve(s.z, s.a, s.y)
		s.z.Kill()
		s.c.Kill()
		s.c.DeleteParts() // what it had kept for its zone
		s.c.AwaitServing()
		s.x.Wipe()
		s.staysUnready(s.x)
		s.staysUnready(s.x)
		lift()
		s.readyAgain(s.x)
	})
}

func TestAWipedStandInIsReadyAfterAMemberHasRestarted(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.a.Kill()
		s.Await("a has a stand-in", func() bool { return s.seated(s.x) })
		s.b.Stop()
		s.b.AwaitServing()
		s.x.Wipe()
		s.x.Start()
		s.readyAgain(s.x)
	})
}

func TestAnEmptiedBucketThatIsAwayAtTheStartIsWaitedFor(t *testing.T) {
	for name, restart := range map[string]bool{"in one start": false, "across a restart": true} {
		t.Run(name, func(t *testing.T) {
			eachOutage(t, func(s *story, how sim.Outage) {
				s.a.Stop()
				s.a.DeleteParts()
				lift := s.drop(fetches(s.a))
				cures := []func(){s.a.LoseBucket(how), s.b.LoseBucket(how), s.c.LoseBucket(how)}
				s.staysUnready(s.a)
				for _, cure := range cures {
					cure()
				}
				s.Await("a has found its parts gone", func() bool { return s.a.Node.Store.Mishaps() > 0 })
				if restart {
					s.a.Kill()
				}
				s.staysUnready(s.a)
				lift()
				s.readyWithThreeCopies(s.a)
			})
		})
	}
}

func TestAnIntactBucketThatIsAwayAtTheStartIsWaitedForOnlyUntilItIsBack(t *testing.T) {
	eachOutage(t, func(s *story, how sim.Outage) {
		s.a.Stop()
		s.loseBuckets(how, s.a)
		s.staysUnready(s.a)
		s.heal()
		s.soon(noticeTime, "a is ready", func() bool { return ready(s.a) })
		s.False(s.a.Node.Session.LostRows())
	})
}

func TestASiteThatRestartsWhileS3IsAwayServes(t *testing.T) {
	eachOutage(t, func(s *story, how sim.Outage) {
		s.loseBuckets(how, s.Hosts...)
		for range 2 {
			for _, h := range s.Hosts {
				h.PowerCut()
			}
			s.a.DeleteParts()
			for _, h := range s.Hosts {
				h.Start()
			}
			s.serveUnready(noticeTime, s.Hosts...)
			s.save(s.b)
		}
		s.heal()
		s.drop(fetches(s.a))
		s.Sleep(noticeTime)
		s.staysUnready(s.a)
		s.True(ready(s.b))
	})
}

func TestANodeOnAnOldDiskIsNotReadyThoughControlHasNoCountForIt(t *testing.T) {
	for name, rebuilt := range map[string]bool{"control was rebuilt": true, "control was down": false} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(1, s.Hosts...)
				if !rebuilt {
					s.Control.Kill()
				}
				old := s.a.Disk.Durable()
				s.saveParts(2, s.Hosts...)
				if s.a.RollBack(old); rebuilt {
					s.a.PowerCut()
					s.Control.Wipe()
				}
				s.Control.Start()
				s.Sleep(time.Minute)
				lift := s.drop(fetches(s.a))
				s.staysUnready(s.a)
				lift()
				s.readyWithThreeCopies(s.a)
			})
		})
	}
}

func TestASiteThatRestartsWithAnEmptyControlAndADeadNodeIsReadyOnceThatIsForgotten(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		for _, h := range s.Hosts {
			h.Stop()
		}
		s.loseControl()
		others := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return h == s.a })
		for _, h := range others {
			h.Start()
		}
		s.forgetAwaited(s.a, others[0])
		for _, h := range others {
			s.soon(time.Minute, h.Addr+" is ready", func() bool { return ready(h) })
		}
	}, nodes(6))
}
