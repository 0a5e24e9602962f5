package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALossyLinkHoldsUpItsShareUntilItIsMended(t *testing.T) {
	var n Network
	held := func(l Leg) (count int) {
		for range 10_000 {
			if n.delay(l) >= resendAfter {
				count++
			}
		}
		return count
	}
	mend := n.Lose("a", 0.3)
	require.InDelta(t, 3000, held(Leg{Caller: "a", Callee: "b"}), 500)
	require.InDelta(t, 3000, held(Leg{Caller: "b", Callee: "a"}), 500)
	require.Zero(t, held(Leg{Caller: "b", Callee: "c"}))
	mend()
	require.Zero(t, held(Leg{Caller: "a", Callee: "b"}))
}
