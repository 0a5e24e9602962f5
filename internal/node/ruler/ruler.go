// Package ruler stores every tenant's rule groups, and evaluates them. Nothing in it needs control.
//
// A group is rows of its tenant's annex (package groups). The members of the shard that has those rows each read them (watch.go), and
// choose which of them evaluates it (owners.go, package lease). That node runs a task for the group (group.go), which first recalls from the
// tenant's rows and from notes what earlier evaluators have done (recall.go, notes.go). It then evaluates the rules (evaluate.go, alerts.go), saves their rows
// (save.go, pledge.go), and counts the slots that it misses (slots.go). It never writes for the past. After an outage (outages.go) it first waits for senders
// (wait.go, replay.go) and for the recordings that it reads (sources.go). Any node reports the outcome (report.go).
package ruler

import (
	"context"
	"log/slog"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/alertnote"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/lease"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// DefaultMemoryBytes is the default of Config.MemoryBytes.
	DefaultMemoryBytes = 256 << 20
	// maxLoading is how many groups a node reads at once, with their state.
	maxLoading = 16
	// maxEvaluating is how many it evaluates at once. The rest wait here, where that costs nothing, and not in the queues of replicas.
	maxEvaluating = 64
)

// Config is what a Ruler is made of.
type Config struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	View     *member.View
	Store    *store.Store
	Reader   *query.Reader
	Writer   groups.Writer
	Shares   *pace.Shares
	// Dir is the node's, for its notes on alerts.
	Dir disk.Dir

	// Query evaluates PromQL at an instant. Its answer is whole, but for the accepted losses among its warnings.
	Query func(ctx context.Context, tenant, text string, at time.Time) (_ promql.Vector, warnings []string, _ error)
	// Scan hands over series in order, as Reader.Stream does, which is the default. Groups look for late rows with it.
	Scan func(context.Context, query.Request, func(query.Series) error) error
	// Record saves samples within the tenant's limits. After an error that is no *RefusedError, the good ones are saved.
	Record func(ctx context.Context, tenant string, samples promql.Vector) error
	// RecordState is Record for the rows of alerts and the markers of ended rules, which none of those limits may refuse.
	RecordState func(ctx context.Context, tenant string, samples promql.Vector) error
	// Notify passes on alerts that fire or have resolved. It must not wait for their receiver.
	Notify func(tenant, expr string, alerts []*rules.Alert)
	// OutageWait returns how long a tenant's groups wait for silent senders after an outage, at most. Zero is the default.
	OutageWait func(tenant string) time.Duration
	// RefusesSenders says why the cluster may be refusing a tenant's writes although its shards are well, if it may.
	RefusesSenders func(ctx context.Context, tenant string) error
	// ExternalURL is for templates.
	ExternalURL *url.URL
	// MemoryBytes bounds the rules, alerts and recorded series that the node remembers between evaluations.
	MemoryBytes int64
	Memory      *memory.Pool

	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Ruler is one node's share of the rules.
type Ruler struct {
	Config
	*groups.Library
	rt         sched.Runtime
	tasks      *sched.Group
	loading    *pace.Places
	evaluating *pace.Places
	memory     *holdings
	notes      *notebook
	leases     *lease.Table
	shortfalls *shortfalls
	metrics    metrics
	// replan asks for the groups to be dealt again without waiting for the next tick.
	replan sched.Signal
	// senders has the refusals of this node's router, and hasNews says that other nodes should hear of something.
	senders senders
	hasNews sched.Signal
	// resumed says that the node has started with groups on its disk, or has had to withdraw an offer.
	resumed atomic.Bool

	mu sync.Mutex
	// shards has those of the node's shards that have an annex's rows, in order.
	shards []*shard
	peers  map[quorum.NodeID]*peer
	// groups has those that the node evaluates or holds, by tenant.
	groups map[string]map[groups.ID]*group
	// readings counts the changes to shards and to their heads.
	readings int
	// ended has the deletions whose series the node has marked, or is about to.
	ended       map[groups.ID]groups.Version
	directories map[string]*directory
	// outages has each tenant's last.
	outages map[string]outage
	// leaving has one handover for each shard that the node has just lost, and handed those of others.
	leaving []news
	handed  []handover
}

// New returns a Ruler, and registers the calls that it serves for other nodes.
func New(cfg Config) *Ruler {
	if cfg.ExternalURL == nil {
		cfg.ExternalURL = new(url.URL)
	}
	if cfg.OutageWait == nil {
		cfg.OutageWait = func(string) time.Duration { return 0 }
	}
	if cfg.Scan == nil {
		cfg.Scan = func(ctx context.Context, req query.Request, each func(query.Series) error) error {
			_, err := cfg.Reader.Stream(ctx, req, each)
			return err
		}
	}
	if cfg.RefusesSenders == nil {
		cfg.RefusesSenders = func(context.Context, string) error { return nil }
	}
	r := &Ruler{
		Library: groups.NewLibrary(cfg.Runtime, cfg.Endpoint, cfg.View, cfg.Reader, cfg.Writer),
		Config:  cfg, rt: cfg.Runtime, tasks: sched.NewGroup(cfg.Runtime), replan: sched.NewSignal(),
		loading: cfg.Shares.NewHalves(maxLoading), memory: newHoldings(cfg.Memory, cfg.MemoryBytes),
		peers: map[quorum.NodeID]*peer{}, groups: map[string]map[groups.ID]*group{}, directories: map[string]*directory{},
		outages: map[string]outage{}, senders: senders{byTenant: map[string]map[path]spell{}, untold: map[string]spell{}}, hasNews: sched.NewSignal(),
	}
	r.shortfalls = newShortfalls()
	r.leases = lease.NewTable(r.rt, r.replan)
	r.evaluating = cfg.Shares.NewPlaces(maxEvaluating, pace.Most{pace.Alone: maxEvaluating / 2, pace.Light: maxEvaluating / 4, pace.Heavy: maxEvaluating / 8})
	r.notes = &notebook{memory: r.memory, byRule: map[uint64]alertnote.Note{}}
	r.metrics = newMetrics(r)
	r.resumed.Store(!r.Store.Known(extent.All, extent.LastingDay, extent.LastingDay).On(extent.LastingDay).IsEmpty())
	offerMethod.Handle(cfg.Endpoint, r.serveOffer)
	newsMethod.Handle(cfg.Endpoint, r.serveNews)
	shortfallsMethod.Handle(cfg.Endpoint, r.serveShortfalls)
	pledgeMethod.Handle(cfg.Endpoint, r.servePledge)
	notesMethod.Handle(cfg.Endpoint, r.serveNotes)
	reportMethod.Handle(cfg.Endpoint, r.serveReport)
	return r
}

// Run evaluates the node's groups until ctx ends. While its shards have none, it only looks at the store once a second.
func (r *Ruler) Run(ctx context.Context) {
	saved := sched.NewSignal()
	r.rt.Go(func() { r.loadNotes(); r.keepNotes(ctx); saved.Notify() })
	defer r.rt.Wait(context.WithoutCancel(ctx), saved, time.Second) // a disk that hangs must not keep the node from stopping
	r.tasks.Go(func() { r.deal(ctx) })
	r.tasks.Go(func() { r.tell(ctx) })
	r.tasks.Go(func() { r.tellShortfalls(ctx) })
	r.tasks.Join(func() { r.watch(ctx) })
}

func (r *Ruler) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}
