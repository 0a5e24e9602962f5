package repair

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
)

// Listing the writes that are short of a copy, for one who waits for those that were saved before some moment.
//
// In a large fleet some node is always away, and its rows have two copies for hours. Such rows are not listed once
// all their other owners have them, unless it may be Terms.Loser that took the third copy with it.

// ownership says who is to make up the copies of some rows.
type ownership struct {
	// owners has an empty id in each place that is vacant.
	owners []quorum.NodeID
	// lost says that the records give reason to think that Terms.Loser had the rows.
	lost bool
	// seen is the writes that the owners which are away were last seen to have, so that those did not depend on Terms.Loser.
	seen extent.Extent
}

// owed returns those of some writes, which lack a copy or a zone, that do not merely wait for a node that is away.
func (o ownership) owed(t *Terms, short extent.Extent, copies extent.Tally, shares []share) extent.Extent {
	excused := short.Intersect(copies.Once)
	for _, node := range o.owners {
		if node != "" && (!t.away(node) || t.waitsFor(node)) {
			excused = excused.Intersect(heldBy(t, shares, node))
		}
	}
	if o.lost || slices.Contains(o.owners, "") {
		excused = excused.Intersect(extent.UnionAll(copies.Thrice, heldBy(t, shares, t.Loser), o.seen))
	}
	return short.Subtract(excused)
}

// ownershipOfOpen is that of a shard's open days. A stand-in leaves the rows from before its time to the node that it awaits.
func (r *Repairer) ownershipOfOpen(t *Terms, rec *quorum.Record) (o ownership) {
	for _, m := range rec.Members {
		switch {
		case m.Forgotten:
			o.owners = append(o.owners, "")
		case m.For == "":
			o.owners = append(o.owners, m.Node)
		case t.waitsFor(m.For):
			o.owners = append(o.owners, m.For)
		}
	}
	seated := rec.Member(t.Loser) != nil || rec.Awaits(t.Loser)
	o.lost = seated || rec.Involves(t.Loser) && !r.succeeded(t, o.owners)
	return o
}

// ownershipOfPast is that of some writes of a piece. Terms.Loser may have had late rows as a member, and a keeper that is away may never have got them.
// They would then be on the other members too, which hides nothing unless those are keepers.
func (r *Repairer) ownershipOfPast(t *Terms, p keep.Piece, day extent.Day, short extent.Extent) ownership {
	hidden := !slices.ContainsFunc(p.Shard.Voters(), func(n quorum.NodeID) bool { return n != t.Loser && !t.away(n) && !p.Shelf.Keeps(n) })
	involved := t.Loser != "" && (p.Shelf.Involves(t.Loser) || hidden && p.Shard.Involves(t.Loser))
	o := ownership{owners: p.Shelf.Keepers[:], lost: involved && !r.succeeded(t, p.Shelf.Owners())}
	if o.lost && !slices.Contains(o.owners, "") {
		o.seen = short
		for _, keeper := range o.owners {
			if t.away(keeper) {
				o.seen = o.seen.Intersect(r.cfg.Keeper.LastSeen(keeper, p.Shelf).On(day))
			}
		}
	}
	return o
}

// succeeded reports whether the owner that makes up Terms.Loser's copy is among those that are there.
// The records do not say which took its place, so it takes all those of its zone, and at least one.
func (r *Repairer) succeeded(t *Terms, owners []quorum.NodeID) bool {
	zone := r.view.Zone(t.Loser)
	mates := slices.DeleteFunc(slices.Clone(owners), func(n quorum.NodeID) bool { return n == "" || r.view.Zone(n) != zone })
	return len(mates) > 0 && !slices.ContainsFunc(mates, t.away)
}
