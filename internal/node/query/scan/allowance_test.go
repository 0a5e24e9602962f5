package scan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/memory"
)

func TestScansShareOneAllowanceAndNarrowOnesAreAlwaysServed(t *testing.T) {
	const all = 10 * fewKeys
	shared := memory.NewPool(nil, 0).Class("keys", all*keyBytes)
	wide, other := &allowance{shared: shared, most: all - 1}, &allowance{shared: shared, most: all - 1}
	require.False(t, wide.take(all))
	require.True(t, wide.take(all-1))
	require.True(t, other.take(fewKeys))
	require.False(t, other.take(1))
	wide.release()
	require.True(t, other.take(1))
	other.release()
	require.Zero(t, shared.Held())
}
