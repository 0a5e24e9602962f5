package sim_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	promrules "github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// unnumbered gives a ruler's run the number 0, so that its partners take it for one of 0.7.0.
type unnumbered struct {
	sched.Runtime
	drawn bool
}

func (u *unnumbered) Uint64() uint64 {
	if !u.drawn {
		u.drawn = true
		return 0
	}
	return u.Runtime.Uint64()
}

func TestNoEvaluationBeginsJustBeforeItsGroupPassesToAnOldNode(t *testing.T) {
	playQueried(t, func(q *queried) {
		for i := range 40 {
			q.load(`{name: g%d, interval: 3s, rules: [{alert: Never, expr: vector(%[1]d) < 0}]}`, i)
		}
		q.Sleep(15 * time.Second)
		q.old = q.a
		q.down(15*time.Second, q.old)
		onNew, onOld, passed := map[string]time.Duration{}, map[string]bool{}, time.Duration(math.MaxInt64)
		q.onAnswer = func(_ context.Context, h *sim.Host, text string) error {
			if h == q.old {
				onOld[text], passed = true, min(passed, q.World.Elapsed())
			} else {
				onNew[text] = q.World.Elapsed()
			}
			return nil
		}
		q.Sleep(takeover)
		q.NotEmpty(onOld)
		for text := range onOld {
			q.Greater(passed-onNew[text], time.Second, text)
		}
	})
}

func TestBesideAnOldNodeOnlyRecordingsThatOtherGroupsReadSkipTheirWait(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.load(seenGroup)
		q.load(`{name: source, interval: 5s, rules: [{record: read, expr: max(up)}]}`)
		q.load(`{name: reader, interval: 5s, rules: [{alert: Low, expr: read == 0}]}`)
		q.Sleep(15 * time.Second)
		q.old = q.besides(q.evaluatorOf("source"))[0]
		q.silenceInAnOutage()
		q.Sleep(20 * time.Second)
		q.oneAtEverySlot("read", 5*time.Second)
		q.Sleep(100 * time.Second)
		q.delivered = q.World.Now
		q.Sleep(takeover)
		q.seenIsWhole()
	})
}

// On 0.7.0, a group that shares an alert's name may go on with that alert's rows, or mark them.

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
