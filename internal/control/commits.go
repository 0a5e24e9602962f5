package control

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A disk is known to be old when it has fewer commits than control has witnessed (rule 9). A
// rollback to after the last count that control stored goes unseen, so counts are stored promptly.

const (
	// storeCountsGap is the least time between two transactions that store counts.
	storeCountsGap = 500 * time.Millisecond
	// storeCountsGapPerNode lengthens that in a large fleet, to at most 200 entries written a second.
	storeCountsGapPerNode = 5 * time.Millisecond
	// storeCountsPatience is how long such a transaction may take before nodes are told not to rely on it.
	storeCountsPatience = time.Second
)

// heedLodged holds a registration to a count that was lodged since the node's last one. Unlike
// witness it only accuses: hearsay does not show that this tenure has heard the start run (rule 7).
func (d *draft) heedLodged(reg *wire.Registration) {
	entry, l := d.nodes[reg.Node.ID], reg.Lodged
	if entry != nil && l.Disk == reg.Disk && l.Generation == d.Generation && l.Start >= entry.Start && l.Commits > max(entry.Commits, reg.Commits) {
		d.editNode(reg.Node.ID).Commits = l.Commits
	}
}

// count ignores a start that it cannot admit, whose heartbeat is told why.
func (t *term) count(_ context.Context, c *wire.CommitCount) (*wire.Counted, error) {
	s := t.state.Load()
	if s.Rebuilding || s.behind(c.Identity) || s.admit(c.Identity) != nil {
		return &wire.Counted{Unstored: true, Stuck: true}, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.noteCommits(c.Node, c.Commits)
	if c.Commits <= s.nodes[c.Node].Commits {
		return &wire.Counted{}, nil
	}
	t.counted.Notify() // the last attempt may have failed
	return &wire.Counted{Unstored: true, Stuck: t.countsDue > 0 && t.Runtime.Uptime() >= t.countsDue}, nil
}

// noteCommits takes a count that a node has reported. The caller holds t.mu.
func (t *term) noteCommits(id quorum.NodeID, commits uint64) {
	if p := t.presence(id); commits > p.commits {
		p.commits, p.committedAt = commits, t.Runtime.Uptime()
		t.counted.Notify()
	}
}

// storeCounts makes the reported counts durable until ctx ends.
func (t *term) storeCounts(ctx context.Context) {
	for t.Runtime.Wait(ctx, t.counted, sched.Forever) && ctx.Err() == nil {
		t.setCountsDue(t.Runtime.Uptime() + storeCountsPatience)
		// A failure means that the term has ended, or that a rebuild will take the counts from its witnesses.
		_, _ = t.amend(ctx, func(d *draft) error {
			for _, id := range d.ids {
				d.witness(id, t.presence(id).commits)
				d.noteBuild(id, t.presence(id).build(d.nodes[id]))
			}
			return nil
		})
		t.setCountsDue(0)
		nodes := len(t.state.Load().ids)
		sched.Sleep(ctx, t.Runtime, max(storeCountsGap, time.Duration(nodes)*storeCountsGapPerNode))
	}
}

func (t *term) setCountsDue(uptime time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.countsDue = uptime
}

// witness notes that this tenure has heard a node's latest start report a count of commits. 0 is no report.
func (d *draft) witness(id quorum.NodeID, commits uint64) {
	entry := d.nodes[id]
	if entry == nil || commits == 0 {
		return
	}
	if entry.HeardBy != d.Tenure.ID {
		d.editNode(id).HeardBy = d.Tenure.ID
	}
	if commits > entry.Commits {
		entry = d.editNode(id)
		entry.Commits, entry.Proofs = commits, nil // a start that commits has had its answer
	}
}

// uncounted reports whether the node's count was lost with control's data, and no running start has given it since.
func (n *nodeEntry) uncounted() bool { return n.rebuilt() && n.Commits == 0 }
