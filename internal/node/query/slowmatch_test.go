package query_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The first tenant's one match would take minutes.
func TestKnownASlowMatchLetsAnotherTenantReadALongSeries(t *testing.T) {
	cluster := querytest.New(t, sched.Real, querytest.Options{})
	defer cluster.Close()
	scanner := cluster.Nodes[0].Reader.Scanner
	request := func(tenant, url string) *scan.Request {
		written := cluster.Write(wave(tenant, 1, "url", url))[0]
		slow := labels.MustNewMatcher(labels.MatchRegexp, "url", strings.Repeat("a*b*", 5000))
		return &scan.Request{
			Selection: scan.Selection{Tenant: tenant, Matchers: []*labels.Matcher{slow}, MinTime: noon, MaxTime: noon},
			Want:      extent.ByDay{}.With(written.Day, extent.OfWrite(extent.All, written.ID)), Long: true,
		}
	}
	first, second := request("first", strings.Repeat("a", 1_000_000)), request("second", "a")
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() { _, _ = scanner.Scan(ctx, first) })
	require.Eventually(t, func() bool { return scanner.Scans("first") > 0 }, time.Minute, time.Millisecond)
	soon, stop := context.WithTimeout(ctx, 3*time.Second)
	defer stop()
	_, err := scanner.Scan(soon, second)
	require.NoError(t, err, "waited for the match")
}

// Another tenant's reads interrupt the matches of the first round, and the second is answered from what the node remembers.
func TestASlowMatchThatGaveWaySelectsTheRightSeries(t *testing.T) {
	cluster := querytest.New(t, sched.Real, querytest.Options{})
	defer cluster.Close()
	scanner := cluster.Nodes[0].Reader.Scanner
	long := strings.Repeat("a", 5000)
	var want extent.ByDay
	for _, url := range []string{long, long + "c", "a"} {
		written := cluster.Write(wave("t", 1, "url", url))[0]
		want = extent.UnionByDay(want, extent.ByDay{}.With(written.Day, extent.OfWrite(extent.All, written.ID)))
	}
	urls := func(tenant string, kind labels.MatchType) (found []int) {
		slow := labels.MustNewMatcher(kind, "url", strings.Repeat("a*b*", 2000))
		page, err := scanner.Scan(t.Context(), &scan.Request{
			Selection: scan.Selection{Tenant: tenant, Matchers: []*labels.Matcher{slow}, MinTime: noon, MaxTime: noon}, Want: want, Long: true,
		})
		require.NoError(t, err)
		for _, s := range page.Series {
			found = append(found, len(rows.LabelValue(s.Labels, "url")))
		}
		return found
	}
	var others sync.WaitGroup
	defer others.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	others.Go(func() {
		for ctx.Err() == nil {
			_, _ = scanner.Scan(ctx, &scan.Request{Selection: scan.Selection{Tenant: "other", MinTime: noon, MaxTime: noon}, Want: want, Long: true})
		}
	})
	for range 2 {
		require.ElementsMatch(t, []int{1, len(long)}, urls("t", labels.MatchRegexp))
		require.Equal(t, []int{len(long) + 1}, urls("t", labels.MatchNotRegexp))
	}
}
