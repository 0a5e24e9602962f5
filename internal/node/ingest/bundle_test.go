package ingest

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// frozen is a runtime whose uptime stands still.
type frozen struct{ sched.Runtime }

func (frozen) Uptime() time.Duration { return time.Hour }

func TestOnlyABusyRouterDoesWithoutRelays(t *testing.T) {
	r := &Router{transit: transit{rt: frozen{sched.Real}}}
	require.False(t, r.fillsPools("a", 53, 2500), "a small node")
	require.False(t, r.fillsPools("a", 53, 20_000))
	require.False(t, r.fillsPools("a", 130, 42_000), "a tenant with very many shards")
	require.False(t, r.crowding.On(r.rt, "a"))

	require.True(t, r.fillsPools("a", 53, 42_000), "a dense node")
	require.True(t, r.crowding.On(r.rt, "a"), "its requests are pooled")
	require.True(t, r.fillsPools("a", 53, 20_000), "a dip does not send it back")
	require.False(t, r.fillsPools("a", 130, 42_000), "but being cut much further does")
	require.False(t, r.fillsPools("b", 53, 20_000))
}

func TestAPooledRequestDoesNotShareTheFailureOfAnotherDay(t *testing.T) {
	const today = extent.Day(20000)
	r, shard, refused := &Router{transit: transit{rt: sched.Real}}, shards(1)[0], errors.New("the day is purged")
	ended := make(chan struct{})
	close(ended)
	p := &pool{begun: ended, done: ended, pieces: []pooledPiece{
		{piece{record: shard, day: today - 90}, ended, refused}, {piece{record: shard, day: today}, ended, nil},
	}}
	outcomeOn := func(day extent.Day) error {
		batch := new(rows.Batch)
		batch.Add(seriesOf(rows.NewSeriesTable(0), 1), day.Start(), 1, "")
		return r.outcome(t.Context(), p, batch)
	}
	require.NoError(t, outcomeOn(today))
	require.ErrorIs(t, outcomeOn(today-90), refused)
}
