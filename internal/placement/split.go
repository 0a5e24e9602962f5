package placement

import "github.com/corvane-telemetry/stemma/internal/quorum"

const (
	// splitShare: a shard is split once it has more than 1/splitShare of the mean node's bytes or rate.
	splitShare = 9
	// maxShardsPerNode stops splitting, since shards never join again.
	maxShardsPerNode = 20
)

// split cuts the shards that are too heavy to be placed evenly.
func (p *planner) split() {
	if p.serving <= quorum.Replicas {
		return // every node holds every shard, however they are cut
	}
	limit := func(sum, least int64) int64 {
		return max(sum*quorum.Replicas/int64(p.serving*splitShare), least)
	}
	maxBytes, maxRate := limit(p.bytes, p.SplitBytes), limit(p.rate, p.SplitRowsPerSecond)
	room := p.serving*maxShardsPerNode - len(p.shards)
	for _, s := range p.shards {
		why := "the shard is hot"
		if s.RowsPerSecond <= maxRate {
			why = "the shard is large"
		}
		heavy := s.RowsPerSecond > maxRate || s.Bytes > maxBytes
		if !heavy || room <= 0 || s.planned || s.Move != nil || s.Age < p.Settle || s.Middle == nil {
			continue
		}
		// Cut between tenants where possible, so that a small tenant stays in one shard.
		at := tenantStart(*s.Middle)
		if !s.Keys.First.Less(at) {
			at = *s.Middle
		}
		if s.Keys.First.Less(at) && s.Keys.Contains(at) {
			p.add(s, Step{Action: Split, At: at, Why: why})
			room--
		}
	}
}
