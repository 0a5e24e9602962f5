package sim_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	promrules "github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestATakeoverDoesNotRepeatARuleThatReadsALaterOne(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.input("jobs", func(at time.Time) float64 { return float64(at.Unix()) })
		q.load(`{name: g, interval: 20s, rules: [{alert: Stuck, expr: jobs == last}, {record: stuck, expr: jobs == last}, {record: last, expr: jobs}]}`)
		q.Sleep(takeover)
		q.downInTurn()
		q.NotEmpty(q.rowsOf("last"))
		q.Empty(q.notices)
		q.Empty(q.rowsOf("stuck"))
	})
}

func TestAHandOverWaitsForTheEvaluationThatIsUnderWay(t *testing.T) {
	playQueried(t, func(q *queried) {
		for i := range 12 {
			q.load(`{name: g%d, interval: 5s, rules: [{alert: Never, expr: vector(%[1]d) < 0}]}`, i)
		}
		q.Sleep(20 * time.Second)
		returning := q.evaluatorOf("g0")
		returning.Kill()
		q.Sleep(takeover)
		running, overlapped, dropped := map[string]bool{}, 0, 0
		q.onAnswer = func(ctx context.Context, h *sim.Host, text string) error {
			if running[text] {
				overlapped++
			}
			if running[text] = true; !sched.Sleep(ctx, h.Process, 4500*time.Millisecond) {
				dropped++
			}
			running[text] = false
			return ctx.Err()
		}
		returning.AwaitServing()
		q.Sleep(takeover)
		q.Equal(returning, q.evaluatorOf("g0"))
		q.Zero(overlapped, "evaluations have overlapped")
		q.Zero(dropped, "evaluations were dropped")
	})
}

func TestARollingRestartIsNoOutage(t *testing.T) {
	playQueried(t, func(q *queried) {
		for i := range 30 {
			q.load(`{name: g%d, rules: [{alert: Down, expr: up == 0}]}`, i)
		}
		q.Sleep(2 * time.Minute)
		for _, h := range q.Hosts {
			q.down(time.Second, h)
			q.Sleep(10 * time.Second)
		}
		q.Sleep(takeover)
		for i := range 30 {
			q.Empty(q.stateOf(fmt.Sprint("g", i)).Rules[0].Error)
		}
	})
}

func TestAGroupThatIsSeldomDueLosesNoSlotToTheWaitForSenders(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("up", 1)
		q.load(`{name: g, interval: 5m, rules: [{alert: Down, expr: up == 0}]}`)
		for q.stateOf("g").Evaluated == 0 {
			q.Sleep(5 * time.Second)
		}
		set(0)
		q.Sleep(280 * time.Second)
		q.down(takeover, q.Hosts...)
		q.Sleep(150 * time.Second)
		q.NotEmpty(q.notices)
	})
}

func TestATakeoverKeepsAnAlertThatLateRowsHaveTakenOutOfItsAnswer(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge(`beat{job="a"}`, 1)
		const rule = `{alert: Silent, expr: 'time() - timestamp(beat{job=%q}) > 10', keep_firing_for: 10m, annotations: {text: '{{ $value }}'}}`
		q.load(`{name: g, interval: 5s, rules: [`+rule+`, `+rule+`]}`, "a", "b")
		stopped := q.World.Now()
		q.delivered = func() time.Time { return stopped }
		q.Sleep(25 * time.Second)
		q.delivered = q.World.Now
		q.Sleep(15 * time.Second)
		before := q.stateOf("g").Rules[0].Alerts
		q.Len(before, 1)
		q.downInTurn()
		q.Equal(before, q.stateOf("g").Rules[0].Alerts)
		q.Empty(q.stateOf("g").Rules[1].Alerts)
	})
}

func TestATakeoverAfterALongerQueryOffsetKeepsANewAlert(t *testing.T) {
	playQueried(t, func(q *queried) {
		const group = `{name: g, interval: 5s, query_offset: %s, rules: [{alert: High, expr: load > %d, for: 10s}, {record: over%[2]d, expr: vector(1)}]}`
		for v := range 3 {
			q.gauge(fmt.Sprintf(`load{v="%d"}`, v), float64(v+1))
		}
		for i, offset := range []string{"0s", "122s", "242s"} {
			q.load(group, offset, 2-i)
			q.Sleep(takeover)
			before := q.stateOf("g").Rules[0].Alerts
			q.Len(before, i+1)
			q.NotEmpty(q.rowsOf(fmt.Sprint("over", 2-i)))
			q.down(20*time.Second, q.evaluatorOf("g"))
			q.Sleep(15 * time.Second)
			q.Equal(before, q.stateOf("g").Rules[0].Alerts)
		}
	})
}

func TestAnAlertLooksBackOnTheRecordingsOfASlowGroup(t *testing.T) {
	playQueried(t, func(q *queried) {
		set := q.gauge("errors", 0)
		q.slowQueries("sum", 5*time.Second)
		q.load(`{name: g, interval: 3s, rules: [{record: all, expr: sum(errors)}, {alert: Errors, expr: 'max_over_time(all[30m]) > 0'}]}`)
		q.Sleep(takeover)
		set(1)
		q.Sleep(takeover)
		q.NotEmpty(q.notices)
	})
}

func TestARecordingWaitsForANamesakeThatIsOverALimit(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.input("clock", func(at time.Time) float64 { return float64(at.Unix()) })
		q.load(`{name: first, interval: 2s, rules: [{record: a, expr: clock, labels: {level: pod}}]}`)
		q.Sleep(15 * time.Second)
		q.load(`{name: second, interval: 2s, rules: [{record: a, expr: 'sum(a{level="pod"})', labels: {level: all}}]}`)
		q.Sleep(takeover)
		began := q.World.Now().UnixMilli()
		q.mayMiss(40 * time.Second)
		for _, word := range []string{"", "clock"} {
			q.onAnswer = func(_ context.Context, _ *sim.Host, text string) error {
				if strings.Contains(text, word) {
					return &ruler.RefusedError{Err: errStoryRefuses, Limit: true}
				}
				return nil
			}
			q.Sleep(20 * time.Second)
		}
		q.onAnswer = nil
		lifted := q.World.Now()
		q.Sleep(takeover)
		q.oneAtEverySlot(`a{level="pod"}`, 2*time.Second) // or a late source would excuse its reader
		q.mayMissUntilARowOf(`a{level="pod"}`, lifted)
		q.oneAtEverySlot(`a{level="all"}`, 2*time.Second)
		for _, v := range q.valuesOf(`a{level="all"}`) {
			q.False(v.T > began && v.T < lifted.UnixMilli(), "a slot has been filled in, or has its source's old row")
		}
		q.isPrometheuss(`a{level="all"}`, `sum(a{level="pod"})`)
	})
}

func TestATakeoverEndsASeriesThatIsOneOfTwoNamesakes(t *testing.T) {
	playQueried(t, func(q *queried) {
		leads := 1.0
		q.input(`leads{cluster="x"}`, func(time.Time) float64 { return leads })
		q.load(`{name: g, interval: 10s, rules: [{record: leader, expr: 'leads{cluster="x"} == 1'}, {record: leader, expr: 'leads{cluster="y"} == 1'}]}`)
		q.Sleep(takeover)
		q.evaluatorOf("g").Kill()
		leads = 0 // for the past too, as by a late row
		q.Sleep(takeover)
		q.Len(q.rowsOf("leader"), 1)
		q.Zero(current(q.rowsOf("leader"), q.World.Now().UnixMilli()))
	})
}

func TestWithNoNotesAnAlertThatTheLastAnswerLacksHasTheTextWithWhichItFired(t *testing.T) {
	playQueried(t, func(q *queried) {
		ended := q.World.Now().Add(time.Hour)
		q.input("errors", func(at time.Time) float64 { return 7 * float64(max(ended.Compare(at), 0)) })
		q.loseNotes()
		q.load(`{name: other, rules: [{record: one, expr: vector(1)}]}`)
		q.Sleep(20 * time.Second)
		q.load(`{name: g, interval: 5s, rules: [{alert: Errors, expr: errors > 0, annotations: {count: '{{ $value }}'}}]}`)
		q.Sleep(takeover)
		q.evaluatorOf("g").Kill()
		ended = q.World.Now().Add(-10 * time.Second)
		q.Sleep(takeover)
		q.NotEmpty(q.sentAs(promrules.StateInactive))
		for _, n := range q.notices {
			q.Equal("7", n.Annotations.Get("count"))
		}
	})
}

func TestARivalsMarkerResolvesNoAlertWhoseCauseLasts(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge(`errors{of="0"}`, 1)
		groups := queriedPlace.InStep(2, 5*time.Second)
		for i, g := range groups {
			q.load(`{name: %s, interval: 5s, rules: [{alert: Errors, expr: 'errors{of="%d"}'}]}`, g, i)
		}
		q.Sleep(takeover)
		lost := q.evaluatorOf(groups[0])
		q.loseNotes()
		q.onRecord = func(_ context.Context, _ *sim.Host, samples promql.Vector) error {
			for i := range samples {
				samples[i].F = math.Float64frombits(value.StaleNaN)
			}
			return nil
		}
		q.Sleep(6 * time.Second)
		lost.Kill()
		q.onRecord = nil
		q.Sleep(takeover)
		for _, n := range q.notices {
			q.Equal(q.notices[0].FiredAt, n.FiredAt)
			q.Zero(n.ResolvedAt)
		}
	})
}
