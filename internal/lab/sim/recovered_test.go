package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// These stories are of rows that turned up after their loss had been accepted.

// acceptThenSalvage loses every part of the hosts, accepts the hole, and fills it.
func (s *story) acceptThenSalvage(hosts ...*sim.Host) {
	image := hosts[0].Disk.Durable()
	for _, h := range hosts {
		h.DeleteParts()
	}
	for _, h := range hosts {
		s.NoError(h.Scrub())
	}
	s.Await("there is a hole", func() bool {
		s.Sleep(time.Second)
		return len(s.Holes(s.a).Holes) > 0
	})
	s.NoError(s.Accept(s.a, adminapi.AcceptRequest{All: true}))
	s.Converge()
	s.salvage(image)
	s.Sleep(2 * time.Minute)
	s.AwaitTidy()
	s.CloseHarm()
	s.RequireThreeCopies()
}

// replaceSlowly wipes a host that has recovered rows. The simulator checks every yes against the disks.
func (s *story) replaceSlowly(h, other *sim.Host) {
	s.True(s.Status(s.a).ThreeCopies)
	lift := (&shelved{story: s}).starve(s.Hosts...)
	h.Wipe()
	s.staysUnready(h)
	for _, via := range s.Hosts {
		s.False(s.Status(via).ThreeCopies)
	}
	s.False(s.OkToStop(other, other).OK)
	lift()
	s.readyAgain(h)
}

func TestRecoveredRowsOfAnOpenDayCount(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		s.acceptThenSalvage(s.Hosts...)
		s.replaceSlowly(s.b, s.c)
	}, partsOnly)
}

func TestRecoveredRowsOfAClosedDayCount(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.acceptThenSalvage(s.x, s.y, s.z)
		s.replaceSlowly(s.x, s.y)
	})
}

func TestRecoveredRowsCountBeforeControlHasHeardOfThem(t *testing.T) {
	replace := func(s *story, holders ...*sim.Host) {
		lift := s.drop(func(p simnet.Packet) bool { return p.Method == "control.propose" })
		s.acceptThenSalvage(holders...)
		s.False(s.Table().At(s.Series[0].Key).Losses[0].Standing().IsEmpty())
		lift()
		s.replaceSlowly(holders[0], holders[1])
	}
	t.Run("of an open day", func(t *testing.T) {
		play(t, func(s *story) {
			s.saveParts(1, s.Hosts...)
			replace(s, s.b, s.c, s.a)
		}, partsOnly)
	})
	t.Run("of a closed day", func(t *testing.T) {
		playShelved(t, func(s *shelved) {
			s.handOver()
			replace(s.story, s.x, s.y, s.z)
		})
	})
}

func TestTheLastCopyOfRecoveredRowsIsNotForgotten(t *testing.T) {
	for name, closed := range map[string]bool{"of an open day": false, "of a closed day": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				if closed {
					(&shelved{story: s}).saveLate(s.a)
				}
				for _, h := range s.Hosts {
					s.NoError(h.Flush())
				}
				if !closed {
					s.saveParts(1, s.Hosts...)
				}
				s.Sleep(time.Second)
				s.acceptThenSalvage(s.Hosts...)
				s.c.Stop()
				s.True(s.MayForget(s.a, s.c))
				s.drop(fetches(s.a))
				s.loseParts(s.a)
				s.loseParts(s.b)
				s.False(s.MayForget(s.a, s.c))
			}, partsOnly)
		})
	}
}

func TestRecoveredRowsThatAreLostAgainAreASecondHole(t *testing.T) {
	loseTwice := func(s *story, holders ...*sim.Host) {
		s.acceptThenSalvage(holders...)
		for _, h := range holders {
			h.DeleteParts()
		}
		for _, h := range holders {
			s.NoError(h.Scrub())
		}
		s.Sleep(10 * time.Second)
		s.Len(s.Holes(s.a).Holes, 1)
		s.False(s.Status(s.a).ThreeCopies)
		s.refused(s.a)
		s.NoError(s.Accept(s.a, adminapi.AcceptRequest{All: true}))
		s.Converge()
	}
	t.Run("of an open day", func(t *testing.T) {
		play(t, func(s *story) {
			s.saveParts(1, s.Hosts...)
			loseTwice(s, s.Hosts...)
		}, partsOnly)
	})
	t.Run("of a closed day", func(t *testing.T) {
		playShelved(t, func(s *shelved) {
			s.handOver()
			loseTwice(s.story, s.x, s.y, s.z)
		})
	})
}
