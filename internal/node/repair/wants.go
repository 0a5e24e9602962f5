package repair

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

const (
	// firstAnswerWait is how long Wants waits for partners that have not answered yet.
	firstAnswerWait = 25 * time.Millisecond
	// defaultDeferral outlasts most reboots.
	defaultDeferral = 5 * time.Minute
)

// lag is the state of a shard that has wants.
type lag struct {
	since   time.Duration // uptime
	wants   int
	oneCopy int
	// unheld says that the node knows of writes that no partner was seen to hold.
	unheld bool
	// deferred says that it only stands in, and lacks nothing but what it leaves to the node that it awaits.
	deferred bool
	// deferralEnds is the uptime from which a stand-in defers only while the brake is on. It is 0 until it first defers.
	deferralEnds time.Duration
	// pastDays is what it lacks of the rows from before it came to its seat.
	pastDays extent.ByDay
}

// copyOf is a partner's last answer, and how far it can be relied on.
type copyOf struct {
	*holding
	reliance reliance
	// justBack says that the two have been in touch for less than seatPatience.
	justBack bool
}

func (c copyOf) isJustBack() bool { return c.justBack }

// copies returns the partners' last answers for rec. The caller holds r.mu.
func (r *Repairer) copies(rec *quorum.Record) []copyOf {
	var copies []copyOf
	now := r.rt.Uptime()
	for _, n := range rec.Holders() {
		if p := r.partners[n]; p != nil && p.holdings[rec.Keys] != nil {
			copies = append(copies, copyOf{p.holdings[rec.Keys], p.contact.reliance(now), now < p.contact.backTill})
		}
	}
	return copies
}

// awaitFirstAnswers gives partners that have never been surveyed a moment to
// answer, so that the first cycle of a heal has all its sources.
func (r *Repairer) awaitFirstAnswers(ctx context.Context) {
	ctx, cancel := r.rt.WithTimeout(ctx, firstAnswerWait)
	defer cancel()
	_ = r.surveyed.Until(ctx, r.rt, func() bool { // the others' answers will do
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, p := range r.partners {
			if len(p.holdings) == 0 && p.contact.state != failing {
				return false
			}
		}
		return true
	})
}

// Unsupplied has a partner surveyed again. It implements fetch.Wanter.
func (r *Repairer) Unsupplied(node quorum.NodeID) { r.Missed(node) }

// Wants returns the fetchable wants of the dirty shards, which stay dirty if they have any. It implements fetch.Wanter.
func (r *Repairer) Wants(ctx context.Context) []fetch.Want {
	r.awaitFirstAnswers(ctx)
	self := r.view.Self()
	r.mu.Lock()
	dirty := r.dirty
	r.dirty = nil
	r.mu.Unlock()

	var all []fetch.Want
	lags := map[extent.Range]lag{}
	var still []extent.Range
	mine, refilling := r.view.Mine(), r.cfg.Refilling()
	for _, rec := range mine {
		// A node that is awaited back does not wait long for its seat before it starts on what it missed.
		if !dirty.Overlaps(rec.Keys) || (rec.Member(self) == nil && !rec.Awaits(self)) {
			continue
		}
		r.mu.Lock()
		copies := r.copies(rec)
		supplied, last := r.isSupplied(rec), r.lagging[rec.Keys]
		r.mu.Unlock()
		bulk := r.view.Bulk()
		overdue := last.deferralEnds > 0 && r.rt.Uptime() >= last.deferralEnds && !bulk.Braked
		why := lapses{refilling, r.returned(rec), bulk.Paused(), supplied, overdue, last.pastDays}
		wants, l := wantsOf(rec, self, r.openCells(rec.Keys), copies, max(r.view.PurgeLine(), r.view.PastDays().Open), why)
		if lags[rec.Keys] = l; len(wants) > 0 {
			all, still = append(all, wants...), append(still, rec.Keys)
		} else if supplied {
			r.noteKeepingUp(rec)
		}
	}
	r.noteLags(mine, lags, extent.RangesOf(still...))
	return all
}

// noteLags replaces the lags of the shards just examined, and drops those of seats that the node has left.
func (r *Repairer) noteLags(mine []*quorum.Record, examined map[extent.Range]lag, stillDirty extent.Ranges) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dirty = r.dirty.Union(stillDirty)
	lagging := map[extent.Range]lag{}
	for _, rec := range mine {
		old, had := r.lagging[rec.Keys]
		l, ok := examined[rec.Keys]
		switch {
		case !ok:
			l = old
		case had && !old.deferred:
			l.since = old.since
		default:
			l.since = r.rt.Uptime()
		}
		if l.deferralEnds = old.deferralEnds; l.deferred && l.deferralEnds == 0 {
			l.deferralEnds = r.rt.Uptime() + cmp.Or(r.cfg.Deferral, defaultDeferral)
		}
		if l.wants > 0 && rec.Member(r.view.Self()) != nil {
			lagging[rec.Keys] = l
		}
		if l.unheld && !old.unheld {
			r.untidy.Notify()
		}
	}
	r.lagging = lagging
}

// lapses is why a node that was moved to its seat may lack more than the rows from before its time.
type lapses struct {
	// refilling says that it has lost rows. A stand-in cannot tell which, and so defers none.
	refilling bool
	// returned says that it has the seat back from a stand-in. All that it lacks, it has missed.
	returned bool
	// rebuilding says that a lost disk is being rebuilt, so that a holder which is away is not counted on.
	rebuilding bool
	// supplied says that it follows the shard, and so misses no new write.
	supplied bool
	// overdue says that it stands in, and has waited long enough for the node that has the older rows.
	overdue bool
	// pastDays is that of its last lag. It has missed none of that, whichever older rows it has copied since.
	pastDays extent.ByDay
}

// wantsOf compares a node's cells with its partners', from a day on.
func wantsOf(rec *quorum.Record, self quorum.NodeID, own []store.Cell, copies []copyOf, from extent.Day, why lapses) (wants []fetch.Want, l lag) {
	var inFlight extent.IDs
	all := [][]store.Cell{own}
	for _, c := range copies {
		all = append(all, c.cells)
		if c.reliance == present {
			inFlight = inFlight.Union(c.inFlight)
		}
	}
	for _, day := range daysOf(from, all...) {
		mine := store.CellOn(own, day)
		var supply extent.Extent
		var live extent.Tally
		var holders []quorum.NodeID
		for _, c := range copies {
			theirs := store.CellOn(c.cells, day).Held.Subtract(mine.Held).WithoutIDs(inFlight)
			if c.reliance != gone {
				live.Add(theirs)
			}
			if c.reliance == present && !theirs.IsEmpty() {
				supply, holders = supply.Union(theirs), append(holders, c.node)
			}
		}
		unheld := mine.Known.Extent.Subtract(mine.Held).Subtract(supply).Subtract(rec.Accepted(day))
		l.unheld = l.unheld || !unheld.IsEmpty()
		l.wants += len(supply.Union(unheld).Keys())
		atRisk := supply.Subtract(live.Twice)
		l.oneCopy += len(atRisk.Keys())

		var pastDays extent.Extent
		seat := rec.Member(self)
		// A node that is awaited back and does not follow misses every new write, and would never be done if it fetched those that have three copies.
		// Nor does it hurry with those that seem to have one, as all do until the second member has answered. The stand-in fetches those.
		if seat == nil && !why.supplied && (live.Thrice.Contains(supply) || slices.ContainsFunc(copies, copyOf.isJustBack)) {
			continue
		}
		if seat != nil && seat.Since != 0 && !why.returned && (seat.For == "" || !why.refilling) {
			safe := live.Twice
			if seat.For == "" && (why.refilling || why.rebuilding || allPresent(rec, copies)) {
				safe = live.Thrice // a former holder that has them may have left another seat
			}
			pastDays = historyIn(supply.Intersect(safe), why.pastDays.On(day), rec, seat, mine, copies)
			l.pastDays = l.pastDays.With(day, pastDays)
		}
		w := fetch.Want{Day: day, Extent: supply.Subtract(pastDays), Within: rec.Keys, Urgency: fetch.TwoCopies, Holders: holders}
		// While a forgetful member waits for an absent one, writes are refused and pile up on their coordinator. What it knows of goes before those.
		if seat != nil && seat.Forgetful && !allPresent(rec, copies) && w.Extent.Overlaps(mine.Known.Extent) {
			w.Extent = w.Extent.Intersect(mine.Known.Extent)
		}
		if !atRisk.IsEmpty() {
			w.Urgency = fetch.OneCopy
		}
		// After a restart or a split, a stand-in cannot tell older rows from those that it has missed, except that it knows of them.
		w.Floored = seat != nil && seat.For != "" && atRisk.IsEmpty() && w.Extent.Overlaps(mine.Known.Extent)
		if w.Extent.IsEmpty() && seat != nil && (seat.For == "" || why.overdue && !mayGoBack(rec, seat, copies)) {
			w.Extent, w.Urgency = pastDays, fetch.Bulk
		} else if w.Extent.IsEmpty() {
			w.Extent, w.Urgency = pastDays.Intersect(leftBehind(rec, copies, day)), fetch.Bulk
		}
		if !w.Extent.IsEmpty() {
			wants = append(wants, w)
		}
	}
	seat := rec.Member(self)
	l.deferred = seat != nil && seat.For != "" && len(wants) == 0
	return wants, l
}

// leftBehind returns the writes of a day that former holders keep only until the members have them. A stand-in does not defer those:
// they may be on an earlier stand-in in the wrong zone, or on a disk that is nearly full.
func leftBehind(rec *quorum.Record, copies []copyOf, day extent.Day) (left extent.Extent) {
	for _, c := range copies {
		if c.reliance == present && slices.Contains(rec.Former, c.node) && !rec.Awaits(c.node) {
			left = left.Union(store.CellOn(c.cells, day).Held)
		}
	}
	return left
}

// mayGoBack reports whether a stand-in's seat can return to the node that it awaits. That takes the other two members too.
func mayGoBack(rec *quorum.Record, seat *quorum.Member, copies []copyOf) bool {
	return isPresent(seat.For, copies) &&
		!slices.ContainsFunc(rec.Members[:], func(m quorum.Member) bool { return m.Node != seat.Node && !isPresent(m.Node, copies) })
}

func isPresent(node quorum.NodeID, copies []copyOf) bool {
	return slices.ContainsFunc(copies, func(c copyOf) bool { return c.node == node && c.reliance == present })
}

// allPresent reports whether every other holder has answered, so that copies shows all there are.
func allPresent(rec *quorum.Record, copies []copyOf) bool {
	return len(copies) == len(rec.Holders())-1 && !slices.ContainsFunc(copies, func(c copyOf) bool { return c.reliance != present })
}

// historyIn returns the share of lacked that a node which was moved to its seat need not hurry over:
// what was written before it came. That is what it inherited, less what was written during the move.
// Neither the leaver nor the joiner got those writes, so they are on two disks only. Nor did a leaver that has
// left the record get anything that is still lacked, or it has been lost: either way there are only two copies.
func historyIn(lacked, earlier extent.Extent, rec *quorum.Record, seat *quorum.Member, mine store.Cell, copies []copyOf) extent.Extent {
	pastDays := lacked.Intersect(mine.Known.Extent).Subtract(sinceFirstHeld(mine.Held).Subtract(earlier))
	var left extent.Extent
	var heard int
	for _, c := range copies {
		if c.reliance != gone && slices.Contains(rec.Former, c.node) {
			left, heard = left.Union(store.CellOn(c.cells, mine.Day).Held), heard+1
		}
	}
	if seat.For != "" || heard < len(rec.Former) {
		return pastDays // the leaver is away, and all that it had is on two disks too
	}
	return pastDays.Intersect(left)
}

// sinceFirstHeld extends each stream of held from its first write onward.
func sinceFirstHeld(held extent.Extent) extent.Extent {
	var since []extent.Extent
	for _, span := range held.Spans() {
		runs := slices.Clone(span.IDs.Runs())
		for i := range runs {
			runs[i].Last = math.MaxUint32
		}
		since = append(since, extent.Of(span.Keys, extent.IDsOf(runs...)))
	}
	return extent.UnionAll(since...)
}

// daysOf returns the days that any of the lists has, from a given one on, in order.
func daysOf(from extent.Day, lists ...[]store.Cell) []extent.Day {
	var days []extent.Day
	for _, cells := range lists {
		for _, c := range cells {
			if c.Day >= from {
				days = append(days, c.Day)
			}
		}
	}
	slices.Sort(days)
	return slices.Compact(days)
}

// Lagging reports whether the node had wants on a shard when it last looked, deferred ones included.
func (r *Repairer) Lagging(rec *quorum.Record) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lagging[rec.Keys].wants > 0
}
