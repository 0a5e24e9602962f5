package admin

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/admin/ask"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Telling a site that has restarted while S3 is away from a rolling operation in such a site.
// The first has to be ready without its buckets, or a load balancer would have no node. The second must not be.

// forever is the age of what has never happened.
const forever = time.Duration(math.MaxInt64)

var outageMethod = rpc.NewMethod[outageRequest, outageReply]("admin.outage")

type outageRequest struct {
	// Start tells the caller's start from its others.
	Start uint64
}

type outageReply struct {
	Start uint64
	// Unlisted says that the node has not seen its bucket since it started, Age ago.
	Unlisted bool
	Age      time.Duration
	// Restarted is how long ago the node, ready without its bucket, saw an earlier start of the caller.
	Restarted time.Duration
}

// outage is what a start knows of those that have run beside it.
type outage struct {
	start uint64
	began time.Duration

	mu sync.Mutex
	// seen is nil until this start is ready without its bucket. It then has the last starts of each node, the latest first.
	seen map[quorum.NodeID][2]sighting
}

type sighting struct {
	start uint64
	at    time.Duration
}

// see notes a node's start, and returns how long ago another was seen. The caller holds o.mu.
func (o *outage) see(node quorum.NodeID, start uint64, now time.Duration) time.Duration {
	if o.seen == nil {
		return forever
	}
	earlier := o.seen[node][0]
	if earlier.start == start {
		earlier = o.seen[node][1]
	}
	if o.seen[node] = [2]sighting{{start, now}, earlier}; earlier.start == 0 {
		return forever
	}
	return now - earlier.at
}

func (a *Admin) serveOutage(ctx context.Context, req *outageRequest) (*outageReply, error) {
	o, now := &a.outage, a.cfg.Runtime.Uptime()
	reply := &outageReply{Start: o.start, Unlisted: a.cfg.LacksBucket(), Age: now - o.began}
	o.mu.Lock()
	defer o.mu.Unlock()
	reply.Restarted = o.see(rpc.Caller(ctx), req.Start, now)
	return reply, nil
}

// AwaitCommonOutage returns once over two thirds of the nodes have started without their buckets, and have done so
// since this node last ran beside one that was ready all the same. It fails only if ctx ends.
func (a *Admin) AwaitCommonOutage(ctx context.Context) error {
	for {
		nodes := a.nodes()
		replies := make([]*outageReply, len(nodes))
		a.peers.Each(len(nodes), len(nodes), func(i int) { // a node that is silent does not count
			replies[i], _ = ask.One(ctx, a.peers, outageMethod, nodes[i].ID, &outageRequest{a.outage.start}, pingTimeout+allowanceFor(len(nodes)))
		})
		if startedTogether(a.withoutSpares(nodes, replies)) {
			a.outage.begin(nodes, replies, a.cfg.Runtime.Uptime())
			return nil
		}
		if !sched.Sleep(ctx, a.cfg.Runtime, a.longestRefillPause()) {
			return ctx.Err()
		}
	}
}

// withoutSpares leaves out the silent nodes that no shard or shelf names, such as those that were drained and switched off.
func (a *Admin) withoutSpares(nodes []quorum.Node, replies []*outageReply) (kept []*outageReply) {
	table, shelves := a.cfg.View.Table(), a.cfg.View.History().Shelves
	for i, n := range nodes {
		if replies[i] != nil || len(shelves.Involving(n.ID)) > 0 || slices.ContainsFunc(table, func(r *quorum.Record) bool { return r.Involves(n.ID) }) {
			kept = append(kept, replies[i])
		}
	}
	return kept
}

func startedTogether(replies []*outageReply) bool {
	heard := slices.DeleteFunc(slices.Clone(replies), func(r *outageReply) bool { return r == nil })
	since := forever
	for _, r := range heard {
		since = min(since, r.Restarted)
	}
	return 3*len(slices.DeleteFunc(heard, func(r *outageReply) bool { return !r.Unlisted || r.Age >= since })) > 2*len(replies)
}

// begin notes the starts beside which this one turns ready.
func (o *outage) begin(nodes []quorum.Node, replies []*outageReply, now time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.seen = map[quorum.NodeID][2]sighting{}
	for i, r := range replies {
		if r != nil {
			o.see(nodes[i].ID, r.Start, now)
		}
	}
}
