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
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
)

// Holes returns the cluster's holes, doubts and accepted losses.
func (a *Admin) Holes(ctx context.Context) (adminapi.Holes, error) {
	c, err := a.viewWholeCensus(ctx)
	if err != nil {
		return adminapi.Holes{}, err
	}
	return c.holes(), nil
}

func (c censusView) holes() adminapi.Holes {
	all := adminapi.Holes{Holes: []adminapi.Hole{}, Doubts: c.doubts(), Accepted: []adminapi.Loss{}, Silent: []quorum.NodeID{}, Unsettled: []extent.Range{}}
	for _, r := range c.Table {
		all.Holes = append(all.Holes, c.holesOf(r)...)
		if c.isUnsettled(r) {
			all.Unsettled = append(all.Unsettled, r.Keys)
		}
		for _, loss := range r.ShownLosses(c.Horizon) {
			all.Accepted = append(all.Accepted, describeLoss(r, loss))
		}
	}
	slices.SortStableFunc(all.Holes, func(a, b adminapi.Hole) int { return b.To.Compare(a.To) })
	for _, w := range c.Nodes {
		if w.Err != nil {
			all.Silent = append(all.Silent, w.ID)
		}
	}
	return all
}

// isUnsettled reports whether a shard may have a hole that no member has declared.
func (c censusView) isUnsettled(r *quorum.Record) bool {
	return !c.CopiesOf(r).Counted || slices.ContainsFunc(r.Members[:], func(m quorum.Member) bool {
		seat := c.Seat(m.Node, r)
		return seat != nil && seat.Unsettled
	})
}

// holesOf joins the members' accounts of a shard's holes, so that each appears once.
func (c censusView) holesOf(r *quorum.Record) []adminapi.Hole {
	var holes []adminapi.Hole
	for node, reported := range c.OpenHoles(r) {
		hole := describeHole(r, node, reported)
		holes = slices.DeleteFunc(holes, func(o adminapi.Hole) bool { return absorb(hole, o) })
		holes = append(holes, *hole)
	}
	for i := range holes {
		finishHole(&holes[i])
	}
	return holes
}

func describeHole(r *quorum.Record, node quorum.NodeID, h repair.Hole) *adminapi.Hole {
	hole := &adminapi.Hole{
		Shard: r.Keys, Day: h.Day, Extent: h.Extent, From: adminapi.TimeAt(h.MinTime), To: adminapi.TimeAt(h.MaxTime),
		Tenants: h.Tenants, Cause: fmt.Sprintf("%s: %s", node, h.Cause), Parts: h.Parts,
	}
	for _, answer := range h.Answers {
		hole.Answers = append(hole.Answers, adminapi.Answer{Node: answer.Node, Verdict: string(answer.Verdict)})
	}
	return hole
}

// absorb adds another account to h, and reports true, if the two overlap.
func absorb(h *adminapi.Hole, o adminapi.Hole) bool {
	if h.Day != o.Day || !h.Extent.Overlaps(o.Extent) {
		return false
	}
	h.Extent = h.Extent.Union(o.Extent)
	h.From, h.To = adminapi.TimeAt(min(h.From.UnixMilli(), o.From.UnixMilli())), adminapi.TimeAt(max(h.To.UnixMilli(), o.To.UnixMilli()))
	h.Tenants, h.Parts = slices.Concat(o.Tenants, h.Tenants), slices.Concat(o.Parts, h.Parts)
	h.Answers, h.Cause = slices.Concat(o.Answers, h.Answers), o.Cause+"; "+h.Cause
	return true
}

// finishHole names the hole after its content, tidies its lists and adds advice.
func finishHole(h *adminapi.Hole) {
	digest := extent.DigestOf(h.Extent.Append(binary.AppendVarint(nil, int64(h.Day))))
	h.ID, h.Writes = fmt.Sprintf("hole-%x", digest[:6]), h.Extent.IDs().Count()
	h.Tenants, h.Parts = phrase.SortedSet(h.Tenants), phrase.SortedSet(h.Parts)
	h.Cause = strings.Join(phrase.SortedSet(strings.Split(h.Cause, "; ")), "; ")
	// "damaged" sorts after "absent", and says more.
	slices.SortFunc(h.Answers, func(a, b adminapi.Answer) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(b.Verdict, a.Verdict))
	})
	h.Answers = slices.CompactFunc(h.Answers, func(a, b adminapi.Answer) bool { return a.Node == b.Node })

	if len(h.Parts) > 0 {
		h.Next = append(h.Next, adminapi.Step{Why: "See which files held these rows", Command: "stemma lineage " + h.Parts[0].String()})
	}
	if len(h.Answers) > 0 {
		h.Next = append(h.Next, adminapi.Step{
			Why:     fmt.Sprintf("If you have copies of %v_*.part or *.pack files of any of these nodes, put them in its bucket and scrub", h.Day),
			Command: "stemma scrub " + string(h.Answers[0].Node),
		})
	}
	h.Next = append(h.Next, adminapi.Step{Why: "If the cluster was backed up after these writes, restore what it lacks", Command: "stemma restore PLACE"})
	h.Next = append(h.Next, adminapi.Step{Why: "If a disk that one of them had before turns up, give the cluster its rows", Command: "stemma salvage DIR"})
	h.Next = append(h.Next, adminapi.Step{
		Why:     "Or give the rows up. Queries over them are then answered, and marked partial",
		Command: fmt.Sprintf("stemma holes accept %s --reason WHY", h.ID),
	})
}

// doubts lists each doubt once, however many shards it was recorded on.
func (c censusView) doubts() []adminapi.Doubt {
	doubts := []adminapi.Doubt{}
	for _, r := range c.Table {
		for _, d := range r.Doubts {
			i := slices.IndexFunc(doubts, func(listed adminapi.Doubt) bool { return listed.ID == doubtID(d) })
			if i < 0 {
				i, doubts = len(doubts), append(doubts, describeDoubt(d))
			}
			doubts[i].Shards = append(doubts[i].Shards, r.Keys)
		}
	}
	if len(doubts) > 0 {
		tenants := c.TenantsInDoubt()
		for i, d := range doubts {
			for _, keys := range d.Shards {
				d.Tenants = append(d.Tenants, tenants[keys]...)
			}
			doubts[i].Tenants = phrase.SortedSet(d.Tenants)
		}
	}
	return doubts
}

// doubtID names a doubt after its incident, since each shard records that at an epoch of its own.
func doubtID(d quorum.Doubt) string {
	digest := extent.DigestOf(fmt.Append(nil, d.Incident, d.Until, phrase.SortedSet(d.Nodes), d.Cause))
	return fmt.Sprintf("doubt-%x", digest[:6])
}

func describeDoubt(d quorum.Doubt) adminapi.Doubt {
	doubt := adminapi.Doubt{ID: doubtID(d), Halts: d.Until == quorum.Endless, Cause: d.Cause, Nodes: phrase.SortedSet(d.Nodes), Next: doubtAdvice(d)}
	if !doubt.Halts {
		doubt.To = adminapi.TimeAt(d.Until)
	}
	return doubt
}

func describeLoss(r *quorum.Record, l quorum.Loss) adminapi.Loss {
	// A doubt that was not narrowed may start before any date that JSON can carry.
	loss := adminapi.Loss{Shard: r.Keys, From: adminapi.TimeAt(max(l.MinTime, 0)), Writes: l.Extent.IDs().Count(), Reason: l.Reason, Unsettled: l.Unsettled()}
	if l.MaxTime != quorum.Endless { // control ends it at the time of acceptance
		loss.To = adminapi.TimeAt(l.MaxTime)
	}
	if l.At != 0 {
		loss.At = adminapi.TimeAt(l.At)
	}
	return loss
}
