package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestStatusSaysFirstHowManyShardsRefuse(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*fleet)
		first string
	}{
		"calm":                  {func(*fleet) {}, "converged"},
		"one node down":         {func(f *fleet) { f.kill(0) }, "NOT CONVERGED"},
		"a zone down":           {func(f *fleet) { f.kill(0); f.kill(3) }, "NOT CONVERGED"},
		"two zones' nodes down": {func(f *fleet) { f.kill(0); f.kill(1) }, "REFUSING: 2 of 6 shards refuse writes and queries\n"},
		"a failed disk beside a node that is down": {
			func(f *fleet) { f.kill(0); f.nodes[2].RefusesWrites = true }, "REFUSING: 1 of 6 shards refuses writes\n",
		},
		"an unproven member beside one that is down": {
			func(f *fleet) { f.kill(0); f.seat(1, 0).Proven = false }, "REFUSING: 1 of 6 shards refuses queries\n",
		},
		"a hole": {func(f *fleet) { f.lose(0, 1, 2, "damage") }, "REFUSING: 1 of 6 shards refuses queries\n"},
		"two doubts, of which one halts": {
			func(f *fleet) { f.doubt("lost", 0, 1); f.shards[0].Doubts[0].Until = quorum.Endless },
			"REFUSING: 1 of 6 shards refuses writes, and 2 of 6 shards refuse queries\n",
		},
	} {
		f := newFleet(6, 6)
		c.spoil(f)
		text := printed(f.census().status())
		require.True(t, strings.HasPrefix(text, c.first), "%s:\n%s", name, text)
	}
}
