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

func TestASeriesFirstSlotsAreCountedThoughARivalHasRowsInThem(t *testing.T) {
	playQueried(t, func(q *queried) {
		set, groups := q.gauge(`leads{cluster="1"}`, 0), q.loadRivals(new(1.0))
		q.refuseQueries(`"1"`)
		set(1)
		began := q.World.Now().UnixMilli()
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
		values := q.valuesOf(`leader{cluster="1"}`)
		q.Less(values[0].T, missed+10_000)
		q.areCounted(int((values[len(values)-1].T-began)/10_000) + 1 - len(values))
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

func TestARuleThatTakesMostOfItsIntervalMissesOnlyItsRefusedSlots(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.slowQueries("sum", 4*time.Second)
		q.load(`{name: g, interval: 5s, rules: [{record: all, expr: sum(up)}]}`)
		q.Sleep(takeover)
		q.refuseWrites()
		q.faults.AddOutage(q.World.Now(), q.World.Now().Add(15*time.Second))
		q.Sleep(15 * time.Second)
		q.onRecord = nil
		q.Sleep(2 * time.Minute)
		q.Positive(q.missingOf(q.valuesOf("all"), 5*time.Second, 0))
		q.Zero(q.Counted("iterations_skipped"))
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

func TestAfterASlowSpellARecordingHasCountedTheRowsThatThereAre(t *testing.T) {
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
				q.mayMiss(spell + 5*time.Second)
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
		q.kill(q.evaluatorOf("reader"))
		set(1)
		q.Sleep(takeover)
		q.NotEmpty(q.notices)
		q.oneAtEverySlot("ratio", 2*time.Second)
	})
}

func TestASourceThatIsAlwaysRefusedHoldsUpNoReader(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("errors", 0)
		q.load(`{name: source, interval: 10s, rules: [{record: total, expr: vector(10)}]}`)
		q.loadReader()
		q.refuseQueries("vector")
		q.Sleep(15 * time.Second)
		q.evaluatorOf("reader").Kill()
		set(1)
		q.Sleep(takeover)
		q.NotEmpty(q.notices)
		q.Positive(q.Counted("iterations_given_up"))
	})
}

func TestASlowSpellAfterAFaultLeavesNoSlotUncounted(t *testing.T) {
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
				began := q.World.Now()
				befall(q)
				q.slowQueries("sum", 11*time.Second)
				q.Sleep(90 * time.Second)
				q.onAnswer = nil
				q.faults.Add(began, q.World.Now().Add(11*time.Second))
				q.Sleep(takeover)
				q.oneAtEverySlot("rows", 5*time.Second)
				q.isPrometheuss("rows", "count_over_time(all[1h])")
			})
		})
	}
}

func TestAnAlertThatCountsARecordingsRowsFiresOnlyWhileItsGapIsInRange(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.slowQueries("sum", 2*time.Second)
		q.load(`{name: g, interval: 3s, rules: [{record: all, expr: sum(vector(1))}, {alert: Few, expr: 'count_over_time(all[30s]) < 6'}]}`)
		q.Sleep(2 * takeover)
		q.notices = nil
		q.refuseQueries("sum")
		q.Sleep(20 * time.Second)
		q.Empty(q.notices, "it has not waited for the refused rule")
		q.slowQueries("sum", 2*time.Second)
		q.Sleep(90 * time.Second)
		q.NotEmpty(q.valuesOf("ALERTS"))
		q.isPrometheuss("ALERTS", "count(count_over_time(all[30s]) < 6)")
		q.Empty(q.stateOf("g").Rules[1].Alerts)
		q.Empty(q.stateOf("g").Rules[1].Error)
	})
}
