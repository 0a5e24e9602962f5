package sim_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// c stays away meanwhile, so the two starts that go without their seals are never proven.
func TestRule7ASealThatAStartCannotReadIsKeptForTheNext(t *testing.T) {
	play(t, func(s *story) {
		s.putBackUnderSeals()
		s.c.Kill()
		for _, h := range []*sim.Host{s.a, s.b} {
			h.Memory.SetHook(func(op simdisk.Op) error {
				if op.Kind == simdisk.Read && strings.HasPrefix(op.Name, "mirror") {
					return syscall.EIO
				}
				return nil
			})
			for range 2 {
				h.AwaitServing()
				h.Kill()
			}
			h.Memory.SetHook(nil)
		}
		s.c.Start()
		s.requireAHole()
	})
}

// The first record of a segment spells out the labels, and the later ones refer to it.
func TestAFlipInTheLogRecordThatDefinesSeriesLosesNoRow(t *testing.T) {
	play(t, func(s *story) {
		s.c.Kill()
		for range 5 {
			s.save(s.a)
		}
		s.a.Kill()
		files := s.a.Disk.Files("data")
		log := files[slices.IndexFunc(files, func(e disk.Entry) bool { return strings.HasSuffix(e.Name, ".log") })]
		s.True(s.a.Disk.Flip("data", log.Name, 200))
		s.b.Kill()
		s.startAll(s.a, s.c)
		s.Sleep(5 * time.Second)
		s.refused(s.a, s.c)
		s.b.Start()
		s.unaided()
	})
}
