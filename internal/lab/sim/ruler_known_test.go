package sim_test

import (
	"testing"
	"time"

	bug "github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownRecordingsHaveTheBacklogOfASenderThatWasSilentForFiveMinutes(t *testing.T) {
	bug.Fails(t, "late-backlog-short-recordings", "a recording is short", func(t *testing.T) {
		playQueried(t, func(q *queried) {
			q.gauge("up", 1)
			q.load(seenGroup)
			q.silenceInAnOutage()
			q.Sleep(5 * time.Minute)
			q.delivered = q.World.Now
			q.Sleep(takeover)
			q.seenIsWhole()
		})
	})
}
