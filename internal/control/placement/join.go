package placement

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// joinedShare is the default of Policy.JoinedShare. It is well under heavyShare, so that a joined
// shard is not cut again soon. All shards together have a third of a mean node's rate for each node, and as much of
// its bytes. So with 18 shards for each node some two neighbours are this light, and maxShardsPerNode is never a dead end.
const joinedShare = heavyShare * 2 / 3

const whyJoined = "the shards are light"

// pair is two neighbours that could be one shard.
type pair struct {
	low, high *shard
	// moves is how many members they do not share.
	moves int
	size  float64
}

// join makes one shard of two light neighbours, so that shards do not multiply as tenants come and go.
// It first gives both the same members, one move at a time. Pairs that need the fewest moves
// come first, so one that has been begun stays among the chosen until it is joined.
func (p *planner) join() {
	for _, c := range p.reunions {
		p.unite(c)
	}
	surplus := len(p.shards) - p.JoinAbove*p.serving - len(p.reunions)
	if surplus <= 0 {
		return
	}
	chosen := map[*shard]bool{}
	for _, c := range p.lightPairs() {
		if chosen[c.low] || chosen[c.high] || c.low.reuniting || c.high.reuniting {
			continue
		}
		chosen[c.low], chosen[c.high] = true, true
		p.unite(c)
		if surplus--; surplus == 0 {
			return
		}
	}
}

func (p *planner) lightPairs() []pair {
	return p.pairsOf(p.shards, func(c pair) bool {
		// A rate may fall, but a shard with too many bytes would be cut and joined for ever, whatever JoinedShare allows.
		bytes, _ := p.heavy.Times(c.low.Plus(c.high.Load))
		return c.size <= p.JoinedShare && bytes < 1
	})
}

// pairsOf returns the neighbours among some shards that are light enough, the best to join first.
func (p *planner) pairsOf(shards []*shard, isLight func(pair) bool) (pairs []pair) {
	for i := 1; i < len(shards); i++ {
		c := pair{low: shards[i-1], high: shards[i]}
		c.size = p.peak(c.low.Plus(c.high.Load))
		for _, n := range c.low.members {
			if !slices.Contains(c.high.members[:], n) {
				c.moves++
			}
		}
		if isLight(c) && !c.low.MarksAnswers() && !c.high.MarksAnswers() {
			pairs = append(pairs, c)
		}
	}
	slices.SortStableFunc(pairs, func(a, b pair) int {
		return cmp.Or(cmp.Compare(a.moves, b.moves), cmp.Compare(a.size, b.size))
	})
	return pairs
}

// peak is size, by the higher of the two rates.
func (p *planner) peak(l Load) float64 {
	l.Recent = max(l.Recent, l.Steady)
	size, _ := p.size(l)
	return size
}

// unite plans a pair's next step, if both shards are ready for one.
func (p *planner) unite(c pair) {
	for _, s := range []*shard{c.low, c.high} {
		if !p.calm(s) || s.hasStandIn() || s.Watched < p.Settle {
			return
		}
	}
	if c.moves > 0 {
		p.gather(c)
	} else if quorum.Join(c.low.Record, c.high.Record) != nil {
		p.add(c.low, Step{Action: Join, With: c.high.Record, Why: whyJoined})
		c.high.planned = true
	}
}

// gather moves one seat of the lighter shard to a member of the other.
func (p *planner) gather(c pair) {
	light, heavy := c.low, c.high
	if p.peak(light.Load) > p.peak(heavy.Load) {
		light, heavy = heavy, light
	}
	if !p.hasRoom(balanceShare) {
		return
	}
	for _, from := range light.members {
		for _, to := range heavy.members {
			if !slices.Contains(heavy.members[:], from) && to.fills < maxFills && p.mayShift(light, from, to, whyJoined) {
				p.shiftTo(light, from, to, whyJoined)
				return
			}
		}
	}
}

// A tenant that begins before the others is cut as if it were the whole load, and each of its requests and queries pays for every piece.
// So one that has far more pieces than its size calls for has neighbours joined again. journal/bundles.md has the figures.

const (
	// A tenant has too many pieces if they are over manyPieces, and overCut times as many as it would be cut into now.
	// So an ordinary day's rise and fall joins nothing.
	manyPieces, overCut = 24, 2
	// reunitedShare is the most that two may weigh together, as a part of a new piece.
	reunitedShare = 0.75
)

// pairReunions chooses the pieces to join. Balance leaves them alone, or it would part them as fast as they were gathered.
func (p *planner) pairReunions() {
	for rest := p.shards; len(rest) > 0; {
		tenant, count := TenantStart(rest[0].Keys.First), 0
		for count < len(rest) && TenantStart(rest[count].Keys.Last) == tenant {
			count++
		}
		if count > manyPieces {
			p.pairPieces(rest[:count])
		}
		rest = rest[max(count, 1):]
	}
}

func (p *planner) pairPieces(pieces []*shard) {
	var size float64
	for _, s := range pieces {
		if s.swamps {
			return
		}
		size += p.peak(s.Load)
	}
	surplus := len(pieces) - max(manyPieces, overCut*p.piecesFor(size))
	isLight := func(c pair) bool {
		return c.size <= reunitedShare*p.coarser()*pieceShare && min(c.low.Watched, c.high.Watched) >= sureAfter*p.Settle
	}
	for _, c := range p.pairsOf(pieces, isLight) {
		if surplus > 0 && !c.low.reuniting && !c.high.reuniting {
			c.low.reuniting, c.high.reuniting, p.reunions = true, true, append(p.reunions, c)
			surplus--
		}
	}
}
