package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheBudgetFollowsTheContainer(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct{ flag, limit, want byteSize }{
		{0, 0, 4 * gib}, {0, 256 << 20, 224 << 20}, {0, 10 * gib, 9 * gib}, {8 * gib, 0, 8 * gib}, {gib, 2 * gib, gib}, {16 * gib, 10 * gib, 9 * gib},
	} {
		got, err := memoryBudget(c.flag, c.limit)
		require.NoError(t, err)
		require.Equal(t, c.want, got, "%+v", c)
	}
	_, err := memoryBudget(0, 100<<20)
	require.ErrorContains(t, err, "container")
}
