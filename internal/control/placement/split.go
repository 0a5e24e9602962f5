package placement

import (
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// These are shares of the mean node's bytes or rate. A cut between tenants costs their requests
// nothing. One inside a tenant makes each of its requests one more write, so those are few.
const (
	// heavyShare: a shard with more is cut between tenants, unless that leaves a side under sliverShare.
	heavyShare, sliverShare = 1.0 / 9, 1.0 / 36
	// wholeShare: a tenant with more in one shard is cut, into pieces of about pieceShare. One
	// with a third of all traffic then has about one seat on each node, and few other shards make way.
	wholeShare, pieceShare = 0.4, 0.3
	// Both grow in a fleet of over coarserAbove nodes, with the root of its size and at most by coarsest. A query calls each
	// shard that it touches, and a tenant's shards would otherwise grow in number with the fleet. A piece must still fit on a node.
	coarserAbove, coarsest = 50, 2.8
	// halvedAbove: a tenant with more is cut too, if its shard fits nowhere.
	halvedAbove = 2 * heavyShare
)

const (
	// maxPieces bounds one split, since quantiles are only a sample.
	maxPieces = 16
	// maxShardsPerNode stops splitting until some have joined.
	maxShardsPerNode = 20
	// crowdedSeats is how many more seats than the mean node a member may have while its shards are still split.
	// Pieces stay on the same three nodes until they move, and each is one more write for them.
	crowdedSeats = 48
)

// Heavy returns the load above which shards should report their quantiles.
func (f Fleet) Heavy(policy Policy) Heavy {
	// Each cut costs its tenant a write for every request, so the first tenants of a large fleet must not be cut as if they were all it will get.
	wholeBytes := float64(policy.SplitBytes)
	if f.populated() {
		wholeBytes = min(wholeBytes, wholeShare*slightBytes)
	}
	bytes, rate := f.meanNode()
	return Heavy{
		Bytes:         int64(math.Ceil(heavyShare * max(bytes, wholeBytes/wholeShare))),
		RowsPerSecond: int64(math.Ceil(heavyShare * max(rate, float64(policy.SplitRowsPerSecond)/wholeShare))),
	}
}

// populated reports whether more shards hold something than a few tenants would be cut into.
func (f Fleet) populated() bool {
	var used int
	for _, s := range f.Shards {
		if s.Bytes > 0 {
			used++
		}
	}
	return used > 2*f.countBut(quorum.KeeperOnly)
}

// manySeatsSilent reports whether a mass of the nodes that have seats is out of touch, so that no shard should be split.
// A controller that has just taken over then lacks their rates, and finds every other shard hot beside the mean.
// And with a zone away, a new record holds up a shard's requests until both remaining members have it.
func (p *planner) manySeatsSilent() bool {
	var silent int
	for _, n := range p.nodes {
		if !n.Live && len(n.seats) > 0 {
			silent++
		}
	}
	return massSilence.reachedBy(silent, p.serving)
}

// split cuts a shard that is too heavy to be placed evenly.
func (p *planner) split(s *shard) {
	// The recent rate wobbles, and a split is slow to undo. So it counts only as far as
	// the steady one bears it out, or else by half.
	confirmed := s.Load
	confirmed.Recent = min(s.Recent, max(s.Steady, s.Recent/2))
	sure, _ := p.size(confirmed)
	if sure <= heavyShare || !p.maySplit(s) {
		return
	}
	size, why := p.size(s.Load)
	pieces, whole := 2, math.Inf(1)
	if most := p.coarser() * wholeShare; sure*largestTenant(s.Quantiles) > most {
		pieces, whole = min(max(p.piecesFor(size), pieces), maxPieces), most
	}
	p.cut(s, cuts(s.Quantiles, size, pieces, whole), why)
}

func (p *planner) coarser() float64 {
	return min(max(math.Sqrt(float64(p.serving)/coarserAbove), 1), coarsest)
}

// piecesFor returns how many pieces a tenant of some size is cut into.
func (p *planner) piecesFor(size float64) int {
	return int(math.Round(size / (p.coarser() * pieceShare)))
}

// halve splits a shard that is within the limits, and yet fits nowhere. It reports whether it could.
func (p *planner) halve(s *shard) bool {
	size, _ := p.size(s.Load)
	return p.mayHalve(s) && p.cut(s, cuts(s.Quantiles, size, 2, halvedAbove), "the shard fits nowhere")
}

func (p *planner) mayHalve(s *shard) bool {
	size, _ := p.size(s.Load)
	return size > halvedAbove && p.maySplit(s)
}

// size returns a load's bytes or its recent rate, whichever is the larger share of the mean node's.
func (p *planner) size(l Load) (share float64, why string) {
	bytes, rate := p.heavy.Times(l)
	if bytes > rate {
		return bytes * heavyShare, "the shard is large"
	}
	return rate * heavyShare, "the shard is hot"
}

func (p *planner) maySplit(s *shard) bool { return s.Watched >= p.Settle && p.mayCut(s) }

func (p *planner) mayCut(s *shard) bool {
	// With three nodes, each holds every shard however they are cut.
	return p.serving > quorum.Replicas && len(p.shards)+p.splits < p.serving*maxShardsPerNode &&
		len(s.Quantiles) > 0 && !s.planned && s.Move == nil &&
		!slices.ContainsFunc(s.members[:], p.crowded)
}

// crowded reports whether a node should shed seats before any of its shards is cut into more.
func (p *planner) crowded(n *node) bool {
	return n != nil && len(n.seats)+n.pieces > len(p.shards)*quorum.Replicas/p.serving+crowdedSeats
}

// cut plans a split at those of the keys that are inside the shard, and reports whether there were any.
func (p *planner) cut(s *shard, at []extent.Key, why string) bool {
	at = slices.DeleteFunc(at, func(k extent.Key) bool { return k == s.Keys.First || !s.Keys.Contains(k) })
	if len(at) > 0 {
		p.add(s, Step{Action: Split, At: at, Why: why})
		p.splits += len(at)
		for _, n := range s.members {
			if n != nil {
				n.pieces += len(at)
			}
		}
	}
	return len(at) > 0
}

// largestTenant returns the largest share of the quantiles that one tenant has.
func largestTenant(quantiles []extent.Key) float64 {
	var most int
	for at := 0; at < len(quantiles); {
		from, to := tenantRun(quantiles, at)
		most, at = max(most, to-from), to
	}
	return float64(most) / float64(len(quantiles))
}

// cuts returns rising keys that divide a shard of some size into up to that many even pieces.
// A cut that would fall inside a tenant no larger than whole goes to that tenant's nearer end.
func cuts(quantiles []extent.Key, size float64, pieces int, whole float64) (keys []extent.Key) {
	sizeOf := func(count int) float64 { return size * float64(count) / float64(len(quantiles)) }
	last := 0
	for i := 1; i < pieces; i++ {
		at := len(quantiles) * i / pieces
		from, to := tenantRun(quantiles, at)
		if sizeOf(to-from) <= whole {
			if at-from <= to-at {
				at = from
			} else {
				at = to
			}
		}
		if min(sizeOf(at-last), sizeOf(len(quantiles)-at)) < sliverShare || !quantiles[last].Less(quantiles[at]) {
			continue
		}
		key := quantiles[at]
		if at == from || at == to {
			key = TenantStart(key)
		}
		keys, last = append(keys, key), at
	}
	return keys
}

// tenantRun returns the quantiles, from from to to-1, that have the same tenant as the one at an index.
func tenantRun(quantiles []extent.Key, at int) (from, to int) {
	tenant := TenantStart(quantiles[at])
	from, _ = slices.BinarySearchFunc(quantiles, tenant, extent.Key.Compare)
	for to = at; to < len(quantiles) && TenantStart(quantiles[to]) == tenant; {
		to++
	}
	return from, to
}
