package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAStallNeedsRowsAndTimeAndIsReportedOnce(t *testing.T) {
	batch, series := new(rows.Batch), seriesOf(rows.NewSeriesTable(0), 0)
	shared := &transit{rt: sched.Real, maxQueuedRows: DefaultLinkRows}
	for i := range shared.maxMessageRows() / 2 {
		batch.Add(series, int64(i), 0, "")
	}
	// The test plays the link's one sender.
	l := &link{transit: shared, lanes: 1, senders: 1}
	sendHalfAMessage := func() { require.NoError(t, l.send(&parcel{write: rows.Write{Batch: batch.Pack()}})) }
	sendHalfAMessage()
	for range 2 {
		call := l.next()
		l.takenAt -= stallTime
		sendHalfAMessage()
		require.False(t, l.newlyStalled(), "few rows wait")
		sendHalfAMessage()
		l.takenAt += 100 * stallTime
		require.False(t, l.newlyStalled(), "the call is young")
		l.takenAt -= 100 * stallTime
		require.True(t, l.newlyStalled())
		require.False(t, l.newlyStalled())
		l.finish(call, false)
	}
}

func TestSmallWritesShareACallOnlyWhileOneIsInFlight(t *testing.T) {
	series := seriesOf(rows.NewSeriesTable(0), 0)
	// The test plays the link's senders.
	l := &link{transit: &transit{rt: sched.Real, maxQueuedRows: DefaultLinkRows}, lanes: 3, hold: time.Hour}
	send := func(count int) {
		batch := new(rows.Batch)
		for i := range count {
			batch.Add(series, int64(i), 0, "")
		}
		l.senders = l.lanes
		require.NoError(t, l.send(&parcel{write: rows.Write{Batch: batch.Pack()}}))
	}
	send(1)
	first := l.next()
	require.Len(t, first, 1, "an idle link holds nothing back")

	send(1)
	send(1)
	_, pause := l.take(false)
	require.Positive(t, pause)
	require.Empty(t, l.next(), "only one task waits")
	l.finish(first, false)
	require.Len(t, l.next(), 2, "the end of the call ends the wait")

	send(1)
	l.queuedAt -= l.hold
	overdue, _ := l.take(true)
	require.Len(t, overdue, 1, "a call that is stuck delays the next by no more than the hold")

	l.finish(overdue, false)
	send(worthACallRows)
	require.Len(t, l.next(), 1, "many rows wait for nothing")
}

func TestALinkIsBoundedInBytesToo(t *testing.T) {
	const histogramBytes = 60 << 10
	batch := new(rows.Batch)
	batch.Add(seriesOf(rows.NewSeriesTable(0), 0), 0, 0, string(make([]byte, histogramBytes)))
	packed, queued := batch.Pack(), 0
	l := &link{transit: &transit{rt: sched.Real, maxQueuedRows: DefaultLinkRows}, lanes: 1, senders: 1} // the test plays the sender
	for l.send(&parcel{write: rows.Write{Batch: packed}}) == nil {
		queued += histogramBytes
	}
	require.Less(t, queued, 33<<20)
	require.Less(t, len(l.next())*histogramBytes, 3<<20)
}

func TestOtherWritesPassBulkOnesAndAlwaysHaveALane(t *testing.T) {
	batch := new(rows.Batch)
	batch.Add(seriesOf(rows.NewSeriesTable(0), 0), 0, 0, "")
	// The test plays the link's senders.
	l := &link{transit: &transit{rt: sched.Real, maxQueuedRows: DefaultLinkRows}, lanes: 3}
	send := func(bulk bool) *parcel {
		p := &parcel{write: rows.Write{Batch: batch.Pack()}, bulk: bulk}
		l.senders = l.lanes
		require.NoError(t, l.send(p))
		return p
	}
	send(true)
	first := l.next()
	send(true)
	require.Len(t, l.next(), 1)
	before := send(true)
	require.Empty(t, l.next())
	small, after := send(false), send(true)
	require.Equal(t, []*parcel{small}, l.next())
	l.finish(first, false)
	require.Equal(t, []*parcel{before, after}, l.next())
}
