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

func TestKnownAnAlertOnARecordingResumesAMinuteAfterAnOutageThatEndsASeries(t *testing.T) {
	bug.Fails(t, "silent-series-delays-alerts", "the alert still waits", func(t *testing.T) {
		playQueried(t, func(q *queried) {
			q.gauge("up", 1)
			q.load(`{name: g, interval: 5s, rules: [{record: seen, expr: 'sum(count_over_time(up[10s])) or vector(0)'}, {alert: Gone, expr: seen == 0}]}`)
			q.silenceInAnOutage()
			q.Sleep(time.Minute + takeover)
			q.NotEmpty(q.notices, "the alert still waits")
		})
	})
}

func TestKnownARuleWaitsForALaterRulesHeldRecording(t *testing.T) {
	bug.Fails(t, "earlier-rule-reads-held-recording", "an alert has fired falsely", func(t *testing.T) {
		playQueried(t, func(q *queried) {
			q.gauge("up", 1)
			q.load(`{name: g, interval: 5s, rules: [{alert: Unrecorded, expr: 'absent_over_time(all[20s])', for: 15s}, {record: all, expr: sum(up)}]}`)
			q.silenceInAnOutage()
			q.Sleep(2 * time.Minute)
			q.Empty(q.notices, "an alert has fired falsely")
		})
	})
}

func TestKnownASeriesThatEndsInAGapHasOneMarker(t *testing.T) {
	bug.Fails(t, "second-stale-marker", "a marker follows a marker", func(t *testing.T) {
		playQueried(t, func(q *queried) {
			set := q.gauge("up", 0)
			q.load(`{name: g, interval: 2s, rules: [{record: down, expr: up == 0}]}`)
			q.Sleep(takeover)
			q.refuseQueries("up")
			set(1)
			ended := q.World.Now().UnixMilli()
			q.Sleep(10 * time.Second)
			q.onAnswer = nil
			q.Sleep(10 * time.Second)
			rows := q.rowsOf("down")
			q.Zero(current(rows, ended+3000), "the series has not ended in time")
			q.Len(rows[0].Floats, len(q.valuesOf("down"))+1, "a marker follows a marker")
		})
	})
}
