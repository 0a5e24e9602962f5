package pace

import (
	"strconv"
	"testing"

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
