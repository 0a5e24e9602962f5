package sim_test

import (
	"context"
	"testing"
	"time"

	bug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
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
