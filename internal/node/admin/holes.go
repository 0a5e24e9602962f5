package admin

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
)

// Holes returns the cluster's holes, doubts and accepted losses.
func (a *Admin) Holes(ctx context.Context) (Holes, error) {
	c, err := a.takeWholeCensus(ctx)
	if err != nil {
		return Holes{}, err
	}
	return c.holes(), nil
}

func (c *census) holes() Holes {
	all := Holes{Holes: []Hole{}, Doubts: c.doubts(), Accepted: []Loss{}, Silent: []quorum.NodeID{}, Unsettled: []extent.Range{}}
	for _, r := range c.table {
		all.Holes = append(all.Holes, c.holesOf(r)...)
		if c.isUnsettled(r) {
			all.Unsettled = append(all.Unsettled, r.Keys)
		}
		for _, loss := range r.ShownLosses(c.horizon) {
			all.Accepted = append(all.Accepted, describeLoss(r, loss))
		}
	}
	slices.SortStableFunc(all.Holes, func(a, b Hole) int { return b.To.Compare(a.To) })
	for _, w := range c.nodes {
		if w.err != nil {
			all.Silent = append(all.Silent, w.ID)
		}
	}
	return all
}

// isUnsettled reports whether a shard may have a hole that no member has declared.
func (c *census) isUnsettled(r *quorum.Record) bool {
	return !c.copiesOf(r).counted || slices.ContainsFunc(r.Members[:], func(m quorum.Member) bool {
		seat := c.seat(m.Node, r)
		return seat != nil && seat.Unsettled
	})
}

// holesOf joins the members' accounts of a shard's holes, so that each appears once.
func (c *census) holesOf(r *quorum.Record) []Hole {
	var holes []Hole
	for _, m := range r.Members {
		seat := c.seat(m.Node, r)
		if seat == nil {
			continue
		}
		for _, reported := range seat.Holes {
			// The member may not have heard yet that a loss was accepted.
			if reported.Extent = reported.Extent.Subtract(r.Accepted(reported.Day)); reported.Extent.IsEmpty() {
				continue
			}
			hole := describeHole(r, m.Node, reported)
			holes = slices.DeleteFunc(holes, hole.absorb)
			holes = append(holes, *hole)
		}
	}
	for i := range holes {
		holes[i].finish()
	}
	return holes
}

func describeHole(r *quorum.Record, node quorum.NodeID, h repair.Hole) *Hole {
	hole := &Hole{
		Shard: r.Keys, Day: h.Day, Extent: h.Extent, From: timeAt(h.MinTime), To: timeAt(h.MaxTime),
		Tenants: h.Tenants, Cause: fmt.Sprintf("%s: %s", node, h.Cause), Parts: h.Parts,
	}
	for _, answer := range h.Answers {
		hole.Answers = append(hole.Answers, Answer{answer.Node, string(answer.Verdict)})
	}
	return hole
}

// absorb adds another account to h, and reports true, if the two overlap.
func (h *Hole) absorb(o Hole) bool {
	if h.Day != o.Day || !h.Extent.Overlaps(o.Extent) {
		return false
	}
	h.Extent = h.Extent.Union(o.Extent)
	h.From, h.To = timeAt(min(h.From.UnixMilli(), o.From.UnixMilli())), timeAt(max(h.To.UnixMilli(), o.To.UnixMilli()))
	h.Tenants, h.Parts = slices.Concat(o.Tenants, h.Tenants), slices.Concat(o.Parts, h.Parts)
	h.Answers, h.Cause = slices.Concat(o.Answers, h.Answers), o.Cause+"; "+h.Cause
	return true
}

// finish names the hole after its content, tidies its lists and adds advice.
func (h *Hole) finish() {
	digest := extent.DigestOf(h.Extent.Append(binary.AppendVarint(nil, int64(h.Day))))
	h.ID, h.Writes = fmt.Sprintf("hole-%x", digest[:6]), h.Extent.IDs().Count()
	h.Tenants, h.Parts = sortedSet(h.Tenants), sortedSet(h.Parts)
	h.Cause = strings.Join(sortedSet(strings.Split(h.Cause, "; ")), "; ")
	// "damaged" sorts after "absent", and says more.
	slices.SortFunc(h.Answers, func(a, b Answer) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(b.Verdict, a.Verdict))
	})
	h.Answers = slices.CompactFunc(h.Answers, func(a, b Answer) bool { return a.Node == b.Node })

	if len(h.Parts) > 0 {
		h.Next = append(h.Next, Step{"See which files held these rows", "stemma lineage " + h.Parts[0].String()})
	}
	if len(h.Answers) > 0 {
		h.Next = append(h.Next, Step{
			fmt.Sprintf("If you have copies of %v_*.part or *.pack files of any of these nodes, put them in its bucket and scrub", h.Day),
			"stemma scrub " + string(h.Answers[0].Node),
		})
	}
	h.Next = append(h.Next, Step{"If the cluster was backed up after these writes, restore what it lacks", "stemma restore PLACE"})
	h.Next = append(h.Next, Step{"If a disk that one of them had before turns up, give the cluster its rows", "stemma salvage DIR"})
	h.Next = append(h.Next, Step{
		"Or give the rows up. Queries over them are then answered, and marked partial",
		fmt.Sprintf("stemma holes accept %s --reason WHY", h.ID),
	})
}

// doubts lists each doubt once, however many shards it was recorded on.
func (c *census) doubts() []Doubt {
	doubts := []Doubt{}
	for _, r := range c.table {
		for _, d := range r.Doubts {
			i := slices.IndexFunc(doubts, func(listed Doubt) bool { return listed.ID == doubtID(d) })
			if i < 0 {
				i, doubts = len(doubts), append(doubts, describeDoubt(d))
			}
			doubts[i].Shards = append(doubts[i].Shards, r.Keys)
		}
	}
	if len(doubts) > 0 {
		tenants := c.tenantsInDoubt()
		for i, d := range doubts {
			for _, keys := range d.Shards {
				d.Tenants = append(d.Tenants, tenants[keys]...)
			}
			doubts[i].Tenants = sortedSet(d.Tenants)
		}
	}
	return doubts
}

// doubtID names a doubt after its incident, since each shard records that at an epoch of its own.
func doubtID(d quorum.Doubt) string {
	digest := extent.DigestOf(fmt.Append(nil, d.Incident, d.Until, sortedSet(d.Nodes), d.Cause))
	return fmt.Sprintf("doubt-%x", digest[:6])
}

func describeDoubt(d quorum.Doubt) Doubt {
	doubt := Doubt{ID: doubtID(d), Halts: d.Until == quorum.Endless, Cause: d.Cause, Nodes: sortedSet(d.Nodes), Next: doubtAdvice(d)}
	if !doubt.Halts {
		doubt.To = timeAt(d.Until)
	}
	return doubt
}

func describeLoss(r *quorum.Record, l quorum.Loss) Loss {
	// A doubt that was not narrowed may start before any date that JSON can carry.
	loss := Loss{Shard: r.Keys, From: timeAt(max(l.MinTime, 0)), Writes: l.Extent.IDs().Count(), Reason: l.Reason, Unsettled: l.Unsettled()}
	if l.MaxTime != quorum.Endless { // control ends it at the time of acceptance
		loss.To = timeAt(l.MaxTime)
	}
	if l.At != 0 {
		loss.At = timeAt(l.At)
	}
	return loss
}

// sortedSet returns the distinct items in order. It is never nil.
func sortedSet[T cmp.Ordered](items []T) []T {
	set := append([]T{}, items...)
	slices.Sort(set)
	return slices.Compact(set)
}
