package quota_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// sentRow is one of a single stored series. arrives only orders the rows.
type sentRow struct {
	origin      uint32
	at, arrives int64
	marker      bool
}

// door is a counter that is sent rows. Its clock stands all but still, so only their times can count.
type door struct {
	t       *testing.T
	counter *quota.Counter
	deleted int64
}

func newDoor(t *testing.T) *door { return (&door{t: t}).restart() }

func (d *door) restart() *door {
	d.counter = quota.NewCounter(d.t.Context(), sched.Real, nil, 1<<30)
	return d
}

// send returns the rows that are refused.
func (d *door) send(sent ...sentRow) (refused []sentRow) {
	req := quota.Request{Tenant: "t", Deleted: d.deleted}
	for _, r := range sent {
		values := []uint64{0}
		if r.marker {
			values[0] = value.StaleNaN
		}
		req.Claims = quota.AppendClaim(req.Claims, extent.Key{Lo: 1}, r.origin, []int64{r.at}, values)
	}
	verdict := d.counter.Direct().Ask(d.t.Context(), req)
	for i, r := range sent {
		if verdict.Mixed.Has(i) {
			refused = append(refused, r)
		}
	}
	return refused
}

func scrapes(origin uint32, from, step int64, count int) (sent []sentRow) {
	for i := range int64(count) {
		sent = append(sent, sentRow{origin: origin, at: from + i*step, arrives: from + i*step})
	}
	return sent
}

// batches cuts rows into requests, in the order in which they arrive.
func batches(t *rapid.T, sent []sentRow) (all [][]sentRow) {
	slices.SortStableFunc(sent, func(a, b sentRow) int { return cmp.Compare(a.arrives, b.arrives) })
	for most := rapid.SampledFrom([]int{1, 3, 50}).Draw(t, "batch"); len(sent) > 0; {
		size := min(len(sent), rapid.IntRange(1, most).Draw(t, "size"))
		all, sent = append(all, sent[:size]), sent[size:]
	}
	return all
}

func drawStep(t *rapid.T) int64 {
	return rapid.SampledFrom([]int64{2, 15, 60, 600}).Draw(t, "step") * 1000
}

func TestNoSuccessorLosesARow(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		d, step := newDoor(t), drawStep(rt)
		// Pods follow each other, or two servers fail over and back. A late server that returns looks like one that has never paused, if the rest is forgotten.
		pair, restarts := rapid.Bool().Draw(rt, "pair"), rapid.Bool().Draw(rt, "restarts")
		var sent []sentRow
		var at int64
		for life := range rapid.IntRange(2, 25).Draw(rt, "lives") {
			origin, shortest, lag := uint32(life+1), 1, rapid.Int64Range(0, 3*step).Draw(rt, "lag")
			if pair {
				origin, shortest = uint32(life%2+1), 5
			}
			own := scrapes(origin, at, step, rapid.IntRange(shortest, 12).Draw(rt, "rows"))
			last := own[len(own)-1].at
			if at = last + rapid.SampledFrom([]int64{1, step / 2, step, 20 * step}).Draw(rt, "gap"); rapid.Bool().Draw(rt, "marked") {
				own = append(own, sentRow{origin, last + step, last + step, true})
			}
			for i := 0; i < len(own) && (!pair || !restarts); i++ {
				own[i].arrives += lag
			}
			sent = append(sent, own...)
		}
		for _, batch := range batches(rt, sent) {
			for range rapid.IntRange(1, 2).Draw(rt, "tries") {
				for _, r := range d.send(batch...) {
					require.True(rt, r.marker, "%+v is refused", r)
				}
			}
			switch rapid.IntRange(0, 20).Draw(rt, "event") {
			case 19:
				if restarts {
					d.restart()
				}
			case 20:
				if restarts { // the past is deleted, and sent again under the stored labels
					d.deleted++
					require.Empty(rt, d.send(scrapes(0, batch[0].at-40*step, step, 30)...))
					d.deleted++ // and so are those rows, since pods may be later still
				}
			}
		}
	})
}

func TestLiveSendersDoNotTakeTurns(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		d, step, senders := newDoor(t), drawStep(rt), rapid.SampledFrom([]int{2, 2, 3, 40}).Draw(rt, "senders")
		var sent []sentRow
		lags := rand.New(rand.NewPCG(rapid.Uint64().Draw(rt, "lags"), 0))
		for origin := range senders {
			for _, r := range scrapes(uint32(origin), rapid.Int64Range(0, step-1).Draw(rt, "offset"), step, 20) {
				r.arrives += lags.Int64N(min(step, 5000))
				sent = append(sent, r)
			}
		}
		// Each may be taken for a successor at first. Once that is over, one sender keeps the series and loses nothing.
		kept, lost := map[uint32]bool{}, map[uint32]bool{}
		for _, batch := range batches(rt, sent) {
			refused := d.send(batch...)
			for _, r := range batch {
				if r.at >= 3*step {
					isRefused := slices.Contains(refused, r)
					kept[r.origin], lost[r.origin] = kept[r.origin] || !isRefused, lost[r.origin] || isRefused
				}
			}
		}
		owners := 0
		for origin := range kept {
			if require.NotEqual(rt, kept[origin], lost[origin], origin); kept[origin] {
				owners++
			}
		}
		require.Equal(rt, 1, owners)
	})
}

func TestARefusedSenderTakesOverWhenTheOtherEnds(t *testing.T) {
	const step = 15_000
	for _, marked := range []bool{false, true} {
		d := newDoor(t)
		require.Empty(t, d.send(scrapes(1, 0, step, 10)...))
		require.Len(t, d.send(scrapes(2, 1000, step, 10)...), 10)
		rest := scrapes(2, 1000+10*step, step, 5)
		if marked {
			require.Empty(t, d.send(sentRow{origin: 1, at: 10 * step, marker: true}))
			require.Empty(t, d.send(rest...))
		} else {
			require.Equal(t, rest[:1], d.send(rest...), "the other's row of that time may be on its way")
		}
	}
}

func TestARefusedSenderGainsNothingByMissedScrapes(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		d, step := newDoor(t), drawStep(rt)
		offset, marks := rapid.Int64Range(1, step-1).Draw(rt, "offset"), rapid.Bool().Draw(rt, "failed scrapes leave markers")
		require.Empty(rt, d.send(scrapes(1, 0, step, 8)...))
		require.Len(rt, d.send(scrapes(2, offset, step, 7)...), 7)
		sent, missed := scrapes(1, 8*step, step, 40), int64(0)
		for _, r := range scrapes(2, offset+7*step, step, 40) {
			if missed >= min(5, 1+300_000/step) || !rapid.Bool().Draw(rt, "misses") {
				sent, missed = append(sent, r), 0
			} else if missed++; marks && missed == 1 {
				r.marker = true
				sent = append(sent, r)
			}
		}
		for _, batch := range batches(rt, sent) {
			refused := d.send(batch...)
			for _, r := range batch {
				require.Equal(rt, r.origin == 2, slices.Contains(refused, r), "%+v", r)
			}
		}
	})
}

func TestAFailbackLosesNoRowToAnEarlierOverlap(t *testing.T) {
	const step = 15_000
	for _, c := range []struct{ overlap, away int }{{1, 3}, {2, 4}, {8, 10}, {100, 24}} {
		d := newDoor(t)
		require.Empty(t, d.send(scrapes(1, 0, step, 10)...))
		require.Empty(t, d.send(scrapes(2, 9*step+1000, step, c.overlap+c.away)...))
		require.Len(t, d.send(scrapes(1, 10*step, step, c.overlap)...), c.overlap)
		require.Empty(t, d.send(scrapes(1, int64(9+c.overlap+c.away)*step, step, 5)...), "%+v", c)
	}
}

func TestOthersMaySendThePastOnlyWhereItIsEmptyOrDeleted(t *testing.T) {
	const minute = 60_000
	d := newDoor(t)
	require.Empty(t, d.send(slices.Concat(scrapes(1, 0, minute, 60), scrapes(1, 120*minute, minute, 60))...))
	require.Empty(t, d.send(scrapes(2, 60*minute, minute, 60)...))
	require.Len(t, d.send(scrapes(0, 1, minute, 30)...), 30)
	d.deleted++
	require.Empty(t, d.send(scrapes(0, 1, minute, 30)...))
	require.Empty(t, d.send(scrapes(1, 180*minute, minute, 5)...))
}
