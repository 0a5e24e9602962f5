package admin

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// awaitMoves looks again at the shards that a census caught changing seats, until they have settled. For the
// moment that a move takes, new rows go to two members only. Reporting that would have status flicker all through
// a drain or a balancing, and hiding it would be a lie. Shards that were found in order are not looked at again.
func (a *Admin) awaitMoves(ctx context.Context, c *census, terms repair.Terms) {
	rt := a.cfg.Runtime
	deadline := rt.Uptime() + moveTimeout
	for pause, paused := firstMovePause, firstMovePause; paused < movePatience && rt.Uptime()+pause < deadline; paused += pause {
		if terms.Keys = c.changing(); len(terms.Keys) == 0 || !sched.Sleep(ctx, rt, pause) {
			return
		}
		var witnesses []witness
		for _, w := range c.nodes {
			if w.err == nil && c.involves(w.ID, terms.Keys) {
				witnesses = append(witnesses, witness{Node: w.Node, unchecked: w.unchecked, faltered: w.faltered})
			}
		}
		a.collect(ctx, witnesses, terms)
		c.amend(witnesses, terms.Keys)
		pause += pause / 2
	}
}

// changing returns the keys of the shards that are in the middle of a move or a split.
// It returns none if another shard is short of a copy, since waiting would then change no verdict.
func (c *census) changing() extent.Ranges {
	var keys []extent.Range
	for _, r := range c.table {
		three := c.copiesOf(r).three
		switch {
		case three && r.Move == nil && len(c.unconverged(r)) == 0:
		case c.changes(r):
			keys = append(keys, r.Keys)
		case !three:
			return nil
		}
	}
	return extent.RangesOf(keys...)
}

// changes reports whether a shard whose members are all up has a record that they have yet to act on.
func (c *census) changes(r *quorum.Record) bool {
	changing := r.Move != nil && r.Move.For == ""
	for _, m := range r.Members {
		standsIn := m.For != "" && !r.Joining(m.For) // one that is giving the seat back will soon be gone
		if down, listed := c.down[m.Node]; down || !listed || standsIn || m.Forgetful {
			return false
		}
		seat := c.seat(m.Node, r)
		changing = changing || seat == nil || seat.Record.Epoch != r.Epoch || seat.Changing
	}
	return changing
}

func (c *census) involves(node quorum.NodeID, keys extent.Ranges) bool {
	return slices.ContainsFunc(keys, func(keys extent.Range) bool {
		return slices.ContainsFunc(c.table.Overlapping(keys), func(r *quorum.Record) bool { return r.Involves(node) })
	})
}

// amend replaces what some nodes said of the shards on keys.
func (c *census) amend(witnesses []witness, keys extent.Ranges) {
	var records []*quorum.Record
	for _, w := range witnesses {
		i := slices.IndexFunc(c.nodes, func(old witness) bool { return old.ID == w.ID })
		if w.err != nil {
			c.nodes[i] = w
			continue
		}
		old := c.nodes[i].report
		for j, s := range old.Shards {
			if !keys.Overlaps(s.Record.Keys) {
				w.report.Shards, w.report.Tenants = append(w.report.Shards, s), append(w.report.Tenants, old.Tenants[j])
			}
		}
		c.nodes[i] = w
		for _, s := range w.report.Shards {
			records = append(records, s.Record)
		}
	}
	c.table = c.table.Adopt(slices.DeleteFunc(records, func(r *quorum.Record) bool { return !keys.Overlaps(r.Keys) })...)
	c.index()
}
