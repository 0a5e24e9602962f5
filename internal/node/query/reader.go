// Package query reads rows from the cluster, and never silently skips a saved one.
//
// For each shard in range, what two proven members know is what must be covered
// (poll.go, turns.go). The rows come from one replica, a page at a time (fetch.go), and
// each page ends with the extent that was actually read (package scan). Coverage is
// judged on that alone. A remainder comes from whoever holds it, and what nobody
// supplies is a Gap (shard.go, page.go).
//
// The rows of closed days are with keepers, who vouch for nothing and are read without
// being polled (pastdays.go, sources.go). A shard's keys are dealt to them (portions.go),
// and one that evaluates PromQL reads what it lacks from a member (legs.go, borrow.go).
package query

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/results"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/latency"
	"github.com/corvane-telemetry/stemma/internal/sys/lru"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// View is what a Reader needs to know of the cluster. *member.View implements it.
type View interface {
	Self() quorum.NodeID
	Addr(quorum.NodeID) string
	Shards(keys extent.Range) []*quorum.Record
	Adopt(...*quorum.Record)
	Refresh()
	Horizon() extent.Day
	Lines() calendar.Lines
	OverhearLines(calendar.Lines)
	Tenants() tenant.Policies
	Tenant(name string) *tenant.Policy
	TenantNews(asker tenant.Policies) *tenant.News
	OverhearTenants(*tenant.News)
	PastDays() quorum.PastDays
	AdoptPastDays(open extent.Day, shelves ...*quorum.Shelf)
	Vouch(rec *quorum.Record, read func()) error
}

// Config is what a Reader is made of. A limit of zero means its default.
type Config struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	View     View
	Store    *store.Store
	Index    *labelindex.Index
	Metrics  prometheus.Registerer
	// AskControl returns what a table lacks of the tenants' policies as they are at present.
	AskControl func(ctx context.Context, own tenant.Policies) (*tenant.News, error)
	// Strain, if set, reports whether the node refuses writes for want of processors, and whether it is late with them.
	Strain func() (refusing, late bool)
	// PageBytes lowers the limit on an encoded page, so that a test can reach it.
	PageBytes int
	scan.Limits
}

// Reader answers this node's queries, and serves its rows to the queries of others.
type Reader struct {
	cfg Config
	rt  sched.Runtime
	// Scanner reads this node's own rows.
	Scanner *scan.Scanner
	// toAnswer is how long another node takes to answer a poll.
	toAnswer latency.Estimate
	// short has the nodes that have lately lacked rows or been overtaken, and lagging the same of members that were read in turn.
	short, lagging rpc.Laggards
	// borrowers is held while a page of borrowed rows is.
	borrowers *pace.Places
	// large is the room for pages on their way here, and long that for one with a long series.
	large, long *pace.Places
	results     *results.Store
	// unsummarized has the uptime until which each plan is evaluated from its rows.
	unsummarized *lru.Cache[results.Key, time.Duration]
	// rations and askRations bound the calls that this node serves while it is swamped, and spared those that it sends to one that is.
	rations, askRations rations
	spared              sched.Pauses[tenantAt]
	// piledUp has the tenants whose scans have piled up while writes were late.
	piledUp sched.Pauses[string]
	metrics metrics
}

type metrics struct {
	rolled, borrowed, remainders, hedges, refused, partial, reused, shed prometheus.Counter
}

// New returns a Reader, and registers its peer calls with the endpoint.
func New(cfg Config) *Reader {
	cfg.PageBytes = cmp.Or(cfg.PageBytes, maxPageBytes)
	cfg.Runtime = sched.Catching(cfg.Runtime)
	if cfg.Shares == nil {
		cfg.Shares = pace.NewShares(cfg.Runtime, max(cfg.Workers, 1))
	}
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{Name: "stemma_query_" + name + "_total", Help: help})
	}
	r := &Reader{cfg: cfg, rt: cfg.Runtime, Scanner: scan.New(cfg.Runtime, cfg.Store, cfg.Index, cfg.Metrics, cfg.Limits), metrics: metrics{
		rolled:     counter("rolled_pages", "Pages that were evaluated on a replica."),
		borrowed:   counter("borrowed_pages", "Pages for whose evaluation this node read rows from others."),
		remainders: counter("remainders", "Reads of what the first replica did not cover."),
		hedges:     counter("hedges", "Reads sent to another replica because one was slow."),
		refused:    counter("refused", "Selections refused for lack of coverage."),
		reused:     counter("cached_steps", "Steps of queries that were taken from the result cache."),
		partial:    counter("partial", "Selections answered in part."),
		shed:       counter("shed_calls", "Other nodes' polls and reads that were refused, because this node was swamped with writes."),
	}}
	r.rations.paidAt, r.askRations.paidAt = map[string]time.Duration{}, map[string]time.Duration{}
	r.borrowers = cfg.Shares.NewHalves(maxBorrowers)
	r.large, r.long = cfg.Shares.NewHalvesOfTheRest(r.allRoom()), cfg.Shares.NewSingle()
	r.results = results.New(r.rt, cfg.Endpoint, cfg.Memory, cmp.Or(cfg.ScanBytes/resultsShare, defaultResultBytes))
	r.unsummarized = lru.New[results.Key, time.Duration](maxUnsummarized)
	askMethod.Handle(cfg.Endpoint, catching(r.rt, r.admitAsk))
	readMethod.Handle(cfg.Endpoint, catching(r.rt, r.admitRead))
	pingMethod.Handle(cfg.Endpoint, func(context.Context, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
	return r
}

// Read is what AsOneRead keeps, for a caller that reads several tenants and so needs one for each. The zero value is ready.
type Read struct{ sight sharedSight }

// In returns a context whose selections are part of the read.
func (r *Read) In(ctx context.Context) context.Context {
	return context.WithValue(ctx, sharedSightKey{}, &r.sight)
}

// A request that met a bug would be hedged to the other replicas, and sent again by its client. So it must end no process.

// caught returns what read does, or its mistake.
func caught[T any](rt sched.Runtime, read func() (T, error)) (result T, err error) {
	err = sched.Catch(rt, func() error {
		result, err = read()
		return err
	})
	return result, err
}

// catching is caught for the handler of a call.
func catching[Req, Reply any](rt sched.Runtime, serve func(context.Context, Req) (Reply, error)) func(context.Context, Req) (Reply, error) {
	return func(ctx context.Context, req Req) (Reply, error) {
		return caught(rt, func() (Reply, error) { return serve(ctx, req) })
	}
}

// ClusterRequest selects some metrics of the cluster's own annex. With up to 256, only their keys are read.
func ClusterRequest(metrics ...string) Request {
	matcher := labels.MustNewMatcher(labels.MatchEqual, rows.MetricName, metrics[0])
	if len(metrics) > 1 {
		matcher = OneOf(rows.MetricName, metrics)
	}
	return Request{
		Tenant: rows.AnnexOf(rows.ClusterTenant), MinTime: extent.LastingDay.Start(), MaxTime: extent.LastingDay.End(),
		Matchers: []*labels.Matcher{matcher},
	}
}

// OneOf matches the series that have one of some values for a label.
func OneOf(name string, values []string) *labels.Matcher {
	quoted := make([]string, len(values))
	for i, v := range values {
		quoted[i] = regexp.QuoteMeta(v)
	}
	slices.Sort(quoted)
	return labels.MustNewMatcher(labels.MatchRegexp, name, strings.Join(slices.Compact(quoted), "|"))
}
