package control_test

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const day = 24 * time.Hour

func (w *world) time() wire.TimeNews { return call(w, wire.Lookup, wire.LookupRequest{}).Time }

func (w *world) horizon() extent.Day { return w.time().Calendar.Horizon }

func (w *world) purgeLine() extent.Day { return w.time().Calendar.PurgeLine }

func (w *world) restartWith(retention time.Duration, shorten bool) {
	w.cfg.Retention, w.cfg.ShortenRetention = retention, shorten
	w.startControl("c0", w.kv)
	w.sleep(10 * time.Second)
}

func TestOneWrongClockMovesNothing(t *testing.T) {
	for _, skew := range []time.Duration{year, -year} {
		inWorld(t, 3, func(w *world) {
			before := w.horizon()
			require.Equal(t, extent.DayOf(w.p.Now().Add(-control.DefaultRetention).UnixMilli()), before)
			w.startControl("c0", w.kv) // it has heard no clock yet
			w.controls["c0"].SetSkew(skew)
			w.nodes[0].skew = skew
			for _, n := range w.nodes {
				w.run(n)
				w.sleep(15 * time.Second)
				require.Equal(t, before, w.horizon())
				if now := w.time().Now; now != 0 || n != w.nodes[0] {
					require.WithinDuration(t, w.p.Now(), time.UnixMilli(now), time.Second)
				}
			}
		})
	}
}

func TestExpiredDaysAreHiddenForADayAndThenPurged(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		var log bytes.Buffer
		w.cfg.Log = slog.New(slog.NewTextHandler(&log, nil))
		before := w.horizon()
		loss := quorum.Loss{Day: before + 5, Extent: extent.OfWrite(extent.All, extent.WriteID{Stream: 1, Seq: 1})}
		call(w, wire.Accept, wire.AcceptRequest{Losses: []wire.Acceptance{{Shard: w.first().Ref(), Loss: loss}}})
		w.run(w.nodes...)

		w.restartWith(30*day, false)
		require.Equal(t, before, w.horizon())
		w.restartWith(30*day, true)
		require.Equal(t, before+60, w.horizon())
		require.Contains(t, log.String(), `will_delete="every tenant's rows from `+before.String()+" to "+(before+59).String())
		hidden := w.time().Calendar.Hidden
		require.InDelta(t, day, hidden[len(hidden)-1].Left, float64(time.Minute))
		w.restartWith(90*day, false)
		require.Equal(t, before, w.horizon())

		w.cfg.PurgeAfter = 10 * time.Minute
		w.restartWith(30*day, true)
		w.sleep(9 * time.Minute)
		require.Equal(t, extent.MinDay, w.purgeLine())
		require.Len(t, w.first().Losses, 1)
		w.sleep(2 * time.Minute)
		require.Equal(t, loss.Day+1, w.purgeLine(), "it goes no further than it must")
		require.Empty(t, w.first().Losses)

		w.restartWith(year, false)
		require.Equal(t, loss.Day+1, w.horizon())
	})
}

func TestAPauseOfControlBringsNoPurgeNearer(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.run(w.nodes...)
		w.restartWith(30*day, true)
		w.controls["c0"].Pause()
		w.sleep(5 * time.Minute)
		w.controls["c0"].Resume()
		w.sleep(20 * time.Second)
		hidden := w.time().Calendar.Hidden
		require.InDelta(t, day, hidden[len(hidden)-1].Left, float64(time.Minute))
	})
}

func TestNothingIsPurgedWithoutMostMachines(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		oldest := w.horizon()
		w.nodes[0].oldest, w.cfg.PurgeAfter = &oldest, 30*time.Minute
		w.run(w.nodes...)
		w.restartWith(day, true)
		w.nodes[1].beating.Kill()
		w.nodes[2].beating.Kill()
		w.sleep(time.Hour)
		require.Equal(t, extent.MinDay, w.purgeLine())
		w.run(w.nodes[1])
		w.sleep(30 * time.Minute)
		require.Equal(t, oldest+1, w.purgeLine())
	})
}

func TestRebuildKeepsTheCalendar(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		before := w.time().Calendar
		damaged := &w.nodes[0].news.Calendar
		damaged.Horizon += 1 << 13
		damaged.PurgeLine = before.Horizon
		w.cfg.Retention = day
		w.loseControl()
		w.run(w.nodes...)
		w.sleep(30 * time.Second)
		require.False(t, w.overview().Rebuilding)
		after := w.time().Calendar
		require.Equal(t, before.Horizon, after.Horizon)
		require.Equal(t, before.Retention, after.Retention)
		require.LessOrEqual(t, after.PurgeLine, before.Horizon)
	})
}

func TestADoubtHasNoEndUntilTheTimeIsKnown(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		loseEverything(w.nodes[1])
		w.controls["c0"].Kill()
		w.sleep(2 * time.Hour)
		w.startControl("c0", w.kv)
		w.controls["c0"].SetSkew(-time.Hour)
		w.nodes[0].prove()
		w.nodes[1].prove()
		w.nodes[2].skew = -time.Hour
		loseEverything(w.nodes[2])
		require.Greater(t, w.first().Doubts[0].Until, w.p.Now().UnixMilli())

		w.run(w.nodes...)
		w.sleep(time.Second)
		require.WithinDuration(t, w.p.Now().Add(10*time.Minute), time.UnixMilli(w.first().Doubts[0].Until), time.Minute)
	})
}

func TestADoubtCoversRowsFromWhenAllClocksWereAhead(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.run(w.nodes...)
		for _, skew := range []time.Duration{year, 0} {
			for _, n := range w.nodes {
				n.skew = skew
			}
			w.sleep(65 * time.Minute)
			require.WithinDuration(t, w.p.Now().Add(skew), time.UnixMilli(w.time().Now), time.Second)
		}
		for _, n := range w.nodes[1:] {
			n.beating.Kill()
			loseEverything(n)
		}
		require.Greater(t, w.first().Doubts[0].Until, w.p.Now().Add(year-day).UnixMilli())
	})
}
