// Package fetch copies rows from the nodes that hold them, and supplies this node's rows to others.
//
// It does not decide what a node should hold. Others tell it what is wanted and who has it, and it
// asks those holders for offers (cycle.go), picks the cheapest source of each piece (plan.go), and
// copies the pieces (copy.go). supply.go is the other end.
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

// Want is some writes of one day that this node lacks, and that other nodes hold.
type Want struct {
	Day    extent.Day
	Extent extent.Extent
	// Within is the shard or shelf. Rows beyond it that share a block with wanted ones are not claimed.
	Within extent.Range
	// Unvouched says that this node will not vouch for the writes, and so needs no exact bounds on their times.
	Unvouched bool
	Urgency   Urgency
	Holders   []quorum.NodeID
}

// Wanter decides what a node should hold.
type Wanter interface {
	// Wants returns all that is wanted now. A want is returned again until its rows are held.
	Wants(context.Context) []Want
	// Unsupplied says that a holder has failed to supply a want, and may no longer hold what it said.
	Unsupplied(quorum.NodeID)
}

// Config is what a Fetcher needs from its node.
type Config struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	View     *member.View
	Store    *store.Store
	Table    *rows.SeriesTable
	Log      *slog.Logger
	Metrics  prometheus.Registerer
	// CycleBytes is what one cycle may fetch. A cycle moves at least one block, and
	// the next starts at once, so this bounds the work between plans and is not a rate.
	CycleBytes int64
	// FlushRows is how many unflushed rows are cheaper to flush and copy as blocks than to send by id.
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

	work              sched.Signal
	serving           *sched.Semaphore
	bytesIn, bytesOut atomic.Int64
	// supplyingTill is the uptime until which a peer counts as fetching from here.
	supplyingTill atomic.Int64
	// Only Run uses wanters and throttle.
	wanters  []Wanter
	throttle throttle

	mu sync.Mutex
	// underWay has the wants of the cycle that is running.
	underWay []Want
	// records has an entry for each source that has been used.
	records map[quorum.NodeID]record
}

// New returns a Fetcher that already supplies its peers.
func New(cfg Config) *Fetcher {
	cfg.FlushRows = cmp.Or(cfg.FlushRows, DefaultFlushRows)
	cfg.ShareBytes = cmp.Or(cfg.ShareBytes, DefaultShareBytes)
	cfg.CycleBytes = cmp.Or(cfg.CycleBytes, DefaultCycleBytes)
	f := &Fetcher{
		cfg: cfg, rt: cfg.Runtime, view: cfg.View, store: cfg.Store,
		work: sched.NewSignal(), serving: sched.NewSemaphore(cfg.Runtime, servedAtOnce), records: map[quorum.NodeID]record{},
	}
	counter := func(name, help string, bytes *atomic.Int64) {
		promauto.With(cfg.Metrics).NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(bytes.Load()) })
	}
	counter("stemma_repair_fetched_bytes_total", "Bytes that repair has fetched.", &f.bytesIn)
	counter("stemma_repair_served_bytes_total", "Bytes served to the repairs of others.", &f.bytesOut)
	offer.Handle(cfg.Endpoint, f.serveOffer)
	fetchBlocks.Handle(cfg.Endpoint, f.serveBlocks)
	fetchWrites.Handle(cfg.Endpoint, f.serveWrites)
	flush.Handle(cfg.Endpoint, f.serveFlush)
	return f
}

// Work returns the signal to set when there may be new wants.
func (f *Fetcher) Work() sched.Signal { return f.work }

// BytesIn returns how much has been fetched since the node started.
func (f *Fetcher) BytesIn() int64 { return f.bytesIn.Load() }

// Fetching reports whether rows are being fetched now.
func (f *Fetcher) Fetching() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.underWay) > 0
}

// Busy reports whether this node is fetching rows now, or supplying a peer with them.
func (f *Fetcher) Busy() bool {
	return f.Fetching() || f.rt.Uptime() < time.Duration(f.supplyingTill.Load())
}

// Arriving returns the wanted writes on keys that are being fetched now. Each stays in it until it is
// held or given up, so whoever calls this and then reads the store cannot miss rows that are changing hands.
func (f *Fetcher) Arriving(keys extent.Range) (arriving extent.ByDay) {
	f.mu.Lock()
	wants := slices.Clone(f.underWay)
	f.mu.Unlock()
	for _, w := range wants {
		arriving = extent.UnionByDay(arriving, extent.ByDay{}.With(w.Day, w.Extent.Clip(keys)))
	}
	return arriving
}

// ProbeLocks returns unless fetching is deadlocked. It waits for no disk and no peer.
func (f *Fetcher) ProbeLocks() { sched.ProbeLocks(&f.mu) }
