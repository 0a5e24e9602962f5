package census

import (
	"fmt"
	"iter"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
)

// Copies is how well one shard's saved rows are kept, by the joint account of its members.
type Copies struct {
	// Counted says that a member has heard from two that know every saved write between them.
	Counted bool
	// Three says that each of the rows is on three healthy nodes, in enough zones.
	Three                  bool
	BytesOnTwo, BytesOnOne int64
	// Past has the gravest of what the members say of the closed days.
	Past repair.Past
}

// CopiesOf joins the members' counts. Each sees a part of any shortage, or all of it, so the largest stands.
func (c *Census) CopiesOf(r *quorum.Record) (all Copies) {
	fullest, content, secured := c.Fullest(r), 0, c.secured.Covers(r.Keys)
	for _, m := range r.Members {
		seat := c.Seat(m.Node, r)
		if seat == nil {
			continue
		}
		all.Past.Join(seat.Past)
		secured = secured && len(seat.Holes) == 0
		onTwo, onOne := seat.ShortOfOpen(fullest)
		all.BytesOnTwo = max(all.BytesOnTwo, seat.Past.BytesOnTwo+onTwo)
		all.BytesOnOne = max(all.BytesOnOne, seat.Past.BytesOnOne+onOne)
		if seat.Record.Epoch != r.Epoch {
			continue
		}
		all.Counted = all.Counted || seat.Copies != repair.Uncounted
		all.Three = all.Three || seat.Copies == repair.Safe
		if seat.Copies == repair.Shared {
			content++
		}
	}
	all.Three = (secured || all.Three || content == quorum.Replicas || c.followed(r)) && len(r.Doubts) == 0
	if all.Three {
		return Copies{Counted: true, Three: true}
	}
	return all
}

// exposedIn returns all the writes of a shard that lack a copy, unless that is not known. Members share the counting, so it takes the word of each.
func (c *Census) exposedIn(r *quorum.Record) (exposed extent.ByDay, known bool) {
	if c.CopiesOf(r).Three {
		return nil, true
	}
	for _, n := range r.Voters() {
		seat := c.Seat(n, r)
		if seat == nil || seat.Record.Epoch != r.Epoch || seat.Copies != repair.Shared && len(seat.Exposed) == 0 {
			return nil, false
		}
		exposed = extent.UnionByDay(exposed, seat.Exposed)
	}
	return exposed, len(exposed) > 0 && len(r.Doubts) == 0
}

// followed reports whether a shard's follower and its two lasting members each have all that they should.
func (c *Census) followed(r *quorum.Record) bool {
	return !slices.ContainsFunc(r.Owners(), func(n quorum.NodeID) bool {
		seat := c.Seat(n, r)
		return seat == nil || seat.Record.Epoch != r.Epoch || seat.Copies != repair.Followed
	})
}

// Fullest returns the size of the largest copy of a shard's open days.
func (c *Census) Fullest(r *quorum.Record) (bytes int64) {
	for _, holder := range r.Holders() {
		if seat := c.Seat(holder, r); seat != nil {
			bytes = max(bytes, seat.Bytes)
		}
	}
	return bytes
}

// ThreeCopies reports whether every saved row is on three healthy nodes, in enough zones, and no doubt is open.
func (c *Census) ThreeCopies() bool {
	return c.Table.Complete() && !slices.ContainsFunc(c.Table, func(r *quorum.Record) bool { return !c.CopiesOf(r).Three })
}

// OpenHoles yields the holes that each member of a shard has declared. It may not have heard yet that a loss was accepted.
func (c *Census) OpenHoles(r *quorum.Record) iter.Seq2[quorum.NodeID, repair.Hole] {
	return func(yield func(quorum.NodeID, repair.Hole) bool) {
		for _, m := range r.Members {
			seat := c.Seat(m.Node, r)
			if seat == nil {
				continue
			}
			for _, hole := range seat.Holes {
				if hole.Extent = hole.Extent.Subtract(r.Accepted(hole.Day)); !hole.Extent.IsEmpty() && !yield(m.Node, hole) {
					return
				}
			}
		}
	}
}

func (c *Census) hasHoles() bool {
	for _, r := range c.Table {
		for range c.OpenHoles(r) {
			return true
		}
	}
	return false
}

// WhyUnwell says why the copies of a node that answers do not count.
func (c *Census) WhyUnwell(id quorum.NodeID) string {
	if slices.ContainsFunc(c.Nodes, func(w Witness) bool { return w.ID == id && w.unchecked }) {
		return "has yet to check its parts"
	}
	if c.lacksBucket(id) {
		return "cannot reach S3"
	}
	return "is not healthy"
}

// Unconverged says why a shard's members are not known to hold every saved row.
// A member that cannot vouch is named alone, since its peers only echo it.
func (c *Census) Unconverged(r *quorum.Record) []string {
	var unfit, lagging []string
	for _, m := range r.Members {
		switch why, seat := c.Unfit(m, r), c.Seat(m.Node, r); {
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

// Unfit says why a member cannot vouch for the shard, or returns "".
func (c *Census) Unfit(m quorum.Member, r *quorum.Record) string {
	switch seat := c.Seat(m.Node, r); {
	case m.Forgotten:
		return fmt.Sprintf("%s is forgotten and not yet replaced", m.Node)
	case c.Down[m.Node]:
		return fmt.Sprintf("%s %s", m.Node, c.WhySilent(m.Node))
	case slices.Contains(c.Unwell, m.Node):
		return fmt.Sprintf("%s %s", m.Node, c.WhyUnwell(m.Node))
	case seat == nil || seat.Record.Epoch != r.Epoch:
		return fmt.Sprintf("%s has yet to hear of the latest placement", m.Node)
	case !seat.Proven:
		return fmt.Sprintf("%s has yet to check its data with its partners", m.Node)
	case m.Forgetful: // a second loss would be a doubt
		return fmt.Sprintf("control has yet to note that %s has recovered", m.Node)
	}
	return ""
}
