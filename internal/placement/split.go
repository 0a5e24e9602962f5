package placement

import (
	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/quorum"
)

const (
	// splitShare: a shard is split once it has more than 1/splitShare of the mean node's bytes or rate.
	splitShare = 9
	// maxShardsPerNode stops splitting, since shards never join again.
	maxShardsPerNode = 20
)

// split cuts the shards that are too heavy to be placed evenly.
func (p *planner) split() {
	for _, s := range p.shards {
		if at, why := p.cut(s); why != "" && !s.planned && s.Move == nil && s.Age >= p.Settle {
			p.add(s, Step{Action: Split, At: at, Why: why})
			p.splits++
		}
	}
}

// cut says where and why a shard should be split. There is no reason if it should not be, or cannot.
func (p *planner) cut(s *shard) (at extent.Key, why string) {
	// With three nodes, each holds every shard however they are cut.
	if p.serving <= quorum.Replicas || len(p.shards)+p.splits >= p.serving*maxShardsPerNode || s.Middle == nil {
		return at, ""
	}
	// Cut between tenants where possible, so that a small tenant stays in one shard.
	if at = tenantStart(*s.Middle); !s.Keys.First.Less(at) {
		at = *s.Middle
	}
	share := func(sum int64) int64 { return sum * quorum.Replicas / int64(p.serving*splitShare) }
	switch {
	case !s.Keys.First.Less(at) || !s.Keys.Contains(at):
	case s.RowsPerSecond+s.Surge > max(share(p.rate+p.surge), p.SplitRowsPerSecond):
		why = "the shard is hot"
	case s.Bytes > max(share(p.bytes), p.SplitBytes):
		why = "the shard is large"
	}
	return at, why
}
