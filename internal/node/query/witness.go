package query

import (
	"context"
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Most of the cost of a small selection is its poll. Selections that need only the rows saved before some moment can share one:
// a member asks one other, its witness, what it knows of all the tenant's keys. If the member knows all of that on a selection's
// keys, the witness would add nothing to its own answer. Otherwise the selection polls as usual.

// witnesses has those of the selections of one context.
type witnesses struct {
	mu   sync.Mutex
	byID map[witnessID]*witness
}

type witnessID struct {
	tenant   string
	record   *quorum.Record
	from, to extent.Day
}

// witness is another member's answer, once heard is closed.
type witness struct {
	heard chan struct{}
	answer
}

type witnessesKey struct{}

// AsOfNow returns a context whose selections need have only the rows that are saved by now, and so may share their polls.
func AsOfNow(ctx context.Context) context.Context {
	return context.WithValue(ctx, witnessesKey{}, &witnesses{byID: map[witnessID]*witness{}})
}

// hearWitness gives the poll a second answer without a call of its own, if it can. This node's own answer is in.
func (s *shardRead) hearWitness(ctx context.Context) bool {
	all, _ := ctx.Value(witnessesKey{}).(*witnesses)
	id := witnessID{s.sel.Tenant, s.rec, extent.DayOf(s.sel.MinTime), extent.DayOf(s.sel.MaxTime)}
	own := s.poll.answers().of(s.cfg.View.Self())
	if all == nil || !own.vouched() || id.from < own.reply.Open || len(s.rec.Losses) > 0 {
		return false
	}
	other := s.witness(ctx, all, id)
	if !other.vouched() || id.from < other.reply.Open || len(other.reply.Known.ClipTo(s.keys).Subtract(own.reply.whole)) > 0 {
		return false
	}
	// Its own times say which of those writes the selection needs.
	reply := &askReply{Vouched: true, Known: own.reply.Known, Held: other.held.ClipTo(s.keys), Replaying: other.reply.Replaying, Open: other.reply.Open}
	s.poll.update(slices.Index(s.rec.Voters(), other.node), func(a *answer) { a.reply, a.held = reply, reply.Held })
	return true
}

// witness returns a witness's answer, which is empty if that is overdue. The first selection to need it asks.
func (s *shardRead) witness(ctx context.Context, all *witnesses, id witnessID) answer {
	all.mu.Lock()
	w, asked := all.byID[id]
	if !asked {
		w = &witness{heard: make(chan struct{})}
		all.byID[id] = w
	}
	all.mu.Unlock()
	if asked {
		if !s.rt.Wait(ctx, w.heard, maxOverdue) {
			return answer{}
		}
		return w.answer
	}
	defer close(w.heard)
	keys := extent.Ranges{rows.TenantRange(id.tenant)}.Intersect(extent.Ranges{s.rec.Keys})
	p := s.newPoll(s.rec, askRequest{Shard: s.rec.Ref(), Tenant: id.tenant, Keys: keys, MinTime: id.from.Start(), MaxTime: id.to.End()}, s.rec.Voters())
	i, second := s.turns()
	if p.state[i].node == s.cfg.View.Self() {
		i = second
	}
	p.send(ctx, i, p.state[i].node)
	w.answer = p.hearFrom(ctx, i)
	return w.answer
}
