package query

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// Every node reads a tenant that has yet to spread from the same three members, and asks again when they fail. Together that can
// bury them, so that they neither save rows nor hand any seat over. So a node that is swamped with writes gives each tenant's
// queries a ration of its time, and a node that it refuses leaves it alone for a while. journal/bugs/large-new-tenant.md has the figures.
//
// Another member can take over a read, but while a zone is away every query needs this one's answer, and some need its rows.
// So questions have a ration of their own, and a read that no other member can take is refused only if the tenant's have piled up.

const (
	// rationShare is the part of a swamped node's processors that one tenant's queries may take, by its denominator.
	rationShare = 4
	// A tenant may be rationBurst ahead of its ration, and owes at most mostOwed.
	rationBurst, mostOwed = time.Second, 3 * time.Second
	// A question counts as askTime, and a read as readTime until it has ended.
	askTime, readTime = 500 * time.Microsecond, 25 * time.Millisecond
	// With few routers, queries can bury a node long before it refuses a write. So once writes are late, a tenant with pileOfScans is rationed for piledUpFor.
	pileOfScans, piledUpFor = 64, 5 * time.Second
	// sparedFor is about how long a node is sent none of the calls of a tenant that has used up its ration there.
	sparedFor = time.Second
)

var errSwamped = errors.New("overloaded: it cannot keep up with its writes, and the tenant's queries have had their share of it")

// rations has, for each tenant, the uptime by which it will have earned what it has used.
type rations struct {
	mu      sync.Mutex
	paidAt  map[string]time.Duration
	sweepAt time.Duration
}

// take charges a tenant, unless it has used up its ration.
func (r *rations) take(tenant string, cost, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now >= r.sweepAt {
		r.sweepAt = now + mostOwed
		maps.DeleteFunc(r.paidAt, func(_ string, at time.Duration) bool { return at <= now })
	}
	if r.paidAt[tenant] >= now+rationBurst {
		return false
	}
	r.paidAt[tenant] = max(r.paidAt[tenant], now) + cost
	return true
}

// correct adds to what a tenant was charged, or takes from it.
func (r *rations) correct(tenant string, by, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.paidAt[tenant] = min(max(r.paidAt[tenant], now)+by, now+mostOwed)
}

// rationed reports whether a call counts against a ration. The node's own queries, such as its rules', are bounded by their places.
func (r *Reader) rationed(ctx context.Context, tenant string) bool {
	if r.cfg.Strain == nil {
		return false
	}
	refusing, late := r.cfg.Strain()
	piledUp := r.piledUp.On(r.rt, tenant)
	if late && !piledUp && r.Scanner.Scans(tenant) >= pileOfScans {
		r.piledUp.Begin(r.rt, tenant, piledUpFor)
	}
	return (refusing || piledUp) && rpc.Caller(ctx) != r.cfg.View.Self()
}

// price returns how long a tenant takes to earn some of the node's time.
func (r *Reader) price(took time.Duration) time.Duration {
	return took * rationShare / time.Duration(max(r.cfg.Workers, 2))
}

// admitAsk serves a question within its tenant's ration.
func (r *Reader) admitAsk(ctx context.Context, req *askRequest) (*askReply, error) {
	if r.rationed(ctx, req.Tenant) && !r.askRations.take(req.Tenant, r.price(askTime), r.rt.Uptime()) {
		r.metrics.shed.Inc()
		return nil, errSwamped
	}
	return r.serveAsk(ctx, req)
}

// admitRead serves a read within its tenant's ration. Its waits count too, so the ration buys less as the node falls behind.
func (r *Reader) admitRead(ctx context.Context, req *readRequest) (*readReply, error) {
	switch tenant := req.Selection.Tenant; {
	case !r.rationed(ctx, tenant):
	case req.kind() == neededRead:
		if r.Scanner.Scans(tenant) >= pileOfScans {
			r.metrics.shed.Inc()
			return nil, errSwamped
		}
	default:
		began := r.rt.Uptime()
		if !r.rations.take(tenant, r.price(readTime), began) {
			r.metrics.shed.Inc()
			return nil, errSwamped
		}
		defer func() {
			now := r.rt.Uptime()
			r.rations.correct(tenant, r.price(askTime+now-began-readTime), now)
		}()
	}
	return r.compileAndRead(ctx, req)
}

// callKind says which of a node's bounds a call counts against.
type callKind uint8

const (
	plainRead callKind = iota
	neededRead
	question
)

func (req *readRequest) kind() callKind {
	if req.Shorthanded && !req.Optional {
		return neededRead
	}
	return plainRead
}

// isShorthanded reports whether a shard has fewer than three members of its own that answer.
func (r *Reader) isShorthanded(rec *quorum.Record) bool {
	return rec.Move != nil && rec.Move.For != "" || slices.ContainsFunc(rec.Members[:], func(m quorum.Member) bool { return m.For != "" || r.isAway(m.Node) })
}

// tenantAt names one tenant's calls of one kind to one node.
type tenantAt struct {
	tenant string
	node   quorum.NodeID
	kind   callKind
}

// refusesReads reports whether a node has just refused a read of a tenant's.
func (r *Reader) refusesReads(tenant string, node quorum.NodeID) bool {
	return r.spared.On(r.rt, tenantAt{tenant, node, plainRead})
}

// isFutile reports whether refusals have left no member to be read, other than some. Only a flood does that to all three.
func (p *poll) isFutile(useless ...quorum.NodeID) bool {
	voters, refuses := p.rec.Voters(), func(n quorum.NodeID) bool { return p.refusesReads(p.req.Tenant, n) }
	mayServe := func(n quorum.NodeID) bool { return !refuses(n) && !slices.Contains(useless, n) }
	return slices.ContainsFunc(voters, refuses) && !slices.ContainsFunc(voters, mayServe) && !p.isShorthanded(p.rec)
}

// lacking returns the nodes that have said that they hold none of want.
func (as answers) lacking(want extent.ByDay) (nodes []quorum.NodeID) {
	for _, a := range as {
		if a.reply != nil && !want.Overlaps(a.held) {
			nodes = append(nodes, a.node)
		}
	}
	return nodes
}

// callUnlessSpared makes a call, or fails at once if the node has just refused the tenant's. Even to refuse them all would overload it.
func callUnlessSpared[Req, Reply any](ctx context.Context, r *Reader, method rpc.Method[Req, Reply], to tenantAt, req *Req) (*Reply, error) {
	if r.spared.On(r.rt, to) {
		return nil, errSwamped
	}
	reply, err := method.Call(ctx, r.cfg.Endpoint, r.cfg.View.Addr(to.node), req)
	if errors.Is(err, errSwamped) {
		r.spared.Begin(r.rt, to, sparedFor)
		r.cfg.View.Refresh() // a refusal names no newer records
	}
	return reply, err
}
