// Package billing keeps what each tenant has used on each day, for ever.
//
// Each node counts the requests that it answers on a sheet (meter.go). About once a minute some node, the collector, takes all
// the sheets, adds them to its own book of the day (book.go), and saves that as rows (rows.go). A sheet goes into at most one book,
// so any number of collectors may run at once, and none is elected. A report adds up a day's books, and names the breaks in each node's chain of sheets (gaps.go).
package billing

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A collector begins a round every roundEvery. A node that no collector has asked for takeOverAfter, and up to takeOverSpread more, becomes one.
	roundEvery, takeOverAfter, takeOverSpread = 50 * time.Second, 54 * time.Second, 4 * time.Second
	// A round asks nodesAtOnce nodes at a time, each for at most takeTimeout.
	nodesAtOnce, takeTimeout = 64, 2 * time.Second
	saveTimeout              = 10 * time.Second
	// stopTimeout is how long a node that is stopping tries to save its last counts.
	stopTimeout = 2 * time.Second
	// lately is how long books still list a node that has been forgotten, and how long before it was heard of a node may have served.
	// It may have come and gone between two rounds.
	lately = 3 * time.Minute
)

var (
	takeMethod   = rpc.NewMethod[takeRequest, batch]("admin.usage.take").On(rpc.Rows)
	roundMethod  = rpc.NewMethod[struct{}, round]("admin.usage.round")
	settleMethod = rpc.NewMethod[struct{}, struct{}]("admin.usage.settle")
)

// Config is what a Service needs of its node.
type Config struct {
	ask.Peers
	// Routes name other nodes even while this one has yet to reach control.
	Routes *member.Routes
	Rows   Rows
	Dir    disk.Dir
	// Sample counts every tenant's active series and stored bytes, and reports whether it has left nothing out.
	Sample func(context.Context) (_ map[string]Level, whole bool)
	// Overview asks control, which knows of a new node before the others do.
	Overview func(context.Context) (*wire.Overview, error)
	// DiskLost reports whether this start found its disk empty, old or damaged. It is asked once the start has registered.
	DiskLost func() bool
	Log      *slog.Logger
}

// Service is one node's part. It is safe for concurrent use.
type Service struct {
	cfg     Config
	meter   meter
	turn    atomic.Pointer[turn]
	sampler sampler
	served  atomic.Bool

	introduction introduction

	// collecting lets one round run at a time, and guards the rest.
	collecting *sched.Semaphore
	accounts   accounts
	// owing has the nodes that may have handed over a batch which has not arrived.
	owing map[quorum.NodeID]bool
	// listedUntil has an uptime for each forgotten node. It is nil until the roster is known.
	listedUntil map[quorum.NodeID]time.Duration
}

// turn is the last collector that has asked this node, and the uptime at which this node is next to collect.
type turn struct {
	collector quorum.NodeID
	due       time.Duration
}

// round is the outcome of asking every node. Those that did not answer are absent.
type round struct {
	Got map[quorum.NodeID]mark `cbor:"1,keyasint"`
}

// New returns a Service, and registers the calls that it serves for other nodes.
func New(cfg Config) *Service {
	rt := cfg.Runtime
	s := &Service{
		cfg: cfg, meter: meter{node: cfg.View.Self(), life: uint32(rt.Uint64())}, collecting: sched.NewSemaphore(rt, 1),
		accounts: newAccounts(rt.Uint64), owing: map[quorum.NodeID]bool{},
	}
	if s.findUncounted() {
		s.meter.skipFirst()
	}
	s.sampler.wanted = sched.NewSignal()
	s.follow(cfg.View.Self())
	takeMethod.Handle(cfg.Endpoint, s.serveTake)
	sightMethod.Handle(cfg.Endpoint, s.serveSight)
	roundMethod.Handle(cfg.Endpoint, s.serveRound)
	settleMethod.Handle(cfg.Endpoint, func(ctx context.Context, _ *struct{}) (*struct{}, error) {
		_, err := s.collect(ctx, wantOwed)
		return &struct{}{}, err
	})
	return s
}

// now returns the cluster's time.
func (s *Service) now() int64 {
	now, _ := s.cfg.View.Clock.Now() // one that is in doubt will do
	if now.UnixMilli() <= 0 {
		now = s.cfg.Runtime.Now() // a node that starts while control is down knows none, and still answers queries
	}
	return now.UnixMilli()
}

// NoteRows counts rows that have been saved.
func (s *Service) NoteRows(name string, rows int) {
	if rows > 0 {
		s.noteUncounted()
		s.meter.note(s.now(), name, counts{Rows: int64(rows)})
		s.introduce()
	}
}

// NoteQuery counts a query. One across several tenants counts for each, and they share its time.
func (s *Service) NoteQuery(names string, took time.Duration) {
	now := s.now()
	s.noteUncounted()
	share := took.Microseconds() / int64(strings.Count(names, tenant.Separator)+1)
	for name := range strings.SplitSeq(names, tenant.Separator) {
		s.meter.note(now, name, counts{Queries: 1, QueryMicros: share})
	}
	s.introduce()
}

func (s *Service) follow(collector quorum.NodeID) {
	rt := s.cfg.Runtime
	s.turn.Store(&turn{collector, rt.Uptime() + takeOverAfter + time.Duration(rt.Uint64()%uint64(takeOverSpread))})
}

func (s *Service) serveTake(ctx context.Context, req *takeRequest) (*batch, error) {
	b := s.take(s.now(), req)
	// A collector that asks again may never hear this node, which must then collect for itself.
	if req.Collector != s.meter.life && req.Want != wantOwed && !b.Repeated {
		s.follow(rpc.Caller(ctx))
	}
	return &b, nil
}

// take is the meter's. A control that was put back gives a start's number again, and only the node's disk would show that.
// So a start that has lost its disk follows no other.
func (s *Service) take(now int64, req *takeRequest) batch {
	start := s.cfg.View.Start()
	if start > 1 && s.cfg.DiskLost() {
		s.meter.skipFirst()
	}
	return s.meter.take(now, start, req)
}

// Run collects whenever no other node does, until ctx ends. The node must have registered with control.
func (s *Service) Run(ctx context.Context) {
	s.dropUncounted()
	rt, tasks := s.cfg.Runtime, sched.NewGroup(s.cfg.Runtime)
	tasks.Go(func() { s.runSampler(ctx) })
	defer tasks.Wait()
	if s.collecting.Acquire(ctx) == nil {
		s.members() // those that are forgotten by now are no news
		s.collecting.Release()
	}
	for failing := false; sched.Sleep(ctx, rt, min(max(s.turn.Load().due-rt.Uptime(), 0), roundEvery)); {
		want := wantOwed
		if rt.Uptime() >= s.turn.Load().due {
			want = wantNews
		}
		_, err := s.collect(ctx, want)
		if err != nil && !failing && ctx.Err() == nil {
			s.cfg.Log.Warn("could not save the tenants' usage, and keeps it in memory", "error", err)
		}
		failing = err != nil
	}
}

// Stop saves the node's last counts, and must come while the node can still write.
// quiet says that every request has been counted. Otherwise the chain of sheets stays open, which marks the day.
func (s *Service) Stop(ctx context.Context, quiet bool) {
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, stopTimeout)
	defer cancel()
	now := s.now()
	if s.collecting.Acquire(ctx) != nil {
		return
	}
	defer s.collecting.Release()
	if quiet {
		s.meter.stop(now)
	}
	self := s.cfg.View.Self()
	for again := true; again; {
		b := s.take(now, &takeRequest{Collector: s.meter.life, Got: s.accounts.got[self], Want: wantNews})
		s.accounts.enter(self, &b)
		again = b.Repeated
	}
	s.accounts.expect(now, s.cfg.Endpoint.Cluster(), s.members()) // the next process ignores those that are forgotten by then
	if err := s.save(ctx, now); err != nil {
		s.cfg.Log.Warn("could not save the last of the tenants' usage", "error", err)
	}
}

// collect takes nodes' sheets, and saves them. While it cannot save those that it has, it leaves the nodes theirs, so that no crash costs more.
func (s *Service) collect(ctx context.Context, w want) (*round, error) {
	if err := s.collecting.Acquire(ctx); err != nil {
		return nil, err
	}
	defer s.collecting.Release()
	if w != wantOwed {
		s.turn.Store(&turn{s.cfg.View.Self(), s.cfg.Runtime.Uptime() + roundEvery})
	}
	members := s.members()
	now := s.now()
	var r *round
	err := s.save(ctx, now)
	if err == nil {
		r = s.takeAll(ctx, w)
		s.sampler.enter(&s.accounts)
	}
	if w != wantOwed {
		s.accounts.of(extent.DayOf(now))
	}
	s.accounts.expect(now, s.cfg.Endpoint.Cluster(), members) // even if nothing can be saved, which may go on for longer than a forgotten node is listed
	if err != nil {
		return nil, err
	}
	return r, s.save(ctx, now)
}

// members returns the nodes that may have served lately.
func (s *Service) members() (members []quorum.NodeID) {
	roster, now, grace := s.cfg.View.Roster(), s.cfg.Runtime.Uptime(), lately
	if s.listedUntil == nil && len(roster) > 0 {
		s.listedUntil, grace = map[quorum.NodeID]time.Duration{}, 0
	}
	for _, n := range roster {
		if _, seen := s.listedUntil[n.ID]; !n.Forgotten {
			delete(s.listedUntil, n.ID)
		} else if !seen {
			s.listedUntil[n.ID] = now + grace
		}
		if !n.Forgotten || now < s.listedUntil[n.ID] {
			members = append(members, n.ID)
		}
	}
	return members
}

func (s *Service) takeAll(ctx context.Context, w want) *round {
	nodes := slices.DeleteFunc(s.cfg.Nodes(), func(n quorum.Node) bool { return w == wantOwed && !s.owing[n.ID] })
	r, got := &round{Got: map[quorum.NodeID]mark{}}, maps.Clone(s.accounts.got)
	var mu sync.Mutex
	s.cfg.Each(len(nodes), nodesAtOnce, func(i int) {
		node := nodes[i].ID
		req := &takeRequest{Collector: s.meter.life, Got: got[node], Want: w}
		for range 2 { // the first may bring only what it owes
			b, err := ask.One(ctx, s.cfg.Peers, takeMethod, node, req, takeTimeout)
			mu.Lock()
			if s.owing[node] = err != nil; err == nil {
				s.accounts.enter(node, b)
				if req = (&takeRequest{Collector: s.meter.life, Got: s.accounts.got[node], Want: w}); !b.Repeated {
					r.Got[node] = req.Got
				}
			}
			mu.Unlock()
			if err != nil || !b.Repeated {
				return
			}
		}
	})
	return r
}

// save stores the books that have changed, and closes those of other days.
func (s *Service) save(ctx context.Context, now int64) error {
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, saveTimeout)
	defer cancel()
	for _, day := range slices.Sorted(maps.Keys(s.accounts.books)) {
		if b := s.accounts.books[day]; b.unsaved {
			if err := s.cfg.Rows.save(ctx, b); err != nil {
				return fmt.Errorf("the latest usage cannot be saved: %w", err)
			}
		}
		if day < extent.DayOf(now)-1 { // yesterday's last sheets come today
			delete(s.accounts.books, day)
		}
	}
	return nil
}

// serveRound brings the saved usage up to the present.
func (s *Service) serveRound(ctx context.Context, _ *struct{}) (*round, error) {
	s.awaitSample(ctx)
	r, err := s.collect(ctx, wantAll)
	if err != nil {
		return nil, err
	}
	// Earlier collectors may hold sheets too. Those that they fail to save show as gaps.
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(r.Got)), func(n quorum.NodeID) bool { return n == s.cfg.View.Self() })
	ask.All(ctx, s.cfg.Peers, settleMethod, others, &struct{}{}, ask.Timeout)
	return r, nil
}

// catchUp has the collector run a round, so that reports add no books. If it cannot, this node does.
func (s *Service) catchUp(ctx context.Context) (*round, error) {
	if collector := s.turn.Load().collector; collector != s.cfg.View.Self() {
		if _, err := ask.One(ctx, s.cfg.Peers, ask.Ping, collector, &struct{}{}, takeTimeout); err == nil {
			if r, err := ask.One(ctx, s.cfg.Peers, roundMethod, collector, &struct{}{}, 2*saveTimeout); err == nil {
				return r, nil
			}
		}
	}
	return s.serveRound(ctx, nil)
}
