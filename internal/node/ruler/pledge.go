package ruler

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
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

// A write that has failed, or whose node is paused, may be stored long after its slot has been made up. So before a node saves
// a recording, it pledges the answer's hash to itself and a partner. The first pledge for a slot stands, and no other answer is saved.

// maxAddedBytes bounds the labels in one call's pledges.
const maxAddedBytes = 64 << 10

var pledgeMethod = rpc.NewMethod[pledging, []pledge]("ruler.pledge")

var errPledged = &RefusedError{Err: errors.New("another answer for that time may be stored"), waits: true}

// pledge is of one rule's answer for one slot.
type pledge struct {
	Slot   int64  `cbor:"1,keyasint"`
	Rule   uint64 `cbor:"2,keyasint"`
	Answer uint64 `cbor:"3,keyasint"`
	// Added has the encoded labels of the series that begin with it. Whoever gives the slot up must end them.
	Added []string `cbor:"4,keyasint,omitempty"`
}

// pledging is a call that makes pledges for a group. Its reply has the earlier ones that contradict them.
type pledging struct {
	Key  extent.Key `cbor:"1,keyasint"`
	Made []pledge   `cbor:"2,keyasint"`
	// Ended has those whose writes are confirmed, or are known not to be stored.
	Ended []pledge `cbor:"3,keyasint,omitempty"`
}

type pledgeID struct {
	slot int64
	rule uint64
}

func (p pledge) id() pledgeID { return pledgeID{p.Slot, p.Rule} }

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
	r.mu.Lock()
	defer r.mu.Unlock()
	held := r.leases.pledges[req.Key].byID
	if held == nil {
		held = map[pledgeID]pledge{}
	}
	r.leases.pledges[req.Key] = heldPledges{held, r.rt.Uptime()}
	for _, p := range req.Ended {
		if held[p.id()].Answer == p.Answer {
			delete(held, p.id())
		}
	}
	var contrary []pledge
	for _, p := range req.Made {
		if first, found := held[p.id()]; !found {
			held[p.id()] = p
		} else if first.Answer != p.Answer {
			contrary = append(contrary, first)
		}
	}
	return &contrary, nil
}

// dropPledges drops a group's for the slots before one. The caller holds r.mu.
func (r *Ruler) dropPledges(key extent.Key, settled int64) {
	maps.DeleteFunc(r.leases.pledges[key].byID, func(id pledgeID, _ pledge) bool { return id.slot < settled })
}

// isPledged reports whether this node holds a pledge for a rule's slot, whose write may then be stored only in part.
func (g *group) isPledged(r *rule, slot int64) (found bool) {
	g.r.locked(func() { _, found = g.r.leases.pledges[g.key].byID[pledgeID{slot, r.hash()}] })
	return found
}

// pledge makes pledges, and returns the earlier ones that contradict them.
func (g *group) pledge(made ...pledge) ([]pledge, error) {
	room := maxAddedBytes
	for i, p := range made {
		for k, series := range p.Added {
			if room -= len(series); room < 0 {
				made[i].Added = append([]string(nil), p.Added[:k]...)
				break
			}
		}
	}
	req := &pledging{g.key, made, g.endedPledges}
	own, _ := g.r.servePledge(g.outer, req) // it cannot fail
	theirs, err := g.askPartners(req)
	if err != nil {
		g.endPledges(made...)
		return nil, refused(fmt.Errorf("no other member of the group's shard has answered: %w", err))
	}
	g.endedPledges = nil
	return append(*own, theirs...), nil
}

func (g *group) endPledges(ended ...pledge) {
	for _, p := range ended {
		p.Added = nil
		g.endedPledges = append(g.endedPledges, p)
	}
}

// askPartners sends pledges to the other members, and returns the first reply.
func (g *group) askPartners(req *pledging) ([]pledge, error) {
	partners, needed := g.r.pledgePartners(g)
	if !needed {
		return nil, nil
	}
	var (
		mu       sync.Mutex
		contrary []pledge
		failure  error = errInterrupted
	)
	decided, left := sched.NewSignal(), len(partners)
	for _, n := range partners {
		g.r.tasks.Go(func() {
			ctx, cancel := g.r.rt.WithTimeout(g.outer, silenceLimit)
			defer cancel()
			reply, err := pledgeMethod.Call(ctx, g.r.Endpoint, g.r.View.Addr(n), req)
			mu.Lock()
			defer mu.Unlock()
			if failure == nil {
				return
			}
			if failure, left = err, left-1; err == nil {
				contrary = *reply
			}
			if err == nil || left == 0 {
				decided.Notify()
			}
		})
	}
	if len(partners) > 0 {
		g.r.rt.Wait(g.outer, decided, sched.Forever)
	}
	mu.Lock()
	defer mu.Unlock()
	return contrary, failure
}

// pledgePartners returns the members to send a group's pledges to. None is needed beside a node of 0.7.0, which takes none and makes no claims.
func (r *Ruler) pledgePartners(g *group) (partners []quorum.NodeID, needed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range g.lease.voters {
		if !r.answers(r.peers[n]) {
			continue
		}
		if r.isOld(n) {
			return nil, false
		}
		partners = append(partners, n)
	}
	return partners, true
}
