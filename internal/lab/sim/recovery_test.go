package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

// In these stories control loses some or all of what it knew about the nodes' disks.

// images returns a copy of what is durable on each host's disk.
func images(hosts ...*sim.Host) map[*sim.Host]*simdisk.Disk {
	copies := map[*sim.Host]*simdisk.Disk{}
	for _, h := range hosts {
		copies[h] = h.Disk.Durable()
	}
	return copies
}

// rollBackTwo has a and b save a write that c misses, and after a pause puts both back on disks from before it.
func (s *story) rollBackTwo(pause time.Duration) {
	s.save(s.a)
	s.Sleep(time.Minute)
	old := images(s.a, s.b)
	s.c.Kill()
	s.save(s.a)
	s.Sleep(100 * time.Millisecond)
	s.save(s.a) // its count has to wait for the next report
	s.Sleep(pause)
	s.a.RollBack(old[s.a])
	s.b.RollBack(old[s.b])
}

// awaitAllProven starts the three members, and waits until each has caught up with the others.
func (s *story) awaitAllProven() {
	s.Await("all three are proven", func() bool {
		for _, h := range []*sim.Host{s.a, s.b, s.c} {
			h.Start()
		}
		return s.proven(s.a) && s.proven(s.b) && s.proven(s.c)
	})
}

func TestRule9TwoOldDisksUnderARebuiltControlAreADoubt(t *testing.T) {
	play(t, func(s *story) {
		s.rollBackTwo(5 * time.Second)
		s.loseControl()
		s.awaitAllProven()
		s.refused(s.Hosts...)
	}, noSeals)
}

// The first disk's age is never found out. It has to count all the same when a second is lost.
func TestRule9AnUncheckedDiskAndALostOneAreADoubt(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		old := images(s.a)
		s.saveOnTwo()
		s.a.RollBack(old[s.a])
		s.loseControl()
		s.awaitRebuilt(s.b)
		s.b.Wipe()
		s.heal()
		s.awaitAllProven()
		s.refused(s.Hosts...)
	}, noSeals)
}

func TestRule9ARestartOfControlHidesLittleOfARollback(t *testing.T) {
	// Heartbeats carry the count too, so the rollback comes at different points between two.
	for _, lead := range []time.Duration{0, 2 * time.Second} {
		t.Run(lead.String(), func(t *testing.T) {
			play(t, func(s *story) {
				s.Sleep(lead)
				s.rollBackTwo(1100 * time.Millisecond)
				s.Control.Kill()
				s.Control.Start()
				s.awaitAllProven()
				s.refused(s.Hosts...)
			}, noSeals)
		})
	}
}

func TestMembersThatRanThroughARebuildAreEvidence(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.a.Kill()
		s.c.Isolate()
		s.loseControl()
		s.a.Start()
		s.Sleep(time.Minute)
		s.False(s.a.Serving(), "the rebuild has ended on the word of one running member")
		s.unaided()

		// Control has their counts again, so even a power cut of the whole site is no doubt.
		s.Sleep(5 * time.Second)
		s.Control.Kill()
		for _, h := range s.Hosts {
			h.PowerCut()
		}
		s.Control.Start()
		s.unaided()
	})
}

func TestAWitnessMayRestartAsARebuildEnds(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.c.Kill()
		s.loseControl()
		s.Sleep(9 * time.Second)
		s.a.PowerCut()
		s.b.PowerCut()
		s.Sleep(5 * time.Second)
		s.unaided()
	})
}

// restoreAllButA puts control and every other disk back to a backup, so that only a's disk shows that time has passed.
func (s *story) restoreAllButA() {
	s.Sleep(time.Second)
	backup, old := s.Control.Backup(), images(s.Hosts...)
	for range 2 * len(s.Hosts) { // each start is a new epoch
		s.a.Stop()
		s.a.AwaitServing()
	}
	s.save(s.a)
	s.a.PowerCut()
	for _, h := range s.Hosts {
		if h != s.a {
			h.RollBack(old[h])
		}
	}
	s.Control.Restore(backup)
}

func TestOneDiskThatIsAheadPutsOnlyItsOwnShardsInDoubt(t *testing.T) {
	play(t, func(s *story) {
		before := s.Table()
		s.restoreAllButA()
		for _, h := range s.Hosts {
			h.Start()
		}
		s.Await("a has registered", s.a.Serving)
		s.awaitAllProven()
		s.refused(s.a, s.b, s.c)
		for i, r := range s.a.Node.View.Table() {
			if before[i].Involves(s.a.ID) {
				s.NotEmpty(r.Doubts)
			} else {
				s.Equal(before[i], r)
			}
		}
	}, nodes(6), noSeals)
}

func TestAForgetCountsAlthoughControlKeepsItsRecords(t *testing.T) {
	play(t, func(s *story) {
		s.restoreAllButA()
		s.c.Destroy()
		s.b.AwaitServing()
		s.a.Start()
		s.Sleep(3 * time.Second)
		s.True(s.Status(s.b).Control.Rebuilding)
		s.Forget(s.c.ID)
		s.AddHost()
		s.Await("c has lost its seat", func() bool { return s.a.Serving() && !s.seated(s.c) })
	}, noSeals)
}

// a and b have registered with the old control, which found nothing wrong with their old disks.
func TestRule9StartsUnderAnOldControlAreNoEvidence(t *testing.T) {
	for name, meanwhile := range map[string]func(*story){
		"both testify":   func(*story) {},
		"one restarts":   func(s *story) { s.b.Kill() },
		"one is cut off": func(s *story) { s.keepFromControl(s.b) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.Sleep(time.Second)
				backup, old := s.Control.Backup(), images(s.a, s.b)
				for range 5 {
					s.c.Stop()
					s.c.AwaitServing()
				}
				s.c.Isolate()
				s.save(s.a)
				s.a.RollBack(old[s.a])
				s.b.RollBack(old[s.b])
				s.Control.Restore(backup)
				s.a.AwaitServing()
				s.b.AwaitServing()
				s.Sleep(time.Second)
				meanwhile(s)
				for _, m := range s.Control.Members {
					s.link(s.c, m.Addr)
				}
				s.awaitRebuilt(s.c)
				s.heal()
				s.awaitAllProven()
				s.refused(s.Hosts...)
			}, noSeals)
		})
	}
}

func TestAStuckRebuildSaysWhy(t *testing.T) {
	play(t, func(s *story) {
		s.a.Kill()
		s.b.Kill()
		s.loseControl()
		s.Sleep(time.Minute)
		names := []quorum.NodeID{min(s.a.ID, s.b.ID), max(s.a.ID, s.b.ID)}
		s.Contains(s.Status(s.c).Reasons, "control is being rebuilt from the nodes: some shards have fewer than two members "+
			"that remember them; start "+string(names[0]+", "+names[1])+", or `stemma forget` those that are gone for good")
	})
}
