package memory

import (
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type process struct {
	rationed atomic.Bool
	reliefs  atomic.Int64
}

func (p *process) Relieve()       { p.reliefs.Add(1) }
func (p *process) Ration(on bool) { p.rationed.Store(on) }

func TestNewSeriesAreRefusedFirstAndAllWritesLast(t *testing.T) {
	const budget = 400 << 20 // beside which the test itself takes little
	var hoard atomic.Pointer[[]byte]
	g, p := &Guard{budget: budget}, new(process)
	go g.Run(t.Context(), slog.New(slog.DiscardHandler), p)
	hold := func(percent int, rationed, full bool) {
		hoard.Store(new(make([]byte, budget/100*percent)))
		require.Eventually(t, func() bool {
			debug.FreeOSMemory()
			return p.rationed.Load() == rationed && (g.Err() != nil) == full
		}, time.Minute, time.Millisecond)
	}
	hold((tightPercent+fullPercent)/2, true, false)
	hold(90, true, true)
	require.ErrorIs(t, g.Err(), ErrOverloaded)

	// Nothing else makes the collector run now.
	hoard.Store(nil)
	require.Eventually(t, func() bool { return !p.rationed.Load() && g.Err() == nil }, time.Minute, time.Millisecond)
	require.Positive(t, p.reliefs.Load())
}

func TestRowsAreRefusedBetweenCollectionsOnceTheRuntimeIsOverItsLimit(t *testing.T) {
	const room = 64 << 20
	debug.FreeOSMemory()
	g := &Guard{budget: heldBytes() + room}
	g.tight.Store(true)
	require.NoError(t, g.Err())

	flood := make([]byte, room)
	require.Eventually(t, func() bool { return g.Err() != nil }, time.Minute, time.Millisecond)
	g.tight.Store(false)
	require.NoError(t, g.Err(), "with little live, it is garbage that the collector will free")
	runtime.KeepAlive(flood)
}

func TestTheBrakeWaitsForOneCollectionAndOnlyIfItIsBehind(t *testing.T) {
	awaitCollection(func() bool { return false }, time.Hour)
	awaitCollection(func() bool { return true }, time.Millisecond)

	before, looks := collections(), 0
	awaitCollection(func() bool {
		if looks++; looks == 3 {
			runtime.GC()
		}
		return true
	}, time.Hour)
	require.Greater(t, collections(), before)
	require.LessOrEqual(t, looks, 3)
}
