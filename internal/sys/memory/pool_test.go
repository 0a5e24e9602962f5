package memory

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched/schedtest"
)

// flood has new tenants take requests of ten bytes until the class refuses one.
func flood(c *Class) {
	for i := 0; c.Take(fmt.Sprint(i), 0, 10); {
		i++
	}
}

func TestFloodsOfSeveralClassesShareThePool(t *testing.T) {
	p := NewPool(nil, 1000)
	writes, relays, queries := p.Class("writes", 600), p.Class("relays", 600), p.Class("queries", 600)
	flood(writes)
	flood(relays)
	require.EqualValues(t, 600, writes.Held(), "its ceiling")
	require.EqualValues(t, 400, relays.Held(), "the rest of the pool")
	flood(queries)
	require.EqualValues(t, 150, queries.Held(), "what it is sure of")
	require.True(t, queries.Take("quiet", 0, 5), "a tenant's only request, which is small")
	require.False(t, queries.Take("quiet", 0, 5))
	require.True(t, p.Class("exports", 600).Take("a", 0, 600), "a request that runs alone")
	rules := p.Firm("rules", 600)
	flood(rules)
	require.EqualValues(t, 600, rules.Held())
}

func TestATenantHoldsAsMuchAsItLeavesFree(t *testing.T) {
	c := (*Pool)(nil).Class("writes", 900)
	for a, b := true, true; a || b; {
		a, b = c.Take("a", 0, 10), c.Take("b", 0, 10)
	}
	require.EqualValues(t, 600, c.Held())
	require.True(t, c.Take("c", 0, 200))
	require.True(t, c.Take("c", 200, 100), "its only request may take the rest")
	require.False(t, c.Take("c", 300, 1))
	for _, tenant := range []string{"a", "b", "c"} {
		c.Give(tenant, 300)
	}
	require.Zero(t, c.Held())
	require.Empty(t, c.tenants.byTenant)
}

func TestCachesGiveWayAndGrowAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(schedtest.InBubble(), 1000)
		var heads, large, small atomic.Int64
		p.Count("heads", 1000, heads.Load)
		p.Cache("blocks", 400, large.Load, large.Store)
		p.Cache("results", 200, small.Load, small.Store)
		large.Store(400)
		small.Store(200)
		heads.Store(300)
		writes := p.Class("writes", 400)
		go p.Run(t.Context())
		cachesHold := func(after time.Duration, want ...int64) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			require.Equal(t, want, []int64{large.Load(), small.Load()})
		}
		cachesHold(2*idleCount, 400, 200)
		flood(writes)
		require.EqualValues(t, 400, writes.Held(), "caches hold up no request")
		cachesHold(busyCount, 200, 100)
		heads.Store(1000)
		cachesHold(2*idleCount, 100, 50)
		heads.Store(0)
		cachesHold(2*idleCount, 400, 200)
	})
}

func TestAChargeWaitsUntilAnotherClassMakesRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rt := schedtest.InBubble()
		p := NewPool(rt, 1000)
		go p.Run(t.Context())
		writes, scans := p.Class("writes", 1000), p.Class("scans", 400).Queue(rt, Order{})
		writes.Add(900)
		require.NoError(t, scans.Wait(t.Context(), 200), "the first goes alone")
		go func() { _ = scans.Wait(t.Context(), 200) }()
		time.Sleep(time.Minute)
		require.EqualValues(t, 200, scans.Held())
		writes.Add(-900)
		time.Sleep(2 * idleCount)
		require.EqualValues(t, 400, scans.Held())
	})
}
