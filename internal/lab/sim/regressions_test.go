package sim_test

import (
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// Random seeds found these. A seed's history changes with the code, so each is kept as a story.

// A killed process may leave an index edit that retires a segment, but is not synced. If the
// next start deleted the segment, a power cut would bring back an index that still lists it.
func TestAStartKeepsASegmentThatOnlyAnUnsyncedEditRetired(t *testing.T) {
	t.Parallel()
	for syncs := range 3 {
		for seed := range uint64(4) {
			playSeed(t, *firstSeed+seed, func(s *story) {
				s.save(s.a)
				left := syncs
				s.c.Disk.SetHook(func(op simdisk.Op) error {
					if op.Kind == simdisk.Sync && strings.Contains(op.Name, index.FileName) {
						if left--; left < 0 {
							s.c.Kill()
						}
					}
					return nil
				})
				_ = s.c.Flush() // it may be killed first
				s.Sleep(time.Second)
				s.c.Kill()

				// The power goes just before the start's own edit.
				s.c.Disk.SetHook(func(op simdisk.Op) error {
					if op.Kind.Changes() && op.Kind != simdisk.Sync && strings.Contains(op.Name, index.FileName) {
						s.c.Disk.SetHook(nil)
						s.c.PowerCut()
					}
					return nil
				})
				s.c.Start()
				s.Await("the power is cut", func() bool { return !s.c.Running() })
				s.CheckDisks()
				s.unaided()
			}, partsOnly)
		}
	}
}

func TestALostLookupDoesNotHoldUpTheNext(t *testing.T) {
	play(t, func(s *story) {
		router := s.outsiders()[0]
		s.NoError(s.Drain(router.ID, false))
		s.Await("it holds nothing", func() bool { return len(router.Node.View.Mine()) == 0 })
		lift := s.drop(calls(router, "control.lookup"))
		s.AddHost().AwaitServing()
		s.moveOut(s.a)
		routesToA := func() bool { return router.Node.View.Table().At(s.Series[0].Key).Member(s.a.ID) != nil }
		s.True(routesToA())

		router.Node.View.Refresh()
		s.Sleep(time.Second) // for that lookup to be lost
		lift()
		router.Node.View.Refresh()
		s.Sleep(time.Second)
		s.False(routesToA())
	}, nodes(4))
}
