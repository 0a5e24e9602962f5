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
// It stays on the records that named it until its wait is over, so those show which rows it may have had.

// ownership says who is to make up the copies of some rows.
type ownership struct {
	// owners has an empty id in each place that is vacant.
	owners []quorum.NodeID
	// lost says that the records give reason to think that Terms.Loser had the rows.
	lost bool
	// seen is the writes that did not depend on Terms.Loser, such as those that the owners which are away were last seen to have.
	seen extent.Extent
}

// owed returns those of some writes, which lack a copy or a zone, that do not merely wait for a node that is away.
func (o ownership) owed(t *Terms, short extent.Extent, copies extent.Tally, shares []share) (owed, unmet extent.Extent) {
	excused := short.Intersect(copies.Once)
	if t.OnlyAtHand && !slices.ContainsFunc(o.owners, func(n quorum.NodeID) bool { return n != "" && t.away(n) && t.waitsFor(n) }) {
		short = excused
	}
	for _, node := range o.owners {
		if node != "" && (!t.away(node) || t.waitsFor(node)) {
			excused = excused.Intersect(heldBy(t, shares, node))
		}
	}
	if o.lost || slices.Contains(o.owners, "") {
		unmet = excused.Subtract(extent.UnionAll(copies.Thrice, heldBy(t, shares, t.Loser), o.seen))
	}
	return short.Subtract(excused).Union(unmet), unmet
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
	o.lost = slices.Contains(rec.Holders(), t.Loser) || r.maySucceed(t, o.owners)
	return o
}

// ownershipOfPast is that of some writes of a piece. Terms.Loser may have had late rows as a member, and a keeper that is away may never
// have got them. It answers for all but those that have two copies and have left the other members.
func (r *Repairer) ownershipOfPast(t *Terms, p keep.Piece, day extent.Day, short extent.Extent, copies extent.Tally, shares []share) ownership {
	o := ownership{owners: p.Shelf.Keepers[:], lost: t.Loser != "" && p.Shelf.Involves(t.Loser) || r.maySucceed(t, p.Shelf.Owners())}
	var handedOver extent.Extent
	if !o.lost && slices.Contains(p.Shard.Holders(), t.Loser) {
		o.lost, handedOver = true, copies.Twice.Subtract(mayBeLate(t, p, short, shares))
	}
	if o.lost && !slices.Contains(o.owners, "") {
		o.seen = short
		for _, keeper := range o.owners {
			if t.away(keeper) {
				o.seen = o.seen.Intersect(r.cfg.Keeper.LastSeen(keeper, p.Shelf).On(day))
			}
		}
		o.seen = o.seen.Union(handedOver)
	}
	return o
}

// mayBeLate returns those of some writes that the members may not have handed over: all, unless another member that is no keeper shows that it has.
func mayBeLate(t *Terms, p keep.Piece, writes extent.Extent, shares []share) extent.Extent {
	var held []extent.Extent
	for _, n := range p.Shard.Voters() {
		if n != t.Loser && !t.away(n) && !p.Shelf.Keeps(n) {
			held = append(held, heldBy(t, shares, n))
		}
	}
	if len(held) == 0 {
		return writes
	}
	return extent.UnionAll(held...)
}

// maySucceed reports whether an owner that is away may have taken the place of a Terms.Loser that has left no trace.
// It has not if each owner is in a zone of its own, and the one in the loser's zone is there.
func (r *Repairer) maySucceed(t *Terms, owners []quorum.NodeID) bool {
	if !t.Traceless {
		return false
	}
	byZone := map[string]quorum.NodeID{}
	for _, n := range owners {
		byZone[r.view.Zone(n)] = n
	}
	mate := byZone[r.view.Zone(t.Loser)]
	return len(byZone) < len(owners) || mate == "" || t.away(mate)
}
