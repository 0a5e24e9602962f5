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
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The first tenant's one match would take minutes.
func TestKnownASlowMatchLetsAnotherTenantReadALongSeries(t *testing.T) {
	known.Fails(t, "slow-match-keeps-its-place", "waited for the match", func(t *testing.T) {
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
	})
}
