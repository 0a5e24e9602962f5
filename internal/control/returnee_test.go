package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAbsenceThatEndsAsItIsNoticedAddsNothingToAProbation(t *testing.T) {
	const stay, absence = 5 * time.Second, 30 * time.Second
	for _, quiet := range []time.Duration{absence, 0} {
		r := returnee{givenUp: true}
		r.observe(0, 0, time.Hour, false, true)
		r.observe(stay+absence-time.Second, absence-time.Second, time.Hour, false, false)
		r.observe(stay+absence, quiet, time.Hour, true, false)
		require.Equal(t, 2*stay, r.probation)
	}
}
