package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// passControl puts the nodes that hear control ahead of any copy of its data.
func (s *story) passControl() { s.NoError(s.SetRetention("another", 0)) }

func TestRule15ADoubtOfNodesThatNeverRestartedEndsOnceTheyAnswer(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Sleep(time.Minute)
		backup := s.Control.Backup()
		s.passControl()
		for _, h := range []*sim.Host{s.a, s.b, s.c} {
			s.heal()
			s.keepFromControl(h)
			s.Control.Restore(backup)
			s.Sleep(20 * time.Second)
		}
		s.heal()
		s.Sleep(time.Minute)
		s.Empty(s.Holes(s.a).Doubts)
		s.unaided()
	}, oneControl, patientControl)
}

// putTwoBackWithControl has an old control admit a and b on old disks, while c, which knows better, is cut off.
func (s *story) putTwoBackWithControl() {
	s.save(s.a)
	s.Sleep(time.Minute)
	backup, imageA, imageB := s.Control.Backup(), s.a.Disk.Durable(), s.b.Disk.Durable()
	s.passControl()
	s.c.Isolate()
	s.save(s.a)
	s.a.RollBack(imageA)
	s.b.RollBack(imageB)
	s.a.PowerCut()
	s.b.PowerCut()
	s.Control.Restore(backup)
	s.startAll(s.a, s.b)
	s.Sleep(10 * time.Second)
}

func TestRule15ANodeThatIsAheadOfControlGivesNoProofUntilItHasToldIt(t *testing.T) {
	play(t, func(s *story) {
		s.putTwoBackWithControl()
		s.keepFromControl(s.c)
		s.Net.Heal()
		s.Sleep(2 * time.Minute)
		s.refused(s.Hosts...)
		s.heal()
		s.Sleep(time.Minute)
		s.refused(s.Hosts...)
	}, oneControl, patientControl)
}

func TestRule15ANodeThatMissedARestartOfControlStillGivesProof(t *testing.T) {
	play(t, func(s *story) {
		s.passControl()
		s.keepFromControl(s.c)
		s.Control.Kill()
		s.Control.Start()
		s.a.PowerCut()
		s.a.Start()
		s.soon(time.Minute, "it is proven", func() bool { return s.proven(s.a) })
	}, oneControl, patientControl)
}

func TestRule15ADoubtOfNodesThatAnOldControlAdmittedStays(t *testing.T) {
	play(t, func(s *story) {
		s.putTwoBackWithControl()
		s.keepFromControl(s.a)
		s.Net.Heal()
		s.awaitRebuilt(s.c)
		s.heal()
		s.Sleep(5 * time.Minute)
		s.refused(s.Hosts...)
	}, oneControl, patientControl)
}
