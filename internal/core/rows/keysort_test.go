package rows_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

func TestSortRanksAgreesWithASortByComparison(t *testing.T) {
	type rank = rows.Rank[uint32]
	rapid.Check(t, func(t *rapid.T) {
		// Sparse masks make long shared prefixes and many ties.
		mask := func(name string) uint64 {
			return rapid.Uint64().Draw(t, name) << rapid.IntRange(0, 64).Draw(t, name+" shift")
		}
		hi, mid := mask("hi"), mask("mid")
		r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		ranks := make([]rank, rapid.OneOf(rapid.IntRange(0, 100), rapid.IntRange(0, 40_000)).Draw(t, "ranks"))
		for i, id := range r.Perm(len(ranks)) {
			ranks[i] = rank{Hi: r.Uint64() & hi, Mid: uint32(r.Uint64() & mid), ID: uint32(id)}
		}
		tie := func(a, b rank) int { return cmp.Compare(a.ID, b.ID) }
		want := slices.SortedFunc(slices.Values(ranks), func(a, b rank) int { return cmp.Or(a.ComparePrefix(b), tie(a, b)) })
		rows.SortRanks(ranks, func() {})
		for tied, rest := rows.NextTie(ranks); tied != nil; tied, rest = rows.NextTie(rest) {
			slices.SortFunc(tied, tie)
		}
		require.True(t, slices.Equal(want, ranks))
	})
}
