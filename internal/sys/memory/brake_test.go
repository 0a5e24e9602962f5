package memory

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheBrakeWaitsForOneCollectionAndOnlyIfItIsBehind(t *testing.T) {
	awaitCollection(func() bool { return false }, time.Hour)
	awaitCollection(func() bool { return true }, time.Millisecond)

	before, looks := collections(), 0
	awaitCollection(func() bool {
		if looks++; looks == 3 {
			runtime.GC()
		}
		return true
	}, time.Hour)
	require.Greater(t, collections(), before)
	require.LessOrEqual(t, looks, 3)
}
