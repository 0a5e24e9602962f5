package sim_test

import (
	"testing"
	"time"

	bug "github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownATakeoverEndsASeriesThatAnotherGroupMayHaveRecorded(t *testing.T) {
	bug.Fails(t, "rival-series-not-ended", "the series is still current", func(t *testing.T) {
		playQueried(t, func(q *queried) {
			leads, groups := 1.0, inStep(2, 10*time.Second)
			q.input(`leads{cluster="0"}`, func(time.Time) float64 { return leads })
			for i, g := range groups {
				q.load(`{name: %s, interval: 10s, rules: [{record: leader, expr: 'leads{cluster="%d"} == 1'}]}`, g, i)
			}
			q.Sleep(takeover)
			q.evaluatorOf(groups[0]).Kill()
			leads = 0 // for the past too, as by a late row
			q.Sleep(takeover)
			q.Zero(current(q.rowsOf("leader"), q.World.Now().UnixMilli()), "the series is still current")
		})
	})
}

func TestKnownAnOutagesRecordingsWaitForASlowSender(t *testing.T) {
	bug.Fails(t, "slow-sender-short-recordings", "a recording is short", func(t *testing.T) {
		playQueried(t, func(q *queried) {
			q.gauge("up", 1)
			q.load(`{name: g, interval: 5s, rules: [{record: seen, expr: 'sum(count_over_time(up[10s])) or vector(0)'}]}`)
			q.Sleep(20 * time.Second)
			stopped := q.World.Now()
			q.delivered = func() time.Time { return stopped }
			q.down(time.Minute, q.Hosts...)
			q.Sleep(2 * time.Minute)
			q.delivered = q.World.Now
			q.Sleep(time.Minute)
			for _, v := range q.valuesOf("seen") {
				q.InDelta(10, v.F, 0, "a recording is short")
			}
		})
	})
}
