package sim_test

import (
	"context"
	"testing"
	"time"

	bug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/admin/verify"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestKnownAHungDiskUnderTheBucketIsNoticed(t *testing.T) {
	bug.Fails(t, "hung-bucket-disk-unnoticed", `a node whose bucket hangs is called healthy`, func(t *testing.T) {
		play(t, func(s *story) {
			hung := true
			s.a.Disk.SetHook(func(op simdisk.Op) error {
				for hung && op.Dir == sim.BucketDir && op.Kind.Changes() {
					sched.Sleep(context.Background(), s.a.Process, time.Second)
				}
				return nil
			})
			for range 60 {
				s.save(s.b)
				s.Sleep(time.Second)
			}
			s.NotEqual("ok", s.statusOf(s.a, s.b).Health, "a node whose bucket hangs is called healthy")
			hung = false
		}, nodes(4), settled, func(s *sim.Settings) { s.Tuning.FlushInterval = 2 * time.Second })
	})
}

func TestKnownADrainOutlivesControlsDisks(t *testing.T) {
	bug.Fails(t, "rebuild-forgets-commands", `the drained node is given seats again`, func(t *testing.T) {
		play(t, func(s *story) {
			s.save(s.b)
			s.NoError(s.Drain(s.a.ID, false))
			s.Sleep(time.Minute)
			s.Zero(s.seats(s.a))
			s.Control.Wipe()
			s.Control.Start()
			s.Sleep(10 * time.Minute)
			s.Zero(s.seats(s.a), "the drained node is given seats again")
		}, nodes(4))
	})
}

func TestKnownVerifyPassesOverPickedRowsOfALostWrite(t *testing.T) {
	bug.MayFail(t, "false-mismatch", `verify reports a mismatch on an honest replica`, func(t *testing.T) {
		play(t, func(s *story) {
			// Only a and c have a long write. Only a and b have a short one within it, which c picks out of a's merged part.
			s.b.Kill()
			s.saveHours(0, 20)
			s.NoError(s.c.Flush())
			long := s.c.Parts()
			s.drop(fetches(s.b))
			s.b.AwaitServing()
			s.c.Kill()
			s.saveHours(10, 11)
			s.NoError(s.a.Flush())
			s.NoError(s.b.Flush())
			s.compact(s.a)
			s.cut(s.c, s.b)
			s.awaitHealed()

			// The long write is lost, but for its rows in the picked part.
			s.a.Wipe()
			for _, p := range long {
				p.Delete()
			}
			s.NoError(s.c.Scrub())
			s.heal()
			s.Converge()
			for _, problem := range s.Verify(s.b).Problems {
				s.NotEqual(verify.Mismatch, problem.Kind, "verify reports a mismatch on an honest replica")
			}
		}, partsOnly, idleCompactor, func(s *sim.Settings) { s.SeriesPerTenant = 3 })
	})
}
