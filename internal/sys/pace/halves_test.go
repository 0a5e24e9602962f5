package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewcomersDoNotWaitForWhatATenantTookWhileAlone(t *testing.T) {
	onSixProcessors(t, func(n tenants) {
		t, places := n.t, n.Shares.NewHalves(8)
		takeAll := func(tenant string) (held []Place) {
			for {
				place, err := places.TakeWithin(t.Context(), tenant, time.Millisecond)
				if require.NoError(t, err); !place.Held() {
					return held
				}
				held = append(held, place)
			}
		}
		first := takeAll("first")
		require.Len(t, first, 8)
		require.Len(t, takeAll("second"), 4)
		for i := range 4 {
			require.Empty(t, takeAll("third"))
			first[i].Leave()
			require.Empty(t, takeAll("first"))
		}
		require.Empty(t, takeAll("third"), "there are eight places again")
		first[4].Leave()
		require.Len(t, takeAll("third"), 1)
	})
}
