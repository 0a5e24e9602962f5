package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// saveWithoutControl has a and b save a write while c is down, and returns how to put both back to before it.
func (s *story) saveWithoutControl() (putBack func()) {
	s.c.Kill()
	imageA, imageB := s.a.Disk.Durable(), s.b.Disk.Durable()
	s.save(s.a)
	return func() {
		s.a.RollBack(imageA)
		s.b.RollBack(imageB)
		s.a.PowerCut()
		s.b.PowerCut()
	}
}

func TestRule9PartnersNoticeTwoRollbacksToATimeWhenControlWasDown(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*story){
		"killed":  func(s *story) { s.Sleep(3 * time.Second) },
		"stopped": func(s *story) { s.a.Stop(); s.b.Stop() },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				s.Sleep(time.Minute)
				s.Control.Kill()
				putBack := s.saveWithoutControl()
				end(s)
				putBack()
				s.Control.Start()
				s.startAll(s.a, s.b, s.c)
				s.Sleep(time.Minute)
				s.refused(s.Hosts...)
			}, nodes(6), manyShards)
		})
	}
}

func TestRule9PartnersAccuseNoIntactDisk(t *testing.T) {
	play(t, func(s *story) {
		for range 2 {
			s.Sleep(time.Minute)
			s.Control.Kill()
			s.saveWithoutControl()
			s.Sleep(3 * time.Second)
			s.a.PowerCut()
			s.b.PowerCut()
			s.Control.Start()
			s.startAll(s.a, s.b, s.c)
			s.unaided()
		}
	}, nodes(6), manyShards)
}

func TestAStartThatWaitsForControlAsksEachPartnerForItsCountOnce(t *testing.T) {
	play(t, func(s *story) {
		s.Sleep(time.Minute)
		s.Control.Kill()
		s.a.PowerCut()
		var asked int
		s.delay(0, func(p simnet.Packet) bool {
			if calls(s.a, "member.lodged")(p) {
				asked++
			}
			return false
		})
		s.a.Start()
		s.Sleep(time.Minute)
		s.Equal(2, asked)
		s.Control.Start()
	})
}

func TestRule9ACountThatControlTakesAndCannotStoreIsLodged(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Sleep(time.Minute)
		s.Control.Hung = true
		putBack := s.saveWithoutControl()
		s.Sleep(3100 * time.Millisecond)
		putBack()
		s.Control.Kill()
		s.Control.Hung = false
		s.Control.Start()
		s.startAll(s.a, s.b, s.c)
		s.Sleep(time.Minute)
		s.refused(s.Hosts...)
	}, nodes(6), manyShards)
}

func TestNoCountIsLodgedOrRepeatedWhileControlIsWell(t *testing.T) {
	play(t, func(s *story) {
		lodged := s.countTraffic("member.lodge")
		s.writeThroughAll(5 * time.Second)
		s.Sleep(5 * time.Second)
		counts := s.countTraffic("control.count")
		s.Sleep(5 * time.Second)
		s.Zero(lodged.calls)
		s.Zero(counts.calls)
	})
}

func TestRule9LodgedCountsOutliveAPowerCutOfTheSite(t *testing.T) {
	t.Parallel()
	for name, lead := range map[string]time.Duration{"all start together": 0, "the old disks start first": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				s.Sleep(time.Minute)
				s.Control.Kill()
				putBack := s.saveWithoutControl()
				s.Sleep(3 * time.Second)
				putBack()
				for _, h := range s.Hosts {
					h.PowerCut()
				}
				s.Control.Start()
				s.startAll(s.a, s.b, s.c)
				s.Sleep(lead)
				s.startAll(s.Hosts...)
				s.Sleep(time.Minute)
				s.refused(s.Hosts...)
			}, nodes(6), manyShards)
		})
	}
}

func TestStoringALodgedCountLodgesNoOther(t *testing.T) {
	play(t, func(s *story) {
		s.Sleep(time.Minute)
		s.Control.Kill()
		s.save(s.a)
		s.Sleep(10 * time.Second)
		lodged := s.countTraffic("member.lodge")
		s.Sleep(10 * time.Second)
		s.Zero(lodged.calls)
		s.Control.Start()
	})
}
