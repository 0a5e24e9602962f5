package pairs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownTwinsThatStandStillApartHaveNoIncrease(t *testing.T) {
	known.Fails(t, "pair-quiet-counter-leaps", `their difference is counted`, func(t *testing.T) {
		increase, _ := counted(floats(join(t, seconds(0, 1e6, 10, 1e6), seconds(45, 1.03e6, 55, 1.03e6)), "increase", 59_000))
		require.Zero(t, increase, "their difference is counted")
	})
}
