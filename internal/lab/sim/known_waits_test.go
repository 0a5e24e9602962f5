package sim_test

import (
	"fmt"
	"testing"
	"time"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
)

func (q *queried) noneIsShort() {
	for _, v := range q.valuesOf("seen") {
		q.InDelta(10, v.F, 0, "a recording is short")
	}
}

func TestKnownAWaitOutlastsARestartBesideARuleWithNoSelector(t *testing.T) {
	knownbug.Fails(t, "heartbeat-rule-hides-an-outage", "a recording is short", func(t *testing.T) {
		playQueried(t, func(q *queried) {
			q.gauge("up", 1)
			q.load(`{name: g, interval: 5s, rules: [{record: seen, expr: 'sum(count_over_time(up[10s])) or vector(0)'}, {alert: Watchdog, expr: vector(1)}]}`)
			q.silenceInAnOutage()
			q.Sleep(12 * time.Second)
			q.down(0, q.Hosts...)
			q.Sleep(27 * time.Second)
			q.delivered = q.World.Now
			q.Sleep(time.Minute)
			q.noneIsShort()
		})
	})
}

// A rule records the first 64 metrics, so only the last shows the replay.
func TestKnownEveryMetricOfASelectorIsWatched(t *testing.T) {
	knownbug.Fails(t, "late-rows-of-the-65th-metric-unseen", "a recording is short", func(t *testing.T) {
		playQueried(t, func(q *queried) {
			q.gauge(`up{job="j"}`, 1)
			rules := ""
			for i := range 64 {
				rules += fmt.Sprintf(`{record: m%d, expr: vector(0), labels: {job: j, of: "%[1]d"}}, `, i)
			}
			q.load(`{name: others, interval: 10s, rules: [%s]}`, rules)
			q.load(`{name: g, interval: 5s, rules: [{record: seen, expr: 'sum(sum_over_time({job="j"}[10s])) or vector(0)'}]}`)
			q.silenceInAnOutage()
			q.Sleep(q.replayAt(1.4) + time.Minute)
			q.noneIsShort()
		})
	})
}
