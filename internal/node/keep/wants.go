package keep

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
)

// liveFor is how long a silent node's copy still counts, so that a restart makes nothing urgent.
const liveFor = time.Minute

// Unsupplied has a holder asked again about the shelves that are being filled. It implements fetch.Wanter.
func (k *Keeper) Unsupplied(node quorum.NodeID) {
	now := k.rt.Uptime()
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range k.shelves {
		if a := s.of(node); s.wanting && len(a.held) > 0 && !a.failing {
			s.askSoon(now, node)
		}
	}
	k.wake.Notify()
}

// Wants returns what this node lacks as a keeper, and some holder has. This one list is the hand-over
// of a day that has closed, its late rows, and the rebuilding of a lost disk. It implements fetch.Wanter.
func (k *Keeper) Wants(context.Context) (wants []fetch.Want) {
	history, self := k.View.History(), k.View.Self()
	for _, h := range k.snapshot(extent.All, func(s *shelf) bool { return s.wanting }) {
		var more []fetch.Want
		if history.Shelves.Current(h.Shelf) && h.Keeps(self) {
			more = k.wantsOf(h, k.held(history, h.Keys))
		}
		if wants = append(wants, more...); len(more) == 0 {
			k.update(h.Keys, func(s *shelf) {
				// The other holders are told, so that those who are no keepers can delete their copies.
				s.wanting = false
				s.askEveryone(k.rt.Uptime())
			})
			k.wake.Notify()
		}
	}
	return wants
}

// wantsOf compares what this node holds of a shelf with the answers of the other holders.
func (k *Keeper) wantsOf(h heard, own extent.ByDay) (wants []fetch.Want) {
	var supply extent.ByDay
	surplus := make([]extent.ByDay, len(h.answers))
	for i, a := range h.answers {
		if surplus[i] = a.held.Since(k.View.PurgeLine()).Subtract(own); !a.failing {
			supply = extent.UnionByDay(supply, surplus[i])
		}
	}
	if len(supply) == 0 {
		return nil
	}
	now, zone, zoned := k.rt.Uptime(), k.View.Zone(k.View.Self()), k.spansZones(h.Shelf)
	seated := k.seatedKeys().Overlaps(h.Keys)
	for _, d := range supply {
		want := fetch.Want{Day: d.Day, Extent: d.Extent, Within: h.Keys, Unvouched: !seated}
		var copies extent.Tally
		var nearby extent.Extent
		for i, a := range h.answers {
			theirs := surplus[i].On(d.Day)
			if !a.failing && !theirs.IsEmpty() {
				want.Holders = append(want.Holders, a.node)
			}
			if a.failing && now-a.asked > liveFor {
				continue
			}
			if copies.Add(theirs); !zoned || k.View.Zone(a.node) == zone {
				nearby = nearby.Union(theirs)
			}
		}
		// Rows are safe if they have three copies without this one, and its zone is not left out.
		safe := d.Extent.Intersect(copies.Thrice).Intersect(nearby)
		switch {
		case !copies.Twice.Contains(d.Extent):
			want.Urgency, want.Extent = fetch.OneCopy, d.Extent.Subtract(safe)
		case !safe.Equal(d.Extent):
			want.Urgency, want.Extent = fetch.TwoCopies, d.Extent.Subtract(safe)
		default:
			want.Urgency = fetch.Bulk
		}
		wants = append(wants, want)
	}
	return wants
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
