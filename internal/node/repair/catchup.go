package repair

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A member that is not proven, or is joining, catches up: it inherits what its
// peers know, and so becomes proven (rules 3 and 6). The rows follow later, but
// for those of the writes that a peer is still sending.

const (
	// undecidedPatience is how long a catch-up waits for the rows of those writes.
	undecidedPatience = time.Second
	// If they do not come, it waits for up to verdictPatience until they are decided, and asks every verdictPause.
	// That is as long as a coordinator waits for one member while the other is silent.
	verdictPatience, verdictPause = 8 * time.Second, 100 * time.Millisecond
)

// purposeOf says why a peer is to be surveyed about a shard now.
func (r *Repairer) purposeOf(rec *quorum.Record, peer quorum.NodeID) purpose {
	self := r.view.Self()
	r.mu.Lock()
	releasing, completed := r.releasing, slices.Contains(r.completing[rec.Ref()], peer)
	r.mu.Unlock()
	switch {
	case !slices.Contains(r.view.Awaited(rec), peer):
		if mustComplete(rec, self) && rec.Member(peer) != nil && !completed {
			return catchUp
		}
		return comparison
	case !rec.Joining(self):
		return catchUp
	case releasing:
		// The release would take what a joiner inherits, or relies on having, out of known again.
		return comparison
	case rec.Move.For == "":
		return catchUp
	case rec.Counts(peer):
		return standIn
	}
	return comparison
}

// mustComplete reports whether a node that came as a stand-in has to inherit the rest of the closed days:
// it keeps the seat, or there is a doubt, and the members that knew them may no longer.
func mustComplete(rec *quorum.Record, self quorum.NodeID) bool {
	seat := rec.Member(self)
	return seat != nil && seat.Partial && (seat.For == "" || len(rec.Doubts) > 0)
}

// bequest is a catch-up with the cells to inherit from it.
type bequest struct {
	*holding
	legacy []store.Cell
}

// bequests returns what this node may inherit now, given a partner's answers.
func (r *Repairer) bequests(holdings []*holding) (all []bequest) {
	for _, h := range holdings {
		switch {
		case h == nil || h.purpose < catchUp || (h.record.Joining(r.view.Self()) && !h.proven):
		case h.purpose == catchUp:
			all = append(all, h.bequeath(h.differing))
		default:
			switch other := r.otherStaying(h); {
			case other == nil:
			case h.closed == other.closed, h.scope == everyDay && other.scope == everyDay:
				all = append(all, h.bequeath(h.unsharedWith(other)), other.bequeath(other.unsharedWith(h)))
			case other.scope != everyDay:
				r.Missed(other.node)
			}
		}
	}
	return all
}

// bequeath leaves out of cells what the peer has abandoned (rule 12).
func (h *holding) bequeath(cells []store.Cell) bequest {
	cells = slices.Clone(cells)
	for i, c := range cells {
		cells[i].Known.Extent = c.Known.Extent.Subtract(h.abandoned.On(c.Day))
	}
	return bequest{h, cells}
}

// otherStaying returns the answer for a stand-in of the move's other staying member, if that has come.
func (r *Repairer) otherStaying(h *holding) *holding {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.copies(h.record) {
		if c.node != h.node && c.record == h.record && c.purpose == standIn && c.proven && c.open == h.open {
			return c.holding
		}
	}
	return nil
}

// stayingMembersDiffer reports whether two answers for a stand-in had different digests of the closed days.
func (r *Repairer) stayingMembersDiffer(rec *quorum.Record) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	answers := slices.DeleteFunc(r.copies(rec), func(c copyOf) bool { return c.record != rec || c.purpose != standIn })
	return slices.ContainsFunc(answers, func(c copyOf) bool { return c.closed != answers[0].closed })
}

// unsharedWith returns what a stand-in inherits from h: the open days, and of the closed ones only the writes
// that the other staying member does not know. Those that both know are known to two of the three without it,
// so a seat costs what has changed. It would not do to compare with the leaver, whose word no longer counts.
func (h *holding) unsharedWith(other *holding) (cells []store.Cell) {
	for _, c := range h.differing {
		if c.Day < h.open && h.closed == other.closed {
			continue
		}
		if c.Day < h.open {
			c.Known = extent.AllDay(c.Known.Extent.Subtract(store.CellOn(other.cells, c.Day).Known.Extent))
		}
		if !c.Known.Extent.IsEmpty() {
			cells = append(cells, c)
		}
	}
	return cells
}

// fetchUndecided copies the rows of the writes that a peer is still sending, before they are inherited.
// Such a write may exist only on the peer's disk. If that disk were lost, a write inherited without
// its rows would be a hole, since nothing would be left to show that it was never saved.
func (r *Repairer) fetchUndecided(ctx context.Context, bequests []bequest) error {
	var wants []fetch.Want
	for _, h := range bequests {
		for _, c := range h.legacy {
			undecided := c.Known.Extent.Intersect(c.Held).Intersect(extent.Of(extent.All, h.undecided))
			if !undecided.IsEmpty() {
				wants = append(wants, fetch.Want{Day: c.Day, Extent: undecided, Within: h.record.Keys, Holders: []quorum.NodeID{h.node}})
			}
		}
	}
	if len(wants) == 0 {
		return nil
	}
	ctx, cancel := r.rt.WithTimeout(ctx, undecidedPatience)
	defer cancel()
	return r.cfg.Fetcher.CopyLogged(ctx, wants)
}

// outwait catches up without the rows of the undecided writes in some bequests: proof must not depend on a working
// transfer. It asks the partner again until those writes are saved or abandoned, and returns the last answers.
// Writes that began later are left out, since only this start of the node can have acknowledged them.
func (r *Repairer) outwait(p *partner, shared []*quorum.Record, first []bequest) ([]*holding, error) {
	type source struct {
		node  quorum.NodeID
		shard quorum.Ref
	}
	awaited := map[source]extent.IDs{}
	for _, b := range first {
		var ids extent.IDs
		for _, c := range b.legacy {
			ids = ids.Union(c.Known.Extent.Intersect(extent.Of(extent.All, b.undecided)).IDs())
		}
		awaited[source{b.node, b.record.Ref()}] = ids
	}
	for deadline := r.rt.Uptime() + verdictPatience; ; sched.Sleep(p.life, r.rt, verdictPause) {
		holdings, err := r.surveyPartner(p, shared)
		if err != nil {
			return nil, err // it may have lost its disk just now
		}
		var ripe []bequest
		var waiting bool
		for _, b := range r.bequests(holdings) {
			switch ids, ok := awaited[source{b.node, b.record.Ref()}]; {
			case !ok: // the next catch-up begins afresh
			case !ids.Overlaps(b.undecided):
				ripe = append(ripe, b.withoutUndecided())
			case r.rt.Uptime() >= deadline:
				ripe = append(ripe, b)
			default:
				waiting = true
			}
		}
		if err := r.inherit(p.life, ripe); err != nil || !waiting {
			return holdings, err
		}
	}
}

func (b bequest) withoutUndecided() bequest {
	for i, c := range b.legacy {
		b.legacy[i].Known.Extent = c.Known.Extent.WithoutIDs(b.undecided)
	}
	return b
}

// stillUnheld returns what this node does not hold of e, which is not empty.
func (r *Repairer) stillUnheld(day extent.Day, e extent.Extent) extent.Extent {
	return e.Subtract(store.CellOn(r.store.Cells(e.Hull(), day, day), day).Held)
}

// inherit merges the known of some catch-ups into this node's.
func (r *Repairer) inherit(ctx context.Context, bequests []bequest) error {
	var cells []store.Cell
	for _, h := range bequests {
		cells = append(cells, h.legacy...)
	}
	if len(cells) > 0 {
		if err := r.store.Inherit(ctx, cells); err != nil {
			return fmt.Errorf("merge the peer's known: %w", err)
		}
		r.cfg.Keeper.Recheck() // the keepers may have to make up for late rows that this node does not hold
	}
	for _, h := range bequests {
		r.view.Merged(h.record, h.node, h.proven)
	}
	return r.complete(ctx, bequests)
}

// complete tells control of the seats in which a former stand-in has now inherited all that the others know.
func (r *Repairer) complete(ctx context.Context, bequests []bequest) error {
	var changes []wire.Change
	for _, h := range bequests {
		if ref := h.record.Ref(); h.purpose == catchUp && mustComplete(h.record, r.view.Self()) && r.noteCompleting(h.holding) {
			changes = append(changes, wire.Change{Kind: wire.Completed, Shard: ref})
		}
	}
	if len(changes) == 0 {
		return nil
	}
	return r.cfg.Propose(ctx, changes)
}

// noteCompleting reports whether h is from the last member whose known was missing. That one is not
// noted, so that it is asked again if control does not hear of it.
func (r *Repairer) noteCompleting(h *holding) (last bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	heard := r.completing[h.record.Ref()]
	last = !slices.ContainsFunc(h.record.Members[:], func(m quorum.Member) bool {
		return m.Node != r.view.Self() && m.Node != h.node && !m.Forgotten && !slices.Contains(heard, m.Node)
	})
	if !last {
		r.completing[h.record.Ref()] = append(heard, h.node)
	}
	return last
}
