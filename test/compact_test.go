package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

func TestCompactKeepsWhatAReplicaMissedApartUnlessForced(t *testing.T) {
	f := start(t, harness.Config{NodeFlags: []string{"--sync-interval=1h"}}, oneTenant)
	n := f.peers[0]
	flushTwice := func() {
		for range 2 {
			f.write(2)
			succeed(t, f.operator("flush", n.ID))
		}
	}
	flushTwice()
	f.converge()
	succeed(t, f.operator("compact", n.ID))
	require.Len(t, f.parts(n), 1, "every replica has it all, though no survey has said so yet")

	f.must(f.victim.Kill(f.ctx))
	flushTwice()
	succeed(t, f.operator("compact", n.ID))
	require.Len(t, f.parts(n), 2)
	succeed(t, f.operator("compact", n.ID, "--force"))
	require.Len(t, f.parts(n), 1)
}
