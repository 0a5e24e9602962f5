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
// a drain or a balancing, and hiding it would be a lie. Shards that were found in order are not looked at again,
// and nor are writes: in a large fleet each look finds others on their way, which were not saved before the question.
func (t *Taker) awaitMoves(ctx context.Context, c *Census, terms repair.Terms) {
	rt := t.cfg.Runtime
	began, left := rt.Uptime(), arrears{uncounted: terms.Keys}
	deadline := began + moveTimeout
	terms.Afresh = true
	for looks, pause, paused := 0, firstMovePause, firstMovePause; paused < movePatience && rt.Uptime()+pause < deadline; paused += pause {
		changing := c.changing(looks < spareLooks)
		if len(changing) > max(maxAwaitedShards, len(c.Table)/awaitedShare) {
			deadline = began + crowdedTimeout
		}
		if len(changing) == 0 || rt.Uptime() >= deadline || !sched.Sleep(ctx, rt, pause) {
			return
		}
		if looks++; looks == 1 {
			left.note(c, c.exposedIn)
		}
		var witnesses []Witness
		keysOf := keysByNode(changing)
		for _, w := range c.Nodes {
			if w.Err == nil && len(keysOf[w.ID]) > 0 {
				witnesses = append(witnesses, Witness{Node: w.Node, unchecked: w.unchecked, Faltered: w.Faltered, roll: w.roll, keys: extent.RangesOf(keysOf[w.ID]...)})
			}
		}
		t.collect(ctx, witnesses, terms)
		t.noteLate(witnesses, c.Overview)
		c.amend(witnesses)
		if slices.ContainsFunc(witnesses, func(w Witness) bool { return w.Err != nil }) {
			c.secured = nil // the earlier looks counted that node's copies
			return
		}
		left.note(c, c.exposedIn)
		c.secured = terms.Keys.Subtract(left.keys())
		pause += pause / 2
	}
}

// changing returns the shards that are in the middle of a move or a split, and if spare is set a few more whose shortage may be as brief.
// It returns none if another shard is short of a copy, since waiting would then change no verdict.
func (c *Census) changing(spare bool) (changing []*quorum.Record) {
	mayConverge := !slices.ContainsFunc(c.Table, keepsStandIn)
	spares := max(minSpareShards, len(c.Table)/awaitedShare)
	for _, r := range c.Table {
		three := c.CopiesOf(r).Three
		switch {
		case three && (!mayConverge || r.Move == nil && len(c.Unconverged(r)) == 0):
		case c.changes(r):
			changing = append(changing, r)
		case three:
		case spare && spares > 0 && len(r.Former) > 0 && c.allThere(r) && !slices.ContainsFunc(r.Owners(), c.isAway):
			changing, spares = append(changing, r), spares-1
		default:
			return nil
		}
	}
	return changing
}

// keepsStandIn reports whether a shard has a stand-in that is not giving its seat back.
func keepsStandIn(r *quorum.Record) bool {
	return slices.ContainsFunc(r.Members[:], func(m quorum.Member) bool { return m.For != "" && !r.Joining(m.For) })
}

// changes reports whether a shard that waits for no node has a record that its members have yet to act on.
func (c *Census) changes(r *quorum.Record) bool {
	return c.allThere(r) && (r.Move != nil && (r.Move.For == "" || !c.isAway(r.Move.For)) || slices.ContainsFunc(r.Members[:], func(m quorum.Member) bool {
		seat := c.Seat(m.Node, r)
		return seat == nil || seat.Record.Epoch != r.Epoch || seat.Changing
	}))
}

// allThere reports whether a shard's members are all up and have their disks, and the nodes that any stand in for are back.
func (c *Census) allThere(r *quorum.Record) bool {
	return !slices.ContainsFunc(r.Members[:], func(m quorum.Member) bool {
		down, listed := c.Down[m.Node]
		return down || !listed || m.Forgetful || m.For != "" && !r.Joining(m.For) && c.isAway(m.For)
	})
}

// isAway reports whether a node's copies do not count.
func (c *Census) isAway(id quorum.NodeID) bool {
	down, listed := c.Down[id]
	return down || !listed || slices.Contains(c.Unwell, id)
}

// keysByNode returns, for each node, the keys of those of the records that involve it.
func keysByNode(records []*quorum.Record) map[quorum.NodeID][]extent.Range {
	keys := map[quorum.NodeID][]extent.Range{}
	for _, r := range records {
		for _, id := range r.Holders() {
			keys[id] = append(keys[id], r.Keys)
		}
		if r.Move != nil {
			keys[r.Move.Joining] = append(keys[r.Move.Joining], r.Keys)
		}
	}
	return keys
}

// amend replaces what some nodes said of the shards on their keys.
func (c *Census) amend(witnesses []Witness) {
	var records []*quorum.Record
	for _, w := range witnesses {
		i, _ := slices.BinarySearchFunc(c.Nodes, w.ID, Witness.compareID)
		old := c.Nodes[i].Report
		if c.Nodes[i] = w; w.Err != nil {
			continue
		}
		for _, s := range w.Report.Shards {
			records = append(records, s.Record)
		}
		for j, s := range old.Shards {
			if !w.keys.Overlaps(s.Record.Keys) {
				w.Report.Shards, w.Report.Tenants = append(w.Report.Shards, s), append(w.Report.Tenants, old.Tenants[j])
			}
		}
	}
	c.Table = c.Table.Adopt(records...)
	c.index()
}
