package placement

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A shard whose members cannot save all that it is sent is choked. Its rate then shows only what three nodes can do, which may be
// less than the mean node's, and nobody knows how much is on offer: senders wait for their answers. So the tenant that swamps them
// is cut by the number of nodes that could help, and its pieces are placed as if each were large. journal/starting-at-full-load.md has the figures.

const (
	// mostChokePieces bounds one such cut, since a tenant that needs only two nodes keeps all its pieces. Those that choke are cut again.
	mostChokePieces = 8
	// chokedShare is the least that a shard of a tenant which swamps any node weighs, by its recent rate. Once the tenant has more
	// seats than there are nodes, that is what they weigh on the mean node together. Otherwise every node would seem swamped.
	chokedShare = 0.75
)

// swampers returns the keys of the tenants that swamp nodes. There are none if that is true of half
// the fleet: it is then short as a whole, and moving a tenant would only give it more to do.
func (f Fleet) swampers() (tenants []extent.Range) {
	var swamped []extent.Range
	for _, n := range f.Nodes {
		if n.SwampedBy != nil {
			swamped = append(swamped, *n.SwampedBy)
		}
	}
	if len(swamped) > quorum.Replicas && 2*len(swamped) >= f.countBut(quorum.KeeperOnly) {
		return nil
	}
	slices.SortFunc(swamped, func(a, b extent.Range) int { return a.First.Compare(b.First) })
	return slices.Compact(swamped)
}

// weighSwampers raises the weights of the shards of the tenants that swamp nodes.
func (p *planner) weighSwampers(tenants []extent.Range) {
	for _, tenant := range tenants {
		shards := p.shardsOf(tenant)
		least := chokedShare * min(float64(p.serving)/quorum.Replicas/float64(len(shards)), 1)
		for _, s := range shards {
			if s.Recent > 0 {
				s.swamps, s.weight[byRecent] = true, max(s.weight[byRecent], least)
			}
		}
	}
}

func (p *planner) shardsOf(tenant extent.Range) []*shard {
	return slices.DeleteFunc(slices.Clone(p.shards), func(s *shard) bool { return !s.Keys.Overlaps(tenant) })
}

// needsRelief reports whether n's recent rate is at least some level, for the cores that it gets.
// What a tenant may be offering counts only if n says that it is swamped.
func (n *node) needsRelief(level float64) bool {
	if n.Lack > 0 && n.measured >= level*(1-n.Lack) {
		return true
	}
	return n.load[byRecent] >= level && (n.SwampedBy != nil || n.measured >= level)
}

// chokedBy returns the keys of the tenant that swamps two members of s, or nil. It is nil too while those two share
// another shard of that tenant, since such pieces need to move and not to be cut.
func (s *shard) chokedBy() *extent.Range {
	for i, a := range s.members {
		for _, b := range s.members[:i] {
			tenant := a.SwampedBy
			if tenant == nil || b.SwampedBy == nil || *tenant != *b.SwampedBy || !s.Keys.Overlaps(*tenant) {
				continue
			}
			isSibling := func(o *shard) bool { return o != s && o.Keys.Overlaps(*tenant) && o.Member(b.ID) != nil }
			if !slices.ContainsFunc(a.seats, isSibling) {
				return tenant
			}
		}
	}
	return nil
}

// unchoke cuts the choked shards, into no more pieces than there are nodes with room for them.
func (p *planner) unchoke() {
	choked := slices.DeleteFunc(slices.Clone(p.shards), func(s *shard) bool { return !s.swamps || s.chokedBy() == nil })
	var helpers int
	for _, n := range p.nodes {
		if n.Serves() && n.Well() && n.SwampedBy == nil {
			helpers++
		}
	}
	// A tenant that has as many shards as one with a third of all rows is measured well enough, even while it sends a backlog.
	enough := p.piecesFor(float64(p.serving) / quorum.Replicas / 3)
	for _, s := range choked {
		tenant := *s.chokedBy()
		has := len(p.shardsOf(tenant))
		pieces := min(1+helpers/quorum.Replicas/len(choked), (enough+has-1)/has, mostChokePieces)
		if size, _ := p.size(s.Load); pieces > 1 && (pieces >= p.piecesFor(size) || !p.maySplit(s)) && p.mayCut(s) {
			p.cut(s, chokeCuts(s.Quantiles, tenant, pieces), "the shard is choked")
		}
	}
}

// chokeCuts divides a tenant evenly, and parts it from the shard's other tenants, which then need not move.
func chokeCuts(quantiles []extent.Key, tenant extent.Range, pieces int) []extent.Key {
	own := slices.DeleteFunc(slices.Clone(quantiles), func(k extent.Key) bool { return !tenant.Contains(k) })
	if len(own) < pieces {
		return nil
	}
	keys := []extent.Key{tenant.First}
	for i := 1; i < pieces; i++ {
		keys = append(keys, own[len(own)*i/pieces])
	}
	if tenant.Last != extent.All.Last {
		keys = append(keys, tenant.Last.Next())
	}
	return slices.Compact(keys)
}
