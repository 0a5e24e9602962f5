package sim_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/rulegaps"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const busiestGroup = `{name: g%d, interval: 2s, rules: [{record: r%[1]d, expr: 'topk(1, load)'}]}`

func (q *queried) loadBusiest(groups int) {
	q.busyPods()
	for i := range groups {
		q.load(busiestGroup, i)
	}
	q.Sleep(15 * time.Second)
}

func (q *queried) oneBusiestAtEverySlot(groups int) {
	missing := 0
	for i := range groups {
		missing += q.oneAtEverySlot(fmt.Sprint("r", i), 2*time.Second)
	}
	q.areCounted(missing)
}

// deliverLate has rows arrive late, so that a slot's answer depends on when it is evaluated.
func (q *queried) deliverLate() {
	q.delivered = func() time.Time { return q.World.Now().Add(-1500 * time.Millisecond) }
}

func TestAGroupMarksOnlyItsOwnSeriesStale(t *testing.T) {
	playQueried(t, func(q *queried) {
		groups, intervals := queriedPlace.InStep(8, 6*time.Second), []time.Duration{2 * time.Second, 6 * time.Second}
		for i, g := range groups {
			q.gauge(fmt.Sprintf(`up{service=%q}`, g), 1)
			q.load(`{name: %[1]s, interval: %v, rules: [{record: copy, expr: 'up{service=%[1]q}'}]}`, g, intervals[i%2])
		}
		q.Sleep(20 * time.Second)
		q.downInTurn()
		for i, g := range groups {
			own := fmt.Sprintf(`copy{service=%q}`, g)
			q.oneAtEverySlot(own, intervals[i%2])
			for _, row := range q.rowsOf(own)[0].Floats {
				q.InDelta(1, row.F, 0, own)
			}
		}
	})
}

func TestAnOutagesRecordingsWaitForItsRows(t *testing.T) {
	for name, outage := range map[string]func(*queried){
		"of the group's shard": func(q *queried) { q.down(time.Minute, q.Hosts...) },
		"of what it reads": func(q *queried) {
			for _, h := range q.Hosts {
				q.drop(calls(h, "query."))
			}
			q.faults.AddOutage(q.World.Now(), q.World.Now().Add(time.Minute))
			q.Sleep(time.Minute)
			q.heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			playQueried(t, func(q *queried) {
				q.input("requests", func(at time.Time) float64 { return float64(10 * at.Unix()) })
				q.load(`{name: g, interval: 2s, rules: [{record: rate, expr: 'sum(rate(requests[10s])) or vector(0)'}]}`)
				q.Sleep(20 * time.Second)
				stopped := q.World.Now()
				q.delivered = func() time.Time { return stopped }
				outage(q)
				q.Sleep(30 * time.Second)
				q.delivered = q.World.Now
				q.mayMiss(lookEvery + 45*time.Second) // late rows begin the wait again
				q.Sleep(time.Minute)
				q.oneAtEverySlot("rate", 2*time.Second)
				for _, v := range q.valuesOf("rate") {
					q.InDelta(10, v.F, 0.001)
				}
			})
		})
	}
}

func TestARuleThatReadsItselfOrALaterRuleGoesOnFromItsLastRow(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge(`work{pod="a"}`, 1)
		q.load(`{name: g, interval: 2s, rules: [{record: total, expr: '(sum(total) or vector(0)) + 10'}, {record: twice, expr: 2 * total},
			{record: ping, expr: '(sum(pong) or vector(0)) + 1'}, {record: pong, expr: ping}, {record: work, expr: 'sum(work{pod!=""})'}]}`)
		q.Sleep(20 * time.Second)
		q.kill(q.evaluatorOf("g"))
		q.Sleep(takeover)
		for _, metric := range []string{"total", "twice", "ping", "pong"} {
			values := q.valuesOf(metric)
			q.Greater(len(values), 10)
			for i, v := range values {
				q.InDelta(values[0].F*float64(i+1), v.F, 0, metric)
			}
		}
		q.Positive(q.oneAtEverySlot("work", 2*time.Second))
	})
}

func TestRecordingsAroundGapsHaveTheirStaleMarkers(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.loadBusiest(3)
		began := q.World.Now()
		q.refuseQueries("load")
		q.Sleep(time.Minute)
		asked := 0
		q.onAnswer = func(ctx context.Context, h *sim.Host, _ string) error { // so single slots are missed, on several nodes
			if asked++; asked%5 == 0 || !sched.Sleep(ctx, h.Process, 500*time.Millisecond) {
				return errStoryRefuses
			}
			return nil
		}
		q.downInTurn()
		q.onAnswer = nil
		q.faults.Add(began, q.World.Now())
		q.Sleep(takeover)
		q.oneBusiestAtEverySlot(3)
	})
}

func TestWithOneLinkCutEachSlotHasOneAnswer(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.deliverLate()
		q.loadBusiest(12)
		q.delay(400*time.Millisecond, calls(q.a, "query."))
		q.mayMiss(rulegaps.Takeover)
		q.cut(q.a, q.b)
		q.Sleep(takeover)
		q.heal()
		q.Sleep(15 * time.Second)
		q.oneBusiestAtEverySlot(12)
	})
}

func TestWhatAQuietRuleMissesInATakeoverIsCounted(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("up", 1)
		q.load(`{name: g, interval: 1s, rules: [{record: down, expr: up == 0}]}`)
		q.Sleep(20 * time.Second)
		q.evaluatorOf("g").Kill()
		set(0)
		q.Sleep(2 * time.Second)
		set(1)
		q.Sleep(takeover)
		q.Empty(q.valuesOf("down"))
		q.areCounted(2)
		q.Less(q.Counted("iterations_given_up"), rulegaps.Takeover.Seconds()+2)
	})
}

func TestWhatARuleThatSharesItsNameMissesIsCounted(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge(`reads{verb="read"}`, 1)
		q.gauge(`writes{verb="write"}`, 1)
		q.load(`{name: g, interval: 2s, rules: [{record: requests, expr: reads}, {record: requests, expr: writes}]}`)
		q.Sleep(20 * time.Second)
		q.refuseQueries("writes")
		q.mayMiss(10 * time.Second)
		q.Sleep(10 * time.Second)
		q.kill(q.evaluatorOf("g"))
		q.onAnswer = nil
		q.Sleep(takeover)
		q.InDelta(q.oneAtEverySlot(`requests{verb="read"}`, 2*time.Second)+5, q.oneAtEverySlot(`requests{verb="write"}`, 2*time.Second), 1)
	})
}

func TestADeletedGroupsSeriesEndThoughItsEvaluatorRestarts(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.load(`{name: g, interval: 5s, rules: [{record: one, expr: vector(1)}, {alert: One, expr: vector(1)}]}`)
		q.Sleep(20 * time.Second)
		last := q.evaluatorOf("g")
		q.deleteGroup("g")
		q.Sleep(3 * time.Second)
		q.down(0, last)
		q.Sleep(takeover)
		all := q.rowsOf(`{__name__=~"one|ALERTS.*"}`)
		q.Len(all, 3)
		q.Zero(current(all, q.World.Now().UnixMilli()))
		q.downInTurn()
		q.Equal(fmt.Sprint(all), fmt.Sprint(q.rowsOf(`{__name__=~"one|ALERTS.*"}`)), "they are marked once")
	})
}

func TestARemovedRulesSeriesEndThoughItsMarkersAreRefused(t *testing.T) {
	playQueried(t, func(q *queried) {
		for _, killed := range []bool{false, true} {
			q.load(`{name: g, interval: 5s, rules: [{record: kept, expr: vector(1)}, {record: removed, expr: vector(1)}]}`)
			q.Sleep(20 * time.Second)
			q.refuseWrites()
			q.load(`{name: g, interval: 5s, rules: [{record: kept, expr: vector(1)}]}`)
			q.Sleep(10 * time.Second)
			if killed {
				q.evaluatorOf("g").Kill()
			}
			q.onRecord = nil
			q.Sleep(takeover)
			q.Zero(current(q.rowsOf("removed"), q.World.Now().UnixMilli()))
		}
	})
}

func TestALongerQueryOffsetRecordsNoTimeTwice(t *testing.T) {
	playQueried(t, func(q *queried) {
		const group = `{name: g, interval: 5s, query_offset: %v, rules: [{record: one, expr: vector(1)}]}`
		q.load(group, "0s")
		q.Sleep(time.Minute)
		q.load(group, "42s")
		q.Sleep(10 * time.Second)
		q.evaluatorOf("g").Kill()
		q.Sleep(time.Minute)
		values, irregular := q.valuesOf("one"), 0
		for i := 1; i < len(values); i++ {
			if values[i].T-values[i-1].T != 5000 {
				irregular++
			}
		}
		q.Equal(1, irregular)
	})
}

func TestARejectedRowFailsOnlyItsOwnRule(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.onRecord = func(_ context.Context, _ *sim.Host, samples promql.Vector) error {
			if slices.ContainsFunc(samples, func(s promql.Sample) bool { return s.Metric.Get(rows.MetricName) == "bad" }) {
				return errors.New("a row is rejected")
			}
			return nil
		}
		q.load(`{name: g, interval: 5s, rules: [{record: good, expr: vector(1)}, {record: bad, expr: vector(1)}]}`)
		q.Sleep(15 * time.Second)
		state := q.stateOf("g")
		q.Empty(state.Rules[0].Error)
		q.Equal("a row is rejected", state.Rules[1].Error)
	})
}

func TestAWriteThatIsStoredLongAfterATakeoverIsTheSlotsOnlyAnswer(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.deliverLate()
		q.loadBusiest(1)
		q.onRecord = func(_ context.Context, h *sim.Host, _ promql.Vector) error { // its node is paused just before it
			q.onRecord = nil
			q.mayMiss(rulegaps.Takeover)
			q.cut(h, q.besides(h)...)
			sched.Sleep(context.Background(), h.Process, takeover)
			q.heal()
			return nil
		}
		q.Sleep(2 * takeover)
		q.oneBusiestAtEverySlot(1)
	})
}

func TestNoRecordingIsMadeFromAnotherGroupsGapAfterwards(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.input("clock", func(at time.Time) float64 { return float64(at.Unix()) })
		q.load(`{name: first, interval: 2s, rules: [{record: copied, expr: clock}]}`)
		q.Sleep(15 * time.Second)
		q.load(`{name: second, interval: 2s, rules: [{record: age, expr: time() - copied}]}`)
		q.Sleep(15 * time.Second)
		q.refuseQueries("")
		q.mayMiss(time.Minute)
		began := q.World.Now().UnixMilli()
		q.Sleep(time.Minute)
		ended := q.World.Now().Add(-2 * time.Second).UnixMilli()
		q.slowQueries("clock", 500*time.Millisecond)
		q.Sleep(time.Minute)
		q.oneAtEverySlot("age", 2*time.Second)
		for _, v := range q.valuesOf("age") {
			q.True(v.T < began || v.T > ended, "it has read a row that was %v s old", v.F)
		}
	})
}

func TestAnAlertThatBeginsInASlowEvaluationKeepsItsStartThroughAHandOver(t *testing.T) {
	playQueried(t, func(q *queried) {
		for i := range int64(40) { // one begins at every second
			begins := q.World.Now().Unix() + 30 + i
			q.input(fmt.Sprintf(`begun{i="%d"}`, i), func(at time.Time) float64 { return float64(min(max(at.Unix()-begins+1, 0), 1)) })
		}
		q.load(`{name: g, interval: 5s, rules: [{alert: Begun, expr: begun > 0}]}`)
		q.Sleep(15 * time.Second)
		first := q.evaluatorOf("g")
		q.onRecord = func(ctx context.Context, h *sim.Host, _ promql.Vector) error {
			sched.Sleep(ctx, h.Process, 7*time.Second)
			return nil
		}
		q.down(takeover, first)
		q.Sleep(2 * time.Minute)
		starts := map[string]time.Time{}
		for _, n := range q.notices {
			starts[n.Labels.Get("i")] = cmp.Or(starts[n.Labels.Get("i")], n.ActiveAt)
			q.Equal(starts[n.Labels.Get("i")], n.ActiveAt)
		}
		q.Len(starts, 40)
	})
}

func TestAWriteThatIsStoredInPartIsCountedAfterATakeover(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.loadBusiest(1)
		var lost *sim.Host
		q.onRecord = func(_ context.Context, h *sim.Host, samples promql.Vector) error { // only the old series' marker arrives
			q.onRecord, lost, samples[0] = nil, h, samples[1]
			q.mayMiss(rulegaps.Takeover + 3*time.Second)
			q.drop(func(p simnet.Packet) bool { return p.To == h.Addr })
			return nil
		}
		q.Sleep(3 * time.Second)
		lost.Kill()
		q.Sleep(takeover)
		q.oneBusiestAtEverySlot(1)
	})
}

func TestWhatARefusedRuleThatWasQuietMissesIsCounted(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("up", 1)
		q.load(`{name: g, interval: 2s, rules: [{record: steady, expr: vector(1)}, {record: down, expr: up == 0}]}`)
		q.Sleep(20 * time.Second)
		for _, lost := range [][]*sim.Host{{q.evaluatorOf("g")}, q.Hosts} {
			before := int(q.Counted("iterations_given_up"))
			missing := q.oneAtEverySlot("steady", 2*time.Second)
			q.refuseQueries("up")
			set(0)
			q.Sleep(10 * time.Second)
			set(1)
			q.Sleep(10 * time.Second)
			q.onAnswer = nil
			q.down(10*time.Second, lost...)
			q.Sleep(90 * time.Second)
			q.Empty(q.valuesOf("down"))
			q.areCounted(before + 10 + q.oneAtEverySlot("steady", 2*time.Second) - missing)
		}
	})
}

// beforeAWrite runs a function once the first write of a recording is about to begin, and returns that write's time. It waits until release is called.
func (q *queried) beforeAWrite(meanwhile func(*sim.Host)) (slot int64, release func()) {
	var writer *sim.Host
	released := sched.NewSignal()
	q.onRecord = func(_ context.Context, h *sim.Host, samples promql.Vector) error {
		q.onRecord, writer, slot = nil, h, samples[0].T
		h.Process.Wait(context.Background(), released, sched.Forever)
		return nil
	}
	for writer == nil {
		q.Sleep(time.Second)
	}
	meanwhile(writer)
	return slot, released.Notify
}

func TestAKillBeforeAWriteCostsOnlyItsSlotAndOnlyIfTheAnswerHasChanged(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.deliverLate()
		q.busyPods()
		q.load(`{name: g, interval: 20s, rules: [{record: changed, expr: max(timestamp(load))}, {record: same, expr: count(load)}]}`)
		q.Sleep(time.Minute)
		slot, _ := q.beforeAWrite(q.kill)
		q.Sleep(time.Minute)
		q.Zero(q.oneAtEverySlot("same", 20*time.Second))
		q.Equal(1, q.oneAtEverySlot("changed", 20*time.Second))
		q.False(slices.ContainsFunc(q.valuesOf("changed"), func(v promql.FPoint) bool { return v.T == slot }))
		q.InDelta(1, q.Counted("iterations_given_up"), 0)
	})
}

func TestTwoMembersThatRestartTogetherGiveNoSlotASecondAnswer(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.deliverLate()
		q.busyPods()
		q.load(`{name: g, interval: 2m, rules: [{record: busiest, expr: 'topk(1, load)'}]}`)
		_, release := q.beforeAWrite(func(h *sim.Host) {
			q.drop(calls(h, "ruler."))
			for _, other := range q.besides(h) {
				q.drop(func(p simnet.Packet) bool { return p.To == h.Addr && calls(other, "ruler.")(p) })
			}
			q.down(0, q.besides(h)...)
		})
		q.Sleep(80 * time.Second)
		release()
		q.heal()
		q.Sleep(2 * time.Minute)
		q.oneAtEverySlot("busiest", 2*time.Minute)
	})
}

func TestASeriesThatALateWriteBeginsIsEnded(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("up", 1)
		q.load(`{name: g, interval: 2s, rules: [{record: down, expr: up == 0}]}`)
		q.Sleep(20 * time.Second)
		set(0)
		var writer *sim.Host
		_, release := q.beforeAWrite(func(h *sim.Host) { writer = h })
		q.cut(writer, q.besides(writer)...)
		set(1)
		q.Sleep(takeover)
		q.heal()
		release()
		q.Sleep(time.Second)
		writer.Kill() // before it can end the series itself
		q.Len(q.valuesOf("down"), 1)
		q.Zero(current(q.rowsOf("down"), q.World.Now().UnixMilli()), "the series is still current")
	})
}

func TestASeriesThatEndsInAGapHasOneMarker(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("up", 0)
		q.load(`{name: g, interval: 2s, rules: [{record: down, expr: up == 0}]}`)
		q.Sleep(takeover)
		q.refuseQueries("up")
		set(1)
		q.Sleep(10 * time.Second)
		q.onAnswer = nil
		resumed := q.World.Now().UnixMilli()
		q.Sleep(10 * time.Second)
		rows := q.rowsOf("down")
		q.Zero(current(rows, resumed+2000), "the series has not ended in time")
		q.Len(rows[0].Floats, len(q.valuesOf("down"))+1, "a marker follows a marker")
	})
}

func TestARuleThatIsRefusedIsTriedAgainWhileItsSlotIsDue(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(`{name: g, interval: 1m, rules: [{record: all, expr: sum(up)}, {record: twice, expr: 2 * all}]}`)
		q.Sleep(2 * time.Minute)
		refusals := 0
		q.onAnswer = func(context.Context, *sim.Host, string) error {
			if refusals++; refusals <= 2 {
				return errStoryRefuses
			}
			return nil
		}
		q.Sleep(3 * time.Minute)
		q.oneAtEverySlot("twice", time.Minute)
		q.Zero(q.Counted("iterations_given_up"))
	})
}

func TestAnEvaluatedSlotThatEndsDuringAHandoverIsNotCountedAsMissed(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.delay(20*time.Millisecond, func(simnet.Packet) bool { return true })
		for i := range 40 {
			q.load(`{name: g%[1]d, interval: 1s, rules: [{record: r%[1]d, expr: sum(up)}]}`, i)
		}
		q.Sleep(15 * time.Second)
		for i := range 40 {
			q.Zero(q.oneAtEverySlot(fmt.Sprint("r", i), time.Second))
		}
		q.Zero(q.Counted("iterations_given_up"))
	})
}
