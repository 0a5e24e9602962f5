package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
)

func TestANodeIsToldItsOwnVerdictAndOthersStatesOnlyWhenTheyChange(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		ill, well := w.nodes[0], w.nodes[1]
		beat := func(n *node, heard uint64) *wire.Update {
			hb := n.heartbeat(0)
			if hb.VerdictsHeard = heard; n == ill {
				hb.Health.Disk.Failure = "its disk is on fire"
			}
			return call(w, wire.Beat, hb)
		}
		before := beat(well, 0)
		require.Empty(t, before.Verdicts)
		for range 10 {
			for _, n := range w.nodes {
				beat(n, 0)
			}
			w.sleep(time.Second / 2)
		}
		told := beat(well, before.VerdictsDigest)
		require.Equal(t, []health.Verdict{{Node: ill.id, State: health.Failed}}, told.Verdicts)
		require.Equal(t, told.Verdicts, beat(well, 0).Verdicts, "release 0.7.1 names no digest")

		again := beat(well, told.VerdictsDigest)
		require.Empty(t, again.Verdicts)
		require.Equal(t, told.VerdictsDigest, again.VerdictsDigest)

		own := beat(ill, told.VerdictsDigest)
		require.Equal(t, []health.Verdict{{Node: ill.id, State: health.Failed, Reason: "its disk is on fire"}}, own.Verdicts)
	})
}
