package sim_test

import (
	"testing"
	"time"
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
