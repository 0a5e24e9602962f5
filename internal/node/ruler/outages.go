package ruler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/lease"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// An outage is a fact about a tenant, and not about a group or its node. So the members of the tenant's shards keep one record of it, which
// every group reads before each slot. Routers add the times in which they refuse its senders (senders.go), and members those in which a shard
// can save nothing (stalls.go). The record travels with offers, and a member that loses its seat hands it on.

const (
	// tellEvery is how often a node repeats its news.
	tellEvery = time.Second
	// handOnFor is how long a former member does so. The seats may move again meanwhile.
	handOnFor = 2 * silenceLimit
)

var newsMethod = rpc.NewMethod[news, struct{}]("ruler.news")

// outage is a time in which a tenant's senders could not deliver, in Unix milliseconds. One that goes on has Ended a moment ago.
type outage struct {
	Tenant string `cbor:"1,keyasint"`
	Began  int64  `cbor:"2,keyasint"`
	Ended  int64  `cbor:"3,keyasint"`
}

// news is what a router or a former member tells a member.
type news struct {
	Outages   []outage   `cbor:"1,keyasint,omitempty"`
	Handovers []handover `cbor:"2,keyasint,omitempty"`
}

// handover says that a shard was served with no break from Since, until a member left it at Left.
type handover struct {
	Keys   extent.Range `cbor:"1,keyasint"`
	Since  int64        `cbor:"2,keyasint"`
	Left   int64        `cbor:"3,keyasint"`
	Groups []lease.Bid  `cbor:"4,keyasint,omitempty"`
	// member is noted by the node that is told.
	member quorum.NodeID
}

func (h handover) isOld(now int64) bool {
	return max(now-h.Left, h.Left-now) > handOnFor.Milliseconds()
}

// with returns the later of two outages, or both as one if senders had no time to recover between them.
func (o outage) with(other outage) outage {
	if other.Ended < o.Ended {
		o, other = other, o
	}
	if other.Began <= o.Ended+min(o.Ended-o.Began, DefaultOutageWait.Milliseconds()) {
		other.Began = min(o.Began, other.Began)
	}
	return other
}

// isCurrent reports whether it can still hold a group, and is not from before the time was set back.
func (o outage) isCurrent(now int64) bool {
	return now-o.Ended < maxReplay.Milliseconds() && o.Ended-now < time.Minute.Milliseconds()
}

// noteOutages adds to the record. The caller holds r.mu.
func (r *Ruler) noteOutages(now int64, some ...outage) {
	for _, o := range some {
		if old := r.outages[o.Tenant]; old.isCurrent(now) && o.isCurrent(now) {
			r.outages[o.Tenant] = old.with(o)
		} else if o.isCurrent(now) {
			r.outages[o.Tenant] = o
		}
	}
}

// outagesOn returns those of the tenants that have groups in some shards. The caller holds r.mu.
func (r *Ruler) outagesOn(among func(*shard) bool) (found []outage) {
	if len(r.outages) == 0 {
		return nil
	}
	for _, tenant := range r.tenantsOn(among) {
		if o, has := r.outages[tenant]; has {
			found = append(found, o)
		}
	}
	return found
}

// tenantsOn returns those that have groups in some of the node's shards, in order. The caller holds r.mu.
func (r *Ruler) tenantsOn(among func(*shard) bool) []string {
	tenants := map[string]bool{}
	for _, s := range r.shards {
		if among(s) {
			for _, h := range s.heads {
				tenants[h.Tenant] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(tenants))
}

func (r *Ruler) serveNews(ctx context.Context, told *news) (*struct{}, error) {
	now := r.wallTime().UnixMilli()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteOutages(now, told.Outages...)
	for _, h := range told.Handovers {
		r.leases.Inherit(h.Groups)
		h.Groups, h.member = nil, rpc.Caller(ctx)
		r.handed = append(r.handed, h)
	}
	r.replan.Notify()
	return &struct{}{}, nil
}

// forgetOutages drops what no group needs any more. The caller holds r.mu.
func (r *Ruler) forgetOutages(now int64) {
	maps.DeleteFunc(r.outages, func(_ string, o outage) bool { return !o.isCurrent(now) })
	r.handed = slices.DeleteFunc(r.handed, func(h handover) bool { return h.isOld(now) })
}

// handedSince returns the earliest of a time and those from which former members have served a shard. The caller holds r.mu.
func (r *Ruler) handedSince(s *shard, since, now int64) int64 {
	for _, h := range r.handed {
		if h.Keys.Overlaps(s.rec.Keys) && !h.isOld(now) {
			since = min(since, h.Since)
		}
	}
	return since
}

// formerMembers returns those that have just left a group's shard, in order.
func (g *group) formerMembers() (members []quorum.NodeID) {
	now, voters := g.r.wallTime().UnixMilli(), g.lease.Voters()
	g.r.mu.Lock()
	defer g.r.mu.Unlock()
	for _, h := range g.r.handed {
		if h.Keys.Contains(g.key) && !h.isOld(now) && !slices.Contains(voters, h.member) {
			members = append(members, h.member)
		}
	}
	slices.Sort(members)
	return slices.Compact(members)
}

// leave hands on what the node knows of a shard that it may have lost. The caller holds r.mu.
func (r *Ruler) leave(s *shard) {
	if s.since == 0 || r.alone(s) {
		return
	}
	told := news{Outages: r.outagesOn(func(other *shard) bool { return other == s })}
	told.Handovers = []handover{{Keys: s.rec.Keys, Since: s.since, Left: r.wallTime().UnixMilli()}}
	r.leaving = append(r.leaving, told)
	r.hasNews.Notify()
}

// tell sends the node's news for as long as it has any.
func (r *Ruler) tell(ctx context.Context) {
	for ctx.Err() == nil {
		byNode, refused := r.gatherNews()
		if len(byNode) == 0 {
			r.rt.Wait(ctx, r.hasNews, sched.Forever)
			continue
		}
		for _, n := range slices.Sorted(maps.Keys(byNode)) {
			r.tasks.Go(func() {
				ctx, cancel := r.rt.WithTimeout(ctx, silenceLimit/2)
				defer cancel()
				// A router that reaches nobody is itself cut off, which is no outage of the tenant.
				if _, err := newsMethod.Call(ctx, r.Endpoint, r.View.Addr(n), byNode[n]); err == nil && len(refused) > 0 {
					_, _ = r.serveNews(ctx, &news{Outages: refused}) // it cannot fail
				}
			})
		}
		sched.Sleep(ctx, r.rt, tellEvery)
	}
}

// votersOn returns those of the shards on some keys, in order.
func (r *Ruler) votersOn(keys extent.Range) (voters []quorum.NodeID) {
	for _, rec := range r.View.Shards(keys) {
		voters = append(voters, rec.Voters()...)
	}
	slices.Sort(voters)
	return slices.Compact(voters)
}

// gatherNews returns what to tell each other node, and the outages that this one has seen as a router.
func (r *Ruler) gatherNews() (byNode map[quorum.NodeID]*news, refused []outage) {
	byNode = map[quorum.NodeID]*news{}
	add := func(keys extent.Range, told news) {
		for _, n := range r.votersOn(keys) {
			if n != r.View.Self() {
				all := cmp.Or(byNode[n], new(news))
				all.Outages, all.Handovers = append(all.Outages, told.Outages...), append(all.Handovers, told.Handovers...)
				byNode[n] = all
			}
		}
	}
	now := r.wallTime().UnixMilli()
	refused = r.senders.outages(r.rt.Uptime(), now)
	for _, o := range refused {
		add(rows.TenantRange(o.Tenant), news{Outages: []outage{o}})
	}
	var leaving []news
	r.locked(func() {
		r.leaving = slices.DeleteFunc(r.leaving, func(told news) bool { return told.Handovers[0].isOld(now) })
		leaving = slices.Clone(r.leaving)
	})
	for _, told := range leaving {
		h := told.Handovers[0]
		h.Groups = r.leases.ProgressOn(h.Keys)
		add(h.Keys, news{told.Outages, []handover{h}})
	}
	return byNode, refused
}
