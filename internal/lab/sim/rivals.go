package sim

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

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
