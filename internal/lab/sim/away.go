package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// ConvergeWithout leaves the cluster alone while a host stays down or cut off. Within the Deadline, the replicas
// that can reach each other must all have every saved row that any of them has (P5). No operator helps them.
func (c *Cluster) ConvergeWithout(away *Host) {
	began := c.World.Elapsed()
	others := slices.DeleteFunc(slices.Clone(c.Hosts), func(h *Host) bool { return h == away })
	for _, h := range others {
		h.Start()
	}
	unscrubbed := c.harm.struck
	for pause := firstPoll; ; pause = min(2*pause, lastPoll) {
		c.Sleep(pause)
		// A start may have to wait for the absent host (rule 15), and is no replica until control has given it its shards.
		present := setOf(slices.DeleteFunc(slices.Clone(others), func(h *Host) bool { return !h.Serving() || !h.Node.View.Ready() }))
		for _, h := range c.hostsIn(unscrubbed & present) {
			if h.scrubHarm() {
				unscrubbed &^= h.bit()
			}
		}
		difference := c.difference(present, began)
		if absent := setOf(others) &^ present; difference == "" && absent != 0 && !c.mayWait(absent, began) {
			difference = fmt.Sprintf("%v have not started", c.hostsIn(absent))
		}
		if c.overdue(began) {
			c.traceNodes()
			c.Failf("P5: %v after the faults stopped, with %s still away: %s", Deadline, away, difference)
		}
		if difference == "" {
			c.note("converged without", away, c.World.Elapsed()-began)
			return
		}
	}
}

// mayWait reports whether hosts have had time to start, and a loss of their data or control's explains why they have not.
func (c *Cluster) mayWait(hosts hostSet, since time.Duration) bool {
	return c.World.Elapsed()-since > time.Minute && (c.harm.controlLost || hosts&^c.harm.forgetful == 0)
}

// difference describes a row, saved before a time, that one of the present hosts should have fetched from another. It is "" if there is none.
func (c *Cluster) difference(present hostSet, before time.Duration) string {
	copies, horizon, table, history := c.audit(), c.horizon(), c.Table(), c.PastDays()
	for _, r := range c.ledger.rows {
		rec := table.At(r.series.Key)
		if r.saved >= before || r.destroyed || r.mayBePurged() || r.day() < horizon || rec == nil {
			continue
		}
		sources := copies[r] & present & (c.holdersOf(rec) | c.shelfHolders(history, r))
		if history.Closed(r.day()) && sources.len() >= quorum.Replicas {
			continue // its three members are its replicas until a backfill pauses, and the keepers take it over
		}
		if lacking := c.replicasOf(r, rec, history) & present &^ copies[r]; sources != 0 && lacking != 0 {
			return fmt.Sprintf("%v have %v, and %v lack it", c.hostsIn(sources), r, c.hostsIn(lacking))
		}
	}
	return ""
}

// replicasOf returns a row's keepers, or its members if its day is open.
// Under the brake, a stand-in is no replica of the rows from before its time.
func (c *Cluster) replicasOf(r *Row, rec *quorum.Record, history quorum.PastDays) hostSet {
	isReplica := func(h *Host) bool {
		if history.Closed(r.day()) {
			return history.Shelves.At(r.series.Key).Keeps(h.ID)
		}
		return rec.Counts(h.ID) && (rec.Member(h.ID).For == "" || h.Serving() && !h.Node.View.Bulk().Braked)
	}
	return setOf(slices.DeleteFunc(slices.Clone(c.Hosts), func(h *Host) bool { return !isReplica(h) }))
}

// keepOneAway kills a host or cuts it off just as a storm ends, until the others have converged.
func (c *Cluster) keepOneAway(r *rand.Rand) {
	away := pick(r, c.Hosts...)
	if r.IntN(2) == 0 {
		defer c.Net.Heal()
		away.Isolate()
	} else {
		defer away.Start()
		away.Kill()
	}
	c.ConvergeWithout(away)
}
