package control

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// beatGrace is how long after an answer a node may take to beat again and still be live.
	beatGrace = time.Second
	// hangUpGrace is the same after it hung up, which it does when it dies.
	hangUpGrace = 200 * time.Millisecond
)

// presence is what the active controller has heard from one node. None of it is
// stored. Its times are on the controller's monotonic clock.
type presence struct {
	// heard is when the node last called, or when its timer was restarted.
	heard time.Duration
	// called is the same, but only control's own absence restarts it, and not that of other nodes.
	called    time.Duration
	comebacks comebacks
	returnee  returnee
	// The node is live while it has a beat waiting, and until liveUntil.
	waiting   bool
	liveUntil time.Duration
	// clocks is what its clocks last showed.
	clocks reading
	// beat is the latest of its current start, with Shards in key order, or nil.
	beat *wire.Heartbeat
	// shelves is its last report on those, from shelvesStart. It still tells their sizes when the node is gone.
	shelves      *shelving.Report
	shelvesStart uint64
	// compared says that the node has told this term what it remembers, and that control lacked none of it.
	compared bool
	// bound says that it has also stored this era, and so takes no more records from the tenures before (rule 16).
	bound bool
	// commits is the highest count that it has reported, and committedAt when that last grew.
	commits     uint64
	committedAt time.Duration
	// verdict is how well the node works.
	verdict    health.Verdict
	evictedFor time.Duration
	// evictedBefore is for how long an earlier term had evicted it. That is forgotten if it is not evicted at the uptime rejudgedBy, or later.
	evictedBefore, rejudgedBy time.Duration
	// patience and writtenOff are those of its placement.Node.
	patience   time.Duration
	writtenOff bool
	// reachedAt is the last address at which other nodes are known to have reached it, or nil.
	reachedAt *string
	// news is notified when a record that involves it changes.
	news sched.Broadcast
}

func (p *presence) live(now time.Duration) bool { return p.waiting || now < p.liveUntil }

func (p *presence) hear(now time.Duration) { p.heard, p.called, p.liveUntil = now, now, now+beatGrace }

// report returns what the node last said of the shard with exactly these keys, or nil.
func (p *presence) report(keys extent.Range) *wire.ShardReport {
	if p.beat == nil {
		return nil
	}
	i, found := slices.BinarySearchFunc(p.beat.Shards, keys.First, func(r wire.ShardReport, k extent.Key) int { return r.Shard.Keys.First.Compare(k) })
	if !found || p.beat.Shards[i].Shard.Keys != keys {
		return nil
	}
	return &p.beat.Shards[i]
}

func (p *presence) overview(s *state, id quorum.NodeID, now time.Duration) wire.NodeOverview {
	o := wire.NodeOverview{Node: s.nodes[id].Node, Live: p.live(now), Draining: s.nodes[id].Draining}
	o.Quiet, _ = p.quiet(now)
	o.Build = p.build(s.nodes[id])
	o.Health, o.EvictedFor, o.Patience, o.WrittenOff = p.verdict, p.evictedFor, p.patience, p.writtenOff
	if p.beat != nil {
		o.FreeBytes, o.TotalBytes = p.beat.FreeBytes, p.beat.TotalBytes
	}
	for _, r := range s.involving[id] {
		if r.Member(id) != nil || r.Joining(id) {
			o.Seats++
		} else {
			o.Former++
		}
		if report := p.report(r.Keys); report != nil && report.Proven && r.Member(id) != nil {
			o.Proven++
		}
	}
	return o
}
