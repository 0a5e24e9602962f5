package sim_test

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	promrules "github.com/prometheus/prometheus/rules"
)

func TestAReaderWithAnOffsetWaitsForASourceThatHasChangedHands(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(`{name: source, interval: 5s, rules: [{record: all, expr: sum(up)}]}`)
		q.Sleep(3 * time.Minute)
		for i := range 4 {
			q.load(`{name: reader%d, interval: 5s, query_offset: 2m, rules: [{alert: Unrecorded, expr: absent(all)}]}`, i)
		}
		q.silenceIn(8 * time.Minute)
		q.delivered = q.World.Now
		q.Sleep(80 * time.Second)
		q.evaluatorOf("source").Kill()
		q.Sleep(3 * time.Minute)
		q.Empty(q.notices)
		q.Empty(q.stateOf("reader0").Rules[0].Error)
	})
}

func TestAReaderOfAlertsWaitsForAnotherGroupsAlert(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(`{name: works, interval: 5s, rules: [{record: all, expr: sum(up)}, {alert: Maintenance, expr: up >= 0 or vector(1)}]}`)
		q.Sleep(20 * time.Second)
		q.load(`{name: reader, interval: 5s, rules: [{alert: Unplanned, expr: 'absent(ALERTS{alertname="Maintenance"})'}]}`)
		q.silenceIn(6 * time.Minute)
		q.Sleep(q.replayAt(3) + 2*time.Minute)
		q.NotContains(fmt.Sprint(q.sentAs(promrules.StateFiring)), "Unplanned")
		q.Empty(q.stateOf("reader").Rules[0].Error)
	})
}

func TestASendersSeriesIsWatchedThoughARuleRecordsItsName(t *testing.T) {
	for _, selector := range []string{`sum{of!="all"}`, `sum`} {
		t.Run(selector, func(t *testing.T) {
			playQueried(t, func(q *queried) {
				q.input(`sum{of="a"}`, func(at time.Time) float64 { return float64(at.Unix()) })
				q.load(`{name: g, interval: 5s, rules: [{record: age, expr: 'time() - max(%s)'}, {record: sum, expr: vector(0), labels: {of: all}}]}`, selector)
				q.silenceInAnOutage()
				q.Sleep(q.replayAt(1.4) + time.Minute)
				q.oneAtEverySlot("age", 5*time.Second)
				for _, v := range q.valuesOf("age") {
					q.Less(v.F, 1.0)
				}
			})
		})
	}
}

func TestRecordingsWaitForASenderThatScrapesRarely(t *testing.T) {
	for _, c := range []struct {
		every      time.Duration
		rowsBefore int
	}{{time.Minute, 5}, {2 * time.Minute, 5}, {time.Minute, 1}, {2 * time.Minute, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			playQueried(t, func(q *queried) {
				every := c.every
				q.Sleep(q.World.Now().Truncate(every).Add(every).Sub(q.World.Now()))
				first := q.World.Now().Add(-time.Duration(c.rowsBefore-1) * every).Truncate(time.Second)
				q.input("m", func(at time.Time) float64 {
					if at.Before(first) {
						return math.NaN()
					}
					return float64(at.Unix())
				})
				q.inputs[0].Every = every
				q.load(`{name: g, interval: 5s, rules: [{record: age, expr: 'time() - max(m)'}]}`)
				q.silenceIn(150 * time.Second)
				q.Sleep(q.replayAt(1.25) + every + 20*time.Second)
				values := q.valuesOf("age")
				q.WithinDuration(q.World.Now(), time.UnixMilli(values[len(values)-1].T), 10*time.Second)
				for _, v := range values {
					q.LessOrEqual(v.F, every.Seconds())
				}
			})
		})
	}
}

func TestRecordingsWaitForFourOutagesIfEveryLookFails(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(seenGroup)
		q.lookFails = errors.New("the query timed out")
		q.silenceInAnOutage()
		// The group knows the outage's length only to a slot and a lease.
		blind := 4*(time.Minute+15*time.Second) + 45*time.Second
		q.mayMiss(blind)
		q.replayAt(1.4)
		q.Sleep(blind + 15*time.Second)
		q.seenIsWhole()
	})
}

func TestRulesWaitWhileTheirTenantsRelabellingRefusesItsSenders(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(seenGroup)
		q.Sleep(20 * time.Second)
		q.load(`{name: alerts, interval: 5s, rules: [{alert: Short, expr: seen < 10}, {record: beat, expr: vector(1)}]}`)
		q.Sleep(20 * time.Second)
		stopped := q.World.Now()
		q.delivered, q.sendersRefused = func() time.Time { return stopped }, errors.New("the limits cannot be read")
		q.mayMiss(time.Minute + 5*time.Second)
		q.Sleep(time.Minute)
		q.Contains(q.stateOf("g").Rules[0].Error, "the limits cannot be read")
		q.Empty(q.stateOf("alerts").Rules[1].Error, "a rule that reads nothing goes on")
		q.sendersRefused = nil
		q.Sleep(q.replayAt(1.4) + 90*time.Second)
		q.Empty(q.notices)
		q.seenIsWhole()
	})
}
