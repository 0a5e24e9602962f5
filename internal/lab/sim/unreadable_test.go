package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

// The rechecker's pauses have grown to minutes by the time that the disks work again.
func TestPartsThatCanBeReadAgainAreNoHole(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		for _, h := range s.Hosts {
			h.FailReads(simdisk.Read, []string{".part"})
		}
		for _, h := range s.Hosts {
			s.NoError(h.Scrub())
		}
		s.Sleep(5 * time.Minute)
		s.NotEmpty(s.Holes(s.a).Holes)

		s.c.Disk.SetHook(nil)
		s.Empty(s.Holes(s.a).Holes)
		s.a.Disk.SetHook(nil)
		s.b.Disk.SetHook(nil)
		s.unaided()
	}, partsOnly)
}
