// Package node wires one storage node together. Disk, network, clock and
// randomness come in through Config, so the simulator runs exactly this.
package node

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
	"github.com/corvane-telemetry/stemma/internal/node/census"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
	"github.com/corvane-telemetry/stemma/internal/node/ingest"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
	"github.com/corvane-telemetry/stemma/internal/node/shardload"
	"github.com/corvane-telemetry/stemma/internal/node/vitals"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// seriesAge is how often series that have ended are let go.
const seriesAge = 5 * time.Minute

// Config is a node's identity, its surroundings and its settings.
type Config struct {
	Cluster string
	Self    quorum.Node
	// Home is that of control.Registration.
	Home uint64
	// Controls are the addresses of the control processes.
	Controls []string

	Runtime   sched.Runtime
	Transport rpc.Transport
	// Dir has the log and the index. Seal, which may be nil, is memory that outlives the process.
	Dir, Seal disk.Dir
	Bucket    bucket.Bucket
	// BucketPlace is where Bucket is. The disk records it, and a later start refuses another.
	BucketPlace string
	// RemoteBucket says that every read of the bucket crosses a network.
	RemoteBucket bool
	// BucketDir is the directory of a local Bucket. It may be nil if that is on the disk of Dir.
	BucketDir disk.Dir
	Log       *slog.Logger
	Metrics   prometheus.Registerer
	// Build, if set, is what the node says that it runs. The simulator has it play an earlier release.
	Build compat.Build
	// Credentials, which may be nil, are only shown in status.
	Credentials *creds.Credentials
	// OnCommit, if set, sees each write that this node has queued in its log. It must not block.
	OnCommit func(rows.Write)
	// OnRestored, if set, is called as the node stops waiting for rows that it lost, with the nodes whose copies it did not wait for.
	OnRestored func(away []quorum.NodeID)
	// OnGiveUp is that of store.Config.
	OnGiveUp func(extent.ByDay)
	// Overloaded, if set, returns an error while the process has no memory for more rows.
	Overloaded func() error
	// Brake, if set, waits while it has none for a step of background work.
	Brake func()
	// PutOff, if set, avoids garbage collections for a while.
	PutOff func(time.Duration)

	Tuning
}

// Tuning is the settings that change a node's speed and sizes, never its answers. Zero means the default.
type Tuning struct {
	FlushInterval, KeepLog, ScrubInterval, CompactInterval, SyncInterval time.Duration
	MaxHeadBytes, MaxPartBytes, BlockBytes, RepairCycleBytes             int64
	CatalogClaims                                                        int
	// RepairFlushRows is how many rows repair has a source flush, rather than fetch them by id.
	RepairFlushRows int64
	// RepairShareBytes is the size above which repair fetches one cell from two sources at once.
	RepairShareBytes int64
	// Deferral is how long a stand-in leaves the older rows to the node that it awaits.
	Deferral time.Duration
	// OpenParts bounds the parts that are kept open between reads.
	OpenParts int
	// LinkRows is the most rows that wait to be sent to one peer.
	LinkRows int
	// SpanShards is how many of a large tenant's shards share a relay.
	SpanShards int
	// Crowd says when such a tenant's pieces are bundled.
	Crowd ingest.Crowd
	// PoolBytes is the memory that all the bounds below share. Zero leaves each to its own.
	PoolBytes int64
	// RelayBytes bounds the rows that the node relays.
	RelayBytes int64
	// IntakeBytes bounds the rows that it coordinates for other nodes at once.
	IntakeBytes int
	// Workers is how many tasks one flush, merge or scan may use.
	Workers int
	// PageRows is the most rows in one reply to a query.
	PageRows int64
	// CacheBytes and IndexBytes bound the blocks and the label indexes that are kept for queries.
	CacheBytes, IndexBytes int64
	// ScanBytes bounds the blocks and pages that running scans hold.
	ScanBytes int64
	// BackgroundBytes bounds what flushes and merges hold while they compute.
	BackgroundBytes int64
	// SeriesBytes bounds the labels that are kept for writes.
	SeriesBytes int64
	// LimitBytes bounds the active series that are counted for tenants' limits.
	LimitBytes int64
	// ReserveBytes is the least room that Dir keeps for when its disk is full. With zero it keeps none.
	ReserveBytes int64
}

// Node is one storage node. Its Endpoint is the handler of its peer port.
type Node struct {
	Dir       disk.Dir
	Endpoint  *rpc.Endpoint
	Table     *rows.SeriesTable
	Memory    *memory.Pool
	Budget    *pace.Budget
	Store     *store.Store
	View      *member.View
	Session   *member.Session
	Router    *ingest.Router
	Fetcher   *fetch.Fetcher
	Keeper    *keep.Keeper
	Repairer  *repair.Repairer
	Compactor *compact.Compactor
	Reader    *query.Reader
	Quota     *quota.Service
	Census    *census.Taker
	Admin     *admin.Admin
	Vitals    *vitals.Monitor

	rt sched.Runtime
	// open lasts until the store is closed, and close ends it.
	open  context.Context //nolint:containedctx // as life
	close context.CancelFunc
	// life is the context of the background tasks, and halt ends it.
	life  context.Context //nolint:containedctx // outlives the call that starts the node
	halt  context.CancelFunc
	tasks *sched.Group
	// failed is closed, after failure is set, if the node stops by itself.
	failed     chan struct{}
	failure    error
	gauge      *shardload.Gauge
	labels     *labelindex.Index
	labeller   *labelindex.Builder
	eraser     *eraser
	watchdog   *watchdog
	lockWatch  *lockWatch
	onRestored func([]quorum.NodeID)
	// warmed says that readiness no longer waits for the start's warm-up.
	warmed atomic.Bool
	// serveBy is the uptime from which clients are no longer kept away for that, and retiring says that they are for a stop.
	serveBy  atomic.Int64
	retiring atomic.Bool
}

// Open reads the node's disk and builds the node. It writes nothing and serves nobody until Start.
func Open(ctx context.Context, cfg Config) (*Node, error) {
	rt, log := cfg.Runtime, cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	n := &Node{Dir: cfg.Dir, rt: rt, tasks: sched.NewGroup(rt), failed: make(chan struct{}), Table: rows.NewSeriesTable(cfg.SeriesBytes)}
	n.onRestored, n.Memory = cfg.OnRestored, memory.NewPool(rt, cfg.PoolBytes)
	if disk.Together(cfg.Dir, cfg.BucketDir) {
		cfg.BucketDir = nil
	}
	n.Endpoint = rpc.NewEndpoint(rt, cfg.Transport, cfg.Cluster, cfg.Self.ID)
	n.Endpoint.Build = cfg.Build.OrThis()
	n.View = member.NewView(rt, n.Endpoint)
	n.Endpoint.Open, n.Table.Stores = n.View.Active, n.stores

	places, err := owner.Inspect(ctx, owner.Config{
		Node: cfg.Self.ID, Runtime: rt, Log: log, Dir: cfg.Dir, Seal: cfg.Seal, Bucket: cfg.Bucket, BucketPlace: cfg.BucketPlace,
		RemoteBucket: cfg.RemoteBucket,
	})
	if err != nil {
		return nil, err
	}
	n.Budget = pace.New(pace.Config{
		Runtime: rt, Processors: cmp.Or(cfg.Workers, store.DefaultWorkers), MemoryBytes: cfg.BackgroundBytes, Brake: cfg.Brake,
		PutOff: cfg.PutOff, Memory: n.Memory, RemoteBucket: cfg.RemoteBucket, Metrics: cfg.Metrics,
	})
	background := n.Budget.Runtime(pace.TwoCopies)
	n.Endpoint.Yield = func() { sched.Yield(background) }
	changed := sched.NewSignal()
	n.Store, err = store.Open(ctx, store.Config{
		Node: string(cfg.Self.ID), Runtime: rt, Dir: cfg.Dir, Seal: cfg.Seal, Bucket: places.Bucket(), Table: n.Table, Log: log, Metrics: cfg.Metrics,
		FlushInterval: cfg.FlushInterval, KeepLog: cfg.KeepLog, ScrubInterval: cfg.ScrubInterval,
		RemoteBucket: cfg.RemoteBucket, BucketAway: places.BucketAway, BucketDir: cfg.BucketDir, ReserveBytes: cfg.ReserveBytes,
		MaxHeadBytes: cfg.MaxHeadBytes, MaxPartBytes: cfg.MaxPartBytes, BlockBytes: cfg.BlockBytes,
		CacheBytes: cfg.CacheBytes, CatalogClaims: cfg.CatalogClaims, Workers: cfg.Workers, Changed: changed.Notify,
		Budget: n.Budget, ClusterVersion: n.View.ClusterVersion, OpenParts: cfg.OpenParts, OnGiveUp: cfg.OnGiveUp, StakeOf: stakeOf,
		Flushed: n.flushed,
	})
	if err != nil {
		return nil, err
	}
	n.open, n.close = context.WithCancel(context.WithoutCancel(ctx))
	n.life, n.halt = context.WithCancel(n.open)
	n.gauge = shardload.New(n.Budget.Runtime(pace.Balance), n.Store)
	n.Vitals = vitals.New(vitals.Config{
		Runtime: rt, Endpoint: n.Endpoint, Nodes: n.View.Roster, Store: n.Store, Dir: cfg.Dir, RemoteBucket: cfg.RemoteBucket,
		BucketDir: cfg.BucketDir, Metrics: cfg.Metrics, SwampedBy: func() *extent.Range { return n.Router.SwampedBy() },
		KeepsClientsWaiting: func() bool { return n.Router.KeepsClientsWaiting() },
	})
	n.Session = member.NewSession(member.SessionConfig{
		View: n.View, Store: n.Store, Places: places, Log: log, Self: cfg.Self, Home: cfg.Home, Controls: cfg.Controls,
		RemoteBucket: cfg.RemoteBucket, Reports: n.reports, Vitals: n.Vitals, Budget: n.Budget,
	})
	n.Router = ingest.New(n.life, ingest.Config{
		Runtime: rt, Endpoint: n.Endpoint, View: n.View, Store: n.Store, Table: n.Table, Log: log, Metrics: cfg.Metrics,
		OnCommit: func(w rows.Write) {
			if n.gauge.Note(w); cfg.OnCommit != nil {
				cfg.OnCommit(w)
			}
		},
		Shares: n.Budget.Shares, SpanShards: cfg.SpanShards, RelayBytes: cfg.RelayBytes, LinkRows: cfg.LinkRows, Overloaded: cfg.Overloaded,
		Processors: cmp.Or(cfg.Workers, store.DefaultWorkers), IntakeBytes: cfg.IntakeBytes, Crowd: cfg.Crowd,
		Memory: n.Memory, PartnersAreWarm: n.mostPartnersAreWarm, LagsAlone: n.Vitals.LagsAlone,
		Missed:  func(peer quorum.NodeID) { n.Repairer.Missed(peer) },
		Stopped: func(peer quorum.NodeID) { n.Repairer.Stopped(peer) },
	})
	n.Fetcher = fetch.New(fetch.Config{
		Runtime: background, Endpoint: n.Endpoint, View: n.View, Store: n.Store, Table: n.Table, Log: log, Metrics: cfg.Metrics,
		Budget: n.Budget, CycleBytes: cfg.RepairCycleBytes, FlushRows: cfg.RepairFlushRows, ShareBytes: cfg.RepairShareBytes,
		Processors: cmp.Or(cfg.Workers, store.DefaultWorkers),
		Overloaded: cfg.Overloaded, Memory: n.Memory,
	})
	n.Keeper = keep.New(keep.Config{
		Runtime: background, Endpoint: n.Endpoint, View: n.View, Store: n.Store, Fetcher: n.Fetcher, Budget: n.Budget, Log: log,
		InFlight: n.Router.InFlight, Propose: n.Session.Propose, Untidy: sched.NewSignal(),
		SyncInterval: cmp.Or(cfg.SyncInterval, repair.DefaultSyncInterval),
	})
	n.Repairer = repair.New(repair.Config{
		Runtime: background, Endpoint: n.Endpoint, View: n.View, Store: n.Store, Fetcher: n.Fetcher, Keeper: n.Keeper, Log: log, Metrics: cfg.Metrics,
		Writes: n.Router, Refilling: n.mayHaveLostRows, TakesWork: n.Vitals.TakesWork,
		Propose: n.Session.Propose, StoreChanged: changed, SyncInterval: cfg.SyncInterval, Deferral: cfg.Deferral,
	})
	n.Compactor = compact.New(compact.Config{
		Runtime: background, Store: n.Store, Log: log, Metrics: cfg.Metrics,
		MaxPartBytes: cfg.MaxPartBytes, Interval: cfg.CompactInterval,
		Shards: n.ownedKeys, Lacking: n.Repairer.Lacking, Budget: n.Budget, Calendar: n.View.Clock,
	})
	n.eraser = &eraser{rt: rt, log: log, view: n.View, store: n.Store, parts: n.Compactor.NewEraser(), budget: n.Budget, cleared: map[tenant.Purge]bool{}}
	n.eraser.remembered, n.eraser.forgetResults = n.Session.RememberedTenants, func() { n.Reader.ForgetResults() }
	keyBytes := n.openLabels(cfg, log)
	n.Reader = query.New(query.Config{
		Runtime: rt, Endpoint: n.Endpoint, View: n.Session.Routes, Store: n.Store, Index: n.labels, Metrics: cfg.Metrics,
		AskControl: n.Session.PresentTenants, Strain: n.Router.Strain,
		Limits: scan.Limits{
			Workers: cfg.Workers, PageRows: cfg.PageRows, KeyBytes: keyBytes, ScanBytes: cfg.ScanBytes, Memory: n.Memory, Shares: n.Budget.Shares,
		},
	})
	n.Quota = quota.New(n.life, quota.Config{
		Runtime: rt, Endpoint: n.Endpoint, View: n.View, Store: n.Store, Reader: n.Reader, Write: n.Router.Write,
		Memory: n.Memory, MemoryBytes: cfg.LimitBytes, Shares: n.Budget.Shares, Log: log, Metrics: cfg.Metrics,
	})
	n.Census = census.NewTaker(census.Config{
		Runtime: background, Foreground: rt, Endpoint: n.Endpoint, View: n.View, Session: n.Session, Store: n.Store, Repairer: n.Repairer, Keeper: n.Keeper,
		Credentials: cfg.Credentials, Fetcher: n.Fetcher, Log: log, Unchecked: n.unsampled, Warmth: n.warmth, Shares: n.Budget.Shares,
	})
	n.Admin = admin.New(admin.Config{
		Runtime: background, Endpoint: n.Endpoint, View: n.View, Session: n.Session, Store: n.Store, Repairer: n.Repairer, Census: n.Census,
		Compactor: n.Compactor, Log: log, Metrics: cfg.Metrics, Reader: n.Reader, Quota: n.Quota, Budget: n.Budget, Labels: n.labels,
	})
	n.countMemory(cfg)
	n.watchdog = &watchdog{rt: rt, log: log, probes: n.probes()}
	n.lockWatch = &lockWatch{log: log, dump: dumpTasks}
	return n, nil
}

// Start registers with control, which it waits for until ctx ends, and sets the node to work.
func (n *Node) Start(ctx context.Context) error {
	// An old disk waits for its bucket in Join, and in a stop only the watch ends the reads of one that has fallen silent.
	n.rt.Go(func() { n.Session.Places.WatchBucket(n.open) })
	n.sayCold() // before replay begins
	n.serveBy.Store(int64(n.rt.Uptime() + longestWithoutClients))
	if err := n.Session.Join(ctx); err != nil {
		return err
	}
	n.tasks.Go(func() { n.Fetcher.Run(n.life, n.Repairer, n.Keeper, n.Census.Spares) })
	n.tasks.Go(func() { n.Keeper.Run(n.life) })
	n.tasks.Go(func() { n.Repairer.Run(n.life) })
	n.tasks.Go(n.awaitRefill)
	n.tasks.Go(n.steerParking)
	n.tasks.Go(func() { n.Compactor.Run(n.life) })
	n.tasks.Go(func() { n.eraser.run(n.life) })
	n.tasks.Go(func() { n.labeller.Run(n.life) })
	n.tasks.Go(func() { n.labeller.RunHeads(n.life) })
	n.tasks.Go(func() { n.labeller.RunPutOff(n.life) })
	n.tasks.Go(func() { n.labeller.RunMissed(n.life) })
	n.tasks.Go(func() { n.dropUnread(n.life, n.eraser.log) })
	n.tasks.Go(func() { n.judgeKeptLog(n.life, n.eraser.log) })
	n.tasks.Go(func() { n.gauge.Run(n.Budget.For(n.life, pace.Flush)) })
	n.tasks.Go(func() { n.Memory.Run(n.life) })
	n.tasks.Go(func() { n.Vitals.Run(n.life) })
	n.tasks.Go(func() { n.watchdog.run(n.life) })
	n.tasks.Go(func() { n.lockWatch.run(n.life, n.rt) })
	n.tasks.Go(func() {
		if n.failure = n.Session.Run(n.life); n.failure != nil {
			n.halt()
			close(n.failed)
		}
	})
	n.tasks.Go(func() {
		for sched.Sleep(n.life, n.rt, seriesAge) {
			n.Table.Age()
		}
	})
	return nil
}

// AwaitStart holds a write for a moment if the node has just started, and has yet to learn its routes or its limits.
func (n *Node) AwaitStart(ctx context.Context) {
	n.Router.AwaitStart(ctx)
	n.Quota.AwaitStart(ctx)
}

// Wait blocks until ctx ends, or until the node has been superseded by a later start, which it reports.
func (n *Node) Wait(ctx context.Context) error {
	if n.rt.Wait(ctx, n.failed, sched.Forever) {
		return n.failure
	}
	return nil
}

// Stop hands over what peers have the node do, ends its work and closes its store. A node that had started leaves a seal with control.
func (n *Node) Stop(ctx context.Context) error {
	defer n.close()
	n.Endpoint.HandOver(n.life)
	n.halt()
	n.Session.Places.EndReads()
	n.tasks.Wait()
	return n.Session.Leave(ctx)
}

func (n *Node) stores(among extent.Range) extent.Ranges {
	var own []extent.Range
	for _, rec := range n.View.Shards(among) {
		if rec.Member(n.View.Self()) != nil {
			own = append(own, rec.Keys)
		}
	}
	return extent.RangesOf(own...)
}

// ownedKeys returns the key ranges whose rows of a day this node should hold.
func (n *Node) ownedKeys(day extent.Day) (keys []extent.Range) {
	if n.View.PastDays().Closed(day) {
		for _, shelf := range n.View.MyShelves() {
			if shelf.Keeps(n.View.Self()) {
				keys = append(keys, shelf.Keys)
			}
		}
		return keys
	}
	for _, rec := range n.View.Mine() {
		keys = append(keys, rec.Keys)
	}
	return keys
}
