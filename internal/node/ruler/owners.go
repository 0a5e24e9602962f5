package ruler

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/lease"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Each group ranks the members of its shard by a hash. The first that offers to evaluate that shard does so. A member makes
// its offer for a time a little ahead, so that the others have heard by then. A stand-in comes after the other members: it lacks
// the older rows, and groups would only move to it and away again.
// If none offers, the first that answers holds the group: it evaluates nothing, and keeps its alerts firing.
//
// They need not agree: only the one that gets the group's lease evaluates it.

const (
	// tick is how often a node with groups asks its partners for their offers, and deals the groups again.
	tick = 1500 * time.Millisecond
	// silenceLimit is how long a partner may be silent before its groups are taken over.
	silenceLimit = 6 * time.Second
	// offerLead is how far ahead an offer begins.
	offerLead = 4 * time.Second
	// resendLook is how often firing alerts are looked at, to be sent again.
	resendLook = 10 * time.Second
)

var offerMethod = rpc.NewMethod[lease.Bids, []offer]("ruler.offers")

// offer says that a node evaluates its groups on some keys, from a time in Unix milliseconds on.
type offer struct {
	Keys extent.Range `cbor:"1,keyasint"`
	From int64        `cbor:"2,keyasint"`
	// Refused has the bids that the node does not vote for, in order. They come last, in an entry that offers nothing.
	Refused []extent.Key `cbor:"3,keyasint,omitempty"`
	// Abstains says that it has only just started, and votes for no other node either.
	Abstains bool `cbor:"4,keyasint,omitempty"`
	// Since is shard.since, which members hand on as they restart in turn.
	Since int64 `cbor:"5,keyasint,omitempty"`
	// CannotCommit is in the last entry too, as are the Outages of the tenants whose groups both nodes have.
	CannotCommit bool     `cbor:"6,keyasint,omitempty"`
	Outages      []outage `cbor:"7,keyasint,omitempty"`
}

// peer is another member of a shard. Ruler.mu guards it.
type peer struct {
	// met is the uptime at which it was first asked, and heard that of the last question that it has answered, or 0.
	met, heard time.Duration
	offers     []offer
	asking     bool
	// told is the serial of the last bids that it was sent, and hasBids says that there were any.
	told    uint64
	hasBids bool
}

// role is what a member does for a shard's groups. The lowest prevails.
type role uint8

const (
	evaluates role = iota
	standsIn       // evaluates too, for want of another
	holds
	silent
)

func (r *Ruler) serveOffer(ctx context.Context, asked *lease.Bids) (*[]offer, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var offers []offer
	for _, s := range r.shards {
		if s.from != 0 {
			o := s.offer()
			if !r.alone(s) { // after a pause, it may not have noticed yet
				o.Since = s.since
			}
			offers = append(offers, o)
		}
	}
	outages := r.outagesOn(func(s *shard) bool { return slices.Contains(s.rec.Voters(), rpc.Caller(ctx)) })
	if refused, cannot := r.leases.Vote(rpc.Caller(ctx), asked), r.cannotCommit(); len(refused) > 0 || cannot || len(outages) > 0 {
		offers = append(offers, offer{Refused: refused, Abstains: r.leases.Abstains(), CannotCommit: cannot, Outages: outages})
	}
	return &offers, nil
}

func (s *shard) offer() offer { return offer{Keys: s.rec.Keys, From: s.from} }

// oldestOffer returns the earliest time of the offers that a shard's members are making, or 0. The caller holds r.mu.
func (r *Ruler) oldestOffer(s *shard) int64 {
	return r.earliest(s, s.from, func(o offer) int64 { return o.From })
}

// earliest returns the earliest of a time and one in each partner's offer, where 0 is none. The caller holds r.mu.
func (r *Ruler) earliest(s *shard, oldest int64, of func(offer) int64) int64 {
	for _, n := range s.rec.Voters() {
		if p := r.peers[n]; r.answers(p) {
			for _, o := range p.offers {
				if of(o) != 0 && o.Keys.Overlaps(s.rec.Keys) {
					oldest = min(cmp.Or(oldest, of(o)), of(o))
				}
			}
		}
	}
	return oldest
}

// servingSince returns since when some member of a group's shard has always had a partner, or 0. It also returns the time of
// the last change to any of the shard's groups well before that, or 0. A later one may have been made just as the members returned.
func (r *Ruler) servingSince(key extent.Key) (since, changed int64) {
	note := func(v groups.Version) {
		if since-v.Time() > newFor.Milliseconds() {
			changed = max(changed, v.Time())
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.shards {
		if !s.rec.Keys.Contains(key) {
			continue
		}
		since = r.earliest(s, s.since, func(o offer) int64 { return o.From })
		for _, h := range s.heads {
			note(h.Version)
			for _, v := range h.Former {
				note(v)
			}
		}
	}
	return since, changed
}

func (r *Ruler) answers(p *peer) bool {
	return p != nil && p.heard != 0 && r.rt.Uptime()-p.heard < silenceLimit
}

// alone reports whether no other member has lately answered. The others may then have taken over. The caller holds r.mu.
func (r *Ruler) alone(s *shard) bool {
	return !slices.ContainsFunc(s.rec.Voters(), func(n quorum.NodeID) bool { return r.answers(r.peers[n]) })
}

// roleOf returns a member's role at one of the cluster's times. The caller holds r.mu.
func (r *Ruler) roleOf(n quorum.NodeID, s *shard, at int64) role {
	offered := func(o offer) bool { return o.From != 0 && o.From <= at && o.Keys.Overlaps(s.rec.Keys) }
	begun, willing := offered(s.offer()), evaluates
	if s.rec.Member(n).For != "" {
		willing = standsIn
	}
	switch p := r.peers[n]; {
	case n == r.View.Self() && begun && !r.alone(s):
		return willing
	case n == r.View.Self():
		return holds
	case p == nil || (p.heard == 0 && r.rt.Uptime()-p.met < silenceLimit):
		// It has yet to say. Until then this node neither gives it groups nor takes any from it.
		if begun {
			return silent
		}
		return willing
	case p.heard == 0 || r.rt.Uptime()-p.heard >= silenceLimit:
		return silent
	case slices.ContainsFunc(p.offers, offered):
		return willing
	}
	return holds
}

// firstAmong returns the members of a shard that have the lowest role at a time, and that role. The caller holds r.mu.
func (r *Ruler) firstAmong(s *shard, at int64) (members []quorum.NodeID, lowest role) {
	lowest = silent
	for _, n := range s.rec.Voters() {
		if role := r.roleOf(n, s, at); role < lowest {
			members, lowest = []quorum.NodeID{n}, role
		} else if role == lowest {
			members = append(members, n)
		}
	}
	return members, lowest
}

// first returns the member that a group ranks highest.
func first(key extent.Key, members []quorum.NodeID) quorum.NodeID {
	rank := func(n quorum.NodeID) uint64 { return xxh3.HashStringSeed(string(n), key.Lo) }
	return slices.MaxFunc(members, func(a, b quorum.NodeID) int { return cmp.Compare(rank(a), rank(b)) })
}

// isEvaluator reports whether this node evaluates a group at a time.
func (r *Ruler) isEvaluator(key extent.Key, at int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.shards {
		if !s.rec.Keys.Contains(key) {
			continue
		}
		if members, role := r.firstAmong(s, at); role < holds {
			return first(key, members) == r.View.Self()
		}
	}
	return false
}

// deal starts and stops groups as the heads and the offers change.
func (r *Ruler) deal(ctx context.Context) {
	var (
		dealt   string
		doubted []quorum.NodeID
	)
	for ticked, resent := time.Duration(0), time.Duration(0); ctx.Err() == nil; {
		now, doubt := r.View.Clock.Now()
		uptime, wait := r.rt.Uptime(), sched.Forever
		var (
			started []func()
			all     []*group
			unasked []quorum.NodeID
		)
		r.locked(func() {
			if situation := r.makeOffers(now, doubt); situation != dealt {
				started, dealt = r.assign(ctx, now.UnixMilli()), situation
			}
			if len(r.shards) > 0 || len(r.peers) > 0 {
				wait = tick
			}
			for _, s := range r.shards {
				if s.from > now.UnixMilli() {
					wait = min(wait, time.UnixMilli(s.from).Sub(now))
				}
			}
			if uptime-ticked >= silenceLimit { // after a pause, it must first hear whether the groups are still its own
				resent = uptime
			}
			ticks := uptime-ticked >= tick/2
			if ticks {
				ticked, doubted = uptime, r.noteStalls(now.UnixMilli())
			}
			unasked = r.meetPeers(ticks, doubted)
			if uptime-resent >= resendLook {
				all, resent = r.allGroups(), uptime
				r.leases.Forget(recallSpan)
				r.forgetOutages(now.UnixMilli())
				r.shortfalls.forget(now.UnixMilli())
				maps.DeleteFunc(r.directories, func(_ string, d *directory) bool { return uptime-d.used > directoryLife })
			}
		})
		for _, task := range started {
			r.tasks.Go(task)
		}
		for _, n := range unasked {
			r.tasks.Go(func() { r.askOffers(ctx, n, uptime) })
		}
		for _, g := range all {
			g.resend()
		}
		r.rt.Wait(ctx, r.replan, wait)
	}
}

// wallTime is the cluster's time, or this machine's while that is in doubt.
func (r *Ruler) wallTime() time.Time {
	if now, doubt := r.View.Clock.Now(); doubt == nil {
		return now
	}
	return r.rt.Now()
}

// makeOffers makes and withdraws this node's, and describes all that decides which groups it has. The caller holds r.mu.
func (r *Ruler) makeOffers(now time.Time, doubt error) string {
	var situation strings.Builder
	fmt.Fprint(&situation, r.readings, r.View.Tenants().Version)
	for _, s := range r.shards {
		begins, unable := now.Add(offerLead).UnixMilli(), r.isUnable(s)
		if unable {
			begins = now.Add(3 * offerLead).UnixMilli()
		}
		if !s.listed || doubt != nil || r.alone(s) {
			r.resumed.CompareAndSwap(false, s.from != 0)
			s.from, s.since = 0, 0
		} else if s.from == 0 || s.from > begins { // the time may have been set back
			s.from = begins
		}
		if unable && s.from > max(now.UnixMilli(), r.oldestOffer(s)) {
			s.from = 0
		}
		if s.from != 0 {
			s.since = r.earliest(s, r.handedSince(s, min(cmp.Or(s.since, s.from), s.from), now.UnixMilli()), func(o offer) int64 { return o.Since })
		}
		members, role := r.firstAmong(s, now.UnixMilli())
		fmt.Fprint(&situation, members, role, r.alone(s), s.refusal == nil)
	}
	return situation.String()
}

// isUnable reports whether the node runs none of a shard's groups, and can start none since it cannot read them whole.
// It would only stop those that it took from others, so it lets any other offer go first. The caller holds r.mu.
func (r *Ruler) isUnable(s *shard) bool {
	return s.refusal != nil && !slices.ContainsFunc(s.heads, func(h groups.Head) bool {
		g := r.groups[h.Tenant][h.ID]
		return g != nil && g.ran.Load()
	})
}

// assign gives the node the groups that fall to it, and returns the tasks to start. The caller holds r.mu.
func (r *Ruler) assign(ctx context.Context, now int64) (started []func()) {
	kept, deleted, ended := map[*group]bool{}, map[*group]bool{}, map[groups.ID]groups.Version{}
	for _, s := range r.shards {
		members, _ := r.firstAmong(s, now)
		alone := r.alone(s)
		for _, h := range s.heads {
			g, own := r.groups[h.Tenant][h.ID], first(h.Key, members) == r.View.Self()
			switch {
			case h.Version.Deleted() && s.refusal == nil:
				deleted[g] = true
				if r.ended[h.ID] == h.Version {
					ended[h.ID] = h.Version
				} else if own && now-h.Version.Time() < recallSpan.Milliseconds() {
					ended[h.ID], started = h.Version, append(started, func() { r.endSeries(ctx, h) })
				}
				continue
			case !own || (g == nil && h.Version.Deleted()):
				continue
			case h.Dated < r.View.Tenant(rows.AnnexOf(h.Tenant)).From(): // a reading that is refused keeps the heads of a deleted tenant
				deleted[g] = true
				continue
			case g == nil:
				g = newGroup(ctx, r, h)
				if started = append(started, g.run); r.groups[h.Tenant] == nil {
					r.groups[h.Tenant] = map[groups.ID]*group{}
				}
				r.groups[h.Tenant][h.ID] = g
			}
			g.lease.SetVoters(s.rec.Voters())
			if kept[g] = true; alone {
				g.lease.Overtaken.Store(true)
			}
			if g.listed.Swap(uint64(h.Version)) != uint64(h.Version) {
				g.interrupt()
				g.changed.Notify()
			}
		}
	}
	r.ended = ended
	for _, g := range r.allGroups() {
		if kept[g] {
			continue
		}
		g.deleted.Store(deleted[g])
		if g.stop(); deleted[g] {
			g.interrupt()
		} else if g.lease.HasBid() {
			started = append(started, func() {
				sched.Sleep(ctx, r.rt, finishWithin)
				g.interrupt()
			})
		}
		if delete(r.groups[g.Tenant], g.ID); len(r.groups[g.Tenant]) == 0 {
			delete(r.groups, g.Tenant)
		}
	}
	return started
}

// allGroups returns the node's groups in order. The caller holds r.mu.
func (r *Ruler) allGroups() (all []*group) {
	for _, ofTenant := range r.groups {
		all = slices.AppendSeq(all, maps.Values(ofTenant))
	}
	slices.SortFunc(all, func(a, b *group) int { return a.Compare(b.ID) })
	return all
}

// meetPeers keeps an entry for each partner and each doubted node, and returns those to ask: all at a tick, and else those that lack the latest bids.
// One that has ceased to be a partner is asked for as long as it may have votes to renew or to get back. The caller holds r.mu.
func (r *Ruler) meetPeers(ticks bool, doubted []quorum.NodeID) (unasked []quorum.NodeID) {
	peers := maps.Clone(r.peers)
	maps.DeleteFunc(peers, func(_ quorum.NodeID, p *peer) bool { return !p.hasBids })
	meet := func(nodes []quorum.NodeID) {
		for _, n := range nodes {
			if n != r.View.Self() && peers[n] == nil {
				peers[n] = cmp.Or(r.peers[n], &peer{met: r.rt.Uptime()})
			}
		}
	}
	meet(doubted)
	for _, s := range r.shards {
		meet(s.rec.Voters())
	}
	for _, n := range slices.Sorted(maps.Keys(peers)) {
		if p := peers[n]; !p.asking && (ticks || p.told != r.leases.Serial()) {
			p.asking, unasked = true, append(unasked, n)
		}
	}
	r.peers = peers
	return unasked
}

// askOffers dates an answer by its question, so that one which has waited out a pause of this node does not pass for recent.
func (r *Ruler) askOffers(ctx context.Context, n quorum.NodeID, asked time.Duration) {
	ctx, cancel := r.rt.WithTimeout(ctx, silenceLimit/2)
	defer cancel()
	bids, sought := r.leases.BidsFor(n)
	offers, err := offerMethod.Call(ctx, r.Endpoint, r.View.Addr(n), bids)
	r.locked(func() {
		p := r.peers[n]
		if p == nil {
			return
		}
		if p.asking, p.told, p.hasBids = false, bids.Serial, len(sought) > 0; p.told != r.leases.Serial() {
			r.replan.Notify()
		}
		if err == nil {
			p.heard, p.offers = asked, *offers
			var last offer
			if len(p.offers) > 0 {
				last = p.offers[len(p.offers)-1]
			}
			r.noteOutages(r.wallTime().UnixMilli(), last.Outages...)
			r.leases.TakeVotes(sought, last.Refused, last.Abstains, asked)
		}
	})
}
