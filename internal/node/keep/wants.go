package keep

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// liveFor is how long a silent node's copy still counts, so that a restart makes nothing urgent.
	liveFor = time.Minute
	// patienceIntervals, times the sync interval, is the longest that a keeper waits for a backfill to pause.
	patienceIntervals = 20
)

// Unsupplied has a holder asked again about the shelves that are being filled. It implements fetch.Wanter.
func (k *Keeper) Unsupplied(node quorum.NodeID) {
	now := k.rt.Uptime()
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range k.shelves {
		if a := s.of(node); s.wanting() && len(a.held) > 0 && !a.failing {
			s.askSoon(now, node)
		}
	}
	k.wake.Notify()
}

// Surveyed reports whether the holders of every shelf that this node keeps have answered, or failed to. It implements fetch.Wanter.
func (k *Keeper) Surveyed() bool {
	self, mine := k.View.Self(), k.View.MyShelves()
	k.mu.Lock()
	defer k.mu.Unlock()
	return !slices.ContainsFunc(mine, func(record *quorum.Shelf) bool {
		return record.Keeps(self) && !slices.ContainsFunc(k.overlapping(record.Keys), func(s *shelf) bool { return s.surveyed })
	})
}

// Wants returns what this node lacks as a keeper, and some holder has. This one list is the hand-over
// of a day that has closed, its late rows, and the rebuilding of a lost disk. It implements fetch.Wanter.
func (k *Keeper) Wants(context.Context) (wants []fetch.Want) {
	pastDays, self := k.View.PastDays(), k.View.Self()
	for _, h := range k.snapshot(extent.All, func(s *shelf) bool { return s.wanting() }) {
		sched.Yield(k.rt)
		var left []fetch.Want
		if pastDays.Shelves.Current(h.Shelf) && h.Keeps(self) {
			left = k.stillWanted(h.wants, k.held(pastDays, h.Keys))
		}
		if wants = append(wants, left...); len(left) > 0 {
			continue
		}
		k.update(h.Keys, func(s *shelf) {
			// The other holders are told, so that those who are no keepers can delete their copies.
			s.wants = nil
			s.askEveryone(k.rt.Uptime())
		})
		k.Recheck() // or the next look would find the gain, and tell them all again
	}
	return wants
}

// stillWanted returns some wants, less what has been fetched or purged since they were found.
func (k *Keeper) stillWanted(wants []fetch.Want, own extent.ByDay) (left []fetch.Want) {
	purgeLine := k.View.PurgeLine()
	for i, w := range wants {
		if w.Extent = w.Extent.Subtract(own.On(w.Day)); w.Day >= purgeLine && !w.Extent.IsEmpty() {
			left = append(slices.Grow(left, len(wants)-i), w)
		}
	}
	return left
}

// shortfall is what a keeper lacks of a shelf, by what it should do about it.
type shortfall struct {
	wants []fetch.Want
	// waiting says that it also lacks late rows which it leaves with the members for now.
	waiting bool
	// lengthy says that nothing will soon come of asking about those again.
	lengthy bool
	// landed is those of the rows that it lacks which are on their way to no member.
	landed extent.ByDay
	// suspect says that some of those seem short of a copy, and are not wanted yet.
	suspect bool
}

// shortfallOf compares what this node holds of a shelf with the answers of the other holders.
//
// Late rows that have three copies are taken only from parts, and only once the members are no longer taking many.
// A backfill is then copied once, in blocks, and after control has cut and placed the shelves by its size.
func (k *Keeper) shortfallOf(h heard, own extent.ByDay) (s shortfall) {
	var supply extent.ByDay
	surplus := make([]extent.ByDay, len(h.answers))
	for i, a := range h.answers {
		if surplus[i] = a.held.Since(k.View.PurgeLine()).Subtract(own); !a.failing {
			supply = extent.UnionByDay(supply, surplus[i])
		}
	}
	if len(supply) == 0 {
		return s
	}
	now, zone, zoned := k.rt.Uptime(), k.View.Zone(k.View.Self()), k.spansZones(h.Shelf)
	seated := k.seatedKeys().Overlaps(h.Keys)
	backfill := k.View.Bulk().Reshaping || slices.ContainsFunc(h.answers, func(a answer) bool { return a.backfilling && !a.failing })
	// Rows seem short of a copy while a holder has yet to give its first answer.
	unsure := h.unsure()
	busy, inFlight := k.busyHolders(h, backfill), k.inFlight(h)
	// A former keeper stays on the record until the keepers all have what any of them had, so those rows do not wait.
	awaited := len(h.Former) > 0 && !k.View.Bulk().Reshaping
	// A silent member may be the node that is being rebuilt, whose late rows are short of a copy too.
	rebuilding := k.View.Bulk().Rebuilding
	var seemsUnsafe bool
	// A member with only two other holders need not wait to believe a shortage: no late answer could bring a third copy.
	certain := seated && len(h.answers) < quorum.Replicas
	for _, d := range supply {
		want := fetch.Want{Day: d.Day, Within: h.Keys, Unvouched: !seated}
		var copies extent.Tally
		var nearby, ripe extent.Extent
		settled := h.delivered.On(d.Day)
		for i, a := range h.answers {
			theirs := surplus[i].On(d.Day)
			if theirs.IsEmpty() || a.failing && (now-a.asked > liveFor || rebuilding || h.replaced(a)) {
				continue
			}
			if copies.Add(theirs); !zoned || k.View.Zone(a.node) == zone {
				nearby = nearby.Union(theirs)
			}
			if a.failing {
				continue
			}
			want.Holders = append(want.Holders, a.node)
			atRest := !slices.Contains(busy, a.node)
			if atRest || certain {
				settled = settled.Union(theirs.Subtract(a.newest.On(d.Day)))
			}
			if certain {
				settled = settled.Union(theirs.WithoutIDs(inFlight))
			}
			if awaited && h.Involves(a.node) {
				ripe = ripe.Union(theirs)
			} else if atRest || h.impatient {
				ripe = ripe.Union(theirs.Subtract(a.unflushed.On(d.Day)))
			}
		}
		// Rows are safe if they have three copies without this one, and its zone is not left out.
		// The newest may only seem not to be, because they were still on their way to a member.
		unsafe := d.Extent.Subtract(copies.Thrice.Intersect(nearby))
		switch urgent := unsafe.Intersect(settled); {
		case urgent.IsEmpty() || unsure:
			want.Urgency, want.Extent = fetch.Bulk, ripe
		case copies.Twice.Contains(urgent):
			want.Urgency, want.Extent = fetch.TwoCopies, urgent
		default:
			want.Urgency, want.Extent = fetch.OneCopy, urgent
		}
		if !want.Extent.IsEmpty() {
			s.wants = append(s.wants, want)
		}
		landed := d.Extent.WithoutIDs(inFlight)
		s.waiting, s.landed = s.waiting || !want.Extent.Equal(d.Extent), s.landed.With(d.Day, landed)
		s.suspect, seemsUnsafe = s.suspect || unsafe.Subtract(settled).Overlaps(landed), seemsUnsafe || !unsafe.IsEmpty()
	}
	s.lengthy = s.waiting && (backfill || !seemsUnsafe)
	return s
}

// replaced reports whether an answer is from a former keeper that has given none since the shelf last changed hands.
func (h heard) replaced(a answer) bool {
	return a.version < h.Version && slices.Contains(h.Former, a.node)
}

// busyHolders returns the nodes whose parts are left alone, because they are taking a backfill or control is reshaping the shelves.
func (k *Keeper) busyHolders(h heard, backfill bool) (busy []quorum.NodeID) {
	if !backfill {
		return nil
	}
	for _, rec := range k.View.Table().Overlapping(h.Keys) {
		if busy = include(busy, rec.Voters()...); k.View.Bulk().Reshaping {
			busy = include(busy, rec.Holders()...)
		}
	}
	return busy
}

// inFlight returns the ids that this node, or another holder when it answered, may yet deliver to a member.
func (k *Keeper) inFlight(h heard) extent.IDs {
	ids := k.sending(extent.Ranges{h.Keys})
	for _, a := range h.answers {
		if !a.failing {
			ids = ids.Union(a.inFlight)
		}
	}
	return ids
}

// spansZones reports whether each keeper of a shelf is in a zone of its own.
func (k *Keeper) spansZones(s *quorum.Shelf) bool {
	var zones []string
	for _, node := range s.Owners() {
		zones = append(zones, k.View.Zone(node))
	}
	slices.Sort(zones)
	return len(slices.Compact(zones)) == quorum.Replicas
}
