package census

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
func (t *Taker) awaitMoves(ctx context.Context, c *Census, terms repair.Terms) {
	rt := t.cfg.Runtime
	deadline := rt.Uptime() + moveTimeout
	for pause, paused := firstMovePause, firstMovePause; paused < movePatience && rt.Uptime()+pause < deadline; paused += pause {
		if terms.Keys = c.changing(); len(terms.Keys) == 0 || !sched.Sleep(ctx, rt, pause) {
			return
		}
		var witnesses []Witness
		for _, w := range c.Nodes {
			if w.Err == nil && c.involves(w.ID, terms.Keys) {
				witnesses = append(witnesses, Witness{Node: w.Node, unchecked: w.unchecked, Faltered: w.Faltered})
			}
		}
		t.collect(ctx, witnesses, terms)
		t.noteLate(witnesses, c.Overview)
		c.amend(witnesses, terms.Keys)
		pause += pause / 2
	}
}

// changing returns the keys of the shards that are in the middle of a move or a split.
// It returns none if another shard is short of a copy, since waiting would then change no verdict.
func (c *Census) changing() extent.Ranges {
	var keys []extent.Range
	for _, r := range c.Table {
		three := c.CopiesOf(r).Three
		switch {
		case three && r.Move == nil && len(c.Unconverged(r)) == 0:
		case c.changes(r):
			keys = append(keys, r.Keys)
		case !three:
			return nil
		}
	}
	return extent.RangesOf(keys...)
}

// changes reports whether a shard whose members are all up has a record that they have yet to act on.
func (c *Census) changes(r *quorum.Record) bool {
	changing := r.Move != nil && r.Move.For == ""
	for _, m := range r.Members {
		standsIn := m.For != "" && !r.Joining(m.For) // one that is giving the seat back will soon be gone
		if down, listed := c.Down[m.Node]; down || !listed || standsIn || m.Forgetful {
			return false
		}
		seat := c.Seat(m.Node, r)
		changing = changing || seat == nil || seat.Record.Epoch != r.Epoch || seat.Changing
	}
	return changing
}

func (c *Census) involves(node quorum.NodeID, keys extent.Ranges) bool {
	return slices.ContainsFunc(keys, func(keys extent.Range) bool {
		return slices.ContainsFunc(c.Table.Overlapping(keys), func(r *quorum.Record) bool { return r.Involves(node) })
	})
}

// amend replaces what some nodes said of the shards on keys.
func (c *Census) amend(witnesses []Witness, keys extent.Ranges) {
	var records []*quorum.Record
	for _, w := range witnesses {
		i := slices.IndexFunc(c.Nodes, func(old Witness) bool { return old.ID == w.ID })
		if w.Err != nil {
			c.Nodes[i] = w
			continue
		}
		old := c.Nodes[i].Report
		for j, s := range old.Shards {
			if !keys.Overlaps(s.Record.Keys) {
				w.Report.Shards, w.Report.Tenants = append(w.Report.Shards, s), append(w.Report.Tenants, old.Tenants[j])
			}
		}
		c.Nodes[i] = w
		for _, s := range w.Report.Shards {
			records = append(records, s.Record)
		}
	}
	c.Table = c.Table.Adopt(slices.DeleteFunc(records, func(r *quorum.Record) bool { return !keys.Overlaps(r.Keys) })...)
	c.index()
}
