package ingest

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched/schedtest"
)

// door is a router that does nothing but admit requests.
type door struct {
	*Router
	t *testing.T
}

func atDoor(t *testing.T, test func(door)) {
	synctest.Test(t, func(t *testing.T) {
		counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "unused"})
		r := &Router{cfg: Config{Store: new(store.Store)}, admission: newAdmission(), shed: counter, givenUp: counter}
		r.rt = schedtest.InBubble()
		test(door{r, t})
	})
}

// fill admits requests of different tenants until one is refused, and returns what ends each.
func (d door) fill(rows int, tenant func(i int) string) (leaves []func()) {
	for i := 0; ; i++ {
		_, leave, err := d.Admit(d.t.Context(), tenant(i), rows, false)
		if err != nil {
			require.ErrorIs(d.t, err, ErrOverloaded)
			return leaves
		}
		require.Less(d.t, i, 10_000, "nothing is held back")
		leaves = append(leaves, leave)
	}
}

func eachItsOwn(i int) string { return fmt.Sprint("tenant", i) }

func TestThousandsOfTenantsAreHeldBackLikeOne(t *testing.T) {
	atDoor(t, func(d door) { require.Len(t, d.fill(224, eachItsOwn), burstRows/(224+requestRows)) })
}

func TestOneTenantThatFillsTheWindowDoesNotHoldUpAnother(t *testing.T) {
	atDoor(t, func(d door) {
		d.fill(1000, func(int) string { return "large" })
		_, _, err := d.Admit(d.t.Context(), "small", 10, false)
		require.NoError(t, err)
	})
}

func TestTenantsTakeTurns(t *testing.T) {
	atDoor(t, func(d door) {
		leaves := d.fill(burstRows, eachItsOwn)
		var order []string
		for _, tenant := range []string{"a", "a", "a", "b", "c"} {
			go func() {
				_ = d.admitted(d.t.Context(), tenant, 1, func(*ticket) error {
					order = append(order, tenant)
					return errors.New("unsaved, so that the window stays as it is")
				})
			}()
			synctest.Wait()
		}
		require.Empty(t, order)
		leaves[0]()
		synctest.Wait()
		require.Equal(t, []string{"a", "b", "c", "a", "a"}, order)
	})
}

func TestAWaitEndsInARefusal(t *testing.T) {
	atDoor(t, func(d door) {
		d.fill(1000, eachItsOwn)
		began := time.Now()
		_, _, err := d.Admit(d.t.Context(), "late", 1, true)
		require.ErrorIs(t, err, ErrOverloaded)
		require.Equal(t, maxWait, time.Since(began))
		require.Empty(t, d.admission.lines)
	})
}

func TestNothingIsSavedForASenderThatHasGivenUp(t *testing.T) {
	atDoor(t, func(d door) {
		save := func(*ticket) error { panic("the request was worked on") }
		// It hangs up while its request is being parsed.
		ctx, hangUp := context.WithCancel(d.t.Context())
		admitted, leave, err := d.Admit(ctx, "parsed", 1, true)
		require.NoError(t, err)
		hangUp()
		require.ErrorIs(t, d.admitted(admitted, "parsed", 1, save), context.Canceled)
		leave()

		// It hangs up while it waits.
		leaves := d.fill(1000, eachItsOwn)
		ctx, hangUp = context.WithTimeout(d.t.Context(), time.Second)
		defer hangUp()
		require.ErrorIs(t, d.admitted(ctx, "waiting", 1, save), context.DeadlineExceeded)
		for _, leave := range leaves {
			leave()
		}
		require.Zero(t, d.admission.window.pending)
		require.Empty(t, d.admission.window.byTenant)
	})
}

func TestRequestsForAShardThatIsDownStopTakingRoom(t *testing.T) {
	atDoor(t, func(d door) {
		leaves := d.fill(1000, eachItsOwn)
		time.Sleep(stuckAfter)
		require.Empty(t, d.fill(1000, eachItsOwn), "while nothing is saved, the whole cluster may be overloaded")
		leaves[0]()
		require.NoError(t, d.admitted(d.t.Context(), "healthy", 1, func(*ticket) error { return nil }))
		require.GreaterOrEqual(t, len(d.fill(1000, eachItsOwn)), len(leaves))
	})
}

// The cluster saves a fixed number of rows a second, and answers all that are under way at once.
func TestRequestsThatEndTogetherDoNotGrowTheWindowUntilLinksStop(t *testing.T) {
	const rows, requestsASecond = 1000, 100
	w, now := &window{byTenant: map[string]int{}}, time.Duration(0)
	for range 30 {
		var call []*ticket
		for w.hasRoom("tenant", now) {
			call = append(call, &ticket{tenant: "tenant", rows: rows})
			w.add(call[len(call)-1], now)
		}
		took := time.Duration(len(call)) * time.Second / requestsASecond
		require.Less(t, took, replicateTimeout)
		now += took
		for _, saved := range call {
			w.remove(saved, now, true)
		}
	}
}
