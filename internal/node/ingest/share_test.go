package ingest

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// onTwoProcessors is atDoor with shares, in which the tenant "flood" has used much.
func onTwoProcessors(t *testing.T, test func(door)) {
	atDoor(t, func(d door) {
		d.cfg.Shares = pace.NewShares(d.rt, 2)
		d.door = newDoor(d.cfg.Shares)
		turn := d.cfg.Shares.Turn("flood")
		require.NoError(t, turn.Begin(d.t.Context()))
		turn.Spend(d.t.Context(), pace.Work{Likely: time.Hour})
		turn.End()
		test(d)
	})
}

// send saves a request of so many rows in one cell, on a slow disk. It returns the size of each write, and when the last began.
func (d door) send(tenant string, count int) (writes []int, last time.Duration) {
	batch, began := rows.NewBatch(count), time.Now()
	for i := range count {
		batch.Add(&rows.Series{}, int64(i), 0, "")
	}
	var mu sync.Mutex
	seen := map[int64]bool{}
	require.NoError(d.t, d.admitted(d.t.Context(), tenant, count, func(t *ticket) error {
		d.dispatch(d.t.Context(), t, []piece{{batch: batch}}, func(p piece) error {
			mu.Lock()
			writes, last = append(writes, p.batch.Len()), time.Since(began)
			for _, at := range p.batch.Times {
				seen[at] = true
			}
			mu.Unlock()
			time.Sleep(time.Second)
			return nil
		})
		return nil
	}))
	require.Len(d.t, seen, count)
	return writes, last
}

func TestOnlyAHeavyTenantBesideOthersIsSentInPacedSlices(t *testing.T) {
	onTwoProcessors(t, func(d door) {
		const count = 100*sliceRows + 1
		for _, tenant := range []string{"flood", "light"} {
			writes, last := d.send(tenant, count)
			require.Equal(t, []int{count}, writes)
			require.Zero(t, last)
		}
		writes, last := d.send("flood", count)
		require.Len(t, writes, 101)
		require.InDelta(t, float64(100*(sliceRows*rowTime+pieceTime)), float64(last), float64(11*time.Millisecond), "the pace is the processors', and not the disk's")
	})
}

func TestAHeavyTenantIsPacedByTheDaysThatItWrites(t *testing.T) {
	const cells = cellsAtOnce
	for days, want := range map[int]time.Duration{fewDays: cells * pieceTime, cells: cells*pieceTime + (cells-fewDays)*dayTime} {
		onTwoProcessors(t, func(d door) {
			d.send("light", 1)
			pieces := make([]piece, cells)
			for i := range pieces {
				pieces[i] = piece{day: extent.Day(i % days), batch: rows.NewBatch(1)}
				pieces[i].batch.Add(&rows.Series{}, 0, 0, "")
			}
			const disk = time.Second
			began := time.Now()
			require.NoError(t, d.admitted(d.t.Context(), "flood", cells, func(t *ticket) error {
				d.dispatch(d.t.Context(), t, pieces, func(piece) error {
					time.Sleep(disk)
					return nil
				})
				return nil
			}))
			const unspent = 110 * time.Millisecond // what it may make up for after a pause
			require.InDelta(t, float64(want), float64(time.Since(began)-disk), float64(unspent), "%d days", days)
		})
	}
}

// A host that withholds the router's cores makes parsing seem dear.
func TestAStarvedRouterDoesNotChargeATenantForItsOwnDelays(t *testing.T) {
	onTwoProcessors(t, func(d door) {
		const requests, count, stall = 500, 1000, 20 * time.Millisecond
		d.send("light", 1)
		batch := rows.NewBatch(count)
		for i := range count {
			batch.Add(&rows.Series{}, int64(i), 0, "")
		}
		var senders sync.WaitGroup
		for range requests {
			senders.Go(func() {
				assert.NoError(t, d.admitted(d.t.Context(), "flood", count, func(t *ticket) error {
					time.Sleep(stall)
					d.dispatch(d.t.Context(), t, []piece{{batch: batch}}, func(piece) error { return nil })
					return nil
				}))
			})
			time.Sleep(stall * 5 / 4)
		}
		senders.Wait()
	})
}

func TestAFloodWaitsOutsideTheWindowAndIsThenRefused(t *testing.T) {
	onTwoProcessors(t, func(d door) {
		const requests = 200
		d.send("light", 1)
		_, leave, err := d.Admit(d.t.Context(), "flood", 10_000, true) // it keeps the one processor
		require.NoError(t, err)
		outcomes := make(chan error, requests)
		for range requests {
			go func() {
				_, leave, err := d.Admit(d.t.Context(), "flood", 10_000, true)
				if err == nil {
					leave()
				}
				outcomes <- err
			}()
		}
		synctest.Wait()
		inside := d.admission.window.tickets.Len()
		require.Less(t, inside, fewRequests/2)
		for i := range fewRequests / 2 {
			_, _, err := d.Admit(d.t.Context(), fmt.Sprint("light", i), 100, false)
			require.NoError(t, err)
		}
		for range requests + 1 - inside {
			require.ErrorIs(t, <-outcomes, ErrOverShare)
		}
		leave()
		for range inside - 1 {
			assert.NoError(t, <-outcomes)
		}
	})
}

func TestAPausedRequestLeavesItsProcessorToItsTenantsOtherWork(t *testing.T) {
	onTwoProcessors(t, func(d door) {
		d.send("light", 1)
		admitted, leave, err := d.Admit(d.t.Context(), "flood", 1, true)
		require.NoError(t, err)
		defer leave()
		count := func() error {
			ctx, cancel := d.rt.WithTimeout(d.t.Context(), time.Second)
			defer cancel()
			turn := d.cfg.Shares.Turn("flood")
			defer turn.End()
			return turn.Begin(ctx)
		}
		resume := Pause(admitted)
		require.NoError(t, count())
		resume()
		require.Error(t, count())
	})
}
