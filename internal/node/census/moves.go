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
	began := rt.Uptime()
	deadline := began + moveTimeout
	for pause, paused := firstMovePause, firstMovePause; paused < movePatience && rt.Uptime()+pause < deadline; paused += pause {
		changing := c.changing()
		if len(changing) > maxAwaitedShards {
			deadline = began + crowdedTimeout
		}
		if len(changing) == 0 || rt.Uptime() >= deadline || !sched.Sleep(ctx, rt, pause) {
			return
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
		pause += pause / 2
	}
}

// changing returns the shards that are in the middle of a move or a split.
// It returns none if another shard is short of a copy, since waiting would then change no verdict.
func (c *Census) changing() (changing []*quorum.Record) {
	for _, r := range c.Table {
		three := c.CopiesOf(r).Three
		switch {
		case three && r.Move == nil && len(c.Unconverged(r)) == 0:
		case c.changes(r):
			changing = append(changing, r)
		case !three:
			return nil
		}
	}
	return changing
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
