package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	promrules "github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
)

func TestARuleWaitsForALaterRulesHeldRecording(t *testing.T) {
	// Each returns how much of its backlog it has delivered, some time after the outage.
	for name, sender := range map[string]func(time.Duration) time.Duration{
		"whose sender is prompt":                func(time.Duration) time.Duration { return time.Hour },
		"whose sender is gone":                  func(time.Duration) time.Duration { return 0 },
		"whose sender gains for over 5 minutes": func(after time.Duration) time.Duration { return after * 8 / 7 },
	} {
		t.Run(name, func(t *testing.T) {
			playQueried(t, func(q *queried) {
				q.gauge("up", 1)
				q.load(`{name: g, interval: 10s, rules: [{alert: Unrecorded, expr: 'absent_over_time(all[20s])', for: 15s},
					{record: spacing, expr: '30 / count_over_time(all[35s])'}, {record: age, expr: time() - timestamp(all)},
					{record: all, expr: sum(up) or vector(0)}]}`)
				q.Sleep(takeover)
				q.silenceInAnOutage()
				stopped, ended := q.delivered(), q.World.Now()
				q.delivered = func() time.Time {
					return stopped.Add(min(sender(q.World.Now().Sub(ended)), q.World.Now().Sub(stopped)))
				}
				q.Sleep(9 * time.Minute)
				q.Empty(q.notices, "an alert has fired falsely")
				q.Empty(q.stateOf("g").Rules[0].Error)
				q.oneAtEverySlot("all", 10*time.Second)
				for _, name := range []string{"spacing", "age"} {
					values := q.valuesOf(name)
					q.WithinDuration(q.World.Now(), time.UnixMilli(values[len(values)-1].T), 11*time.Second)
					for _, v := range values[2:] {
						q.InDelta(10, v.F, 0.01, name)
					}
				}
			})
		})
	}
}

func TestRulesThatReadEachOtherResumeAfterAnOutage(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(`{name: g, interval: 5s, rules: [{record: first, expr: 'sum(up) + (max_over_time(second[1h]) or vector(0))'}, {record: second, expr: first}]}`)
		q.Sleep(takeover)
		q.down(20*time.Second, q.Hosts...)
		q.Sleep(90 * time.Second)
		values := q.valuesOf("second")
		q.WithinDuration(q.World.Now(), time.UnixMilli(values[len(values)-1].T), 6*time.Second)
		for i, v := range values {
			q.InDelta(i+1, v.F, 0)
		}
	})
}

func TestASourceThatIsAlwaysRefusedHoldsUpAnEarlierReaderForFiveMinutes(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("errors", 0)
		q.load(`{name: source, interval: 10s, rules: [{record: total, expr: vector(10)}]}`)
		q.Sleep(15 * time.Second)
		q.load(`{name: reader, interval: 2s, rules: [{record: worst, expr: 'max_over_time(ratio[30m])'},
			{record: ratio, expr: errors / on () total}, {alert: Errors, expr: worst > 0}]}`)
		q.Sleep(takeover)
		q.refuseQueries("vector")
		q.Sleep(15 * time.Second)
		q.evaluatorOf("reader").Kill()
		set(1)
		q.Sleep(5*time.Minute + takeover)
		q.NotEmpty(q.notices)
	})
}

func TestALabelsTemplateWaitsForALaterRulesHeldRecording(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(`{name: g, interval: 5s, rules: [{alert: Always, expr: vector(1), for: 15s, labels: {rows: '{{ query "last_over_time(all[20s])" | len }}'}},
			{record: all, expr: sum(up) or vector(0)}]}`)
		q.Sleep(takeover)
		q.silenceInAnOutage()
		q.Sleep(2 * time.Minute)
		q.Equal([]string{`{alertname="Always", rows="1"}`}, q.sentAs(promrules.StateFiring))
		q.Empty(q.sentAs(promrules.StateInactive))
	})
}

func TestRulesThatReadEachOtherWaitAtMostFiveMinutesForASlotThatIsNeverMadeUp(t *testing.T) {
	for name, befall := range map[string]func(*queried){
		"since it stays refused": func(q *queried) {
			var refused int64
			q.onRecord = func(_ context.Context, _ *sim.Host, samples promql.Vector) error {
				if samples[0].Metric.Get("__name__") == "second" && (refused == 0 || refused == samples[0].T) {
					refused = samples[0].T
					return &ruler.RefusedError{Err: errStoryRefuses, Limit: true}
				}
				return nil
			}
		},
		"since the rule is too slow": func(q *queried) {
			q.refuseQueries("max")
			q.Sleep(10 * time.Second)
			q.slowQueries("max", 25*time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playQueried(t, func(q *queried) {
				q.load(`{name: g, interval: 10s, rules: [{record: first, expr: '(second + 1) or on () vector(0)'}, {record: second, expr: max(first)}]}`)
				q.Sleep(takeover)
				befall(q)
				q.Sleep(7 * time.Minute)
				values := q.valuesOf("second")
				q.WithinDuration(q.World.Now(), time.UnixMilli(values[len(values)-1].T), time.Minute)
			})
		})
	}
}
