package sim_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	promrules "github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// loadRivals loads two groups that record one name at the same instants. The first has a series, until its input is set to 0 for the past too, as by a late row.
func (q *queried) loadRivals(leads *float64) []string {
	groups := queriedPlace.InStep(2, 10*time.Second)
	q.input(`leads{cluster="0"}`, func(time.Time) float64 { return *leads })
	for i, g := range groups {
		q.load(`{name: %s, interval: 10s, rules: [{record: leader, expr: 'leads{cluster="%d"} == 1'}]}`, g, i)
	}
	q.Sleep(takeover)
	return groups
}

func TestASeriesEndsThatEitherOfTwoGroupsMayHaveRecorded(t *testing.T) {
	for name, befall := range map[string]func(*queried, string){
		"in a takeover": func(q *queried, g string) { q.evaluatorOf(g).Kill() },
		"in a deletion": func(q *queried, g string) { q.deleteGroup(g); q.Sleep(5 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			playQueried(t, func(q *queried) {
				leads := 1.0
				befall(q, q.loadRivals(&leads)[0])
				leads = 0
				q.Sleep(takeover)
				q.Len(q.rowsOf("leader"), 1)
				q.Zero(current(q.rowsOf("leader"), q.World.Now().UnixMilli()), "the series is still current")
			})
		})
	}
}

func TestATakeoverSparesTheSeriesOfARivalThatFails(t *testing.T) {
	for _, failure := range []error{errStoryRefuses, errors.New("a mistake")} {
		t.Run(failure.Error(), func(t *testing.T) {
			playQueried(t, func(q *queried) {
				groups := q.loadRivals(new(1.0))
				q.onAnswer = func(_ context.Context, _ *sim.Host, text string) error {
					if strings.Contains(text, `"0"`) {
						return failure
					}
					return nil
				}
				q.evaluatorOf(groups[1]).Kill()
				q.Sleep(2 * takeover)
				q.Equal(1, current(q.rowsOf("leader"), q.World.Now().UnixMilli()))
			})
		})
	}
}

func TestASeriesFirstSlotIsMadeUpAfterATakeoverThoughARivalHasRowsInIt(t *testing.T) {
	playQueried(t, func(q *queried) {
		set, groups := q.gauge(`leads{cluster="1"}`, 0), q.loadRivals(new(1.0))
		q.refuseQueries(`"1"`)
		set(1)
		q.Sleep(15 * time.Second)
		missed := q.World.Now().UnixMilli()
		q.onAnswer, q.onRecord = nil, func(_ context.Context, _ *sim.Host, samples promql.Vector) error {
			if samples[0].T < missed {
				return &ruler.RefusedError{Err: errStoryRefuses, Limit: true}
			}
			return nil
		}
		lost := q.evaluatorOf(groups[1])
		q.Sleep(20 * time.Second)
		for _, h := range q.besides(lost) { // so that they hold no pledge
			q.refuseQueries(`"1"`)
			q.down(0, h)
			q.Sleep(15 * time.Second)
		}
		lost.Kill()
		q.onAnswer, q.onRecord = nil, nil
		q.Sleep(2 * takeover)
		q.Less(q.valuesOf(`leader{cluster="1"}`)[0].T, missed)
	})
}

func TestATakeoverDoesNotRunTheReadersOfARefusedRule(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.refuseQueries("latency")
		q.load(`{name: g, interval: 1m, rules: [{record: worst, expr: latency}, {alert: One, expr: vector(1)}, {alert: Reader, expr: absent(worst)}]}`)
		q.Sleep(takeover)
		var lost *sim.Host
		q.onRecord = func(_ context.Context, h *sim.Host, _ promql.Vector) error { // nobody hears that its evaluation has finished
			q.onRecord, lost = nil, h
			q.drop(calls(h, "ruler.offers"))
			return nil
		}
		for lost == nil {
			q.Sleep(time.Second)
		}
		q.Sleep(time.Second)
		lost.Kill()
		q.Sleep(takeover)
		q.Equal([]string{`{alertname="One"}`}, q.sentAs(promrules.StateFiring))
	})
}

const seenGroup = `{name: g, interval: 5s, rules: [{record: seen, expr: 'sum(count_over_time(up[10s])) or vector(0)'}]}`

func TestAnOutagesRecordingsWaitForASlowSender(t *testing.T) {
	// Each returns how much of its backlog it has delivered, some time after the outage.
	for name, sender := range map[string]func(time.Duration) time.Duration{
		"that retries late": func(after time.Duration) time.Duration { return 30 * after.Truncate(2*time.Minute) },
		"that gains slowly": func(after time.Duration) time.Duration { return after * 7 / 5 },
	} {
		t.Run(name, func(t *testing.T) {
			playQueried(t, func(q *queried) {
				q.gauge("up", 1)
				q.load(seenGroup)
				q.Sleep(20 * time.Second)
				stopped := q.World.Now()
				q.delivered = func() time.Time { return stopped }
				q.down(time.Minute, q.Hosts...)
				ended := q.World.Now()
				q.delivered = func() time.Time {
					return stopped.Add(min(sender(q.World.Now().Sub(ended)), q.World.Now().Sub(stopped)))
				}
				q.Sleep(3 * time.Minute)
				q.oneAtEverySlot("seen", 5*time.Second)
				for _, v := range q.valuesOf("seen") {
					q.InDelta(10, v.F, 0, "a recording is short")
				}
			})
		})
	}
}

func TestRecordingsWaitForAsLongAsASenderGains(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(seenGroup)
		q.Sleep(20 * time.Second)
		q.load(`{name: alerts, interval: 5s, rules: [{alert: Unrecorded, expr: absent(seen)}]}`)
		stopped := q.World.Now()
		q.delivered = func() time.Time { return stopped }
		q.down(time.Minute, q.Hosts...)
		q.Sleep(90 * time.Second)
		retried := q.World.Now()
		q.delivered = func() time.Time { return stopped.Add(min(q.World.Now().Sub(retried)*7/5, q.World.Now().Sub(stopped))) }
		q.Sleep(7 * time.Minute)
		q.Empty(q.notices)
		q.oneAtEverySlot("seen", 5*time.Second)
		for _, v := range q.valuesOf("seen") {
			q.InDelta(10, v.F, 0, "a recording is short")
		}
	})
}

func TestASelectorOfSeveralMetricsWaitsForASlowSender(t *testing.T) {
	playQueried(t, func(q *queried) {
		for _, name := range []string{"rx", "tx"} {
			q.input(name+`{job="j"}`, func(at time.Time) float64 { return float64(at.Unix()) })
		}
		q.load(`{name: g, interval: 5s, rules: [{record: named, expr: 'time() - max({__name__=~"rx|tx"})'}, {record: unnamed, expr: 'time() - max({job="j"})'}]}`)
		q.Sleep(20 * time.Second)
		stopped := q.World.Now()
		q.delivered = func() time.Time { return stopped }
		q.down(takeover, q.Hosts...)
		q.Sleep(2 * time.Minute)
		q.delivered = q.World.Now
		q.Sleep(takeover)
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

func TestAlertsWaitForAHeldRecordingThroughItsTakeover(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(seenGroup)
		q.Sleep(20 * time.Second)
		for i := range 6 {
			q.load(`{name: a%d, interval: 2s, rules: [{alert: Unrecorded, expr: 'absent_over_time(seen[20s])'}]}`, i)
		}
		q.Sleep(10 * time.Second)
		stopped := q.World.Now()
		q.delivered = func() time.Time { return stopped }
		q.down(takeover, q.Hosts...)
		q.Sleep(90 * time.Second)
		q.downInTurn()
		q.Sleep(90 * time.Second)
		q.Empty(q.notices)
		q.Empty(q.stateOf("a0").Rules[0].Error)
	})
}

func TestASenderThatNeverReturnsDelaysOnlyRecordingsAndTheirReaders(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(seenGroup)
		q.Sleep(20 * time.Second)
		q.load(`{name: alerts, interval: 5s, rules: [{alert: Gone, expr: absent(up)}, {alert: Unrecorded, expr: absent(seen)}]}`)
		q.Sleep(20 * time.Second)
		stopped := q.World.Now()
		q.delivered = func() time.Time { return stopped }
		q.down(6*time.Minute, q.Hosts...)
		for _, wait := range []time.Duration{80 * time.Second, 200 * time.Second} {
			q.Sleep(wait)
			q.Equal([]string{`{alertname="Gone"}`}, q.sentAs(promrules.StateFiring))
		}
		q.oneAtEverySlot("seen", 5*time.Second)
		q.Empty(q.stateOf("alerts").Rules[1].Error)
	})
}

func TestAnAlertThatHasWaitedForSendersDoesNotWaitForItsNextSlotToo(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("errors", 0)
		q.load(`{name: g, interval: 100s, rules: [{record: all, expr: sum(errors)}, {alert: Errors, expr: all > 0}]}`)
		q.onRecord = func(ctx context.Context, h *sim.Host, _ promql.Vector) error {
			sched.Sleep(ctx, h.Process, 10*time.Second)
			q.onRecord = nil
			return errStoryRefuses
		}
		for q.onRecord != nil {
			q.Sleep(time.Second)
		}
		set(1)
		q.Sleep(2 * time.Minute)
		q.NotEmpty(q.notices)
	})
}

func TestARuleThatTakesMostOfItsIntervalIsMadeUp(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.slowQueries("sum", 4*time.Second)
		q.load(`{name: g, interval: 5s, rules: [{record: all, expr: sum(up)}]}`)
		q.Sleep(takeover)
		q.refuseWrites()
		q.Sleep(15 * time.Second)
		q.onRecord = nil
		q.Sleep(2 * time.Minute)
		values := q.valuesOf("all")
		q.Len(values, 1+int(values[len(values)-1].T-values[0].T)/5000)
		q.Zero(q.counted("iterations_skipped"))
	})
}

func TestARecordingLooksBackOnTheRecordingsOfASlowGroup(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("errors", 0)
		q.slowQueries("sum", 5*time.Second)
		q.load(`{name: g, interval: 3s, rules: [{record: all, expr: sum(errors)}, {record: worst, expr: 'max_over_time(all[30m])'}, {alert: Errors, expr: worst > 0}]}`)
		q.Sleep(takeover)
		set(1)
		q.Sleep(takeover)
		q.NotEmpty(q.notices)
	})
}

func TestASlowSpellDoesNotLetARecordingReadAGapThatWillBeFilled(t *testing.T) {
	for outage, spell := range map[time.Duration]time.Duration{0: 40 * time.Second, 20 * time.Second: 2 * time.Minute} {
		t.Run(spell.String(), func(t *testing.T) {
			playQueried(t, func(q *queried) {
				q.gauge("up", 1)
				q.load(`{name: g, interval: 2s, rules: [{record: all, expr: sum(up)}, {record: rows, expr: 'count_over_time(all[1h])'}]}`)
				if q.Sleep(takeover); outage > 0 {
					q.down(outage, q.a, q.b)
					q.Sleep(15 * time.Second)
				}
				q.slowQueries("sum", 5*time.Second)
				q.Sleep(spell)
				q.onAnswer = nil
				q.Sleep(takeover)
				q.oneAtEverySlot("rows", 2*time.Second)
				for i, v := range q.valuesOf("rows") {
					q.InDelta(i+1, v.F, 0)
				}
			})
		})
	}
}

// loadReader loads a group whose alert looks back, through a recording, on what it makes of another group's.
func (q *queried) loadReader() {
	q.Sleep(15 * time.Second)
	q.load(`{name: reader, interval: 2s, rules: [{record: ratio, expr: errors / on () total},
		{record: worst, expr: 'max_over_time(ratio[30m])'}, {alert: Errors, expr: worst > 0}]}`)
	q.Sleep(takeover)
}

func TestASourcesOffsetDoesNotHoldUpItsReaders(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("errors", 0)
		q.load(`{name: source, interval: 2s, query_offset: 4m, rules: [{record: total, expr: vector(10)}]}`)
		q.loadReader()
		q.evaluatorOf("reader").Kill()
		set(1)
		q.Sleep(takeover)
		q.NotEmpty(q.notices)
		q.oneAtEverySlot("ratio", 2*time.Second)
	})
}

func TestASourceThatIsAlwaysRefusedHoldsUpItsReadersForFiveMinutes(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("errors", 0)
		q.load(`{name: source, interval: 10s, rules: [{record: total, expr: vector(10)}]}`)
		q.loadReader()
		q.refuseQueries("vector")
		q.Sleep(15 * time.Second)
		q.evaluatorOf("reader").Kill()
		set(1)
		q.Sleep(5*time.Minute + takeover)
		q.NotEmpty(q.notices)
		q.Positive(q.counted("iterations_given_up"))
	})
}

func TestASlowSpellCountsNeitherAnOutageNorTheTimeBeforeATakeover(t *testing.T) {
	for name, befall := range map[string]func(*queried){
		"a takeover": func(q *queried) {
			q.refuseQueries("sum")
			q.Sleep(20 * time.Second)
			q.evaluatorOf("g").Kill()
		},
		"an outage": func(q *queried) {
			q.refuseQueries("sum")
			q.Sleep(6 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playQueried(t, func(q *queried) {
				q.load(`{name: g, interval: 5s, rules: [{record: all, expr: sum(vector(1))}, {record: rows, expr: 'count_over_time(all[1h])'}]}`)
				q.Sleep(takeover)
				befall(q)
				q.slowQueries("sum", 11*time.Second)
				q.Sleep(90 * time.Second)
				q.onAnswer = nil
				q.Sleep(takeover)
				q.oneAtEverySlot("rows", 5*time.Second)
				for i, v := range q.valuesOf("rows") {
					q.InDelta(i+1, v.F, 0)
				}
			})
		})
	}
}

func TestAnAlertWaitsForTheMissedSlotsOfARuleThatTakesMostOfItsInterval(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.slowQueries("sum", 2*time.Second)
		q.load(`{name: g, interval: 3s, rules: [{record: all, expr: sum(vector(1))}, {alert: Few, expr: 'count_over_time(all[30s]) < 6'}]}`)
		q.Sleep(2 * takeover)
		q.notices = nil
		q.refuseQueries("sum")
		q.Sleep(20 * time.Second)
		q.slowQueries("sum", 2*time.Second)
		q.Sleep(90 * time.Second)
		q.Empty(q.sentAs(promrules.StateFiring))
		q.Empty(q.stateOf("g").Rules[1].Error)
	})
}
