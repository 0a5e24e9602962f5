package member

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// borrowAfter is how long a start waits for control before it asks its peers for routes.
	borrowAfter = 250 * time.Millisecond
	// borrowTimeout is how long they have to answer.
	borrowTimeout = 2 * time.Second
	// borrowEvery is how often it asks again, unless a query finds the routes out of date.
	borrowEvery = 10 * time.Second
)

// lend asks a node for all that it takes to route a query.
var lend = rpc.NewMethod[wire.Empty, wire.Update]("member.lend")

// Routes is what queries go by: the node's own view, or one borrowed from peers while its start waits for control.
// Members check the epoch of every question, so old routes cost time and never an answer. Nothing that is borrowed
// enters the node's own view, which has its seats and its purge line from control alone (rule 2).
type Routes struct {
	own *View
	// addr is where the node listens.
	addr string
	// borrowed is the view of no node, and so has no seat. It is nil once the start has registered.
	borrowed atomic.Pointer[View]
}

func newRoutes(own *View, addr string) *Routes {
	r := &Routes{own: own, addr: addr}
	r.borrowed.Store(newView(own.rt, own.endpoint, ""))
	lend.Handle(own.endpoint, own.serveLend)
	return r
}

func (r *Routes) view() *View {
	if borrowed := r.borrowed.Load(); borrowed != nil && len(borrowed.Table()) > 0 {
		return borrowed
	}
	return r.own
}

// Self returns this node's id, or "" while its own rows may not be read.
func (r *Routes) Self() quorum.NodeID { return r.view().Self() }

// Addr returns the address at which to call n. Until it has registered, the node
// calls itself as another would, and is refused.
func (r *Routes) Addr(n quorum.NodeID) string {
	v := r.view()
	if v != r.own && n == r.own.Self() {
		return r.addr
	}
	return v.Addr(n)
}

// Shards is View.Shards.
func (r *Routes) Shards(keys extent.Range) []*quorum.Record { return r.view().Shards(keys) }

// Adopt is View.Adopt.
func (r *Routes) Adopt(records ...*quorum.Record) { r.view().Adopt(records...) }

// Refresh is View.Refresh.
func (r *Routes) Refresh() { r.view().Refresh() }

// Horizon is View.Horizon.
func (r *Routes) Horizon() extent.Day { return r.view().Horizon() }

// Now is Clock.Present.
func (r *Routes) Now() (time.Time, error) { return r.view().Clock.Present() }

// PastDays is View.PastDays.
func (r *Routes) PastDays() quorum.PastDays { return r.view().PastDays() }

// AdoptPastDays is View.AdoptPastDays.
func (r *Routes) AdoptPastDays(open extent.Day, shelves ...*quorum.Shelf) {
	r.view().AdoptPastDays(open, shelves...)
}

// Vouch is View.Vouch, always of the node's own view.
func (r *Routes) Vouch(rec *quorum.Record, read func()) error { return r.own.Vouch(rec, read) }

func (v *View) serveLend(context.Context, *wire.Empty) (*wire.Update, error) {
	if err := v.Unready(); err != nil {
		return nil, err
	}
	pastDays := v.PastDays()
	u := &wire.Update{
		Records: wire.Records(v.Table()), Nodes: v.Nodes(), Shelves: wire.Shelves(pastDays.Shelves), Open: pastDays.Open,
		Time: wire.TimeNews{Calendar: v.Clock.Calendar()}, Tenants: v.TenantNews(tenant.Policies{}),
	}
	if now, doubt := v.Clock.Present(); doubt == nil {
		u.Time.Now = now.UnixMilli()
	}
	return u, nil
}

// borrowRoutes has queries go by the routes of the peers that the disk remembers, until stop is called.
func (s *Session) borrowRoutes(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	borrowed, task := s.Routes.borrowed.Load(), sched.NewGroup(s.rt)
	// With no identity on the disk, another cluster could have taken a peer's address unnoticed.
	if s.View.endpoint.Cluster() != 0 {
		task.Go(func() {
			for sched.Sleep(ctx, s.rt, borrowAfter) {
				if s.borrowOnce(ctx, borrowed) {
					s.rt.Wait(ctx, borrowed.outdated, borrowEvery)
				}
			}
		})
	}
	return func() {
		s.Routes.borrowed.Store(nil)
		cancel()
		task.Wait()
	}
}

// borrowOnce asks a few peers, and reports whether any answered.
func (s *Session) borrowOnce(ctx context.Context, borrowed *View) bool {
	ctx, cancel := s.rt.WithTimeout(ctx, borrowTimeout)
	defer cancel()
	known := borrowed.Nodes()
	if len(known) == 0 {
		known = s.remembered.Nodes
	}
	var answered atomic.Bool
	s.askSome(known, func(addr string) {
		asked := s.rt.Uptime()
		if u, err := lend.Call(ctx, s.View.endpoint, addr, &wire.Empty{}); err == nil && s.View.checkVersion(u) == nil {
			u.Time.Asked = asked
			borrowed.apply(u)
			answered.Store(true)
			if s.recalled {
				s.askWhereControlIs(ctx, addr)
			}
		}
	})
	return answered.Load()
}

// A node hears of other nodes' shards from control, or from a member that it calls. If control
// is away and all the members that it knows of have gone, only its other peers can tell it.

// tellRecords asks a node for the records and the nodes' addresses that it has from after an epoch.
var tellRecords = rpc.NewMethod[quorum.Epoch, newerRoutes]("member.records")

type newerRoutes struct {
	Records wire.Records  `cbor:"1,keyasint"`
	Nodes   []quorum.Node `cbor:"2,keyasint,omitempty"`
}

func (v *View) serveRecords(_ context.Context, since *quorum.Epoch) (*newerRoutes, error) {
	return &newerRoutes{
		Records: wire.Records(slices.DeleteFunc(slices.Clone(v.Table()), func(r *quorum.Record) bool { return r.Epoch <= *since })),
		Nodes:   slices.DeleteFunc(v.Nodes(), func(n quorum.Node) bool { return n.Epoch <= *since }),
	}, nil
}

// askPeersForRoutes takes the newer addresses of other nodes, and records of their shards, from a few peers.
func (s *Session) askPeersForRoutes(ctx context.Context, since quorum.Epoch) {
	if len(s.View.Table()) == 0 {
		return // only control can give a node its first records
	}
	ctx, cancel := s.rt.WithTimeout(ctx, borrowTimeout)
	defer cancel()
	s.askSome(s.View.Nodes(), func(addr string) {
		if newer, err := tellRecords.Call(ctx, s.View.endpoint, addr, &since); err == nil {
			s.View.learn(slices.DeleteFunc(newer.Nodes, func(n quorum.Node) bool { return n.ID == s.Self.ID }))
			s.View.Adopt(slices.DeleteFunc(newer.Records, func(r *quorum.Record) bool { return r == nil || r.Involves(s.Self.ID) })...)
		}
	})
}
