package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateHardlySwingsWithScrapes(t *testing.T) {
	var r rate
	for second := range 600 {
		var burst float64
		if second%15 == 0 {
			burst = 15_000
		}
		if got := r.observe(time.Duration(second+1)*time.Second, burst); second > 200 {
			require.InEpsilon(t, 1000, got, 0.04)
		}
	}
}
