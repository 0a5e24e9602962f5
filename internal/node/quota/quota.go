// Package quota holds tenants to limits that count across the cluster.
//
// One member of a tenant's first shard is its counter, and the node that receives a write asks it once (client.go, route.go).
// A counter stores nothing: it reads the tenant's active series back from the saved rows (counter.go). The limits
// that an operator has set are rows too (settings.go), which every node follows (watch.go) and keeps a copy of (replica.go, file.go).
// While those rows cannot be read, the copies stand in for them (trustees.go).
// Whenever a count cannot be had, or a limit on series cannot be confirmed, the write is admitted.
package quota

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	defaultMemoryBytes = 512 << 20
	sweepEvery         = time.Minute
	// turnSeries is how many series are counted in one turn at the processors.
	turnSeries = 1024
)

// Config is the parts of a node that a Service uses.
type Config struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	View     *member.View
	Store    *store.Store
	Reader   *query.Reader
	// Write saves rows.
	Write func(context.Context, *rows.Batch) error
	// MemoryBytes bounds the sets of series that the node counts.
	MemoryBytes int64
	Memory      *memory.Pool
	Shares      *pace.Shares
	Log         *slog.Logger
	Metrics     prometheus.Registerer
}

// Service is one node's part in the limits. It is safe for concurrent use.
type Service struct {
	cfg     Config
	client  *Client
	counter *Counter
	// mu orders the changes of replica and of settings, which is made from it.
	mu       sync.Mutex
	replica  atomic.Pointer[replica]
	settings atomic.Pointer[Settings]
	// read has the looks at the settings' shard, and consulted those at the trustees. looked tells of each.
	read, consulted looks
	looked          sched.Broadcast
	// leased is when the last look to succeed began, and lapsed when a write first found that too long ago.
	leased atomic.Pointer[time.Duration]
	lapsed atomic.Int64
	// loading lets one reading of the rows run at a time.
	loading *sched.Semaphore
	// filing guards the file, and filed, which is what that has. unfiled says that the replica has changed.
	filing   *sched.Semaphore
	filed    *replica
	unfiled  sched.Signal
	recalled atomic.Bool
	// timedOut has the nodes to which the last call failed, and not at once.
	timedOut sync.Map
	// started says that a look has succeeded, or that they have failed for longer than the members need to start.
	started atomic.Bool
}

// New returns a Service that works until life ends, and registers the calls that it serves for other nodes.
func New(life context.Context, cfg Config) *Service {
	s := &Service{
		cfg: cfg, loading: sched.NewSemaphore(cfg.Runtime, 1), filing: sched.NewSemaphore(cfg.Runtime, 1),
		filed: new(replica), unfiled: sched.NewSignal(),
	}
	s.replica.Store(s.filed)
	s.settings.Store(&Settings{})
	for _, l := range []*looks{&s.read, &s.consulted} {
		l.hurry = sched.NewSignal()
		l.last.Store(&look{err: errors.New("the node has just started"), failingSince: cfg.Runtime.Uptime(), standing: Unread})
	}
	s.counter = NewCounter(life, cfg.Runtime, s.readSeries, cmp.Or(cfg.MemoryBytes, defaultMemoryBytes))
	s.client = &Client{Runtime: cfg.Runtime, Counters: s.Members, Call: s.ask}
	cfg.Memory.Count("limits", s.counter.maxBytes, s.counter.bytes.Load)
	judgeMethod.Handle(cfg.Endpoint, s.serveJudge)
	relayMethod.Handle(cfg.Endpoint, s.serveRelay)
	shareMethod.Handle(cfg.Endpoint, s.serveShare)
	changesMethod.Handle(cfg.Endpoint, s.serveChanges)
	reloadMethod.Handle(cfg.Endpoint, func(ctx context.Context, none *struct{}) (*struct{}, error) {
		_, err := s.Load(ctx)
		return none, err
	})
	factory := promauto.With(cfg.Metrics)
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "stemma_limits_uncounted_writes_total", Help: "Writes that were admitted because their tenant's count or limit could not be had.",
	}, func() float64 { return float64(s.client.uncounted.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_limits_memory_bytes", Help: "Memory of the active series that this node counts for tenants' limits.",
	}, func() float64 { return float64(s.counter.bytes.Load()) })
	return s
}

// Client returns the node's client of the counters.
func (s *Service) Client() *Client { return s.client }

// Run follows the settings and forgets idle series, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	if s.recall(ctx) != nil {
		return
	}
	tasks := sched.NewGroup(s.cfg.Runtime)
	tasks.Go(func() { s.watch(ctx) })
	tasks.Go(func() { s.consult(ctx) })
	tasks.Go(func() { s.keepFile(ctx) })
	for sched.Sleep(ctx, s.cfg.Runtime, sweepEvery) {
		s.counter.Sweep()
		s.client.sweep()
	}
	tasks.Wait()
}

func (s *Service) seriesRequest(tenant string) query.Request {
	now, _ := s.cfg.View.Clock.Now() // a time that is in doubt is early, and finds more
	return query.Request{Tenant: tenant, MinTime: now.Add(-ActiveFor).UnixMilli(), MaxTime: math.MaxInt64, LabelsOnly: true}
}

func (s *Service) readSeries(ctx context.Context, tenant string, each func(*rows.Series) error) error {
	var pending []*rows.Series
	turn := s.cfg.Shares.Turn(tenant)
	count := func() error {
		err := turn.Begin(ctx)
		defer turn.End()
		for i := 0; i < len(pending) && err == nil; i++ {
			err = each(pending[i])
		}
		pending = pending[:0]
		return err
	}
	_, err := s.cfg.Reader.Stream(ctx, s.seriesRequest(tenant), func(found query.Series) error {
		if pending = append(pending, found.Series); len(pending) < turnSeries {
			return nil
		}
		return count()
	})
	if err == nil {
		err = count()
	}
	if err != nil && ctx.Err() == nil {
		s.cfg.Log.Debug("could not count a tenant's series, so new ones are admitted", "tenant", tenant, "error", err)
	}
	return err
}
