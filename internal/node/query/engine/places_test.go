package engine

import (
	"fmt"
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

func TestWaitingQueriesAreBoundedOverAllTenants(t *testing.T) {
	e := New(Config{MemoryBytes: 96 << 20})
	var admitted []*Call
	for i := range 8000 {
		if c := e.NewCall(t.Context(), fmt.Sprint(i%100)); c.admit() == nil {
			admitted = append(admitted, c)
		}
	}
	require.Len(t, admitted, 2048)
	admitted[0].Finish()
	require.NoError(t, e.NewCall(t.Context(), "1").admit())
	require.NoError(t, e.NewCall(t.Context(), "newcomer").admit())
}
