// Package fetch copies rows from the nodes that hold them, and supplies this node's rows to others.
//
// It does not decide what a node should hold. Others tell it what is wanted and who has it (list.go).
// For each want it asks those holders for offers (cycle.go), and picks the cheapest source of each piece
// (plan.go). The pieces of many wants are copied together (queue.go, batch.go, copy.go, ship.go, byid.go), and
// a source that has room takes work from one that is behind (relieve.go). supply.go is the other end.
package fetch

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The values of Config's settings when they are zero.
const (
	DefaultFlushRows  = 100_000
	DefaultShareBytes = 4 << 20
	DefaultCycleBytes = 4 << 30
)

// Urgency orders wants. Rows with the fewest live copies go first.
type Urgency uint8

// The urgencies.
const (
	// OneCopy rows are on one live node.
	OneCopy Urgency = iota
	// TwoCopies rows are on two.
	TwoCopies
	// Bulk rows are only being moved. They are copied at the fleet's throttle, the oldest day first,
	// so that all who receive a day have it at about the same time and its old copies can go.
	Bulk
)

// paced labels ctx, so that the node's budget admits the work by its urgency.
func (f *Fetcher) paced(ctx context.Context, u Urgency) context.Context {
	classes := [...]pace.Class{OneCopy: pace.OneCopy, TwoCopies: pace.TwoCopies, Bulk: pace.Balance}
	return f.cfg.Budget.For(ctx, classes[min(u, Bulk)])
}

// Want is some writes of one day that this node lacks, and that other nodes hold.
type Want struct {
	Day    extent.Day
	Extent extent.Extent
	// Within is the shard or shelf. Rows beyond it that share a block with wanted ones are not claimed.
	Within extent.Range
	// Unvouched says that this node will not vouch for the writes, and so needs no exact bounds on their times.
	Unvouched bool
	// Floored says that its parts leave as much of the disk free as a Bulk want's do, whatever its urgency.
	Floored bool
	Urgency Urgency
	Holders []quorum.NodeID
}

// Wanter decides what a node should hold.
type Wanter interface {
	// Wants returns all that is wanted now. A want is returned again until its rows are held.
	Wants(context.Context) []Want
	// Unsupplied says that a holder has failed to supply a want, and may no longer hold what it said.
	Unsupplied(quorum.NodeID)
	// Surveyed reports whether the holders have answered since the node started, so that Wants means something.
	Surveyed() bool
}

// Config is what a Fetcher needs from its node.
type Config struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	View     *member.View
	Store    *store.Store
	Table    *rows.SeriesTable
	Budget   *pace.Budget
	Log      *slog.Logger
	Metrics  prometheus.Registerer
	// Overloaded, if set, returns an error while the process has no memory for more rows.
	Overloaded func() error
	// Memory, if set, is charged for the parcels of log that are on their way.
	Memory *memory.Pool
	// CycleBytes is what one cycle may fetch, and the most that is planned ahead or under way.
	// A cycle moves at least one block, and the next starts at once, so this is not a rate.
	CycleBytes int64
	// Processors is how many the node has, and so how many its peers are taken to have.
	Processors int
	// FlushRows is how many unflushed rows are cheaper to ship, or to flush and copy as blocks, than to send by id.
	FlushRows int64
	// ShareBytes is the size above which a want is fetched from two sources at once.
	ShareBytes int64
}

// Fetcher is a node's side of every transfer, as asker and as source. It is safe for concurrent use.
type Fetcher struct {
	cfg   Config
	rt    sched.Runtime
	view  *member.View
	store *store.Store

	// work has the wants listed again, and changed has the queue looked at.
	work, changed sched.Signal
	healing       sched.Signal
	// repaired is notified while the node is not Repairing.
	repaired sched.Broadcast
	// Calls take turns only with their like, so that none waits behind those that the budget holds back.
	serving, servingLarge [Bulk + 1]*sched.Semaphore
	servingLog, offering  *sched.Semaphore
	parcels               *memory.Queue
	bytesIn, bytesOut     atomic.Int64
	roomForBulk           atomic.Bool
	// Only the tasks of Run use wanters.
	wanters []Wanter

	mu    sync.Mutex
	queue queue
}

// New returns a Fetcher that already supplies its peers.
func New(cfg Config) *Fetcher {
	cfg.FlushRows = cmp.Or(cfg.FlushRows, DefaultFlushRows)
	cfg.ShareBytes = cmp.Or(cfg.ShareBytes, DefaultShareBytes)
	cfg.CycleBytes = cmp.Or(cfg.CycleBytes, DefaultCycleBytes)
	f := &Fetcher{
		cfg: cfg, rt: cfg.Runtime, view: cfg.View, store: cfg.Store,
		work: sched.NewSignal(), changed: sched.NewSignal(), healing: sched.NewSignal(),
		servingLog: sched.NewSemaphore(cfg.Runtime, servedAtOnce), offering: sched.NewSemaphore(cfg.Runtime, servedAtOnce),
		queue: queue{budget: cfg.CycleBytes, records: map[quorum.NodeID]*record{}, unshipped: map[route]time.Duration{}, mayLack: true, repairing: true, repairBegan: cfg.Runtime.Uptime()},
	}
	f.parcels = cfg.Memory.Class("shipments", cfg.Store.ShipmentBytes()).Queue(cfg.Runtime, memory.Order{})
	f.queue.intake.total = &f.bytesIn
	for u := range f.serving {
		f.serving[u], f.servingLarge[u] = sched.NewSemaphore(cfg.Runtime, servedAtOnce), sched.NewSemaphore(cfg.Runtime, largeServedAtOnce)
	}
	counter := func(name, help string, bytes *atomic.Int64) {
		promauto.With(cfg.Metrics).NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(bytes.Load()) })
	}
	counter("stemma_repair_fetched_bytes_total", "Bytes that repair has fetched.", &f.bytesIn)
	counter("stemma_repair_served_bytes_total", "Bytes served to the repairs of others.", &f.bytesOut)
	offer.Handle(cfg.Endpoint, f.serveOffer)
	fetchBlocks.Handle(cfg.Endpoint, f.serveBlocks)
	fetchWrites.Handle(cfg.Endpoint, f.serveWrites)
	manifests.Handle(cfg.Endpoint, f.serveManifests)
	fetchParcel.Handle(cfg.Endpoint, f.serveParcel)
	verifyBlock.Handle(cfg.Endpoint, f.serveVerify)
	flush.Handle(cfg.Endpoint, f.serveFlush)
	return f
}

// Work returns the signal to set when there may be new wants.
func (f *Fetcher) Work() sched.Signal { return f.work }

// Healing returns a signal that is set whenever the node has so much to fetch that requests go round it.
func (f *Fetcher) Healing() sched.Signal { return f.healing }

// BytesIn returns how much has been fetched since the node started.
func (f *Fetcher) BytesIn() int64 { return f.bytesIn.Load() }

// Fetching reports whether rows are being fetched now.
func (f *Fetcher) Fetching() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	q := &f.queue
	return q.asks+len(q.batches) > 0 || len(q.cycles) > 0 && q.cycles[0].want.Urgency != Bulk
}

// Arriving returns the wanted writes on keys that are being fetched now. Each stays in it until it is
// held or given up, so whoever calls this and then reads the store cannot miss rows that are changing hands.
func (f *Fetcher) Arriving(keys extent.Range) extent.ByDay {
	var all []extent.ByDay
	f.mu.Lock()
	for _, c := range f.queue.cycles {
		if e := c.want.Extent.Clip(keys); !e.IsEmpty() {
			all = append(all, extent.ByDay{}.With(c.want.Day, e))
		}
	}
	f.mu.Unlock()
	return extent.UnionByDay(all...)
}

// Pending reports whether any rows on keys, of the days before a given one, are being fetched or are waiting to be.
// A want waits until the next listing, even if its reason has gone.
func (f *Fetcher) Pending(keys extent.Range, before extent.Day) bool {
	matches := func(w *Want) bool { return w.Day < before && w.Extent.Hull().Overlaps(keys) }
	f.mu.Lock()
	defer f.mu.Unlock()
	q := &f.queue
	return slices.ContainsFunc(q.waiting, matches) || slices.ContainsFunc(q.cycles, func(c *cycle) bool { return matches(&c.want) })
}

// ProbeLocks returns unless fetching is deadlocked. It waits for no disk and no peer.
func (f *Fetcher) ProbeLocks() { sched.ProbeLocks(&f.mu) }
