package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunningQueriesAreBoundedByTheMemory(t *testing.T) {
	e := New(Config{MemoryBytes: 80 << 20})
	runAll := func(tenant string) (running int) {
		for ; running < 2000; running++ {
			if place, _ := e.places.TakeWithin(t.Context(), tenant, 0); !place.Held() {
				break
			}
		}
		return running
	}
	require.Equal(t, 160, runAll("alone"))
	require.Equal(t, 4, runAll("newcomer"))
}
