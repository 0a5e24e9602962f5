package sim_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	promrules "github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/lab/rulegaps"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
)

// lookEvery is how often a waiting group looks for late rows.
const lookEvery = 5 * time.Second

// silentWait is how long recordings wait for a sender that does not return.
const silentWait = 4 * time.Minute

const seenGroup = `{name: g, interval: 5s, rules: [{record: seen, expr: 'sum(count_over_time(up[10s])) or vector(0)'}]}`

// silenceIn has all nodes down for some time, from which on the inputs get no rows.
func (q *queried) silenceIn(outage time.Duration) {
	q.Sleep(20 * time.Second)
	stopped := q.World.Now()
	q.delivered = func() time.Time { return stopped }
	q.down(outage, q.Hosts...)
}

func (q *queried) silenceInAnOutage() { q.silenceIn(time.Minute) }

// replayAt has the silent sender deliver its backlog at some multiple of its usual pace, and returns when it will have caught up.
// The wait goes on until then, and begins again for the last time.
func (q *queried) replayAt(pace float64) time.Duration {
	stopped, retried := q.delivered(), q.World.Now()
	q.delivered = func() time.Time {
		return stopped.Add(min(time.Duration(float64(q.World.Now().Sub(retried))*pace), q.World.Now().Sub(stopped)))
	}
	takes := time.Duration(float64(retried.Sub(stopped)) / (pace - 1))
	q.mayMiss(takes + lookEvery + 45*time.Second)
	return takes
}

func (q *queried) seenIsWhole() {
	q.oneAtEverySlot("seen", 5*time.Second)
	for _, v := range q.valuesOf("seen") {
		q.InDelta(10, v.F, 0, "a recording is short")
	}
}

func TestRecordingsWaitForAsLongAsASenderGains(t *testing.T) {
	for name, c := range map[string]struct {
		outage, silence time.Duration
		pace            float64
	}{
		"at once":                        {time.Minute, 0, 1.4},
		"after a pause":                  {time.Minute, 40 * time.Second, 1.4},
		"after a long pause":             {time.Minute, 90 * time.Second, 1.4},
		"after a late retry":             {time.Minute, 2 * time.Minute, 30},
		"from beyond a query's lookback": {8 * time.Minute, 5 * time.Second, 2},
	} {
		t.Run(name, func(t *testing.T) {
			playQueried(t, func(q *queried) {
				q.gauge("up", 1)
				q.load(seenGroup)
				q.Sleep(20 * time.Second)
				q.load(`{name: alerts, interval: 5s, rules: [{alert: Unrecorded, expr: absent(seen)}]}`)
				q.silenceIn(c.outage)
				q.mayMiss(c.silence)
				q.Sleep(c.silence)
				q.Sleep(q.replayAt(c.pace) + 90*time.Second)
				q.Empty(q.notices)
				q.Empty(q.stateOf("alerts").Rules[0].Error)
				q.seenIsWhole()
			})
		})
	}
}

// The check of gaps leaves room for a takeover, which would hide a wait that is somewhat too long.
func TestTheWaitAfterAnOutageIsAsLongAsStated(t *testing.T) {
	for _, outage := range []time.Duration{12 * time.Second, 2 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			playQueried(t, func(q *queried) {
				q.gauge("up", 1)
				q.load(`{name: clock, interval: 1s, rules: [{record: steady, expr: vector(1)}]}`)
				q.load(`{name: g, interval: 1s, rules: [{record: all, expr: sum(up)}, {alert: Up, expr: up}]}`)
				q.Sleep(20 * time.Second)
				q.down(outage, q.Hosts...)
				q.Sleep(2 * time.Minute)
				gapOf := func(selector string) (seconds float64) {
					values := q.valuesOf(selector)
					for i := 1; i < len(values); i++ {
						seconds = max(seconds, float64(values[i].T-values[i-1].T)/1000)
					}
					return seconds
				}
				lasted := gapOf("steady") // it reads no series, and so does not wait
				wait := min(2*lasted, 60)
				q.InDelta(lasted+wait*3/4, gapOf("all"), 4)
				q.InDelta(lasted+wait, gapOf("ALERTS"), 4)
			})
		})
	}
}

// Until a sender returns, nothing tells it from one that has gone for good.
func TestRecordingsAreWholeIfASilentSenderReturnsWithinTheTenantsLimit(t *testing.T) {
	for _, c := range []struct{ limit, silence, recordsFrom, afterLateRows time.Duration }{
		{0, 40 * time.Second, 4 * time.Minute, 45 * time.Second},
		{0, 2 * time.Minute, 4 * time.Minute, 45 * time.Second},
		{0, 5 * time.Minute, 4 * time.Minute, 45 * time.Second},
		{4 * time.Minute, 2 * time.Minute, 4 * time.Minute, 3 * time.Minute},
		{4 * time.Minute, 5 * time.Minute, 4 * time.Minute, 3 * time.Minute},
		{6 * time.Minute, 5 * time.Minute, 6 * time.Minute, 200 * time.Second},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			playQueried(t, func(q *queried) {
				q.outageWait = c.limit
				q.gauge("up", 1)
				q.load(seenGroup)
				q.silenceIn(2 * time.Minute)
				ended := q.World.Now()
				q.mayMiss(rulegaps.Takeover + min(c.silence, c.recordsFrom))
				q.Sleep(c.silence)
				returned := q.World.Now()
				if q.delivered = q.World.Now; c.silence < c.recordsFrom {
					q.mayMiss(lookEvery + c.afterLateRows)
				}
				q.Sleep(c.afterLateRows + takeover)
				q.oneAtEverySlot("seen", 5*time.Second)
				short := slices.DeleteFunc(q.valuesOf("seen"), func(v promql.FPoint) bool { return v.F == 10 })
				q.Equal(c.silence < c.recordsFrom, len(short) == 0, "%v are short", short)
				for _, v := range short {
					q.WithinRange(time.UnixMilli(v.T), ended.Add(c.recordsFrom-5*time.Second), returned)
				}
			})
		})
	}
}

func TestTheWaitForASenderThatNeverCatchesUpIsBounded(t *testing.T) {
	for name, c := range map[string]struct {
		delivered func(stopped time.Time, after time.Duration) time.Time
		waits     time.Duration
	}{
		// It takes a minute to deliver the outage's rows, and then has two to gain.
		"one that stays late": {func(stopped time.Time, after time.Duration) time.Time { return stopped.Add(after) }, 3 * time.Minute},
		"one that trickles":   {func(stopped time.Time, after time.Duration) time.Time { return stopped.Add(after / 65) }, time.Hour - time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			playQueried(t, func(q *queried) {
				q.outageWait = 2 * time.Minute
				q.gauge("up", 1)
				q.load(seenGroup)
				q.silenceInAnOutage()
				stopped, ended := q.delivered(), q.World.Now()
				q.delivered = func() time.Time { return c.delivered(stopped, q.World.Now().Sub(ended)) }
				q.Sleep(c.waits)
				q.Contains(q.stateOf("g").Rules[0].Error, "waits for senders")
				q.Sleep(q.outageWait + time.Minute)
				q.Empty(q.stateOf("g").Rules[0].Error)
			})
		})
	}
}

func TestASelectorOfSeveralMetricsWaitsForASlowSender(t *testing.T) {
	playQueried(t, func(q *queried) {
		for _, name := range []string{"rx", "tx"} {
			q.input(name+`{job="j"}`, func(at time.Time) float64 { return float64(at.Unix()) })
		}
		q.load(`{name: named, interval: 5s, rules: [{record: named, expr: 'time() - max({__name__=~"rx|tx"})'}]}`)
		q.load(`{name: unnamed, interval: 5s, rules: [{record: unnamed, expr: 'time() - max({job="j"})'}]}`)
		q.silenceIn(takeover)
		q.mayMiss(2 * time.Minute)
		q.Sleep(2 * time.Minute)
		q.Sleep(q.replayAt(1.4) + time.Minute)
		for _, name := range []string{"named", "unnamed"} {
			q.oneAtEverySlot(name, 5*time.Second)
			for _, v := range q.valuesOf(name) {
				q.Less(v.F, 1.0, name)
			}
		}
	})
}

func TestASeriesThatEndedBeforeAnOutageIsNotWaitedFor(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge(`up{pod="live"}`, 1)
		q.load(`{name: sender, interval: 2s, rules: [{record: up, expr: vector(1), labels: {pod: gone}}]}`)
		q.load(`{name: g, interval: 2s, rules: [{record: any, expr: max(up)}]}`)
		q.Sleep(time.Minute)
		q.onAnswer = func(_ context.Context, _ *sim.Host, text string) error {
			if text == "vector(1)" {
				return errors.New("it ends with no marker")
			}
			return nil
		}
		q.Sleep(50 * time.Second)
		q.down(10*time.Second, q.Hosts...)
		q.Sleep(50 * time.Second)
		q.Empty(q.stateOf("g").Rules[0].Error)
	})
}

func TestASenderThatFellSilentWellBeforeALongOutageIsNotWaitedFor(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(seenGroup)
		stopped := q.World.Now()
		q.delivered = func() time.Time { return stopped }
		q.Sleep(time.Minute)
		q.down(time.Minute, q.Hosts...)
		q.Sleep(time.Minute + takeover)
		q.oneAtEverySlot("seen", 5*time.Second)
	})
}

func TestAlertsWaitForAHeldRecordingThroughItsTakeover(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(seenGroup)
		q.Sleep(20 * time.Second)
		for i := range 6 {
			q.load(`{name: a%d, interval: 2s, rules: [{alert: Unrecorded, expr: 'absent_over_time(seen[20s])'}]}`, i)
		}
		q.silenceIn(45 * time.Second)
		q.replayAt(1.25)
		q.Sleep(90 * time.Second)
		q.downInTurn()
		q.Sleep(3 * time.Minute)
		q.Empty(q.notices)
		q.Empty(q.stateOf("a0").Rules[0].Error)
		q.seenIsWhole()
	})
}

func TestNoRuleTakesAnothersWaitForAnAbsence(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(`{name: first, rules: [{record: a, expr: sum(up)}]}`)
		q.load(`{name: second, rules: [{alert: Early, expr: absent(c)}, {record: c, expr: b or vector(0)}, {record: b, expr: a or vector(0)}]}`)
		for i, schedule := range []string{"interval: 5s", "interval: 1m", "interval: 20s, query_offset: 90s"} {
			q.load(`{name: third%d, %s, rules: [{record: d%[1]d, expr: c or vector(0)}, {alert: Late, expr: absent(a)}]}`, i, schedule)
		}
		q.Sleep(6 * time.Minute)
		began := q.World.Now().UnixMilli()
		q.notices = nil
		q.silenceIn(6 * time.Minute)
		q.Sleep(q.replayAt(5) + 6*time.Minute)
		q.Empty(q.sentAs(promrules.StateFiring))
		for _, name := range []string{"a", "b", "c", "d0", "d1", "d2"} {
			values := q.valuesOf(name)
			q.WithinDuration(q.World.Now(), time.UnixMilli(values[len(values)-1].T), 2*time.Minute, name)
			q.False(slices.ContainsFunc(values, func(v promql.FPoint) bool { return v.T > began && v.F != 1 }), "%s is short", name)
		}
	})
}

func TestARuleWaitsForALaterRulesHeldRecording(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(`{name: g, interval: 5s, rules: [{alert: Unrecorded, expr: 'absent_over_time(all[20s])', for: 15s}, {record: all, expr: sum(up)}]}`)
		q.silenceInAnOutage()
		q.Sleep(2 * time.Minute)
		q.Empty(q.notices, "an alert has fired falsely")
	})
}

func TestGroupsThatReadEachOtherResume(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.load(`{name: ping, interval: 5s, rules: [{record: ping, expr: pong or vector(0)}]}`)
		q.load(`{name: pong, interval: 5s, rules: [{record: pong, expr: ping or vector(0)}]}`)
		q.load(`{name: both, interval: 5s, rules: [{record: tick, expr: tock or vector(0)}, {record: tock, expr: tick}]}`)
		q.silenceInAnOutage()
		q.Sleep(time.Minute + takeover)
		q.oneAtEverySlot("tock", 5*time.Second)
		q.mayMiss(5 * time.Minute)
		q.faults.Add(q.World.Now().Add(-takeover), q.World.Now())
		q.Sleep(5 * time.Minute)
		q.oneAtEverySlot("ping", 5*time.Second)
		q.oneAtEverySlot("pong", 5*time.Second)
	})
}

func TestASenderThatNeverReturnsDelaysOnlyRecordingsAndTheirReaders(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(seenGroup)
		q.Sleep(20 * time.Second)
		q.load(`{name: alerts, interval: 5s, rules: [{alert: Gone, expr: absent(up)}, {alert: Unrecorded, expr: absent(seen)}]}`)
		q.silenceIn(6 * time.Minute)
		q.mayMiss(rulegaps.Takeover + silentWait)
		q.Sleep(80 * time.Second)
		q.Equal([]string{`{alertname="Gone"}`}, q.sentAs(promrules.StateFiring))
		q.Sleep(200 * time.Second)
		q.Equal([]string{`{alertname="Gone"}`}, q.sentAs(promrules.StateFiring))
		q.oneAtEverySlot("seen", 5*time.Second)
		q.Empty(q.stateOf("alerts").Rules[1].Error)
	})
}

func TestAnAlertOnARecordingResumesAfterAnOutageThatEndsASeries(t *testing.T) {
	for marked, wait := range map[bool]time.Duration{true: time.Minute, false: silentWait} {
		t.Run(fmt.Sprint("with a marker: ", marked), func(t *testing.T) {
			playQueried(t, func(q *queried) {
				set := q.gauge("up", 1)
				q.load(`{name: g, interval: 5s, rules: [{record: seen, expr: 'sum(count_over_time(up[10s])) or vector(0)'}, {alert: Gone, expr: seen == 0}]}`)
				if marked {
					q.Sleep(20 * time.Second)
					set(math.NaN())
					q.down(time.Minute, q.Hosts...)
				} else {
					q.silenceInAnOutage()
				}
				q.Sleep(wait + takeover)
				q.NotEmpty(q.notices, "the alert still waits")
			})
		})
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

func TestAnAlertFiresThoughItsAnnotationReadsARefusedRecording(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 0)
		q.refuseQueries("latency")
		q.load(`{name: g, interval: 5s, rules: [{record: worst, expr: latency}, {alert: Down, expr: up == 0, annotations: {worst: '{{ query "worst" | len }}'}}]}`)
		q.Sleep(10 * time.Minute)
		q.Equal([]string{`{alertname="Down"}`}, q.sentAs(promrules.StateFiring))
	})
}

func TestAnAnnotationThatIsRefusedKeepsItsTextOrShowsTheError(t *testing.T) {
	for name, refuse := range map[string]func(*queried){
		"the recording's query": func(q *queried) { q.refuseQueries("sum") },
		"its own query":         func(q *queried) { q.refuseQueries("all") },
		"the recording's write": func(q *queried) {
			q.onRecord = func(_ context.Context, _ *sim.Host, samples promql.Vector) error {
				if samples[0].Metric.Has("alertname") {
					return nil
				}
				return &ruler.RefusedError{Err: errStoryRefuses, Limit: true}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			playQueried(t, func(q *queried) {
				set := q.gauge("up", 1)
				const annotations = `{all: '{{ query "all" | first | value }}', plain: text}`
				q.load(`{name: g, interval: 5s, rules: [{record: all, expr: sum(up)},
					{alert: Gone, expr: up == 0, annotations: %[1]s}, {alert: Lasting, expr: vector(1), annotations: %[1]s},
					{alert: InLabel, expr: up == 0, labels: {all: '{{ query "all" | first | value }}'}}]}`, annotations)
				q.Sleep(20 * time.Second)
				refuse(q)
				set(0)
				q.Sleep(time.Minute + takeover)
				q.Equal([]string{`{alertname="Gone"}`, `{alertname="Lasting"}`}, q.sentAs(promrules.StateFiring))
				for _, sent := range q.notices {
					q.Equal("text", sent.Annotations.Get("plain"))
					if sent.Labels.Get("alertname") == "Gone" {
						q.Contains(sent.Annotations.Get("all"), "error")
					} else {
						q.Equal("1", sent.Annotations.Get("all"))
					}
				}
				q.onAnswer, q.onRecord = nil, nil
				q.Sleep(10 * time.Second)
				q.notices = nil
				q.Sleep(90 * time.Second)
				q.Contains(q.sentAs(promrules.StateFiring), `{alertname="Gone"}`)
				for _, sent := range q.notices {
					q.NotContains(sent.Annotations.Get("all"), "error")
				}
			})
		})
	}
}
