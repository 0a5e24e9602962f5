package salvage_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestASalvageDoesNotGoOnWithoutAPackThatWasNotAnsweredFor(t *testing.T) {
	d, name, noAnswer := simdisk.New(1), pack.ID(0xc0).Name(), errors.New("no answer")
	d.Put("bucket", name, []byte{1})
	d.SetHook(func(op simdisk.Op) error {
		if op.Kind == simdisk.Open && op.Name == name {
			return noAnswer
		}
		return nil
	})
	_, err := salvage.Open(t.Context(), sched.Real, salvage.Places{
		Dir: d.Dir(sched.Real, "data"), Bucket: bucket.InDir(d.Dir(sched.Real, "bucket")), Scratch: d.Dir(sched.Real, "scratch"),
	})
	require.ErrorIs(t, err, noAnswer)
}
