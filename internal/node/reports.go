package node

import (
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/shardload"
)

// reports describes this node's shards and shelves to control.
func (n *Node) reports(heavy placement.Heavy) ([]wire.ShardReport, *wire.ShelfReport, wire.Copying) {
	mine := n.View.Mine()
	shards := make([]extent.Range, len(mine))
	for i, rec := range mine {
		shards[i] = rec.Keys
	}
	layout := shardload.Layout{Self: n.View.Self(), Shards: shards, PastDays: n.View.PastDays(), Heavy: heavy, SwampedBy: n.Router.SwampedBy()}
	loads := n.gauge.Read(layout, func(i int) bool { return mine[i].Member(n.View.Self()) != nil })
	reports := make([]wire.ShardReport, len(mine))
	for i, rec := range mine {
		reports[i] = wire.ShardReport{Shard: rec.Ref(), Proven: n.View.Proven(rec), Lagging: n.Repairer.Lagging(rec), Load: loads[i]}
	}
	var copying wire.Copying
	if speed := n.Census.CopySpeed(); heavy.MovingShelfBytes > 0 {
		copying = n.Keeper.Copying()
		copying.BytesPerSecond, copying.Unwanted, copying.Starved = speed, n.Fetcher.Unwanted(), n.Fetcher.Starved()
	}
	return reports, n.gauge.Shelves(n.Keeper.Progress), copying
}
