package shelving

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
)

// uniteAbove is how many times its budget of trios of machines a fleet may have before rows are copied only to have fewer.
// Growth by a quarter stays under it.
const uniteAbove = 1.3

// mark stands for the three machines.
func (t trio) mark() (sum placement.Mark) {
	for _, n := range t {
		if n != nil {
			sum += n.mark
		}
	}
	return sum
}

// strays is 1 for three nodes whose machines should have no rows in common, and otherwise 0.
func (p *planner) strays(t trio) int {
	if slices.Contains(t[:], nil) || p.trios.Favours(t.mark()) {
		return 0
	}
	return 1
}

// unite moves sets to the favoured trios of machines while too many trios have rows, as they do
// after a rebuild or growth. It begins with the trios that have least. Every swap leaves one stray set fewer.
func (p *planner) unite() {
	if p.trios.Budget == 0 {
		return
	}
	bytes, sets := map[placement.Mark]int64{}, map[placement.Mark]int{}
	var strays []*set
	for _, s := range p.sets {
		if len(s.shelves) > 0 {
			bytes[s.keepers.mark()] += s.bytes
			if sets[s.keepers.mark()]++; p.strays(s.keepers) > 0 {
				strays = append(strays, s)
			}
		}
	}
	slices.SortStableFunc(strays, func(a, b *set) int {
		x, y := a.keepers.mark(), b.keepers.mark()
		return cmp.Or(cmp.Compare(bytes[x], bytes[y]), cmp.Compare(x, y))
	})
	surplus := len(sets) - int(uniteAbove*float64(p.trios.Budget))
	for _, s := range strays {
		if surplus <= 0 || p.full() {
			return
		}
		if len(s.shelves) == 0 || s.calm() && p.rehome(s) {
			if sets[s.keepers.mark()]--; sets[s.keepers.mark()] == 0 {
				surplus--
			}
		}
	}
}

// rehome has a keeper of a stray set swap places with a node of its zone, so that neither set strays. It reports whether it could.
func (p *planner) rehome(from *set) bool {
	for place, n := range from.keepers {
		for _, other := range p.nodes {
			if other.Zone != n.Zone || p.strays(from.keepers.with(place, other)) > 0 {
				continue
			}
			for _, with := range other.sets {
				if p.strays(with.keepers.with(offer{with, other}.place(), n)) == 0 && p.swap(offer{from, n}, offer{with, other}, "too many machines share rows") {
					return true
				}
			}
		}
	}
	return false
}
