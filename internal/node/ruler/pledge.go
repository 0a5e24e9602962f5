package ruler

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/lease"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// maxAddedBytes bounds the labels in one call's pledges.
const maxAddedBytes = 64 << 10

var pledgeMethod = rpc.NewMethod[lease.Pledging, []lease.Pledge]("ruler.pledge")

var errPledged = &RefusedError{Err: errors.New("another answer for that time may be stored"), waits: true, lasts: true}

// addedBy returns the series that begin with a pledge's answer.
func addedBy(p lease.Pledge) seriesSet {
	set := seriesSet{}
	for _, series := range p.Added {
		set.add(rows.DecodeLabels(series))
	}
	return set
}

func (r *rule) hash() uint64 { return xxh3.HashString(r.identity + r.expr) }

func newPledge(r *rule, slot int64, values promql.Vector, added seriesSet) lease.Pledge {
	p := lease.Pledge{Slot: slot, Rule: r.hash()}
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

func (r *Ruler) servePledge(_ context.Context, req *lease.Pledging) (*[]lease.Pledge, error) {
	return new(r.leases.ServePledges(req, r.wallTime().Sub(time.UnixMilli(req.Slot)))), nil
}

// openPledges returns those that the members have for the group, if it is this node's.
func (g *group) openPledges(ctx context.Context) (open []lease.Pledge) {
	if !g.lease.IsHeld() {
		return nil
	}
	ctx, cancel := g.r.rt.WithTimeout(ctx, tick)
	defer cancel()
	req, partners := &lease.Pledging{Key: g.key, Lists: true}, append(g.partners(), g.formerMembers()...)
	own, _ := g.r.servePledge(ctx, req) // it cannot fail
	theirs := make([][]lease.Pledge, len(partners))
	_ = sched.Each(g.r.rt, len(partners), len(partners), func(i int) error {
		if found, err := pledgeMethod.Call(ctx, g.r.Endpoint, g.r.View.Addr(partners[i]), req); err == nil {
			theirs[i] = *found
		}
		return nil
	})
	return slices.Concat(append(theirs, *own)...)
}

// takeOn makes the series that some pledges begin the group's own, so that its next evaluation goes on with them or marks them.
func (g *group) takeOn(open []lease.Pledge) {
	for _, p := range open {
		i := slices.IndexFunc(g.rules, func(r *rule) bool { return r.hash() == p.Rule })
		if i < 0 {
			continue // it is an earlier version's, whose rows the trace has
		}
		if r, added := g.rules[i], addedBy(p); len(added.without(r.series)) > 0 {
			r.series, r.unconfirmed = r.series.with(added), true
		}
	}
}

// pledge makes pledges for one slot, and returns the earlier ones that contradict them.
func (g *group) pledge(made []lease.Pledge) ([]lease.Pledge, error) {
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
		contrary     []lease.Pledge
		sure, unsure int
		failure      = errors.New("one is away")
	)
	former := g.formerMembers()
	req, partners := &lease.Pledging{Key: g.key, Made: made, Slot: made[0].Slot}, append(g.partners(), former...)
	decided, left := sched.NewSignal(), len(partners)+1
	take := func(reply *[]lease.Pledge, err error) {
		mu.Lock()
		defer mu.Unlock()
		switch left--; {
		case err != nil:
			failure = err
		case slices.ContainsFunc(*reply, func(p lease.Pledge) bool { return p.Unsure }):
			unsure++
		default:
			sure, contrary = sure+1, append(contrary, *reply...)
		}
		// A member and its successor may both count for a slot at which the seat moved, so then all are heard.
		if (sure >= needed && len(former) == 0) || left == 0 {
			decided.Notify()
		}
	}
	take(g.r.servePledge(g.outer, req))
	for _, n := range partners {
		g.r.tasks.Go(func() {
			patience := silenceLimit
			if slices.Contains(former, n) { // it may have been stopped
				patience = tellEvery
			}
			ctx, cancel := g.r.rt.WithTimeout(g.outer, patience)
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
	return slices.DeleteFunc(g.lease.Voters(), func(n quorum.NodeID) bool { return !g.r.answers(g.r.peers[n]) })
}
