package sim_test

import (
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// restoreControlOnANewMachine starts control from a backup, with one machine replaced. between happens after the backup.
func (s *story) restoreControlOnANewMachine(between func()) {
	s.save(s.a)
	s.Sleep(time.Minute)
	backup := s.Control.Backup()
	between()
	s.Sleep(time.Minute)
	s.Control.Kill()
	s.Control.Start()
	s.Sleep(time.Minute)
	s.Control.Restore(backup)
	s.ReplaceControl(1)
	s.Sleep(time.Minute)
	s.True(s.Control.Active(), "the only control has stood down")
}

func TestControlIsRestoredWhileAMachineIsReplaced(t *testing.T) {
	play(t, func(s *story) { s.restoreControlOnANewMachine(func() {}) })
}

func TestControlIsRestoredFromBeforeAnotherMachineWasReplaced(t *testing.T) {
	play(t, func(s *story) { s.restoreControlOnANewMachine(func() { s.ReplaceControl(2) }) })
}

func TestARestoredControlRestartsBeforeAnyNodeReachesIt(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		backup := s.Control.Backup()
		s.ReplaceControl(2)
		for range 4 {
			s.Sleep(20 * time.Second)
			s.Control.Kill()
			s.Control.Start()
		}
		s.Sleep(20 * time.Second)
		lift := s.drop(func(p simnet.Packet) bool { return strings.HasPrefix(p.Method, "control.") })
		s.Control.Restore(backup)
		s.ReplaceControl(1)
		s.Sleep(5 * time.Second)
		s.Control.Kill()
		s.Control.Start()
		s.Sleep(5 * time.Second)
		lift()
		s.Sleep(time.Minute)
		s.True(s.Control.Active(), "the only control has stood down")
		s.save(s.a)
		s.NoError(s.QueryAll(s.b, false))
	})
}
