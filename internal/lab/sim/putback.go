package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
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

// rivalControls replaces two control machines, which go on running. For a while, each node reaches only one control, or both.
func (s *storm) rivalControls() {
	s.rest(s.ctx, s.length/2)
	old := s.ReplaceTwoControls(true)
	s.replaced = old
	s.harm.unchecked |= setOf(s.Hosts) // as for an old copy of control's disks
	hidden := map[string][]string{}
	for _, h := range s.Hosts {
		hidden[h.Addr] = pick(s.rand, old.addrs(), old.addrs(), s.Control.addrs(), s.Control.addrs(), nil)
	}
	s.note("hidden from each node", hidden)
	lift := s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
		return 0, slices.Contains(hidden[p.From], p.To) || slices.Contains(hidden[p.To], p.From)
	})
	sched.Sleep(s.ctx, s.main, spread(s.rand, s.length/10, s.length))
	lift()
	s.note("network mended")
}
