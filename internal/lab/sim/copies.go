package sim

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// longestWatch is the longest time between two looks at status during a storm.
const longestWatch = 4 * time.Second

// stopCheckEvery is how many of those looks there are to each question whether a node can stop.
const stopCheckEvery = 3

// watch polls status until ctx ends, as an operator would, and at times asks whether a node can stop or be forgotten,
// or for the holes. Each answer is checked.
func (c *Cluster) watch(ctx context.Context) {
	for look := 0; c.rest(ctx, longestWatch); look++ {
		if via := c.anyServing(); via != nil {
			if c.Status(via); look%stopCheckEvery == 0 {
				c.OkToStop(via, c.Hosts[look/stopCheckEvery%len(c.Hosts)])
			} else if down := slices.IndexFunc(c.Hosts, func(h *Host) bool { return !h.Serving() }); look%stopCheckEvery == 1 && down >= 0 {
				c.MayForget(via, c.Hosts[down])
			} else if c.harm.struck != 0 {
				c.Holes(via)
			}
		}
	}
}

// auditAfterDrains is audit, or nil if no node has been drained. A drain may put two owners in one
// zone, and the copy in the third is then deleted, perhaps just after status has rightly counted it.
func (c *Cluster) auditAfterDrains() map[*Row]hostSet {
	if c.Stats.Events["drain"] == 0 {
		return nil
	}
	return c.audit()
}

// auditIfCrowded is audit, or nil unless a shard has members in one zone and a holder that is leaving or has left.
// That holder may have the only copy in the third zone, and delete it just after status has rightly counted it.
func (c *Cluster) auditIfCrowded() map[*Row]hostSet {
	for _, rec := range c.Table() {
		var members hostSet
		for _, m := range rec.Members {
			if h := c.Host(m.Node); h != nil {
				members |= h.bit()
			}
		}
		if c.zonesOf(members) < members.len() && (rec.Move != nil || len(rec.Former) > 0) {
			return c.audit()
		}
	}
	return nil
}

// checkThreeCopies checks a claim that every row saved before asked is on three nodes, in three zones where there are three.
// It excuses the copies that a fault took unnoticed or after the question, and not those of a disk that was wiped before it.
func (c *Cluster) checkThreeCopies(asked time.Duration, before, crowded map[*Row]hostSet, via *Host, status adminapi.Status) {
	c.Stats.Events["three copies claimed"]++
	if before == nil {
		before = c.undrained // the first drain may have begun since the question
	}
	empty := c.emptiedBefore(asked)
	serving := map[string]bool{}
	for _, n := range status.Nodes {
		if n.Up && !n.Draining {
			serving[n.Zone] = true
		}
	}
	copies, horizon := c.audit(), c.horizon()
	for _, r := range c.ledger.rows {
		if r.saved >= asked || r.destroyed || r.mayBePurged() || r.day() < horizon {
			continue
		}
		excused := r.struck &^ empty
		holders := copies[r] | excused
		if holders.len() < quorum.Replicas {
			c.Failf("%s says that every row has three copies, but only %v have %v", via, c.hostsIn(copies[r]), r)
		}
		zones := max(c.zonesOf(holders), c.zonesOf(before[r]|excused), c.zonesOf(crowded[r]), c.zonesAtDrains(r, asked)) // each at one instant
		if zones < min(len(serving), quorum.Replicas) {
			c.Failf("%s says that every row has three copies, but %v is on %v, in %d zones", via, r, c.hostsIn(copies[r]), zones)
		}
	}
}

// emptiedBefore returns the hosts that were wiped before a time, and that nothing has harmed since.
func (c *Cluster) emptiedBefore(t time.Duration) (empty hostSet) {
	for _, number := range slices.Sorted(maps.Keys(c.harm.wiped)) {
		if c.harm.wiped[number] < t {
			empty |= 1 << number
		}
	}
	return empty &^ c.harm.unreliable
}

// drainAudit is where the rows were when a drain was asked for.
type drainAudit struct {
	at     time.Duration
	copies map[*Row]hostSet
}

// zonesAtDrains returns the most zones in which a row was at any drain since a question. A call can take seconds,
// in which a row may reach its third zone, be rightly counted, and leave it again because of a drain.
func (c *Cluster) zonesAtDrains(r *Row, asked time.Duration) (zones int) {
	for _, d := range c.drains {
		if d.at >= asked {
			zones = max(zones, c.zonesOf(d.copies[r]))
		}
	}
	return zones
}

// zonesOf counts the zones of some hosts. One that has left the cluster counts as a zone of its own.
func (c *Cluster) zonesOf(set hostSet) int {
	hosts, zones := c.hostsIn(set), map[int]bool{}
	for _, h := range hosts {
		zones[h.zone()] = true
	}
	return len(zones) + set.len() - len(hosts)
}
