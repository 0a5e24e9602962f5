package sim_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	promrules "github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// silenceInAnOutage has all nodes down for a minute, after which the inputs get no rows.
func (q *queried) silenceInAnOutage() {
	q.Sleep(20 * time.Second)
	stopped := q.World.Now()
	q.delivered = func() time.Time { return stopped }
	q.down(time.Minute, q.Hosts...)
}

func (q *queried) seenIsWhole() {
	q.oneAtEverySlot("seen", 5*time.Second)
	for _, v := range q.valuesOf("seen") {
		q.InDelta(10, v.F, 0, "a recording is short")
	}
}

func TestAnAlertOnARecordingWaitsWhileASenderGains(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(seenGroup)
		q.load(`{name: alerts, interval: 5s, rules: [{alert: Gone, expr: seen == 0}]}`)
		q.silenceInAnOutage()
		stopped, ended := q.delivered(), q.World.Now()
		q.delivered = func() time.Time { return stopped.Add(min(q.World.Now().Sub(ended)*7/5, q.World.Now().Sub(stopped))) }
		q.Sleep(3 * time.Minute)
		q.Empty(q.notices)
	})
}

func TestSeriesWithNoSteadyPaceDoNotPassForASlowSenders(t *testing.T) {
	playQueried(t, func(q *queried) {
		random, quiet := rand.New(rand.NewPCG(1, 1)), false
		q.onAnswer = func(_ context.Context, _ *sim.Host, text string) error {
			if (text == "vector(1)" && random.IntN(4) > 0) || (text == "vector(2)" && (quiet || random.IntN(4) > 0)) {
				return errors.New("it gets no row")
			}
			return nil
		}
		q.load(`{name: sender, interval: 1s, rules: [{record: event, expr: vector(1), labels: {of: a}}, {record: event, expr: vector(2), labels: {of: b}}]}`)
		q.load(`{name: g, interval: 2s, rules: [{record: events, expr: 'sum(count_over_time(event[1h])) or vector(0)'}]}`)
		q.Sleep(2 * time.Minute)
		quiet = true
		q.down(10*time.Second, q.Hosts...)
		q.Sleep(time.Minute)
		q.oneAtEverySlot("events", 2*time.Second)
	})
}

func TestAnAlertDoesNotWaitForAHeldRecordingThatOnlyItsAnnotationReads(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		const annotations = `{all: '{{ query "all" | first | value }}', plain: text}`
		q.load(`{name: g, interval: 5s, rules: [{record: all, expr: sum(up) or vector(0)},
			{alert: Gone, expr: 'absent_over_time(up[10s])', annotations: %[1]s}, {alert: Lasting, expr: vector(1), annotations: %[1]s},
			{alert: InLabel, expr: 'absent_over_time(up[10s])', labels: {all: '{{ query "all" | first | value }}'}}]}`, annotations)
		q.silenceInAnOutage()
		q.Sleep(time.Minute + takeover)
		q.Equal([]string{`{alertname="Gone"}`, `{alertname="Lasting"}`}, q.sentAs(promrules.StateFiring))
		for _, sent := range q.notices {
			q.Equal("text", sent.Annotations.Get("plain"))
			if sent.Labels.Get("alertname") == "Gone" {
				q.Contains(sent.Annotations.Get("all"), "waits for senders")
			} else {
				q.Equal("1", sent.Annotations.Get("all"))
			}
		}
		q.Sleep(3 * time.Minute)
		q.notices = nil
		q.Sleep(90 * time.Second)
		q.Contains(q.sentAs(promrules.StateFiring), `{alertname="Gone"}`)
		for _, sent := range q.notices {
			q.NotContains(sent.Annotations.Get("all"), "error")
		}
	})
}
