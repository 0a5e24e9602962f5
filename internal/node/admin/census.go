package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/admin/ask"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// A census has two rounds, so that a frozen node costs little time and a slow one
// is still heard. A ping finds who is there. If everyone is, their checks may take
// long; if not, the cluster has not converged anyway, and they are cut short.
const (
	pingTimeout        = time.Second
	suspectPingTimeout = 200 * time.Millisecond // for a node that has lately been silent
	checkTimeout       = 10 * time.Second
	shortCheckTimeout  = 300 * time.Millisecond
	// timeoutPerNode is added to each of those, since all nodes are asked at once.
	timeoutPerNode = 5 * time.Millisecond

	// overviewLifetime is how long control's answer, or its silence, is reused.
	overviewLifetime = 500 * time.Millisecond
	overviewTimeout  = 3 * time.Second
	// overviewPatience is how long a census waits for a control plane that was up last time.
	overviewPatience = 250 * time.Millisecond
)

var (
	pingMethod   = rpc.NewMethod[empty, empty]("admin.ping")
	reportMethod = rpc.NewMethod[reportRequest, report]("admin.report")
)

type reportRequest struct {
	// Within is how long the node may spend asking its partners.
	Within time.Duration
}

// report is one node's account of itself.
type report struct {
	// Registered says that this start has heard from control, and knows every shard.
	Registered bool
	// Bound says that it has yet to hear the end of a rebuild of control.
	Bound   bool
	Shards  []repair.ShardStatus
	BytesIn int64
	// Healed is what it has fetched since it last had no want, and Rate how fast, in bytes a second.
	Healed, Rate int64
	// Tenants parallels Shards, and is filled in for those in doubt.
	Tenants [][]string

	Parts, Claims                int
	Bytes, FreeBytes, TotalBytes int64
	DiskError                    string
	Quarantined                  []lineage.PartID
}

func (a *Admin) serveReport(ctx context.Context, req *reportRequest) (*report, error) {
	ctx, cancel := a.cfg.Runtime.WithTimeout(ctx, req.Within)
	defer cancel()
	registered := a.cfg.View.Ready()
	check, stats := a.cfg.Repairer.Check(ctx), a.cfg.Store.Stats()
	r := &report{
		Registered: registered, Bound: a.cfg.View.Bound(),
		Shards: check.Shards, BytesIn: check.BytesIn, Tenants: make([][]string, len(check.Shards)),
		Parts: stats.Parts, Claims: stats.Claims, Bytes: stats.Bytes,
		FreeBytes: stats.FreeBytes, TotalBytes: stats.TotalBytes, DiskError: stats.DiskError,
	}
	if stats.Quarantined > 0 {
		r.Quarantined = a.quarantined()
	}
	wanting := false
	for i, s := range check.Shards {
		wanting = wanting || s.Wants > 0
		if len(s.Record.Doubts) > 0 {
			r.Tenants[i] = a.cfg.Store.Tenants(s.Record.Keys)
		}
	}
	r.Healed, r.Rate = a.meter.read(a.cfg.Runtime.Uptime(), check.BytesIn, wanting)
	return r, nil
}

// census is what every node said at about one moment. Status, holes and
// ok-to-stop are pure functions of it.
type census struct {
	nodes []witness // sorted by id
	// table has the newest record that anyone showed, for every key.
	table quorum.Table
	// overview is nil, and controlErr set, if control did not answer.
	overview   *control.Overview
	controlErr error

	seats map[seat]*repair.ShardStatus
	down  map[quorum.NodeID]bool
}

// witness is a node with its report, or with the reason that it has none.
type witness struct {
	quorum.Node
	report *report
	err    error
}

type seat struct {
	node  quorum.NodeID
	shard extent.Range
}

func (a *Admin) takeCensus(ctx context.Context) *census {
	refreshed := a.refreshOverview()
	nodes := a.nodes()
	witnesses := make([]witness, len(nodes))
	allowance := time.Duration(len(nodes)) * timeoutPerNode
	a.peers.Each(len(nodes), len(nodes), func(i int) {
		limit := pingTimeout
		if a.cfg.View.Suspect(nodes[i].ID) {
			limit = suspectPingTimeout
		}
		witnesses[i].Node = nodes[i]
		_, witnesses[i].err = ask.One(ctx, a.peers, pingMethod, nodes[i].ID, &empty{}, limit+allowance)
	})

	req := &reportRequest{checkTimeout + allowance}
	if slices.ContainsFunc(witnesses, func(w witness) bool { return w.err != nil }) {
		req.Within = shortCheckTimeout + allowance
	}
	a.peers.Each(len(nodes), len(nodes), func(i int) {
		if w := &witnesses[i]; w.err == nil {
			w.report, w.err = ask.One(ctx, a.peers, reportMethod, w.ID, req, req.Within+pingTimeout+allowance)
		}
	})

	c := newCensus(witnesses, a.cfg.View.Table())
	if refreshed != nil {
		a.cfg.Runtime.Wait(ctx, refreshed, overviewPatience)
	}
	c.overview, c.controlErr = a.overview.get()
	return c
}

func newCensus(nodes []witness, table quorum.Table) *census {
	c := &census{nodes: nodes, seats: map[seat]*repair.ShardStatus{}, down: map[quorum.NodeID]bool{}}
	var records []*quorum.Record
	for _, w := range nodes {
		if c.down[w.ID] = w.err != nil; w.err != nil {
			continue
		}
		for i := range w.report.Shards {
			s := &w.report.Shards[i]
			c.seats[seat{w.ID, s.Record.Keys}], records = s, append(records, s.Record)
		}
	}
	c.table = table.Adopt(records...)
	return c
}

// seat returns what the node said of the shard, perhaps at an earlier epoch, or nil.
func (c *census) seat(node quorum.NodeID, r *quorum.Record) *repair.ShardStatus {
	return c.seats[seat{node, r.Keys}]
}

// tenantsInDoubt returns the tenants that nodes have seen in a shard that is in doubt.
func (c *census) tenantsInDoubt() map[extent.Range][]string {
	tenants := map[extent.Range][]string{}
	for _, w := range c.nodes {
		if w.err != nil {
			continue
		}
		for i, names := range w.report.Tenants {
			keys := w.report.Shards[i].Record.Keys
			tenants[keys] = append(tenants[keys], names...)
		}
	}
	return tenants
}

// overviewCache keeps control off the path of status, which is polled hard and
// must answer while control is down.
type overviewCache struct {
	mu       sync.Mutex
	overview *control.Overview
	err      error
	expires  time.Duration
	// asking is closed when the call under way ends. It is nil if there is none.
	asking chan struct{}
}

func (c *overviewCache) get() (*control.Overview, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.overview == nil && c.err == nil {
		return nil, context.DeadlineExceeded
	}
	return c.overview, c.err
}

func (c *overviewCache) expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expires = 0
}

// refreshOverview asks control again if the last answer is old. It returns a
// channel that is worth waiting for, or nil.
func (a *Admin) refreshOverview() <-chan struct{} {
	c, rt := &a.overview, a.cfg.Runtime
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asking != nil || rt.Uptime() < c.expires {
		return nil
	}
	done := make(chan struct{})
	c.asking = done
	rt.Go(func() {
		overview, err := a.askControl(context.Background())
		c.mu.Lock()
		defer c.mu.Unlock()
		c.overview, c.err, c.expires, c.asking = overview, err, rt.Uptime()+overviewLifetime, nil
		close(done)
	})
	if c.err != nil {
		return nil
	}
	return done
}

func (a *Admin) askControl(ctx context.Context) (*control.Overview, error) {
	ctx, cancel := a.cfg.Runtime.WithTimeout(ctx, overviewTimeout)
	defer cancel()
	return member.CallControl(ctx, a.cfg.Session, control.GetOverview, &control.Empty{})
}
