package pace

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// takenInTurn has one tenant after another take all that it may, and returns how many each got, until one gets none.
func takenInTurn(n tenants, places *Places) (counts []int) {
	n.Shares.Standing("present")
	for {
		var count int
		for ; ; count++ {
			place, err := places.TakeWithin(n.t.Context(), strconv.Itoa(len(counts)), 0)
			if require.NoError(n.t, err); !place.Held() {
				break
			}
		}
		if count == 0 {
			return counts
		}
		counts = append(counts, count)
		require.Less(n.t, len(counts), 100, "there is no bound")
	}
}

func TestEachTenantLeavesHalfOfTheRest(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		require.Equal(n.t, []int{4, 2, 1, 1}, takenInTurn(n, n.Shares.NewHalvesOfTheRest(8)))
	})
}

func TestAssuredPlacesAreBoundedToo(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		require.Equal(n.t, []int{8, 2, 2, 1, 1, 1, 1}, takenInTurn(n, n.Shares.NewAssured(8, 2, Most{Light: 8})))
	})
}

// The first tenant's work is done on other nodes, so here it seems to use nothing.
func TestTenantsTakeTurnsAtPlacesThatBoundMemory(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		ctx, turn := n.t.Context(), n.Shares.Turn("second")
		require.NoError(n.t, turn.Begin(ctx))
		time.Sleep(time.Millisecond)
		turn.End()
		two := n.Shares.NewHalvesOfTheRest(2)
		_, err := two.Take(ctx, "third")
		require.NoError(n.t, err)
		for _, places := range []*Places{n.Shares.NewSingle(), two} {
			served := make(chan string)
			for _, tenant := range []string{"first", "first", "first", "second"} {
				go func() {
					place, _ := places.Take(ctx, tenant)
					served <- tenant
					place.Leave()
				}()
				synctest.Wait()
			}
			require.Equal(n.t, []string{"first", "first", "second", "first"}, []string{<-served, <-served, <-served, <-served})
		}
	})
}
