package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestAShortOutageIsOnePart(t *testing.T) {
	for name, cfg := range map[string]store.Config{
		"where a segment would end": {SegmentRows: 400}, // ten writes
		"where a head would be due": {FlushInterval: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(w *world) {
				n := w.started(cfg)
				eachSecond := func(writes int) {
					for range writes {
						n.write(1)
						w.sleep(time.Second)
					}
				}
				eachSecond(5)
				n.BeginOutage(extent.All, 0)
				eachSecond(11)
				n.flush()
				require.Len(t, n.Parts(), 2)
				requireExtent(t, ids(6, 16), n.Parts()[1].Extent)

				eachSecond(30)
				require.Greater(t, len(n.Parts()), 2, "a long outage is flushed as it goes")
				n.checkWhole()
			})
		})
	}
}

func TestACutHeadMayWaitForItsFlush(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		n.write(1)
		n.BeginOutage(extent.All, 5*time.Second)
		n.write(1)
		w.sleep(4 * time.Second)
		require.Empty(t, n.Parts())
		w.sleep(2 * time.Second)
		require.Len(t, n.Parts(), 1)
		requireExtent(t, ids(1, 1), n.Parts()[0].Extent)
		n.checkWhole()
	})
}

func TestAFlappingPeerDoesNotKeepASegmentFromEnding(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{SegmentRows: 400})
		for range 20 {
			n.write(1)
			n.BeginOutage(extent.All, 0)
		}
		require.Len(t, n.files("data", ".log"), 2)
	})
}

func TestAnOutageCutsAHeadOfManySeriesOnlyOnceEachHasSomeRows(t *testing.T) {
	simulate(t, 1, func(w *world) {
		n := w.started(store.Config{})
		outageAfter := func(scrapes int) {
			for range scrapes {
				require.NoError(t, n.append(n.newWrite(today, extent.All, 5000)))
			}
			n.checkWhole() // indexes the head
			n.BeginOutage(extent.All, 0)
			w.sleep(time.Second)
		}
		outageAfter(3)
		require.Empty(t, n.Parts())
		outageAfter(13)
		require.Len(t, n.Parts(), 1)
	})
}
