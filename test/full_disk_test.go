package test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestANodeOnARealFullDiskStartsFlushesAndSupplies(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a file system of its own needs root")
	}
	f := start(t, harness.Config{}, loadgen.Config{Series: 2000})
	f.must(f.victim.Stop(f.ctx))
	volume, err := f.victim.Mount(f.ctx, 64<<20)
	if err != nil {
		t.Skip("this machine cannot mount a file system:", err)
	}
	defer func() { f.must(volume.Unmount(f.ctx)) }()
	f.must(f.victim.Run(f.ctx))
	f.write(20)
	f.converge()

	f.must(f.victim.Stop(f.ctx))
	_, err = volume.Fill()
	f.must(err)
	f.must(f.victim.Start())
	f.must(harness.Await(f.ctx, "a flush on the full disk", 50*time.Millisecond, f.victim.Admin.Flush))
	require.NotEmpty(t, f.parts(f.victim))
	f.must(f.Prove(f.ctx, f.d, f.victim))
}
