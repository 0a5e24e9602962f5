//go:build known

package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// smallTenants is so many tenants of 100 series each.
func smallTenants(count int) loadgen.Config {
	return loadgen.Config{Series: 100 * count, Tenants: count, Even: true, Start: time.Now().Add(-time.Hour)}
}

// deluge is what one more tenant sends.
type deluge struct {
	workload loadgen.Config
	plan     loadgen.Plan
	queries  float64
	// tenantSenders, if set, keeps its requests coming whatever becomes of earlier ones.
	tenantSenders int
	lasts         time.Duration
}

// requireServedIn has the fixture's tenants make so many writes and queries a second, and requires that each succeeds at its first attempt.
func (f *fixture) requireServedIn(d deluge, perSecond float64) {
	const aftermath = 5 * time.Second
	f.d.Client.Use(harness.URLs(f.Nodes...)...)
	f.d.TenantSenders = 10
	f.write(2)
	large, err := f.Driver(loadgen.New(d.workload))
	f.must(err)
	large.TenantSenders = d.tenantSenders
	stop, stopLarge := f.d.Start(f.ctx, loadgen.Plan{Rate: 100 * perSecond}, perSecond), large.Start(f.ctx, d.plan, d.queries)
	time.Sleep(d.lasts)
	f.must(stopLarge())
	time.Sleep(aftermath)
	f.must(stop())
	if d.tenantSenders == 0 { // or all its requests may have timed out
		require.Positive(f.t, large.Ledger.Rows())
	}
	summaries := []loadgen.Summary{f.d.Writes.Summarize(nil), f.d.Queries.Summarize(nil)}
	for _, s := range summaries {
		f.t.Logf("%+v", s)
		// These words are not the symptom of any mark, so none excuses a collapse.
		require.Greater(f.t, s.Served(), 0.9, "the other tenants were starved")
	}
	for _, s := range summaries {
		require.Zero(f.t, s.Failed, "other tenants' requests failed")
	}
}

func TestKnownOthersAreServedBesideAFloodOfLongLabels(t *testing.T) {
	others := smallTenants(30)
	start(t, harness.Config{NodeFlags: []string{"--cores=2", "--memory-bytes=256MiB"}}, others).requireServedIn(deluge{
		workload: loadgen.Config{Lone: "long", Series: 1_000_000, Padding: 60_000, RequestRows: 20, Start: others.Start},
		plan:     loadgen.Plan{Senders: 16},
		lasts:    10 * time.Second,
	}, 20)
}

func TestKnownOthersAreServedBesideAndAfterABackfillOfDecades(t *testing.T) {
	const days, day = 7000, 24 * time.Hour
	cfg := harness.Config{NodeFlags: []string{"--cores=2", "--memory-bytes=256MiB"}, ControlFlags: []string{"--retention=7010d"}}
	start(t, cfg, smallTenants(30)).requireServedIn(deluge{
		workload: loadgen.Config{Lone: "old", Series: 100_000, Interval: day, RequestRows: 3, Start: time.Now().Add(-(days + 1) * day)},
		plan:     loadgen.Plan{Span: days, Senders: 16},
		lasts:    25 * time.Second,
	}, 20)
}

// The nodes share one core, and the new tenant needs many times that.
func TestKnownOthersAreServedBesideAVeryLargeNewTenant(t *testing.T) {
	known.MayFail(t, "large-new-tenant", "other tenants' requests failed", func(t *testing.T) {
		core, takeBack, err := harness.DealCPUs(1, 1)
		require.NoError(t, err)
		t.Cleanup(takeBack)
		others := smallTenants(100)
		start(t, harness.Config{Nodes: 9, NodeCPUs: core, NodeFlags: []string{"--cores=2", "--memory-bytes=512MiB"}}, others).requireServedIn(deluge{
			workload: loadgen.Config{Lone: "new", Series: 1_500_000, Start: others.Start},
			plan:     loadgen.Plan{Rate: 400_000},
			queries:  300, tenantSenders: 3000,
			lasts: 20 * time.Second,
		}, 25)
	})
}
