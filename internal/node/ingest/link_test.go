package ingest

import (
	"testing"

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
		call := l.take()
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
