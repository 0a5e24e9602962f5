package sim_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	promrules "github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
)

// limitWrites has a rate limit refuse those that have a metric with some prefix.
func (q *queried) limitWrites(prefix string) {
	q.onRecord = func(_ context.Context, _ *sim.Host, samples promql.Vector) error {
		if slices.ContainsFunc(samples, func(s promql.Sample) bool { return strings.HasPrefix(s.Metric.Get("__name__"), prefix) }) {
			return &ruler.RefusedError{Err: errStoryRefuses, Limit: true}
		}
		return nil
	}
}

func TestAfterALimitARecordingWaitsForItsSourceInAnotherGroup(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.input("clock", func(at time.Time) float64 { return float64(at.Unix()) })
		q.load(`{name: source, interval: 5s, rules: [{record: copied, expr: clock}]}`)
		q.Sleep(15 * time.Second)
		for i := range 8 {
			q.load(`{name: g%d, interval: 5s, rules: [{record: age, expr: time() - copied, labels: {of: %[1]d}}]}`, i)
		}
		q.Sleep(15 * time.Second)
		q.limitWrites("")
		q.mayMiss(40 * time.Second)
		q.Sleep(40 * time.Second)
		q.onRecord = nil
		lifted := q.World.Now()
		q.Sleep(takeover)
		q.oneAtEverySlot("copied", 5*time.Second) // or a late source would excuse its readers
		q.mayMissUntilARowOf("copied", lifted)
		for i := range 8 {
			own := fmt.Sprintf(`age{of="%d"}`, i)
			q.oneAtEverySlot(own, 5*time.Second)
			for _, v := range q.valuesOf(own) {
				q.LessOrEqual(v.F, 6.0, "it recorded its source's old row")
			}
		}
	})
}

// mayMissUntilARowOf excuses the slots from a time until a source's next row.
func (q *queried) mayMissUntilARowOf(source string, from time.Time) {
	values := q.valuesOf(source)
	q.faults.Add(from, time.UnixMilli(values[slices.IndexFunc(values, func(v promql.FPoint) bool { return v.T >= from.UnixMilli() })].T))
}

// Each link of the chain is a group of its own, and copies the time. So a row says how old the first one was that it came from.
func TestAChainOfGroupsRecordsNoOldRowThroughDrawnLimits(t *testing.T) {
	playQueried(t, func(q *queried) {
		const links, interval = 4, 5 * time.Second
		random := rand.New(rand.NewPCG(q.a.Process.Uint64(), 0))
		q.input("link0", func(at time.Time) float64 { return float64(at.Unix()) })
		for i := 1; i <= links; i++ {
			q.load(`{name: g%d, interval: 5s, rules: [{record: link%[1]d, expr: link%d}]}`, i, i-1)
		}
		q.load(`{name: late, interval: 5s, query_offset: 50s, rules: [{record: late, expr: link2}]}`)
		q.Sleep(takeover)
		for round := range 3 {
			limited := 1 + random.IntN(2)
			if random.IntN(2) == 0 {
				q.limitWrites(fmt.Sprint("link", limited))
			} else {
				q.onAnswer = func(_ context.Context, _ *sim.Host, text string) error {
					if text == fmt.Sprint("link", limited-1) {
						return &ruler.RefusedError{Err: errStoryRefuses, Limit: true}
					}
					return nil
				}
			}
			if q.Sleep(30 * time.Second); round == 2 {
				q.down(15*time.Second, q.evaluatorOf(fmt.Sprint("g", limited)))
			}
			q.onRecord, q.onAnswer = nil, nil
			q.Sleep((links + 1) * interval)
			last := q.valuesOf(fmt.Sprint("link", links))
			q.WithinDuration(q.World.Now(), time.UnixMilli(last[len(last)-1].T), interval+time.Second, "the chain has not resumed")
		}
		q.Sleep(time.Minute)
		for metric, steps := range map[string]int{"link2": 1, "link3": 2, "link4": 3, "late": 2} {
			for _, v := range q.valuesOf(metric) {
				q.LessOrEqual(float64(v.T)/1000-v.F, float64(steps)*(interval+time.Second).Seconds()+1, "%s has an old row", metric)
			}
		}
	})
}

func TestGroupsThatReadEachOtherResumeAfterALimit(t *testing.T) {
	playQueried(t, func(q *queried) {
		for i := range 3 {
			q.load(`{name: g%d, interval: 5s, rules: [{record: ring%[1]d, expr: 'sum(ring%d) or vector(1)'}]}`, i, (i+1)%3)
		}
		q.Sleep(takeover)
		for _, prefix := range []string{"ring", "ring1"} {
			q.limitWrites(prefix)
			q.Sleep(20 * time.Second)
			q.onRecord = nil
			q.Sleep(25 * time.Second)
			for i := range 3 {
				q.Empty(q.stateOf(fmt.Sprint("g", i)).Rules[0].Error)
			}
		}
	})
}

func TestAShortfallHoldsOnlyTheReadersOfItsSeriesAndEndsWithItsGroup(t *testing.T) {
	playQueried(t, func(q *queried) {
		for _, team := range []string{"a", "b"} {
			q.gauge(fmt.Sprintf(`load{team=%q}`, team), 1)
			q.load(`{name: %s, interval: 5s, rules: [{record: total, expr: 'sum by (team) (load{team=%[1]q})'}]}`, team)
			q.load(`{name: of_%s, interval: 5s, rules: [{alert: High, expr: 'total{team=%[1]q} > 1'}]}`, team)
		}
		q.Sleep(takeover)
		q.onRecord = func(_ context.Context, _ *sim.Host, samples promql.Vector) error {
			if samples[0].Metric.Get("team") == "a" {
				return &ruler.RefusedError{Err: errStoryRefuses, Limit: true}
			}
			return nil
		}
		q.Sleep(15 * time.Second)
		q.Contains(q.stateOf("of_a").Rules[0].Error, `it reads the rule "total"`)
		q.Empty(q.stateOf("of_b").Rules[0].Error)
		q.deleteGroup("a")
		q.Sleep(15 * time.Second)
		q.Empty(q.stateOf("of_a").Rules[0].Error)
	})
}

func TestAlertsOnARecordingThatIsCutShortGoOnOnlyIfTheyJudgeEachSeriesAlone(t *testing.T) {
	play(t, func(s *story) {
		q, full := &queried{story: s, delivered: s.World.Now}, false
		q.Rulers = s.StartRulers(q.adapt, func(_ *sim.Host, cfg *ruler.Config) {
			save := cfg.Record
			cfg.Record = func(ctx context.Context, tenant string, samples promql.Vector) error {
				kept := slices.DeleteFunc(slices.Clone(samples), func(s promql.Sample) bool { return full && s.Metric.Get("pod") == "new" })
				if err := save(ctx, tenant, kept); err != nil || len(kept) == len(samples) {
					return err
				}
				return &ruler.ShortError{Err: errors.New("the tenant has too many series")}
			}
		})
		const alerts = `{alert: Few, expr: 'sum(ready) < 10'}, {alert: Each, expr: 'ready < 5'}`
		setOld, setNew := q.gauge(`up{pod="old"}`, 10), q.gauge(`up{pod="new"}`, -1)
		q.load(`{name: same, interval: 5s, rules: [{record: ready, expr: up > 0}, %s]}`, alerts)
		q.load(`{name: other, interval: 5s, rules: [%s], labels: {in: other}}`, alerts)
		q.Sleep(takeover)
		full = true
		setOld(1)
		setNew(9)
		q.Sleep(20 * time.Second)
		q.Equal([]string{`{alertname="Each", in="other", pod="old"}`, `{alertname="Each", pod="old"}`}, q.sentAs(promrules.StateFiring))
		for _, group := range []string{"same", "other"} {
			rules := q.stateOf(group).Rules
			q.Contains(rules[len(rules)-2].Error, "could not save all its series")
			q.Contains(strings.Join(rules[len(rules)-1].Warnings, ""), "could not save all its series")
		}
		full = false
		q.Sleep(15 * time.Second)
		q.Empty(q.stateOf("other").Rules[0].Error)
		q.Len(q.sentAs(promrules.StateFiring), 2)
		q.onAnswer = func(context.Context, *sim.Host, string) error { return context.Canceled } // so that the cluster comes to rest
	}, patientControl)
}
