package control

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Control's records of shelves: who keeps the closed days of each key range. Every node is sent
// all of them. The numbered rules are those of docs/history.md.

// shelvesSince returns the shelves that changed after an epoch.
func (s *state) shelvesSince(epoch quorum.Epoch) (changed quorum.Shelves) {
	if epoch >= s.Shelved {
		return nil
	}
	for _, shelf := range s.shelves {
		if shelf.Version > epoch {
			changed = append(changed, shelf)
		}
	}
	return changed
}

// hasShelfNews reports whether a shelf that involves a node has changed after an epoch.
// Others can wait for the node's next heartbeat.
func (s *state) hasShelfNews(id quorum.NodeID, epoch quorum.Epoch) bool {
	return slices.ContainsFunc(s.shelvesSince(epoch), func(shelf *quorum.Shelf) bool { return shelf.Involves(id) })
}

// currentShelf returns the shelf that ref names, or nil if it has been replaced.
func (s *state) currentShelf(ref quorum.Ref) *quorum.Shelf {
	if shelf := s.shelves.At(ref.Keys.First); shelf != nil && shelf.Keys == ref.Keys && shelf.Version == ref.Epoch {
		return shelf
	}
	return nil
}

// putShelves gives shelves, which the draft then owns, a new version. They take the place of whatever had their keys.
func (d *draft) putShelves(shelves ...*quorum.Shelf) {
	d.Shelved = d.nextEpoch()
	for _, shelf := range shelves {
		shelf.Version = d.Shelved
		for _, old := range d.shelves.Overlapping(shelf.Keys) {
			d.writes[shelfKey(old)] = nil
		}
	}
	for _, shelf := range shelves {
		d.writes[shelfKey(shelf)] = shelf
		for _, id := range shelf.Holders() {
			d.told[id] = true
		}
	}
	d.shelves = d.shelves.Adopt(shelves...)
}

// editShelves replaces each shelf that passes a test with a copy, after change has been applied to that.
func (d *draft) editShelves(test func(*quorum.Shelf) bool, change func(*quorum.Shelf)) {
	var edited []*quorum.Shelf
	for _, old := range d.shelves {
		if test(old) {
			edited = append(edited, old.Clone())
			change(edited[len(edited)-1])
		}
	}
	if len(edited) > 0 {
		d.putShelves(edited...)
	}
}

// shelvesFor returns shelves for the keys that have none. Each starts with the keys and
// the members of a shard, since those have the rows. Placement spreads them from there.
func (s *state) shelvesFor(keys extent.Ranges) (shelves []*quorum.Shelf) {
	for _, gap := range keys {
		for _, r := range s.table.Overlapping(gap) {
			shelf := new(quorum.Shelf)
			shelf.Keys, _ = r.Keys.Intersect(gap)
			for seat, m := range r.Members {
				switch {
				case m.For != "":
					shelf.Keepers[seat] = m.For
				case !m.Forgotten:
					shelf.Keepers[seat] = m.Node
				}
			}
			shelves = append(shelves, shelf)
		}
	}
	return shelves
}

// openAt returns the first day that is not closed, at the committed time.
func (s *state) openAt(closeAfter time.Duration) extent.Day {
	if s.Time == 0 {
		return s.Open
	}
	return max(s.Open, extent.DayOf(s.Time-closeAfter.Milliseconds()))
}

// needsShelving reports whether shelve has anything to do.
func (s *state) needsShelving(closeAfter time.Duration) bool {
	return len(s.table) > 0 && (len(s.shelves) == 0 || s.openAt(closeAfter) > s.Open)
}

// shelve closes the days that have been over for closeAfter. A cluster that has just
// formed, or that an earlier release left, first gets its shelves.
func (d *draft) shelve(closeAfter time.Duration) {
	if len(d.table) == 0 {
		return
	}
	if len(d.shelves) == 0 {
		d.putShelves(d.shelvesFor(extent.Ranges{extent.All})...)
	}
	d.Open = d.openAt(closeAfter)
}

// changeShelf applies one of a node's proposals about a shelf, unless it no longer fits.
func (d *draft) changeShelf(id quorum.NodeID, c wire.Change) {
	if c.Kind == wire.AllListed {
		if c.Shard.Epoch >= d.Founded && d.nodes[id].Unlisted {
			d.editNode(id).Unlisted = false
			d.endUncertainty()
		}
		return
	}
	old := d.currentShelf(c.Shard)
	if old == nil {
		return
	}
	shelf := old.Clone()
	switch {
	case c.Kind == wire.StrayOnShelf && !old.Involves(id):
		shelf.Former = append(shelf.Former, id)
	case c.Kind == wire.LeftShelf && slices.Contains(old.Former, id):
		strikeOffShelf(shelf, id)
	default:
		return
	}
	d.putShelves(shelf)
}

// strikeOffShelf makes a shelf expect nothing more of a node.
func strikeOffShelf(shelf *quorum.Shelf, id quorum.NodeID) {
	shelf.Former = slices.DeleteFunc(shelf.Former, func(n quorum.NodeID) bool { return n == id })
	if place := slices.Index(shelf.Keepers[:], id); place >= 0 {
		shelf.Keepers[place] = ""
	}
}

// forgetKeeper takes a forgotten node off every shelf.
func (d *draft) forgetKeeper(id quorum.NodeID) {
	d.editShelves(func(s *quorum.Shelf) bool { return s.Involves(id) }, func(s *quorum.Shelf) { strikeOffShelf(s, id) })
	d.editNode(id).Unlisted = false
	d.endUncertainty()
}

// endUncertainty clears the shelves' Unsure once no node can have rows that they do not list (rule H10).
func (d *draft) endUncertainty() {
	if !slices.ContainsFunc(d.ids, func(id quorum.NodeID) bool { return d.nodes[id].Unlisted }) {
		d.editShelves(func(s *quorum.Shelf) bool { return s.Unsure }, func(s *quorum.Shelf) { s.Unsure = false })
	}
}

// rebuildShelves replaces the shelves with the newest that the witnesses, or control itself, remember.
// A node that was not heard may remember newer ones, and hold rows under them that nobody else has. So the
// shelves are unsure until each such node is listed wherever it has rows, or is forgotten (rule H10).
func (d *draft) rebuildShelves(witnesses []*wire.Testimony, absent []quorum.NodeID) {
	newest := d.shelves
	for _, t := range witnesses {
		newest, d.Open = newest.Adopt(t.Shelves...), max(d.Open, t.Open)
	}
	if slices.ContainsFunc(newest, func(s *quorum.Shelf) bool { return s.Unsure }) {
		absent = d.ids // who was missing at the last rebuild is lost with the rest
	}
	unsure := false
	for _, id := range absent {
		if !d.nodes[id].Node.Forgotten {
			d.editNode(id).Unlisted, unsure = true, true
		}
	}
	shelves := d.shelvesFor(extent.Ranges{extent.All}.Subtract(newest.Keys()))
	for _, old := range newest {
		shelf := old.Clone()
		for _, id := range old.Holders() {
			if d.nodes[id].Node.Forgotten {
				strikeOffShelf(shelf, id)
			}
		}
		shelves = append(shelves, shelf)
	}
	for _, shelf := range shelves {
		shelf.Unsure = unsure
	}
	slices.SortFunc(shelves, func(a, b *quorum.Shelf) int { return a.Keys.First.Compare(b.Keys.First) })
	if len(d.table) > 0 {
		d.putShelves(shelves...)
	}
	// No node remembers that it was given up, but its shelves show it. A drained one gets nothing back anyway.
	kept, former := d.shelvesByNode()
	for _, id := range d.ids {
		if former[id] > kept[id] {
			d.editNode(id).GivenUp = true
		}
	}
}

func (t *term) reshelve(ctx context.Context, req *wire.ReshelveRequest) (*wire.Empty, error) {
	_, err := t.amend(ctx, func(d *draft) error {
		for _, id := range req.Keepers {
			if _, err := d.entryFor(id); err != nil {
				return err
			}
		}
		d.editShelves(func(s *quorum.Shelf) bool { return s.Keys.Contains(req.Key) }, func(s *quorum.Shelf) {
			holders := s.Holders()
			s.Keepers = req.Keepers
			s.Former = slices.DeleteFunc(holders, s.Keeps)
		})
		return nil
	})
	return &wire.Empty{}, err
}
