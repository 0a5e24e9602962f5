package placement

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
