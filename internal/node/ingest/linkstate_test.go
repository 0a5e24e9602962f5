package ingest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestALinkHasOneProbeForEachStop(t *testing.T) {
	l := &link{transit: &transit{rt: sched.Real}}
	require.Panics(t, l.resume, "only a stopped link resumes")
	for range 2 {
		require.True(t, l.newlyStopped())
		require.False(t, l.newlyStopped())
		l.resume()
	}
}

func TestAWriteThatNobodyWaitsForIsNotForwarded(t *testing.T) {
	batch := new(rows.Batch)
	batch.Add(seriesOf(rows.NewSeriesTable(0), 0), 0, 0, "")
	ctx, giveUp := context.WithCancel(t.Context())
	// The test plays the link's one sender. The link has no endpoint, so a call would panic.
	l := &link{transit: &transit{rt: sched.Real, maxQueuedRows: DefaultLinkRows}, lanes: 1, senders: 1}
	var outcome error
	require.NoError(t, l.send(&parcel{write: rows.Write{Batch: batch.Pack()}, unwanted: ctx.Err, done: func(err error) { outcome = err }}))
	giveUp()
	l.drain()
	require.ErrorIs(t, outcome, context.Canceled)
}
