package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// flood begins requests of one tenant until one is refused.
func flood(a *admission, now time.Duration) (begun []*ticket) {
	for t := (&ticket{tenant: "large", rows: 500}); a.enter(t, now, false); t = (&ticket{tenant: "large", rows: 500}) {
		begun = append(begun, t)
	}
	return begun
}

// overtaken returns an admission in which a small tenant has overtaken a whole window of a large one's requests, which have just failed.
func overtaken(t *testing.T, contended bool) *admission {
	a := new(newAdmission())
	a.window.contended.Store(contended)
	slow, small := flood(a, 0), &ticket{tenant: "small", rows: 1}
	require.True(t, a.enter(small, time.Second, false))
	a.leave(small, time.Second+time.Millisecond, true)
	more := flood(a, stuckAfter)
	require.Equal(t, contended, len(more) == 0)
	for _, each := range append(slow, more...) {
		a.leave(each, writeTimeout, false)
	}
	return a
}

func TestATenantThatOverloadsTheFleetEarnsItsRequestsAgain(t *testing.T) {
	a, now := overtaken(t, true), writeTimeout
	var rounds []int
	for _, took := range []time.Duration{replicateTimeout, replicateTimeout, windowTime / 10, windowTime + windowTime/10, windowTime / 10} {
		begun := flood(a, now)
		rounds, now = append(rounds, len(begun)), now+took
		for _, each := range begun {
			a.leave(each, now, true)
		}
	}
	require.Equal(t, []int{2, 2, 2, 4, 8}, rounds)
	require.GreaterOrEqual(t, len(flood(a, now+curbFor)), fewRequests)
}

func TestAFaultInAnIdleFleetCurbsNoTenant(t *testing.T) {
	require.Greater(t, len(flood(overtaken(t, false), writeTimeout)), fewRequests)
}

func TestOthersPassACurbedTenantsLine(t *testing.T) {
	a := overtaken(t, true)
	flood(a, writeTimeout)
	curbed, other := &ticket{tenant: "large", rows: 1}, &ticket{tenant: "small", rows: 1}
	require.False(t, a.enter(curbed, writeTimeout, true))
	a.window.narrowed.Store(true)
	var last *ticket
	for a.enter(other, writeTimeout, true) {
		last, other = other, &ticket{tenant: "small", rows: 1}
	}
	a.leave(last, writeTimeout, true)
	require.Equal(t, counted, other.state)
	require.Equal(t, waiting, curbed.state)
}
