package engine

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched/schedtest"
)

// admitted returns the budgets of n queries, oldest first, on a node with 1 GiB for them.
func admitted(t *testing.T, n int) (budgets []*budget) {
	node := newUsage(nil, 1<<30, nil)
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
	require.ErrorIs(t, q[1].charge(mebibytes(1)), ErrGaveWay)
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
			require.ErrorIs(t, context.Cause(q[i].attempt), ErrGaveWay)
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
		require.Zero(t, q[0].usage.rows.Held())
	})
}

func TestTheTenantThatHoldsTheMostGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := admitted(t, 4)
		q[3].owner = "other"
		for _, b := range q[:3] {
			require.NoError(t, b.charge(mebibytes(300)))
		}
		go func() { assert.NoError(t, q[3].charge(mebibytes(200))) }()
		synctest.Wait()
		require.Equal(t, []bool{false, false, true, false}, []bool{q[0].hasGivenWay(), q[1].hasGivenWay(), q[2].hasGivenWay(), q[3].hasGivenWay()})
		q[2].release()
	})
}

func TestAHeavyTenantsQueriesWaitAndAreThenRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shares := pace.NewShares(schedtest.InBubble(), 2)
		a := New(Config{Shares: shares})
		begin := func(owner string) error {
			_, err := a.NewCall(t.Context(), owner).Begin()
			return err
		}
		turn := shares.Turn("heavy")
		require.NoError(t, turn.Begin(t.Context()))
		turn.Spend(t.Context(), pace.Work{Likely: time.Hour})
		for range 100 {
			require.NoError(t, begin("heavy"), "it is alone")
		}
		require.NoError(t, begin("light"))
		began := time.Now()
		require.Equal(t, http.StatusTooManyRequests, Classify(begin("heavy")).Status)
		require.Equal(t, maxPlaceWait, time.Since(began))
	})
}
