package repair

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Counting the copies of closed days, for Check. A node's shards lie on hundreds of shelves, so it
// cannot ask their keepers at every poll. It remembers which writes it has seen on three keepers,
// and relies on that for as long as their stamps, which every poll collects afresh, stay the same.

// stuckFor is how long a shortage that only a new keeper can end is reported without counting again.
const stuckFor = time.Minute

// countedAtOnce is how many pieces are counted side by side.
const countedAtOnce = 4

// acceptedHoles counts the losses that name writes. That number only grows.
func acceptedHoles(rec *quorum.Record) (holes int) {
	for _, loss := range rec.Losses {
		if !loss.Extent.IsEmpty() {
			holes++
		}
	}
	return holes
}

// lacksOnlyKeepers reports whether a piece is as it was seen, but that one or two of its keepers are away or unwell.
func (t *Terms) lacksOnlyKeepers(seen *sightedPiece, shelf *quorum.Shelf) bool {
	if seen == nil || seen.short || seen.keepers != shelf.Keepers || len(shelf.Former)+len(t.Leaving) > 0 || shelf.Unsure {
		return false
	}
	var away int
	for i, stamp := range t.stampsOf(seen.keepers) {
		if stamp == 0 {
			away++
		} else if stamp != seen.stamps[i] {
			return false
		}
	}
	return away > 0 && away < quorum.Replicas
}

// pastTally is the count, under way, of one shard's closed days.
type pastTally struct {
	*finding
	seen *sighting
	// required is the closed writes that may have been saved.
	required extent.ByDay
	// shared says that rows which this node holds need no counting: a member that lacks them counts them.
	// closedShared says the same of closed days, and skipped that this node leaves all of those to the others.
	shared, closedShared, skipped bool

	Past
	// unheld is the writes that no holder has shown, on pieces whose holders have all answered.
	// unheard says that there are such writes on other pieces.
	unheld  extent.ByDay
	unheard bool
	// exposed is the writes that were found short, in no order. vague says that there are more, which were not counted one by one.
	exposed []extent.DayExtent
	vague   bool
	// nowKept is what is to be added to seen.kept, and the others what to ShardStatus.Owed and Unmet.
	nowKept, owed, unmet []extent.ByDay
}

// stuck reports whether some of the shard's closed days wait for a keeper that is away.
func (pt *pastTally) stuck() bool {
	for _, seen := range pt.seen.pieces {
		if seen.stuck != nil {
			return true
		}
	}
	return false
}

func isStandIn(m quorum.Member) bool { return m.Partial && m.For != "" }

// leavesPastToOthers reports whether a node counts no closed day of a shard. A stand-in has seen none of them, and would
// have to count them all. It does so only if no other member can, or if an operator's decision may rest on its word.
// Its shard is never quiet, so the others do not check it the short way, which relies on all three.
func (t *Terms) leavesPastToOthers(rec *quorum.Record, node quorum.NodeID) bool {
	return isStandIn(*rec.Member(node)) && !quiet(rec) && len(rec.Doubts)+len(t.Leaving) == 0 &&
		slices.ContainsFunc(rec.Voters(), func(n quorum.NodeID) bool { return knowsAll(rec, n) })
}

// countPast counts the copies of the closed days of shards of which this node is a member.
func (r *Repairer) countPast(ctx context.Context, t *Terms, findings []*finding) []*pastTally {
	tallies := make([]*pastTally, len(findings))
	owners := map[extent.Range]*pastTally{}
	var pieces []keep.Piece
	for i, f := range findings {
		sched.Yield(r.rt)
		pt := &pastTally{finding: f, seen: &sighting{}, shared: r.sound(t, f.proven())}
		tallies[i], owners[f.record.Keys] = pt, pt
		if pt.skipped = t.leavesPastToOthers(f.record, f.own.node); pt.skipped {
			continue
		}
		pt.required = f.requiredOfPast(r.view.PurgeLine())
		pt.closedShared = pt.shared && !r.followed(t, f.record) && !slices.ContainsFunc(f.record.Members[:], isStandIn)
		pieces = append(pieces, r.uncounted(t, pt)...)
	}
	// Rows that change hands between one node's answer and another's seem short of a copy.
	// So a new shortage is counted again, this time with sizes.
	for len(pieces) > 0 {
		var again []keep.Piece
		copies, counts := r.cfg.Keeper.Census(ctx, findings[0].pastDays.Open, pieces, t.absent), make([]pieceCount, len(pieces))
		_ = sched.Each(r.rt, len(pieces), countedAtOnce, func(i int) error {
			counts[i] = r.countPiece(t, owners[pieces[i].Shard.Keys], pieces[i], copies[i])
			return nil
		})
		for i, c := range counts {
			if p, pt := pieces[i], owners[pieces[i].Shard.Keys]; p.Sized || !c.Short {
				r.fileCount(t, pt, p, c)
			} else {
				again = append(again, r.recut(pt, p)...)
			}
		}
		pieces = again
	}
	for _, pt := range tallies {
		if len(pt.nowKept) > 0 {
			sched.Yield(r.rt)
			pt.seen.kept = extent.UnionByDay(append(pt.nowKept, pt.seen.kept)...)
		}
	}
	if len(t.Nodes) > 0 && len(t.Leaving) == 0 {
		r.remember(tallies)
	}
	return tallies
}

// uncounted returns the pieces of a shard about which its holders have to be asked, and adds those that are stuck to its tally.
func (r *Repairer) uncounted(t *Terms, pt *pastTally) (ask []keep.Piece) {
	purgeLine := r.view.PurgeLine()
	var pieces []keep.Piece
	if purgeLine < pt.pastDays.Open {
		pieces = keep.Pieces(pt.pastDays, pt.record, purgeLine)
	}
	pt.seen = r.recall(t, pt.record, pieces)
	var sighted []extent.Range
	for _, p := range pieces {
		switch seen := pt.seen.pieces[p.Keys]; {
		case seen == nil:
			ask = append(ask, pt.expecting(p))
		case seen.stuck != nil:
			pt.add(*seen.stuck)
			pt.vague = true
		case seen.whole != nil:
			p = pt.expecting(p)
			if p.OnlySize = len(p.Expected.Subtract(pt.seen.kept)) == 0; len(p.Expected) > 0 {
				ask = append(ask, p)
			}
		default:
			sighted = append(sighted, p.Keys)
		}
	}
	unseen := r.unseen(pt, extent.RangesOf(sighted...))
	for _, p := range pieces {
		if lacking := unseen.Clip(p.Keys); len(lacking) > 0 {
			p.From, p.To = lacking[0].Day, lacking[len(lacking)-1].Day
			ask = append(ask, pt.expecting(p))
		}
	}
	return ask
}

// unseen returns the required writes on keys that have not been seen on the keepers, nor left to another member to count.
func (r *Repairer) unseen(pt *pastTally, keys extent.Ranges) extent.ByDay {
	if len(keys) == 0 {
		return nil
	}
	return pt.required.Apply(func(day extent.Day, required extent.Extent) extent.Extent {
		required, kept := required.ClipTo(keys), pt.seen.kept.On(day)
		if kept.Contains(required) {
			return extent.Extent{}
		}
		if pt.closedShared {
			return r.stillUnheld(day, required.Subtract(kept))
		}
		return required.Subtract(kept)
	})
}

func (pt *pastTally) expecting(p keep.Piece) keep.Piece {
	required := pt.required.Since(p.From)
	if p.To != extent.MaxDay {
		required = required.Before(p.To + 1)
	}
	p.Expected = required.Clip(p.Keys)
	return p
}

// recut returns a piece as the newest shelves have it, to be counted afresh. If its shelf is the same, what was seen of it stands.
func (r *Repairer) recut(pt *pastTally, old keep.Piece) (pieces []keep.Piece) {
	if r.view.PastDays().Shelves.Current(old.Shelf) {
		old.Sized = true
		return []keep.Piece{old}
	}
	if pt.seen.pieces[old.Keys] != nil {
		delete(pt.seen.pieces, old.Keys)
		pt.seen.kept = pt.seen.kept.Without(old.Keys)
	}
	for _, p := range keep.Pieces(r.view.PastDays(), old.Shard, r.view.PurgeLine()) {
		if keys, ok := p.Keys.Intersect(old.Keys); ok {
			p.Keys, p.Sized = keys, true
			pieces = append(pieces, pt.expecting(p))
		}
	}
	return pieces
}

// pieceCount is the outcome of asking about one piece.
type pieceCount struct {
	Past
	// kept is what all three keepers hold and will go on holding, and unheld what no holder has.
	kept, unheld extent.ByDay
	// exposed, owed and unmet are its shares of those of ShardStatus.
	exposed, owed, unmet extent.ByDay
	// hopeless says that a keeper is away, and that some rows cannot have three copies until it is back or replaced.
	hopeless bool
	// unheard says that some rows were not shown, and that a holder has not answered.
	unheard bool
}

func (r *Repairer) countPiece(t *Terms, pt *pastTally, p keep.Piece, copies []keep.Copy) (c pieceCount) {
	if p.OnlySize {
		return countWithoutKeepers(t, p, copies)
	}
	if r.asExpected(t, p, copies) {
		return pieceCount{kept: keptBy(p.Shelf, copies)}
	}
	self := pt.own.node
	held := make([]extent.ByDay, len(copies))
	var bytes int64
	for i, one := range copies {
		held[i], bytes = one.Held, max(bytes, one.Bytes)
	}
	anywhere := extent.UnionByDay(held...)
	expected := extent.UnionByDay(pt.record.Unaccepted(p.Expected), p.Expected.Intersect(anywhere))
	// An accepted loss stands until it has three copies, so it may have turned up on a node that is down.
	c.Stranded = len(p.Expected.Subtract(expected)) > 0 && slices.ContainsFunc(p.Holders(), t.leaves)
	c.Short, p.Expected = c.Stranded, expected
	// Whatever a holder has is counted too, unless it is still on its way: the members may have forgotten it.
	unrequired := anywhere.Subtract(p.Expected).Apply(func(day extent.Day, e extent.Extent) extent.Extent {
		return pt.undecided.outside(e).Subtract(pt.takenSince(day, e, func(node quorum.NodeID) extent.Extent {
			if i := slices.IndexFunc(copies, func(c keep.Copy) bool { return c.Node == node }); i >= 0 {
				return copies[i].Held.On(day)
			}
			return extent.Extent{}
		}))
	})
	writes := extent.UnionByDay(p.Expected, unrequired)
	if len(unrequired) > 0 && knowsAll(pt.record, self) {
		c.Unlearnt = len(unrequired.Subtract(r.store.Known(p.Keys, p.From, pt.pastDays.Open-1))) > 0 // rule H4
	}

	var total, onTwo, onOne float64
	var lacked [quorum.Replicas]float64
	shares := make([]share, len(copies))
	for _, d := range writes {
		var own, spare extent.Extent
		for i, one := range copies {
			shares[i] = share{one.Node, one.Held.On(d.Day)}
			if one.Node == self {
				own = shares[i].held
			}
			if !p.Shelf.Keeps(one.Node) {
				spare = spare.Union(shares[i].held)
			}
		}
		total += d.Extent.Weight()
		tally, safe := r.count(t, d.Extent, shares)
		if safe.Contains(d.Extent) {
			continue
		}
		exposed := d.Extent.Subtract(safe)
		if pt.closedShared {
			exposed = exposed.Subtract(own.Intersect(p.Expected.On(d.Day)))
		}
		if exposed.IsEmpty() {
			continue
		}
		if c.Short, c.exposed = true, c.exposed.With(d.Day, exposed); t.Itemize {
			short := exposed.Subtract(pt.unsaved(d.Day))
			owed, unmet := r.ownershipOfPast(t, p, d.Day, short, tally, shares).owed(t, short, tally, shares)
			c.owed, c.unmet = c.owed.With(d.Day, owed), c.unmet.With(d.Day, unmet)
		}
		saved := exposed.Intersect(p.Expected.On(d.Day)).Subtract(pt.unsaved(d.Day))
		if p.Shelf.Unsure || slices.ContainsFunc(p.Holders(), t.leaves) || t.LeaversKeys.Overlaps(p.Keys) {
			c.Scarce = c.Scarce || !tally.Twice.Contains(saved)
			c.Stranded = c.Stranded || !tally.Once.Contains(saved)
		}
		c.unheld = c.unheld.With(d.Day, saved.Subtract(tally.Once))
		c.hopeless = c.hopeless || !spare.Contains(saved)
		onTwo += exposed.Intersect(tally.Twice).Subtract(tally.Thrice).Weight()
		onOne += exposed.Intersect(tally.Once).Subtract(tally.Twice).Weight()
		for place, keeper := range p.Shelf.Keepers {
			lacked[place] += exposed.Subtract(heldBy(t, shares, keeper)).Weight()
		}
	}
	sizeOf := func(w float64) int64 {
		if w == 0 {
			return 0
		}
		return int64(math.Ceil(float64(max(bytes, 1)) * w / total))
	}
	c.BytesOnTwo, c.BytesOnOne = sizeOf(onTwo), sizeOf(onOne)
	for place, keeper := range p.Shelf.Keepers {
		if lacked[place] > 0 {
			c.add(Past{Lacking: []Lack{{Keeper: keeper, Bytes: sizeOf(lacked[place])}}})
		}
	}
	if len(copies) < len(p.Holders()) {
		c.unheard = p.Sized && len(c.unheld) > 0
		c.unheld = nil // silence is never absence
	}
	// A holder that should have answered and did not may do so next time.
	heard := len(copies) == len(slices.DeleteFunc(p.Holders(), t.absent))
	stamps := t.stampsOf(p.Shelf.Keepers)
	c.hopeless = c.hopeless && heard && len(c.unheld) == 0 && slices.Contains(stamps[:], 0)
	c.kept = keptBy(p.Shelf, copies)
	return c
}

// asExpected reports whether a piece has three holders that count, and each has just what was expected. No day then needs counting.
func (r *Repairer) asExpected(t *Terms, p keep.Piece, copies []keep.Copy) bool {
	var nodes []quorum.NodeID
	for _, c := range copies {
		if c.Guessed {
			nodes = append(nodes, c.Node)
		}
	}
	return len(nodes) == len(p.Holders()) && r.sound(t, nodes)
}

// countWithoutKeepers counts a piece that was seen on three keepers, of which some are now away.
func countWithoutKeepers(t *Terms, p keep.Piece, copies []keep.Copy) (c pieceCount) {
	bytes := int64(1)
	for _, one := range copies {
		bytes = max(bytes, one.Bytes)
	}
	for _, keeper := range p.Shelf.Keepers {
		if t.stamp(keeper) == 0 {
			c.Lacking = append(c.Lacking, Lack{Keeper: keeper, Bytes: bytes})
		}
	}
	if c.Short, c.hopeless = true, len(copies) > 0; len(c.Lacking) == 1 {
		c.BytesOnTwo = bytes
	} else {
		c.BytesOnOne = bytes
	}
	return c
}

// heldBy returns a node's share, which is empty if it did not answer or does not count.
func heldBy(t *Terms, shares []share, node quorum.NodeID) extent.Extent {
	if i := slices.IndexFunc(shares, func(s share) bool { return s.node == node }); i >= 0 && !t.excludes(node) {
		return shares[i].held
	}
	return extent.Extent{}
}

// keptBy returns what all three keepers of a shelf hold as keepers.
func keptBy(shelf *quorum.Shelf, copies []keep.Copy) (kept extent.ByDay) {
	for place, keeper := range shelf.Keepers {
		i := slices.IndexFunc(copies, func(c keep.Copy) bool { return c.Node == keeper && c.Keeps })
		if i < 0 {
			return nil
		}
		if place == 0 {
			kept = copies[i].Held
		}
		kept = kept.Intersect(copies[i].Held)
	}
	return kept
}

// fileCount adds a piece's count to its shard's, and notes what later checks can rely on.
func (r *Repairer) fileCount(t *Terms, pt *pastTally, p keep.Piece, c pieceCount) {
	pt.unheard = pt.unheard || c.unheard
	pt.exposed, pt.vague = append(pt.exposed, c.exposed...), pt.vague || c.Short && len(c.exposed) == 0
	if pt.add(c.Past); len(c.owed) > 0 {
		pt.owed = append(pt.owed, c.owed)
		pt.unmet = append(pt.unmet, c.unmet)
	}
	if len(c.unheld) > 0 {
		pt.unheld = extent.UnionByDay(pt.unheld, c.unheld)
	}
	seen := &sightedPiece{keepers: p.Shelf.Keepers, stamps: t.stampsOf(p.Shelf.Keepers), version: p.Shelf.Version, short: c.Short}
	if old := pt.seen.pieces[p.Keys]; old != nil {
		if old.keepers != seen.keepers {
			delete(pt.seen.pieces, p.Keys) // what was kept rests on other keepers, so the next check starts afresh
			return
		}
		if seen.whole = old.whole; !old.short && c.Short {
			seen.whole = old
		}
	}
	switch {
	case c.hopeless:
		seen.stuck, seen.until = &c.Past, r.rt.Uptime()+stuckFor
		pt.seen.pieces[p.Keys] = seen
	case c.Short:
		pt.seen.pieces[p.Keys] = seen
	case c.Unlearnt || !r.sound(t, p.Shelf.Keepers[:]):
		delete(pt.seen.pieces, p.Keys)
	default:
		pt.seen.pieces[p.Keys], pt.nowKept = seen, append(pt.nowKept, c.kept)
	}
}

// requiredOfPast returns maybeSaved for each closed day. Only the holders can say whether an accepted loss has turned up.
func (f *finding) requiredOfPast(purgeLine extent.Day) (required extent.ByDay) {
	for _, day := range f.days(purgeLine) {
		if f.pastDays.Closed(day) {
			required = required.With(day, f.maybeSaved(day))
		}
	}
	return required
}

// lateRows returns the closed writes that may be saved, and that are on their way to this node.
func (f *finding) lateRows(purgeLine extent.Day) (late extent.ByDay) {
	if !slices.ContainsFunc(f.inFlight, func(ids extent.IDs) bool { return !ids.IsEmpty() }) {
		return nil
	}
	for _, day := range f.days(purgeLine) {
		known := store.CellOn(f.own.cells, day).Known.Extent
		if required := f.maybeSaved(day); f.pastDays.Closed(day) && !known.Contains(required) {
			late = late.With(day, f.inFlight.inside(required.Subtract(known).Clip(f.record.Keys)))
		}
	}
	return late
}
