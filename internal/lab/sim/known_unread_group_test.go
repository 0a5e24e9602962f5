package sim_test

import (
	"testing"
	"time"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownAGroupThatIsReadLateStillWaitsForAReplay(t *testing.T) {
	knownbug.Fails(t, "unread-group-misses-its-wait", "a recording is short", func(t *testing.T) {
		playQueried(t, func(q *queried) {
			q.gauge("up", 1)
			q.load(seenGroup)
			q.Sleep(20 * time.Second)
			for _, h := range q.Hosts {
				q.drop(calls(h, "query."))
			}
			stopped := q.World.Now()
			q.delivered = func() time.Time { return stopped }
			q.down(time.Minute, q.Hosts...)
			takes := q.replayAt(1.25)
			q.Sleep(70 * time.Second)
			q.heal()
			q.Sleep(takes)
			for _, v := range q.valuesOf("seen") {
				q.InDelta(10, v.F, 0, "a recording is short")
			}
		})
	})
}
