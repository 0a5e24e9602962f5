package census

import (
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// surplus remembers how much of each closed day a node had beyond its shelves, since few of them change between polls.
type surplus struct {
	mu   sync.Mutex
	last *surplusDays
}

// surplusDays does not change once it is stored.
type surplusDays struct {
	shelves extent.Ranges
	held    map[extent.Day]extent.Extent
	bytes   map[extent.Day]int64
}

// surplusBytes estimates what this node holds and does not own. Others have yet to copy it, or the node to delete it.
func (t *Taker) surplusBytes() (bytes int64) {
	view := t.cfg.View
	var seats []extent.Range
	for _, r := range view.Mine() {
		if r.Member(view.Self()) != nil || r.Awaits(view.Self()) {
			seats = append(seats, r.Keys)
		}
	}
	t.surplus.mu.Lock()
	last := t.surplus.last
	t.surplus.mu.Unlock()
	next := &surplusDays{view.MyShelves().KeptBy(view.Self()), map[extent.Day]extent.Extent{}, map[extent.Day]int64{}}
	if last == nil || !slices.Equal(last.shelves, next.shelves) {
		last = &surplusDays{}
	}

	pastDays := view.PastDays()
	for _, day := range t.cfg.Store.Days(extent.All, view.PurgeLine(), extent.MaxDay) {
		if !pastDays.Closed(day.Day) {
			bytes += t.cfg.Store.SizeOutside(extent.RangesOf(seats...), day.Day)
			continue
		}
		// A flush changes the size of a surplus and not its writes, so only a day with none is skipped.
		if last.bytes[day.Day] > 0 || !last.held[day.Day].Equal(day.Held) {
			next.bytes[day.Day] = t.cfg.Store.SizeOutside(next.shelves, day.Day)
		}
		next.held[day.Day] = day.Held
		bytes += next.bytes[day.Day]
	}
	t.surplus.mu.Lock()
	defer t.surplus.mu.Unlock()
	t.surplus.last = next
	return bytes
}
