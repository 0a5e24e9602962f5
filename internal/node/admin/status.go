package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/census"
)

// Status asks every node how it stands. It takes bounded time whatever is down.
func (a *Admin) Status(ctx context.Context) adminapi.Status {
	awaitControls := a.beginCanvass(ctx)
	c := censusView{a.cfg.Census.TakeRested(ctx)}
	s, controls := c.status(), awaitControls()
	s.Control.Processes = controlProcesses(controls)
	s.Warnings = slices.Insert(s.Warnings, 0, s.Control.Warnings()...)
	s.Upgrade = c.upgrade(a.cfg.View.ClusterVersion(), a.cfg.Endpoint.Build.Supports, controls)
	calendar := a.cfg.View.Clock.Calendar()
	now, doubt := a.cfg.View.Clock.Exact()
	if id := a.cfg.Endpoint.Cluster(); id != 0 {
		s.Identity = id.String()
	}
	s.Waiting = c.waits(&s, a.cfg.Runtime.Now())
	c.addOutlook(&s, a.cfg.Runtime.Now())
	s.Warnings = append(s.Warnings, certificateWarnings(s.Nodes, a.cfg.Runtime.Now())...)
	s.Warnings = append(s.Warnings, unconfirmedPolicies(a.cfg.View.Tenants())...)
	s.Retention = describeRetention(calendar)
	s.Warnings = append(s.Warnings, timeWarnings(calendar, now, doubt)...)
	return s
}

func (c censusView) status() adminapi.Status {
	holes := c.holes()
	s := adminapi.Status{
		Holes: len(holes.Holes), Doubts: len(holes.Doubts), Losses: len(holes.Accepted), Shards: len(c.Table),
		Shelves: len(c.Shelves), ThreeCopies: c.ThreeCopies(), Waiting: []adminapi.Wait{},
		Control: c.controlStatus(), Nodes: c.nodeStatuses(), Refusing: c.refusing(c.IsLate),
	}
	for _, n := range s.Nodes {
		s.Wants += n.Wants
		s.BytesToMove += n.BytesToMove
	}

	if c.willMove() {
		s.BytesToMove = max(s.BytesToMove, 1)
	}
	for _, w := range c.Nodes {
		if w.Err == nil {
			s.OneCopy += w.Report.Kept.OneCopy
		}
	}

	var blockers phrase.Tally
	zones := census.ZonesOf(c.Nodes, c.Overview)
	if s.Holes+s.Doubts > 0 {
		s.Reasons = append(s.Reasons, fmt.Sprintf("%s and %s are open: see `stemma holes`",
			phrase.Count(s.Holes, "hole"), phrase.Count(s.Doubts, "doubt")))
	}
	if o := c.Overview; !c.Table.Complete() && o != nil && !o.Formed && !o.Rebuilding {
		s.Reasons = append(s.Reasons, wire.Unformed)
	} else if !c.Table.Complete() {
		s.Reasons = append(s.Reasons, "the cluster has not formed, or this node has not heard from control")
	}
	if o := c.Overview; o != nil && o.Rebuilding {
		s.Reasons = append(s.Reasons, "control is being rebuilt from the nodes: "+o.Obstacle)
	}
	s.Reasons = append(s.Reasons, c.bucketsAway()...)
	if faltered := c.faltered(); len(faltered) > 0 {
		s.Reasons = append(s.Reasons, fmt.Sprintf("a write to the disk has just failed on %s", phrase.Inline(faltered, phrase.MaxInline)))
	}
	if bound := c.bound(); len(bound) > 0 {
		s.Reasons = append(s.Reasons, fmt.Sprintf("control has yet to tell %s that its rebuild is over", phrase.Inline(bound, phrase.MaxInline)))
	}
	if untold := c.untold(); len(untold) > 0 {
		s.Reasons = append(s.Reasons, fmt.Sprintf("control has restarted, and has yet to tell %s of a deletion or retention", phrase.Inline(untold, phrase.MaxInline)))
	}
	for _, r := range c.Table {
		if r.Move != nil {
			s.Moves++
			blockers.Add(fmt.Sprintf("%s is handing over to %s", r.Move.Leaving, r.Move.Joining))
		}
		for _, m := range r.Members {
			if m.For != "" {
				s.StandIns++
				blockers.Add(fmt.Sprintf("another node stands in for %s", m.For))
			}
			if seat := c.Seat(m.Node, r); seat != nil {
				s.OneCopy += seat.OneCopy
			}
		}
		unconverged, counted := c.Unconverged(r), c.CopiesOf(r)
		blockers.Add(unconverged...)
		s.BytesOnTwoCopies += counted.BytesOnTwo
		s.BytesOnOneCopy += counted.BytesOnOne
		spread, crowded := zones.Spread(census.MembersOf(r)), zones.ShareAMachine(census.MembersOf(r))
		if spread < zones.Wanted {
			blockers.Add(fmt.Sprintf("the copies are in %d of %d zones", spread, zones.Wanted))
		} else if crowded {
			blockers.Add("two copies are on one machine")
		}
		blockers.Add(c.shortOfCopies(r, counted, len(unconverged) > 0 || spread < zones.Wanted || crowded || hasStandIn(r))...)
	}
	c.addProgress(&s)
	s.Reasons = phrase.Shortened(slices.Concat(s.Reasons, blockers.Lines(), c.misplacedShelves(zones)))
	s.Converged, s.Warnings = len(s.Reasons) == 0, c.warnings()
	for i, n := range s.Nodes {
		s.Nodes[i].UnreadAccepted = len(n.Unread) > 0 && s.Losses > 0 && s.Accounted()
	}
	return s
}

// willMove reports whether control may yet move shelves for a backfill that it has not weighed. How many bytes is not known.
func (c censusView) willMove() bool {
	return len(c.Nodes) > quorum.Replicas && slices.ContainsFunc(c.Nodes, func(w census.Witness) bool { return w.Err == nil && w.Report.Backfilling })
}

func hasStandIn(r *quorum.Record) bool {
	return slices.ContainsFunc(r.Members[:], func(m quorum.Member) bool { return m.For != "" })
}

// bound returns the nodes that are up and bound by a testimony. Members or not, they may refuse requests.
func (c censusView) bound() (nodes []quorum.NodeID) {
	for _, w := range c.Nodes {
		if w.Err == nil && w.Report.Bound {
			nodes = append(nodes, w.ID)
		}
	}
	return nodes
}

// untold returns the nodes that lack the latest policies of tenants, and follow another tenure than the one
// that made those. What such a node hears from its peers is unconfirmed, so it refuses the rows in question.
func (c censusView) untold() (nodes []quorum.NodeID) {
	var latest tenant.Stamp
	for _, w := range c.Nodes {
		if w.Err == nil && w.Report.Policies.Version > latest.Version {
			latest = w.Report.Policies
		}
	}
	for _, w := range c.Nodes {
		if w.Err == nil && w.Report.Follows != 0 && w.Report.Follows != latest.Tenure && w.Report.Policies.Version < latest.Version {
			nodes = append(nodes, w.ID)
		}
	}
	return nodes
}

// faltered returns the nodes that count, and may be about to be found unwell.
func (c censusView) faltered() (nodes []quorum.NodeID) {
	for _, w := range c.Nodes {
		if w.Faltered && !slices.Contains(c.Unwell, w.ID) {
			nodes = append(nodes, w.ID)
		}
	}
	return nodes
}

func (c censusView) nodeStatuses() []adminapi.NodeStatus {
	nodes := make([]adminapi.NodeStatus, len(c.Nodes))
	byID := make(map[quorum.NodeID]*adminapi.NodeStatus, len(nodes))
	builds := c.builds()
	for i, w := range c.Nodes {
		nodes[i], byID[w.ID] = statusOf(w), &nodes[i]
		nodes[i].Version = builds[w.ID].Release
		setHealth(&nodes[i], health.Verdict{})
	}
	if c.Overview != nil {
		for _, o := range c.Overview.Nodes {
			if n := byID[o.Node.ID]; n != nil {
				n.Draining, n.Shelves, n.FormerShelves = o.Draining, o.Shelves, o.FormerShelves
				setHealth(n, o.Health)
				if o.Draining {
					n.BytesToMove = max(n.BytesToMove, n.Bytes)
				}
			}
		}
	}
	for _, r := range c.Table {
		holders := r.Holders()
		if r.Move != nil && !slices.Contains(holders, r.Move.Joining) {
			holders = append(holders, r.Move.Joining)
		}
		for _, id := range holders {
			if n := byID[id]; n != nil {
				addShard(n, r)
			}
		}
	}
	c.addShelves(byID)
	return nodes
}

func statusOf(w census.Witness) adminapi.NodeStatus {
	n := adminapi.NodeStatus{ID: w.ID, Zone: w.Zone, Machine: w.Machine, Role: w.Role, URL: w.URL}
	if w.Err != nil {
		n.Error, n.Late = w.Err.Error(), w.Late
		return n
	}
	r := w.Report
	n.Up, n.Proven = true, r.Registered
	n.Authorities, n.Refilling, n.Unread = r.Authorities, r.Refilling, r.Unread
	if r.CertificateExpiry != 0 {
		n.CertificateExpiry = time.Unix(r.CertificateExpiry, 0).UTC()
	}
	n.Parts, n.Bytes, n.Claims, n.RepairBytesIn = r.Parts, r.Bytes, r.Claims, r.BytesIn
	n.FreeBytes, n.TotalBytes, n.DiskError, n.Quarantined = r.FreeBytes, r.TotalBytes, r.DiskError, r.Quarantined
	n.Wants, n.BytesToMove, n.BucketError = r.Kept.Wants, r.Surplus, r.BucketError
	n.DirFreeBytes, n.BucketFreeBytes = r.DirFreeBytes, r.BucketFreeBytes
	n.Progress = adminapi.Progress{BytesDone: r.Healed, BytesPerSecond: r.Rate}
	for _, s := range r.Shards {
		n.Wants, n.Holes = n.Wants+s.Wants, n.Holes+len(s.Holes)
		n.Proven = n.Proven && (s.Proven || s.Record.Member(w.ID) == nil)
	}
	return n
}

// addShard counts a shard that involves the node toward its status.
func addShard(n *adminapi.NodeStatus, r *quorum.Record) {
	if r.Member(n.ID) == nil && !r.Joining(n.ID) {
		n.Former++
		return
	}
	n.Shards++
}

// addShelves counts toward the nodes' status the shelves that name them.
func (c censusView) addShelves(byID map[quorum.NodeID]*adminapi.NodeStatus) {
	for _, w := range c.Nodes {
		if n := byID[w.ID]; w.Err == nil { // control's word may be missing, or older than the node's own
			n.Shelves = phrase.Choose(c.Overview == nil, w.Report.Shelves, n.Shelves)
			n.FormerShelves = max(n.FormerShelves, w.Report.Shelves-n.Shelves)
		}
	}
}

func (c censusView) controlStatus() adminapi.ControlStatus {
	if c.Overview == nil {
		return adminapi.ControlStatus{Error: c.ControlErr.Error()}
	}
	o := c.Overview
	return adminapi.ControlStatus{
		Up: true, Active: o.Active, Rebuilding: o.Rebuilding, Absent: o.Absent, Braked: o.Braked, Unsteady: o.Unsteady, BulkBytesPerSecond: o.BulkBytesPerSecond,
	}
}

// shortOfCopies says why a shard's rows are not on three nodes, if its members' own state does not.
func (c censusView) shortOfCopies(r *quorum.Record, counted census.Copies, explained bool) (why []string) {
	for _, lack := range counted.Past.Lacking {
		switch {
		case lack.Keeper == "":
			why = append(why, "a node that kept past days is gone, and is not yet replaced")
		case c.Down[lack.Keeper]:
			why = append(why, fmt.Sprintf("%s keeps past days, and %s", lack.Keeper, c.WhySilent(lack.Keeper)))
		case slices.Contains(c.Unwell, lack.Keeper):
			why = append(why, fmt.Sprintf("%s keeps past days, and %s", lack.Keeper, c.WhyUnwell(lack.Keeper)))
		default:
			why = append(why, fmt.Sprintf("%s lacks rows of past days", lack.Keeper))
		}
	}
	if !counted.Three && !explained && len(why) == 0 && len(r.Doubts) == 0 {
		why = append(why, "some rows are not on three nodes in different zones")
	}
	return why
}

// misplacedShelves says how many shelves lack a keeper, or have theirs in too few zones or on too few machines.
func (c censusView) misplacedShelves(zones census.Zoning) (why []string) {
	var short, crowded int
	for _, shelf := range c.Shelves {
		if zones.Spread(shelf.Keepers) < zones.Wanted {
			short++
		} else if zones.ShareAMachine(shelf.Keepers) {
			crowded++
		}
	}
	if crowded > 0 {
		why = append(why, fmt.Sprintf("past days have two keepers on one machine (%s)", phrase.CountShelves(crowded)))
	}
	if short > 0 {
		why = append(why, fmt.Sprintf("past days are kept in fewer than %s (%s)", phrase.Count(zones.Wanted, "zone"), phrase.CountShelves(short)))
	}
	return why
}

// bucketsAway says which nodes cannot reach their buckets, if any.
func (c censusView) bucketsAway() []string {
	var nodes []quorum.NodeID
	var cause string
	for _, w := range c.Nodes {
		if w.LacksBucket() {
			nodes, cause = append(nodes, w.ID), w.Report.BucketError
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%s cannot reach S3, and can neither flush nor read parts: %s", phrase.Inline(nodes, phrase.MaxInline), cause)}
}

// setHealth gives a node control's verdict. Where that finds nothing wrong, or control
// is away, what the node itself has just answered decides.
func setHealth(n *adminapi.NodeStatus, v health.Verdict) {
	switch {
	case v.State != health.OK && (!n.Down() || v.State == health.Unreachable):
	case n.Late:
		v.State, v.Reason = health.Slow, n.Error
	case !n.Up:
		v.State, v.Reason = health.Unreachable, n.Error
	case n.DiskError != "":
		v.State, v.Reason = health.Failed, "it cannot write to its disk: "+n.DiskError
	}
	n.Health, n.HealthReason, n.Evicted = v.State.String(), v.Reason, v.Evicted
}
