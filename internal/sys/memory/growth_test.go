package memory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheHeapGrowsFastOnlyIntoSpareMemory(t *testing.T) {
	const mib = 1 << 20
	for live, percent := range map[int64]int64{100 * mib: 400, 1000 * mib: 100, 1900 * mib: 50, 3000 * mib: 50} {
		require.InDelta(t, percent, growthPercent(live, 0, 4000*mib), 1, "with %d bytes live", live)
	}
	require.EqualValues(t, 100, growthPercent(120*mib, putOffBytes, 256*mib), "a small budget")
	require.EqualValues(t, 912, growthPercent(100*mib, putOffBytes, 4000*mib), "put off")
	require.InDelta(t, 100, growthPercent(500*mib, putOffBytes, 2000*mib), 1, "put off, with none to spare")
	require.InDelta(t, 180, growthPercent(4000*mib, putOffBytes, 16000*mib), 1, "put off, with a large heap")
}

func TestAGoalThatIsLoweredStaysAheadOfTheHeap(t *testing.T) {
	const mib = 1 << 20
	require.EqualValues(t, 1000, reachablePercent(100*mib, 800*mib))
}
