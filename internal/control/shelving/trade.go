package shelving

import (
	"cmp"
	"slices"
)

// In a large fleet each receiver is dealt two or three shelves. Even with the largest dealt first, the last
// leave some with a fifth more than the mean, and those would set the rebuild's time. So receivers trade shelves.

// leastTradeShare: a trade must lighten a receiver by 1/leastTradeShare of its work.
const leastTradeShare = 100

// deal is a vacancy that a step of the plan has filled, with a node that has none of its rows.
type deal struct {
	vacancy
	step int
}

func (d deal) receiver() *node { return d.keepers[d.place] }

// work returns the bytes that a node has to copy in a rebuild.
func (n *node) work() int64 { return n.incoming + n.RestoredSeatBytes }

// trade has the receiver with most to copy swap a shelf for a smaller one, for as long as that helps.
func (p *planner) trade(deals []deal) {
	for range deals {
		busiest := slices.MaxFunc(deals, func(a, b deal) int { return cmp.Compare(a.receiver().work(), b.receiver().work()) }).receiver()
		var given, taken deal
		bestGain := busiest.work() / leastTradeShare
		for _, out := range deals {
			if out.receiver() != busiest {
				continue
			}
			for _, in := range deals {
				other, bytes := in.receiver(), out.closed-in.closed
				gain := min(bytes, busiest.work()-other.work()-bytes)
				if gain > bestGain && other.Well() && !other.Wiped && other.hasRoom(bytes) &&
					!out.Involves(other.ID) && !in.Involves(busiest.ID) &&
					p.isAsApart(out.keepers, out.place, other) && p.isAsApart(in.keepers, in.place, busiest) {
					given, taken, bestGain = out, in, gain
				}
			}
		}
		if given.shelf == nil {
			return
		}
		p.redirect(given, taken.receiver())
		p.redirect(taken, busiest)
	}
}

// redirect gives a deal to another node.
func (p *planner) redirect(d deal, to *node) {
	from := d.receiver()
	from.load, from.incoming, from.dealtBytes = from.load-d.bytes, from.incoming-d.closed, from.dealtBytes-d.closed
	to.load, to.incoming, to.dealtBytes = to.load+d.bytes, to.incoming+d.closed, to.dealtBytes+d.closed
	d.keepers[d.place], p.Steps[d.step].New[0].Keepers[d.place] = to, to.ID
	p.regroup(d.shelf)
}
