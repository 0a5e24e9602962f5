package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func TestAnUnreadFileStaysUntilItsDayIsReadBack(t *testing.T) {
	byAge(t, func(s *story, age time.Duration) {
		s.saveAged(age)
		s.Sleep(time.Minute)
		file := earliest(s.a)
		intact := slices.Clone(s.a.Disk.Bytes(sim.BucketDir, file.Name))
		s.obliterate(s.a, file)
		s.a.AwaitServing()
		s.Await("a has the rows again", func() bool { return intactParts(s.a) > 0 && s.Status(s.a).ThreeCopies })
		for _, h := range s.Hosts {
			for _, f := range h.Parts() {
				if f.Name != file.Name || h != s.a {
					f.RotBlock(0)
				}
			}
		}
		s.Sleep(5 * time.Minute)
		s.Contains(s.a.Node.Store.Unread(), file.Name, "the last copy has gone")

		s.a.Disk.Put(sim.BucketDir, file.Name, intact)
		s.Sleep(10 * time.Minute)
		s.unaided()
	}, partsOnly, idleCompactor, func(s *sim.Settings) { s.Tuning.ScrubInterval = oneDay })
}
