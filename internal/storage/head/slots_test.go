package head

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEverySlotIsFoundAfterSplits(t *testing.T) {
	// The second mask gives hashes that no split tells apart.
	for mask, longest := range map[uint32]int{1<<32 - 1: maxSlots, 1<<16 - 1: 8 * maxSlots} {
		r, all := rand.New(rand.NewPCG(1, 2)), make([]slot, 40_000)
		var x slotIndex
		for i := range all {
			all[i] = slot{r.Uint32() & mask, columnID(i + 1)}
			x.add(all[i])
		}
		for _, s := range all {
			slots := x.of(s.hash)
			require.LessOrEqual(t, len(slots), longest)
			for i := int(s.hash) % len(slots); slots[i] != s; i = (i + 1) % len(slots) {
				require.NotZero(t, slots[i].next)
			}
		}
	}
}
