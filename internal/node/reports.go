package node

import (
	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// reports describes this node's shards to control.
func (n *Node) reports(heavy placement.Heavy) []control.ShardReport {
	mine := n.View.Mine()
	shards := make([]extent.Range, len(mine))
	for i, rec := range mine {
		shards[i] = rec.Keys
	}
	loads := n.gauge.Read(shards, func(i int) bool { return mine[i].Member(n.View.Self()) != nil }, heavy)
	reports := make([]control.ShardReport, len(mine))
	for i, rec := range mine {
		reports[i] = control.ShardReport{Shard: rec.Ref(), Proven: n.View.Proven(rec), Lagging: n.Repairer.Lagging(rec), Load: loads[i]}
	}
	return reports
}
