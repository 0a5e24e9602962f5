package prom

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// admitted returns the budgets of n queries, oldest first, on a node with 1 GiB for them.
func admitted(t *testing.T, n int) (budgets []*budget) {
	node := newUsage(1<<30, nil)
	for range n {
		b := node.newBudget("t", Limits{})
		require.NoError(t, b.admit())
		budgets = append(budgets, b)
	}
	return budgets
}

func mebibytes(n int64) query.Cost { return query.Cost{Bytes: n << 20} }

func TestLargeQueriesCannotStarveSmallOnes(t *testing.T) {
	q := admitted(t, 3)
	require.NoError(t, q[0].charge(mebibytes(1024)))
	require.ErrorIs(t, q[1].charge(mebibytes(1)), errGaveWay)
	require.NoError(t, q[2].charge(query.Cost{Bytes: 1 << 10}))
}

func TestTheYoungestQueriesGiveWayAndStartAgainOldestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := admitted(t, 4)
		for _, b := range q {
			require.NoError(t, b.charge(mebibytes(250)))
		}
		went := make(chan int, len(q))
		go func() {
			assert.NoError(t, q[0].charge(mebibytes(400)))
			went <- 0
		}()
		synctest.Wait()
		require.Empty(t, went, "the memory is still held")
		require.NoError(t, q[1].attempt.Err(), "two are enough")
		for _, i := range []int{3, 2} {
			require.ErrorIs(t, context.Cause(q[i].attempt), errGaveWay)
			go func() {
				assert.True(t, q[i].hasGivenWay())
				q[i].requeue()
				went <- i
			}()
		}
		require.Equal(t, 0, <-went)
		q[0].release()
		for _, i := range []int{2, 3} {
			synctest.Wait()
			require.Empty(t, went)
			q[i-1].release()
			require.Equal(t, i, <-went)
		}
		q[3].release()
		require.Zero(t, q[0].usage.bytes)
	})
}

func TestHeavyQueriesThatEachFitAloneAreAllAnswered(t *testing.T) {
	const crowd, request = 6, "query?query=quantile_over_time(0.5, m[1h])&time=1000"
	f := newFixture(t, querytest.Options{PageRows: 2000}, Config{MemoryBytes: 500 << 10})
	f.grid(20, 1000) // 320 kB
	_, alone := f.ask(request)
	require.Contains(t, alone, "success")

	// An older query holds most of the memory until each of the crowd has given way.
	hog := f.api.usage.newBudget("t", Limits{})
	require.NoError(t, hog.admit())
	require.NoError(t, hog.charge(query.Cost{Bytes: 400 << 10}))
	f.fails(request+"&timeout=50ms", http.StatusServiceUnavailable, "timed out")
	before := testutil.ToFloat64(f.api.usage.queued)
	var asking sync.WaitGroup
	for range crowd {
		asking.Go(func() {
			_, body := f.ask(request)
			assert.Equal(t, alone, body)
		})
	}
	require.Eventually(t, func() bool { return testutil.ToFloat64(f.api.usage.queued)-before >= crowd }, time.Minute, time.Millisecond)
	hog.release()
	asking.Wait()
}
