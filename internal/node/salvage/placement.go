package salvage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The node that the operator calls may have old routes. So it tells each owner which record or shelf it went by,
// and a node that has a newer one, in which it owns the rows no more, answers with that.

var errMoved = errors.New("the rows have other owners by now")

// Placement is what a node has heard of who owns some keys.
type Placement struct {
	Records []*quorum.Record
	Shelves []*quorum.Shelf
	Open    extent.Day
}

func (r *Receiver) placement(keys extent.Range) *Placement {
	history := r.view.PastDays()
	records := slices.DeleteFunc(slices.Clone(r.view.Shards(keys)), (*quorum.Record).IsHint)
	return &Placement{Records: records, Shelves: history.Shelves.Overlapping(keys), Open: history.Open}
}

func (r *Receiver) adopt(p *Placement) {
	if p != nil && !slices.Contains(p.Shelves, nil) {
		r.view.Adopt(p.Records...)
		r.view.AdoptPastDays(p.Open, p.Shelves...)
	}
}

// asOwner takes a step if this node owns a day's rows on keys. It looks afterwards too, since a
// node that has lost its place meanwhile may already have been seen to hold nothing.
func (r *Receiver) asOwner(by *Placement, day extent.Day, keys extent.Ranges, step func() (*Shortfall, error)) (*Shortfall, error) {
	r.adopt(by)
	refusal := func() (*Shortfall, error) {
		shares, err := r.shares(day, keys)
		if slices.ContainsFunc(shares, func(s share) bool { return !slices.Contains(s.owners, r.view.Self()) }) {
			return &Shortfall{Moved: r.placement(keys.Hull())}, nil
		}
		return nil, err
	}
	if moved, err := refusal(); moved != nil || err != nil {
		return moved, err
	}
	reply, err := step()
	if moved, err := refusal(); moved != nil || err != nil {
		return moved, err
	}
	return reply, err
}

// askPresentOwners is askOwners. If a node has newer news than this one, it takes that and fails with errMoved.
func askPresentOwners[Req any](ctx context.Context, r *Receiver, m call[Req, Shortfall], s share, req *Req, needed int) ([]*Shortfall, error) {
	replies, err := askOwners(ctx, r, m, s, req, needed)
	if err != nil {
		r.view.Refresh() // they may all have gone
	}
	owning := 0
	for _, reply := range replies {
		if r.adopt(reply.Moved); reply.Moved == nil {
			replies[owning] = reply
			owning++
		}
	}
	if owning < len(replies) {
		present, _ := r.shares(s.day, extent.Ranges{s.keys})
		if owning < needed || len(present) != 1 || !slices.Equal(present[0].owners, s.owners) {
			return nil, fmt.Errorf("on the keys %v, %w", s.keys, errMoved)
		}
	}
	return replies[:owning], err
}

// followingMoves takes a step again if its rows have moved, while this node comes to know their new owners.
func followingMoves[Req, Reply any](ctx context.Context, r *Receiver, step func(context.Context, *Req) (*Reply, error), req *Req) (*Reply, error) {
	rt := r.peers.Runtime
	reply, err := step(ctx, req)
	if errors.Is(err, errMoved) {
		for deadline := rt.Uptime() + settlePatience; err != nil && rt.Uptime() < deadline && sched.Sleep(ctx, rt, settlePause); {
			reply, err = step(ctx, req)
		}
	}
	return reply, err
}
