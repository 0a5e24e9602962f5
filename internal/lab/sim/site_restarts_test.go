package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// These stories are of readiness after a whole site has restarted, when no node can show that it has all its rows.

func (s *story) allBut(hosts ...*sim.Host) []*sim.Host {
	return slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return slices.Contains(hosts, h) })
}

func (s *story) startAll(hosts ...*sim.Host) {
	for _, h := range hosts {
		h.Start()
	}
}

// forgetAwaited requires a rebuild of control to wait for a dead node, and forgets that.
func (s *story) forgetAwaited(dead, via *sim.Host) {
	s.Sleep(time.Minute)
	s.Contains(s.Status(via).Control.Absent, dead.ID)
	dead.Destroy()
	s.Forget(dead.ID)
}

func (s *story) startReady(limit time.Duration, hosts ...*sim.Host) {
	s.startAll(hosts...)
	s.soon(limit, "they are ready", func() bool { return !slices.ContainsFunc(hosts, func(h *sim.Host) bool { return !ready(h) }) })
}

// serveUnready requires the hosts to take requests soon, and a rollout to wait for each of them all the same.
func (s *story) serveUnready(limit time.Duration, hosts ...*sim.Host) {
	s.soon(limit, "they serve", func() bool {
		return !slices.ContainsFunc(hosts, func(h *sim.Host) bool { return !h.Serving() || h.Node.NotServing() != nil })
	})
	for _, h := range hosts {
		s.False(ready(h), "%s is ready", h)
	}
}

func TestARolloutStopsInASiteThatHasRestartedWhileS3IsAway(t *testing.T) {
	for name, how := range map[string]sim.Outage{"refusing": sim.Refusing, "silent": sim.Silent} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(2, s.a, s.b, s.c)
				s.loseBuckets(how, s.Hosts...)
				s.cutPower()
				s.Control.Start()
				s.startAll(s.allBut(s.b)...)
				s.serveUnready(noticeTime, s.allBut(s.b)...)
				s.Sleep(time.Second)
				s.b.Start() // it is only slow to boot
				s.serveUnready(noticeTime, s.b)

				s.a.Stop()
				s.a.DeleteParts()
				s.staysUnready(s.a)
				s.b.Stop()
				s.staysUnready(s.b)
				s.heal()
				s.readyAgain(s.a)
			}, nodes(6), onS3, partsOnly, idleCompactor)
		})
	}
}

func TestDrainedNodesThatAreOffKeepNoSiteFromServingWhileS3IsAway(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.a, s.b, s.c)
		spares := []*sim.Host{s.zoneMate(s.a), s.zoneMate(s.b)}
		for _, h := range spares {
			s.NoError(s.Drain(h.ID, false))
			s.Await("it is drained", func() bool { return s.statusOf(h, s.a).Drained() })
		}
		s.loseBuckets(sim.Refusing, s.Hosts...)
		s.cutPower()
		s.Control.Start()
		s.startAll(s.allBut(spares...)...)
		s.serveUnready(noticeTime, s.allBut(spares...)...)
	}, nodes(6), onS3, partsOnly, idleCompactor)
}

func TestAnEmptiedBucketIsWaitedForInASiteThatRestartsWhileS3IsAway(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.Hosts...)
		s.loseBuckets(sim.Refusing, s.Hosts...)
		s.cutPower()
		s.a.DeleteParts()
		s.Control.Start()
		s.startInTurn(s.Hosts...)
		s.staysUnready(s.a)
	}, onS3, partsOnly, idleCompactor)
}

func TestPartsThatNobodyHasSeenAreNoCopies(t *testing.T) {
	eachOutage(t, func(s *story, how sim.Outage) {
		s.a.Stop()
		s.a.DeleteParts()
		s.loseBuckets(how, s.a)
		s.staysUnready(s.a)
		s.False(s.Status(s.b).ThreeCopies)
	})
}

func TestAnOldDiskInASiteThatRestartsWithAnEmptyControlIsNotReady(t *testing.T) {
	// Each case saves rows that the host which it returns has, after it has called snapshot.
	for name, save := range map[string]func(s *shelved, snapshot func(*sim.Host)) *sim.Host{
		"a member": func(s *shelved, snapshot func(*sim.Host)) *sim.Host {
			snapshot(s.a)
			s.saveParts(2, s.a, s.b, s.c)
			return s.a
		},
		"a keeper": func(s *shelved, snapshot func(*sim.Host)) *sim.Host {
			snapshot(s.x)
			s.saveLate(s.a)
			s.Await("the keepers alone have them", func() bool { return len(closedRows(s.a))+len(closedRows(s.b))+len(closedRows(s.c)) == 0 })
			return s.x
		},
	} {
		t.Run(name, func(t *testing.T) {
			playShelved(t, func(s *shelved) {
				s.handOver()
				var rollBack func()
				old := save(s, func(h *sim.Host) {
					disk := h.Disk.Durable()
					rollBack = func() { h.RollBack(disk) }
				})
				s.Sleep(5 * time.Minute) // for the members' files to go
				rollBack()
				s.cutPower()
				s.loseControl()
				lift := s.starve(old)
				old.Start()
				s.startReady(noticeTime, s.allBut(old)...)
				s.staysUnready(old)
				old.Kill()
				s.staysUnready(old)
				lift()
				s.readyAgain(old)
			})
		})
	}
}

func TestLateRowsThatAnOldDiskHasLostAreWaitedForAfterASiteRestart(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		disk := s.a.Disk.Durable()
		lift := s.starve(s.Hosts...)
		s.saveLate(s.a)
		s.a.RollBack(disk)
		s.cutPower()
		s.loseControl()
		for _, h := range s.Hosts {
			h.Start()
		}
		s.staysUnready(s.a)
		s.True(ready(s.b))
		lift()
		s.readyAgain(s.a)
	})
}

func TestAnOldDiskBesideADeadNodeKeepsOnlyItselfUnreadyAfterASiteRestart(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		disk := s.a.Disk.Durable()
		s.saveParts(2, s.a, s.b, s.c)
		s.a.RollBack(disk)
		s.a.PowerCut()
		for _, h := range s.allBut(s.a) {
			h.Stop()
		}
		s.loseControl()
		lift := s.starve(s.a)
		s.startAll(s.allBut(s.x)...)
		s.forgetAwaited(s.x, s.a)
		s.startReady(time.Minute, s.allBut(s.a, s.x)...)
		s.staysUnready(s.a)
		lift()
		s.readyAgain(s.a)
	})
}
