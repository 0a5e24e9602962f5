package sim

import (
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/control"
)

// These faults put control's disks back to an earlier copy.

func (s *storm) putBack(backup []control.Entry) {
	s.Control.Restore(backup)
	// So recent a copy may have all that a running node has seen, and that node then passes for one that has started since.
	s.harm.unchecked |= setOf(s.Hosts)
}

func (s *storm) controlPutBack() {
	backup := s.Control.Backup()
	s.linger()
	s.putBack(backup)
}

// bothPutBack takes a host's disk back to the same moment, with or without its seal.
func (s *storm) bothPutBack() {
	h := s.victims[0]
	if !h.Serving() || h.busy {
		return
	}
	if s.World.Chance(0.3) {
		s.hold([]*Host{h}, (*Host).Stop) // the next start has yet to run when the copies are taken
	}
	disk, image, backup := h.Disk, h.Disk.Durable(), s.Control.Backup()
	s.linger()
	s.hold([]*Host{h}, func(h *Host) {
		if h.Disk != disk {
			return
		}
		sealed := s.Seals
		if h.RollBack(image); s.World.Chance(0.5) {
			h.Memory.Wipe()
			sealed = false
		}
		s.note(fmt.Sprint("disk put back with control's, sealed: ", sealed), h)
		s.putBack(backup)
	})
}
