package billing

import "errors"

// Control's count of starts shows a process that has left no sheet, unless that process never reached control.
// One that serves before it has therefore leaves an empty file, and a process that finds the file begins with a break in its chain.
const uncountedFile = "usage-uncounted"

func (s *Service) findUncounted() bool {
	stamp, err := s.cfg.Dir.Stamp(uncountedFile)
	return err != nil || stamp.File != 0
}

// noteUncounted leaves the file at the process's first count, if control has not counted its start by then.
func (s *Service) noteUncounted() {
	if s.served.Load() || s.served.Swap(true) || s.cfg.View.Start() != 0 {
		return
	}
	file, err := s.cfg.Dir.Create(uncountedFile)
	if err == nil {
		err = errors.Join(file.Close(), s.cfg.Dir.Sync())
	}
	if err != nil {
		s.cfg.Log.Warn("could not note that the tenants' usage has unsaved counts", "error", err)
	}
}

// dropUncounted is for a process whose start control has counted. A file that stays costs only a needless mark.
func (s *Service) dropUncounted() { _ = s.cfg.Dir.Remove(uncountedFile) }
