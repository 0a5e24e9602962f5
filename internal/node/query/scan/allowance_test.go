package scan

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScansShareOneAllowanceAndNarrowOnesAreAlwaysServed(t *testing.T) {
	const all = 10 * fewKeys
	var shared atomic.Int64
	shared.Store(all)
	wide, other := &allowance{shared: &shared, most: all - 1}, &allowance{shared: &shared, most: all - 1}
	require.False(t, wide.take(all))
	require.True(t, wide.take(all-1))
	require.True(t, other.take(fewKeys))
	require.False(t, other.take(1))
	wide.release()
	require.True(t, other.take(1))
	other.release()
	require.EqualValues(t, all, shared.Load())
}
