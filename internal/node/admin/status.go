package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Status asks every node how it stands. It takes bounded time whatever is down.
func (a *Admin) Status(ctx context.Context) Status {
	awaitControls := a.beginCanvass(ctx)
	c := a.takeRestedCensus(ctx)
	s, controls := c.status(), awaitControls()
	s.Control.Processes = controlProcesses(controls)
	s.Warnings = slices.Insert(s.Warnings, 0, s.Control.warnings()...)
	s.Upgrade = c.upgrade(a.cfg.View.ClusterVersion(), a.cfg.Endpoint.Build.Supports, controls)
	calendar := a.cfg.View.Clock.Calendar()
	now, doubt := a.cfg.View.Clock.Now()
	if id := a.cfg.Endpoint.Cluster(); id != 0 {
		s.Identity = id.String()
	}
	s.Waiting = c.waits(&s, a.cfg.Runtime.Now())
	s.Warnings = append(s.Warnings, certificateWarnings(s.Nodes, a.cfg.Runtime.Now())...)
	s.Warnings = append(s.Warnings, unconfirmedRules(a.cfg.View.Tenants())...)
	s.Retention = describeRetention(calendar)
	s.Warnings = append(s.Warnings, timeWarnings(calendar, now, doubt)...)
	return s
}

func (c *census) status() Status {
	holes := c.holes()
	s := Status{
		Holes: len(holes.Holes), Doubts: len(holes.Doubts), Losses: len(holes.Accepted), Shards: len(c.table),
		Shelves: len(c.shelves), ThreeCopies: c.table.Complete(), Waiting: []Wait{},
		Control: c.controlStatus(), Nodes: c.nodeStatuses(), Refusing: c.refusing(),
	}
	for _, n := range s.Nodes {
		s.Wants += n.Wants
		s.BytesToMove += n.BytesToMove
	}

	if c.willMove() {
		s.BytesToMove = max(s.BytesToMove, 1)
	}
	for _, w := range c.nodes {
		if w.err == nil {
			s.OneCopy += w.report.Kept.OneCopy
		}
	}

	var blockers tally
	zones := zonesOf(c.nodes, c.overview)
	if s.Holes+s.Doubts > 0 {
		s.Reasons = append(s.Reasons, fmt.Sprintf("%s and %s are open: see `stemma holes`",
			count(s.Holes, "hole"), count(s.Doubts, "doubt")))
	}
	if o := c.overview; !c.table.Complete() && o != nil && !o.Formed && !o.Rebuilding {
		s.Reasons = append(s.Reasons, wire.Unformed)
	} else if !c.table.Complete() {
		s.Reasons = append(s.Reasons, "the cluster has not formed, or this node has not heard from control")
	}
	if o := c.overview; o != nil && o.Rebuilding {
		s.Reasons = append(s.Reasons, "control is being rebuilt from the nodes: "+o.Obstacle)
	}
	s.Reasons = append(s.Reasons, c.bucketsAway()...)
	if faltered := c.faltered(); len(faltered) > 0 {
		s.Reasons = append(s.Reasons, fmt.Sprintf("a write to the disk has just failed on %s", inline(faltered, maxInline)))
	}
	if bound := c.bound(); len(bound) > 0 {
		s.Reasons = append(s.Reasons, fmt.Sprintf("control has yet to tell %s that its rebuild is over", inline(bound, maxInline)))
	}
	for _, r := range c.table {
		if r.Move != nil {
			s.Moves++
			blockers.add(fmt.Sprintf("%s is handing over to %s", r.Move.Leaving, r.Move.Joining))
		}
		for _, m := range r.Members {
			if m.For != "" {
				s.StandIns++
				blockers.add(fmt.Sprintf("another node stands in for %s", m.For))
			}
			if seat := c.seat(m.Node, r); seat != nil {
				s.OneCopy += seat.OneCopy
			}
		}
		unconverged, counted := c.unconverged(r), c.copiesOf(r)
		blockers.add(unconverged...)
		s.ThreeCopies = s.ThreeCopies && counted.three
		s.BytesOnTwoCopies += counted.bytesOnTwo
		s.BytesOnOneCopy += counted.bytesOnOne
		spread := zones.spread(membersOf(r))
		if spread < zones.wanted {
			blockers.add(fmt.Sprintf("the copies are in %d of %d zones", spread, zones.wanted))
		}
		blockers.add(c.shortOfCopies(r, counted, len(unconverged) > 0 || spread < zones.wanted || hasStandIn(r))...)
	}
	c.addProgress(&s)
	s.Reasons = shortened(slices.Concat(s.Reasons, blockers.lines(), c.misplacedShelves(zones)))
	s.Converged, s.Warnings = len(s.Reasons) == 0, c.warnings()
	for i, n := range s.Nodes {
		s.Nodes[i].UnreadAccepted = len(n.Unread) > 0 && s.Losses > 0 && s.Accounted()
	}
	return s
}

// willMove reports whether control may yet move shelves for a backfill that it has not weighed. How many bytes is not known.
func (c *census) willMove() bool {
	return len(c.nodes) > quorum.Replicas && slices.ContainsFunc(c.nodes, func(w witness) bool { return w.err == nil && w.report.Backfilling })
}

func hasStandIn(r *quorum.Record) bool {
	return slices.ContainsFunc(r.Members[:], func(m quorum.Member) bool { return m.For != "" })
}

// bound returns the nodes that are up and bound by a testimony. Members or not, they may refuse requests.
func (c *census) bound() (nodes []quorum.NodeID) {
	for _, w := range c.nodes {
		if w.err == nil && w.report.Bound {
			nodes = append(nodes, w.ID)
		}
	}
	return nodes
}

// whyUnwell says why the copies of a node that answers do not count.
func (c *census) whyUnwell(id quorum.NodeID) string {
	if slices.ContainsFunc(c.nodes, func(w witness) bool { return w.ID == id && w.unchecked }) {
		return "has yet to check its parts"
	}
	return "is not healthy"
}

// faltered returns the nodes that count, and may be about to be found unwell.
func (c *census) faltered() (nodes []quorum.NodeID) {
	for _, w := range c.nodes {
		if w.faltered && !slices.Contains(c.unwell, w.ID) {
			nodes = append(nodes, w.ID)
		}
	}
	return nodes
}

// unconverged says why a shard's members are not known to hold every saved row.
// A member that cannot vouch is named alone, since its peers only echo it.
func (c *census) unconverged(r *quorum.Record) []string {
	var unfit, lagging []string
	for _, m := range r.Members {
		switch why, seat := c.unfit(m, r), c.seat(m.Node, r); {
		case why != "":
			unfit = append(unfit, why)
		case seat.Converged, m.For != "" && seat.Wants > 0: // a stand-in is not meant to have the older rows
		case seat.Wants > 0:
			lagging = append(lagging, fmt.Sprintf("%s lacks writes", m.Node))
		default:
			lagging = append(lagging, fmt.Sprintf("%s says: %s", m.Node, seat.Reason))
		}
	}
	if len(unfit) > 0 {
		return unfit
	}
	return lagging
}

// unfit says why a member cannot vouch for the shard, or returns "".
func (c *census) unfit(m quorum.Member, r *quorum.Record) string {
	switch seat := c.seat(m.Node, r); {
	case m.Forgotten:
		return fmt.Sprintf("%s is forgotten and not yet replaced", m.Node)
	case c.down[m.Node]:
		return fmt.Sprintf("%s is down", m.Node)
	case slices.Contains(c.unwell, m.Node):
		return fmt.Sprintf("%s %s", m.Node, c.whyUnwell(m.Node))
	case seat == nil || seat.Record.Epoch != r.Epoch:
		return fmt.Sprintf("%s has yet to hear of the latest placement", m.Node)
	case !seat.Proven:
		return fmt.Sprintf("%s has yet to check its data with its partners", m.Node)
	case m.Forgetful: // a second loss would be a doubt
		return fmt.Sprintf("control has yet to note that %s has recovered", m.Node)
	}
	return ""
}

func (c *census) nodeStatuses() []NodeStatus {
	nodes := make([]NodeStatus, len(c.nodes))
	byID := make(map[quorum.NodeID]*NodeStatus, len(nodes))
	builds := c.builds()
	for i, w := range c.nodes {
		nodes[i], byID[w.ID] = w.status(), &nodes[i]
		nodes[i].Version = builds[w.ID].Release
		nodes[i].setHealth(health.Verdict{})
	}
	if c.overview != nil {
		for _, o := range c.overview.Nodes {
			if n := byID[o.Node.ID]; n != nil {
				n.Draining, n.Shelves, n.FormerShelves = o.Draining, o.Shelves, o.FormerShelves
				n.setHealth(o.Health)
				if o.Draining {
					n.BytesToMove = max(n.BytesToMove, n.Bytes)
				}
			}
		}
	}
	for _, r := range c.table {
		holders := r.Holders()
		if r.Move != nil && !slices.Contains(holders, r.Move.Joining) {
			holders = append(holders, r.Move.Joining)
		}
		for _, id := range holders {
			if n := byID[id]; n != nil {
				n.addShard(r)
			}
		}
	}
	c.addShelves(byID)
	return nodes
}

func (w witness) status() NodeStatus {
	n := NodeStatus{ID: w.ID, Zone: w.Zone, URL: w.URL}
	if w.err != nil {
		n.Error = w.err.Error()
		return n
	}
	r := w.report
	n.Up, n.Proven = true, r.Registered
	n.Authorities, n.Refilling, n.Unread = r.Authorities, r.Refilling, r.Unread
	if r.CertificateExpiry != 0 {
		n.CertificateExpiry = time.Unix(r.CertificateExpiry, 0).UTC()
	}
	n.Parts, n.Bytes, n.Claims, n.RepairBytesIn = r.Parts, r.Bytes, r.Claims, r.BytesIn
	n.FreeBytes, n.TotalBytes, n.DiskError, n.Quarantined = r.FreeBytes, r.TotalBytes, r.DiskError, r.Quarantined
	n.Wants, n.BytesToMove, n.BucketError = r.Kept.Wants, r.Surplus, r.BucketError
	n.Progress = Progress{BytesDone: r.Healed, BytesPerSecond: r.Rate}
	for _, s := range r.Shards {
		n.Wants, n.Holes = n.Wants+s.Wants, n.Holes+len(s.Holes)
		n.Proven = n.Proven && (s.Proven || s.Record.Member(w.ID) == nil)
	}
	return n
}

// addShard counts a shard that involves the node toward its status.
func (n *NodeStatus) addShard(r *quorum.Record) {
	if r.Member(n.ID) == nil && !r.Joining(n.ID) {
		n.Former++
		return
	}
	n.Shards++
}

// addShelves counts toward the nodes' status the shelves that name them.
func (c *census) addShelves(byID map[quorum.NodeID]*NodeStatus) {
	for _, w := range c.nodes {
		if n := byID[w.ID]; w.err == nil { // control's word may be missing, or older than the node's own
			n.Shelves = choose(c.overview == nil, w.report.Shelves, n.Shelves)
			n.FormerShelves = max(n.FormerShelves, w.report.Shelves-n.Shelves)
		}
	}
}

func (c *census) controlStatus() ControlStatus {
	if c.overview == nil {
		return ControlStatus{Error: c.controlErr.Error()}
	}
	o := c.overview
	return ControlStatus{
		Up: true, Active: o.Active, Rebuilding: o.Rebuilding, Absent: o.Absent, Braked: o.Braked, Unsteady: o.Unsteady, BulkBytesPerSecond: o.BulkBytesPerSecond,
	}
}

// tally counts the shards that share a complaint.
type tally struct {
	complaints []string // in order of first appearance
	shards     map[string]int
}

func (t *tally) add(complaints ...string) {
	if t.shards == nil {
		t.shards = map[string]int{}
	}
	for _, complaint := range complaints {
		if t.shards[complaint]++; t.shards[complaint] == 1 {
			t.complaints = append(t.complaints, complaint)
		}
	}
}

// lines returns the complaints, the most widespread first.
func (t *tally) lines() []string {
	lines := slices.Clone(t.complaints)
	slices.SortStableFunc(lines, func(a, b string) int { return t.shards[b] - t.shards[a] })
	for i, complaint := range lines {
		lines[i] = fmt.Sprintf("%s (%s)", complaint, count(t.shards[complaint], "shard"))
	}
	return lines
}
