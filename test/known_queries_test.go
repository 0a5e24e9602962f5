//go:build known

package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// answersWithinBudget requires an answer or a refusal, within the budget.
func (b budgeted) answersWithinBudget(call string, forms ...url.Values) {
	b.t.Helper()
	b.keepsToBudget(func(ctx context.Context) error {
		var group errgroup.Group
		for _, form := range forms {
			group.Go(func() error { return unlessRefused(b.readAs(ctx, "t", call, form)) })
		}
		return group.Wait()
	})
}

// importOneRowEach saves so many series of the metric "up", and returns the time of their rows.
func (f *fixture) importOneRowEach(count int) int64 {
	at, series := time.Now().UnixMilli()-60_000, make([]loadgen.Series, count)
	for i := range series {
		series[i] = steady("up", i, at, 0, 1)
	}
	f.must(f.importAll(f.ctx, series...))
	return at
}

func TestKnownPanelsOfHistogramsKeepToTheBudget(t *testing.T) {
	const series, minutes, buckets = 300, 360, 100
	b, first := startBudgeted(t, 512), startOfYesterday
	for i := range series {
		b.must(b.writeAll(noisyHistograms(i, first, 60_000, minutes, buckets)))
	}
	panel := graphForm("histogram_quantile(0.99, sum(rate(latency[5m])))", first+minutes*60_000, minutes*time.Minute, 15*time.Second)
	b.answersWithinBudget("query_range", panel, panel, panel, panel)
}

func TestKnownAQueryThatMultipliesALabelKeepsToTheBudget(t *testing.T) {
	b := startBudgeted(t, 256)
	b.importOneRowEach(300)
	query := `label_replace(up, "a", "0123456789", "", "")`
	for range 6 {
		query = fmt.Sprintf(`label_join(%s, "a", ""%s)`, query, strings.Repeat(`, "a"`, 10))
	}
	b.answersWithinBudget("query", url.Values{"query": {"count(" + query + ")"}})
}

func TestKnownAGraphWithTheAtModifierKeepsToTheBudget(t *testing.T) {
	b := startBudgeted(t, 256)
	at := b.importOneRowEach(10_000)
	b.answersWithinBudget("query_range", graphForm("max(time() - up @ end())", at+1000, 24*time.Hour, 40*time.Second))
}

func TestKnownAnExportOfOneLongSeriesKeepsToTheBudget(t *testing.T) {
	const days, interval, buckets = 60, 15_000, 12
	b := startBudgeted(t, 256)
	for day := range int64(days) {
		b.must(b.writeAll(noisyHistograms(0, startOfYesterday-day*dayMillis, interval, dayMillis/interval, buckets)))
	}
	b.must(b.flushAll(b.ctx))
	b.answersWithinBudget("export", url.Values{"match[]": {"latency"}})
}

func TestKnownAGraphOfShortLivedSeriesLetsOthersWrite(t *testing.T) {
	const requests, each, minutes = 10, 6000, 24 * 60
	b, first := startBudgeted(t, 512), startOfYesterday
	for request := range requests {
		pods := make([]loadgen.Series, each)
		for i := range pods {
			pods[i] = steady("requests_total", request*each+i, first+rand.Int64N(minutes-10)*60_000, 60_000, 10)
		}
		b.must(b.importAll(b.ctx, pods...))
	}
	querying, answered := context.WithCancel(b.ctx)
	defer answered()
	go func() {
		defer answered()
		_ = b.readAs(querying, "t", "query_range", graphForm("sum(rate(requests_total[5m]) * 60)", first+dayMillis, 24*time.Hour, time.Minute)) // it may be refused
	}()
	for loadgen.Sleep(querying, 50*time.Millisecond) {
		require.NoError(t, b.importOnce(b.ctx, "other", steady("up", 0, time.Now().UnixMilli(), 0, 1)), "another tenant's write is refused")
	}
}

// The engine gives up its turn on a processor only where it would also notice the timeout.
func TestKnownASlowGraphOfOneSeriesEndsAtItsTimeout(t *testing.T) {
	const days, interval = 28, 15_000
	b := startBudgeted(t, 2048)
	for day := range int64(days) {
		s := steady("latency", 0, startOfYesterday-day*dayMillis, interval, dayMillis/interval)
		for i := range s.Values {
			s.Values[i] = rand.Float64()
		}
		b.must(b.importAll(b.ctx, s))
	}
	form := graphForm("max(quantile_over_time(0.99, latency[14d]))", startOfYesterday, 14*24*time.Hour, 2*time.Minute)
	form.Set("timeout", "2s")
	ctx, cancel := context.WithTimeout(b.ctx, 15*time.Second)
	defer cancel()
	require.NoError(t, unlessRefused(b.readAs(ctx, "t", "query_range", form)), "the query runs on past its timeout")
}
