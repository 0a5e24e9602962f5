package sim_test

import (
	"testing"
	"time"

	bug "github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownAnAlertOnARecordingResumesAMinuteAfterAnOutageThatEndsASeries(t *testing.T) {
	bug.Fails(t, "silent-series-delays-alerts", "the alert still waits", func(t *testing.T) {
		playQueried(t, func(q *queried) {
			q.gauge("up", 1)
			q.load(`{name: g, interval: 5s, rules: [{record: seen, expr: 'sum(count_over_time(up[10s])) or vector(0)'}, {alert: Gone, expr: seen == 0}]}`)
			q.Sleep(20 * time.Second)
			stopped := q.World.Now()
			q.delivered = func() time.Time { return stopped }
			q.down(time.Minute, q.Hosts...)
			q.Sleep(time.Minute + takeover)
			q.NotEmpty(q.notices, "the alert still waits")
		})
	})
}
