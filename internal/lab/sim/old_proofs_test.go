package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// proveAnOldDisk puts control and b back to b's clean stop, and has that control prove b before any other node calls.
// a is left cut off from its peers, so that nothing can prove b again. c has the write that b has lost: without it, b and c
// would already answer short, which is outside the fault model until a or c is heard.
func (s *story) proveAnOldDisk(meanwhile func()) (backup []control.Entry) {
	s.save(s.a)
	s.Sleep(time.Minute)
	s.b.Stop()
	image, backup := s.b.Disk.Durable(), s.Control.Backup()
	s.awaitProven(s.b)
	meanwhile()
	s.spendEpochs(s.a, s.newestEpoch()+5)
	s.throttleTo(s.a, 1<<30)
	s.Sleep(10 * time.Second)
	s.save(s.a)
	s.b.RollBack(image)
	s.b.Memory.Wipe()
	s.cut(s.a, s.Hosts...)
	s.part(s.Control, s.Hosts...)
	s.Control.Restore(backup)
	s.meetControl(0)
	s.awaitProven(s.b)
	s.Sleep(time.Second)
	return backup
}

// meetControl lets b reach control, or after a pause all hosts.
func (s *story) meetControl(pause time.Duration) {
	for _, h := range s.Hosts {
		for _, m := range s.Control.Members {
			if h == s.b || pause > 0 {
				s.link(h, m.Addr)
			}
		}
	}
	s.Sleep(pause)
}

func TestRule15ARebuildTakesBackTheProofThatAnOldControlGave(t *testing.T) {
	for name, then := range map[string]func(*story, []control.Entry){
		"by that control":        func(*story, []control.Entry) {},
		"after it has restarted": func(s *story, _ []control.Entry) { s.Control.Restore(s.Control.Backup()) },
		"after it is put back":   func(s *story, backup []control.Entry) { s.Control.Restore(backup) },
		"after it is emptied":    func(s *story, _ []control.Entry) { s.Control.Wipe(); s.Control.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				then(s, s.proveAnOldDisk(func() {}))
				s.meetControl(30 * time.Second)
				s.Greater(s.recordAt(s.b).Epoch, quorum.Epoch(quorum.RebuildGap), "control was not rebuilt")
				s.False(s.proven(s.b))
				s.refused(s.b, s.c)
				s.Error(s.b.Node.Unready())
				s.Empty(s.recordAt(s.b).Doubts)
				s.unaided()
				s.Await("b is ready", func() bool { return s.b.Node.Unready() == nil })
			})
		})
	}
}

// The drain changes the shelves, of which b then hears from its peers.
func TestRule15AStartThatIsAheadByHearsayIsNotTrusted(t *testing.T) {
	play(t, func(s *story) {
		s.proveAnOldDisk(func() {
			s.NoError(s.Drain(s.outsiders()[0].ID, false))
			s.Converge()
		})
		s.a.Kill()
		s.Sleep(20 * time.Second)
		s.meetControl(time.Minute)
		s.Greater(s.recordAt(s.b).Epoch, quorum.Epoch(quorum.RebuildGap), "control was not rebuilt")
		s.False(s.proven(s.b))
		s.refused(s.b, s.c)
	}, nodes(4))
}

// The emptied control never hears from b, and has no old copy to tell it that there was one.
func TestRule15AStartThatMissesTheRebuildOfAnEmptiedControlIsNotTrusted(t *testing.T) {
	for name, followed := range map[string]bool{"no witness knows the old control": false, "one follows it": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				spare := s.outsiders()[0]
				if followed { // it hears of nothing that the old copy lacks
					s.part(s.Control, spare)
					s.cut(spare, s.Hosts...)
				}
				s.proveAnOldDisk(func() {})
				if followed {
					s.link(spare, s.Control.Members[0].Addr)
					s.Sleep(10 * time.Second)
				}
				s.loseControl()
				s.meetControl(time.Nanosecond)
				s.part(s.Control, s.b)
				s.awaitRebuilt(s.c)
				s.meetControl(time.Nanosecond)
				for range 10 {
					s.Sleep(time.Second)
					s.b.AwaitServing()
				}
				s.False(s.proven(s.b))
				s.refused(s.b, s.c)
				s.Error(s.b.Node.Unready())
				s.Empty(s.recordAt(s.b).Doubts)
				s.unaided()
			}, nodes(4), func(s *sim.Settings) { s.Policy.StandInAfter = 5 * time.Minute })
		})
	}
}

func TestAStartThatOnlyMissesTheRebuildOfAnEmptiedControlGoesOn(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		for range 10 { // more tenures than one names
			s.Control.Restore(s.Control.Backup())
			s.Sleep(5 * time.Second)
		}
		s.part(s.Control, s.b)
		s.loseControl()
		s.awaitRebuilt(s.c)
		s.cut(s.a, s.Hosts...)
		s.meetControl(10 * time.Second)
		s.True(s.proven(s.b))
		s.whole(s.b, s.c)
	})
}

// restoreControlAsCStarts puts back a backup of control from before its last restart, which c has been down since.
// a and b have restarted after that, and run throughout.
func (s *story) restoreControlAsCStarts(afterBackup func()) {
	s.save(s.a)
	s.Sleep(time.Minute)
	backup := s.Control.Backup()
	afterBackup()
	s.c.Stop()
	s.Control.Restore(s.Control.Backup())
	s.Sleep(10 * time.Second)
	for _, h := range []*sim.Host{s.a, s.b} {
		h.Stop()
		s.awaitProven(h)
	}
	s.Sleep(5 * time.Second)
	s.part(s.Control, s.a, s.b)
	s.Control.Restore(backup)
	s.c.Start()
	s.Sleep(2 * time.Second)
	s.heal()
	s.awaitRebuilt(s.a)
}

func TestAStoppedNodeMakesNoSuspectOfAStartWhoseControlKnewAllThatItDoes(t *testing.T) {
	play(t, func(s *story) {
		s.restoreControlAsCStarts(func() {
			s.throttleTo(s.a, 1<<30)
			s.Sleep(5 * time.Second)
		})
		s.Empty(s.recordAt(s.a).Doubts)
		s.whole(s.a, s.b)
		s.unaided()
	})
}

func TestRule15ASuspectThatRestartsIsNotReadyWithoutItsRows(t *testing.T) {
	for name, early := range map[string]bool{"after the rebuild": false, "before its end": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.proveAnOldDisk(func() {})
				s.drop(fetches(s.b))
				s.outsiders()[0].Kill() // so that the rebuild waits
				s.meetControl(7 * time.Second)
				s.True(s.b.Node.View.Bound())
				if s.b.Kill(); early {
					s.b.Start()
				}
				s.awaitRebuilt(s.c)
				s.b.AwaitServing()
				s.Sleep(5 * time.Second)
				s.Error(s.b.Node.Unready())
			}, nodes(4), func(s *sim.Settings) { s.Policy.StandInAfter = 5 * time.Minute })
		})
	}
}

func TestRule15ASuspectThatHasRecoveredRestartsLikeAnyNode(t *testing.T) {
	play(t, func(s *story) {
		s.proveAnOldDisk(func() {})
		s.meetControl(30 * time.Second)
		s.unaided()
		s.Await("b is ready", func() bool { return s.b.Node.Unready() == nil })
		s.Sleep(5 * time.Second)
		s.b.Stop()
		s.awaitProven(s.b)
		s.False(s.b.Node.Session.LostRows())
	})
}

func TestRule15ASuspectDoesNotVouchWhileTheRebuildWaits(t *testing.T) {
	play(t, func(s *story) {
		s.proveAnOldDisk(func() {})
		s.outsiders()[0].Kill()
		s.link(s.c, s.Control.Members[0].Addr, s.Control.Members[1].Addr, s.Control.Members[2].Addr)
		s.Await("c has testified", s.c.Node.View.Bound)
		s.Sleep(time.Second)
		s.False(s.proven(s.b))
		s.True(s.proven(s.c))
		s.Error(s.QueryAll(s.c, false))
		s.True(s.c.Node.View.Bound(), "the rebuild is over")
	}, nodes(4), func(s *sim.Settings) { s.Policy.StandInAfter = 5 * time.Minute })
}

func TestAWitnessThatMissedATenureDoesNotHideItFromTheRebuild(t *testing.T) {
	play(t, func(s *story) {
		absent, stale := s.Hosts[0], s.Hosts[3]
		running := absent.Node
		s.save(s.a)
		for i := range 10 {
			if i == 9 {
				stale.Kill()
			}
			s.Control.Restore(s.Control.Backup())
			s.Sleep(5 * time.Second)
		}
		s.part(s.Control, absent)
		s.loseControl()
		stale.Start()
		s.awaitRebuilt(s.Hosts[1])
		s.heal()
		s.Sleep(time.Minute)
		s.Same(running, absent.Node, "it has restarted")
	}, nodes(4))
}
