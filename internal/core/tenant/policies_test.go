package tenant_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// News may be late, lost, repeated or from before a rebuild. A node's table is still one that control has had.
func TestATableIsAlwaysOneThatControlHasHad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tables := []tenant.Policies{{}}
		var node tenant.Policies
		for version := quorum.Epoch(1); version < 20; version++ {
			last := tables[len(tables)-1]
			if rapid.IntRange(0, 5).Draw(t, "rebuild") == 0 {
				last = tenant.Policies{Base: version}
			}
			policy := &tenant.Policy{Name: fmt.Sprint(rapid.IntRange(0, 4).Draw(t, "name")), Version: version}
			tables = append(tables, last.With(version, []*tenant.Policy{policy}))

			sender, asker := rapid.SampledFrom(tables).Draw(t, "sender"), rapid.SampledFrom(tables).Draw(t, "asker")
			before := node.Version
			node = node.Take(sender.After(asker.Version))
			require.GreaterOrEqual(t, node.Version, before)
			require.Equal(t, tables[node.Version], node)
		}
		latest := tables[len(tables)-1]
		require.Equal(t, latest, node.Take(latest.After(node.Version)))
	})
}

func TestNothingIsPurgedPastTheFloor(t *testing.T) {
	policies := tenant.Policies{}.With(1, []*tenant.Policy{{Name: "a", Floor: 5, Purged: 9}, {Name: "b", Floor: 5}})
	purges := policies.Purges()
	require.Len(t, purges, 1)
	require.EqualValues(t, 5, purges[0].Before)
}
