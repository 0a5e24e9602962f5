//go:build integration

package test

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownAControlProcessOfThePreviousReleaseExitsAfterTheFinish(t *testing.T) {
	known.Fails(t, "old-control-stays-after-finish", "it neither joins nor exits", func(t *testing.T) {
		f := start(t, harness.Config{}, uneven)
		f.write(1)
		p := f.Control[2]
		f.must(p.Kill(f.ctx))
		f.must(os.RemoveAll(p.Dir))
		ctx, cancel := context.WithTimeout(f.ctx, 7*time.Second)
		defer cancel()
		out, _ := exec.CommandContext(ctx, previousRelease(t), p.Command[1:]...).CombinedOutput()
		require.NoError(t, ctx.Err(), "it neither joins nor exits: %s", out)
	})
}
