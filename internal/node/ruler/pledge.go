package ruler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A write that has failed, or whose node is paused, may be stored long after its slot has been evaluated again. So before a node saves
// a recording, it pledges the answer's hash to the members of the group's shard. The first pledge for a slot stands, and no other answer is saved.
//
// Pledges are in memory. A member that has started or joined since a slot may lack some, so it does not count for that slot. It takes two that
// do. Any two such pairs share a member, which has both pledges.

// maxAddedBytes bounds the labels in one call's pledges.
const maxAddedBytes = 64 << 10

var pledgeMethod = rpc.NewMethod[pledging, []pledge]("ruler.pledge")

var errPledged = &RefusedError{Err: errors.New("another answer for that time may be stored"), waits: true, lasts: true}

// pledge is of one rule's answer for one slot.
type pledge struct {
	Slot   int64  `cbor:"1,keyasint"`
	Rule   uint64 `cbor:"2,keyasint"`
	Answer uint64 `cbor:"3,keyasint"`
	// Added has the encoded labels of the series that begin with it. The next evaluator must end them, since it may not see their rows yet.
	Added []string `cbor:"4,keyasint,omitempty"`
	// Unsure makes it no pledge, but a member's word that it may lack some for the slot.
	Unsure bool `cbor:"5,keyasint,omitempty"`
}

// pledging is a call that makes pledges for a group. Its reply has the earlier ones that contradict them.
type pledging struct {
	Key  extent.Key `cbor:"1,keyasint"`
	Made []pledge   `cbor:"2,keyasint"`
	// Ended comes only from a node of cluster version 7.
	Ended []pledge `cbor:"3,keyasint,omitempty"`
	// Lists asks for all the group's pledges instead.
	Lists bool `cbor:"4,keyasint,omitempty"`
	// Slot is that of the pledges, if the caller wants to hear that the member is unsure of it.
	Slot int64 `cbor:"5,keyasint,omitempty"`
}

type pledgeID struct {
	slot int64
	rule uint64
}

func (p pledge) id() pledgeID { return pledgeID{p.Slot, p.Rule} }

func (p pledge) added() seriesSet {
	set := seriesSet{}
	for _, series := range p.Added {
		set.add(rows.DecodeLabels(series))
	}
	return set
}

// seat is a shard in which the node has counted since an uptime.
type seat struct {
	keys  extent.Range
	since time.Duration
}

// noteSeats takes the records of the shards in which the node counts.
func (r *Ruler) noteSeats(records []*quorum.Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.EqualFunc(r.seats, records, func(s seat, rec *quorum.Record) bool { return s.keys == rec.Keys }) {
		return
	}
	seats := make([]seat, len(records))
	for i, rec := range records {
		for _, old := range r.seats {
			if old.keys.Overlaps(rec.Keys) {
				seats[i].since = max(seats[i].since, old.since)
			}
		}
		seats[i] = seat{rec.Keys, cmp.Or(seats[i].since, r.rt.Uptime())}
	}
	r.seats = seats
}

// heldPledges are those that a node has for one group, which were last used at an uptime.
type heldPledges struct {
	byID map[pledgeID]pledge
	at   time.Duration
}

func (r *rule) hash() uint64 { return xxh3.HashString(r.identity + r.expr) }

func newPledge(r *rule, slot int64, values promql.Vector, added seriesSet) pledge {
	p := pledge{Slot: slot, Rule: r.hash()}
	for _, s := range values {
		value := math.Float64bits(s.F)
		if s.H != nil {
			value = xxh3.HashString(s.H.String())
		}
		var buf [512]byte
		p.Answer += xxh3.HashSeed(s.Metric.Bytes(buf[:]), value)
	}
	for _, key := range added.keys() {
		p.Added = append(p.Added, rows.EncodeLabels(added[key]))
	}
	return p
}

func (r *Ruler) servePledge(_ context.Context, req *pledging) (*[]pledge, error) {
	age := r.wallTime().Sub(time.UnixMilli(req.Slot))
	r.mu.Lock()
	defer r.mu.Unlock()
	held := r.leases.pledges[req.Key]
	if req.Lists {
		return new(slices.SortedFunc(maps.Values(held.byID), func(a, b pledge) int { return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Rule, b.Rule)) })), nil
	}
	if held.at = r.rt.Uptime(); held.byID == nil {
		held.byID = map[pledgeID]pledge{}
	}
	r.leases.pledges[req.Key] = held
	held.endPledges(req.Ended)
	var contrary []pledge
	for _, p := range req.Made {
		if first, found := held.byID[p.id()]; !found {
			held.byID[p.id()] = p
		} else if first.Answer != p.Answer {
			contrary = append(contrary, first)
		}
	}
	if req.Slot != 0 && !slices.ContainsFunc(r.seats, func(s seat) bool { return s.keys.Contains(req.Key) && held.at-s.since > age }) {
		contrary = append(contrary, pledge{Unsure: true})
	}
	return &contrary, nil
}

// dropPledges drops a group's for the slots that are settled, unless they may yet begin a series that queries would see. The caller holds r.mu.
func (r *Ruler) dropPledges(key extent.Key, known progress) {
	maps.DeleteFunc(r.leases.pledges[key].byID, func(_ pledgeID, p pledge) bool {
		open := len(p.Added) > 0 && slices.Contains(known.Unconfirmed, p.Rule) && known.Settled-p.Slot < lookback.Milliseconds()
		return p.Slot < known.Settled && !open
	})
}

// openPledges returns those that the members have for the group, if it is this node's.
func (g *group) openPledges(ctx context.Context) (open []pledge) {
	if !g.leased() {
		return nil
	}
	ctx, cancel := g.r.rt.WithTimeout(ctx, tick)
	defer cancel()
	req, partners := &pledging{Key: g.key, Lists: true}, g.partners()
	own, _ := g.r.servePledge(ctx, req) // it cannot fail
	theirs := make([][]pledge, len(partners))
	_ = sched.Each(g.r.rt, len(partners), len(partners), func(i int) error {
		if found, err := pledgeMethod.Call(ctx, g.r.Endpoint, g.r.View.Addr(partners[i]), req); err == nil {
			theirs[i] = *found
		}
		return nil
	})
	return slices.Concat(append(theirs, *own)...)
}

// takeOn makes the series that some pledges begin the group's own, so that its next evaluation goes on with them or marks them.
func (g *group) takeOn(open []pledge) {
	for _, p := range open {
		i := slices.IndexFunc(g.rules, func(r *rule) bool { return r.hash() == p.Rule })
		if i < 0 {
			continue // it is an earlier version's, whose rows the trace has
		}
		if r, added := g.rules[i], p.added(); len(added.without(r.series)) > 0 {
			r.series, r.unconfirmed = r.series.with(added), true
		}
	}
}

// pledge makes pledges for one slot, and returns the earlier ones that contradict them.
func (g *group) pledge(made []pledge) ([]pledge, error) {
	room := maxAddedBytes
	for i, p := range made {
		for k, series := range p.Added {
			if room -= len(series); room < 0 {
				made[i].Added = append([]string(nil), p.Added[:k]...)
				break
			}
		}
	}
	const needed = 2
	var (
		mu           sync.Mutex
		contrary     []pledge
		sure, unsure int
		failure      = errors.New("one is away")
	)
	req, partners := &pledging{Key: g.key, Made: made, Slot: made[0].Slot}, g.partners()
	decided, left := sched.NewSignal(), len(partners)+1
	take := func(reply *[]pledge, err error) {
		mu.Lock()
		defer mu.Unlock()
		switch left--; {
		case err != nil:
			failure = err
		case slices.ContainsFunc(*reply, func(p pledge) bool { return p.Unsure }):
			unsure++
		default:
			sure, contrary = sure+1, append(contrary, *reply...)
		}
		if sure >= needed || left == 0 {
			decided.Notify()
		}
	}
	take(g.r.servePledge(g.outer, req))
	for _, n := range partners {
		g.r.tasks.Go(func() {
			ctx, cancel := g.r.rt.WithTimeout(g.outer, silenceLimit)
			defer cancel()
			take(pledgeMethod.Call(ctx, g.r.Endpoint, g.r.View.Addr(n), req))
		})
	}
	g.r.rt.Wait(g.outer, decided, sched.Forever)
	mu.Lock()
	defer mu.Unlock()
	switch {
	case sure >= needed:
		return slices.Clone(contrary), nil
	case unsure >= needed:
		return nil, errPledged
	}
	return nil, refused(fmt.Errorf("too few members of the group's shard have answered: %w", failure))
}

// partners returns the other members of the group's shard that answer.
func (g *group) partners() []quorum.NodeID {
	g.r.mu.Lock()
	defer g.r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(g.lease.voters), func(n quorum.NodeID) bool { return !g.r.answers(g.r.peers[n]) })
}
