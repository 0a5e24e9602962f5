package sim_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestDeletionsOfSeriesDelayOnlyTheRulesThatReadThem(t *testing.T) {
	playQueried(t, func(q *queried) {
		q.gauge("up", 1)
		q.gauge("doomed", 1)
		asked := map[string]int{}
		q.onAnswer = func(ctx context.Context, h *sim.Host, text string) error {
			asked[text]++
			sched.Sleep(ctx, h.Process, time.Second)
			return nil
		}
		q.load(`{name: apart, interval: 5s, rules: [{record: all, expr: sum(up)}]}`)
		q.load(`{name: reader, interval: 1m, rules: [{record: rest, expr: sum(doomed)}]}`)
		for asked["sum(doomed)"] < 2 {
			q.Sleep(100 * time.Millisecond)
		}
		for i := range 30 {
			matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, rows.MetricName, "doomed"), labels.MustNewMatcher(labels.MatchEqual, "of", fmt.Sprint(i))}
			q.DeleteSeries(adminapi.SeriesRequest{Tenant: sim.Ruled, Selectors: [][]*labels.Matcher{matchers}, UntilNow: true, Redact: i%2 == 0})
			q.Sleep(400 * time.Millisecond)
		}
		q.Greater(asked["sum(doomed)"], 3, "a reading was kept though its series were deleted meanwhile")
		q.Sleep(time.Minute)
		q.oneAtEverySlot("all", 5*time.Second)
		q.oneAtEverySlot("rest", time.Minute)
	})
}
