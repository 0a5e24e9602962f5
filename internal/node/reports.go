package node

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/store"
)

// meterWindow is the least time over which a shard's load is measured.
const meterWindow = 2 * time.Second

// load is a shard's last measurement.
type load struct {
	rowsPerSecond, bytes int64
	middle               *extent.Key
}

// meter holds the loads between measurements. Only the heartbeat uses it.
type meter struct {
	taken time.Duration // uptime
	loads map[extent.Range]load
}

// reports describes this node's shards to control.
func (n *Node) reports() []control.ShardReport {
	if n.meter.loads == nil || n.rt.Uptime()-n.meter.taken >= meterWindow {
		n.measure()
	}
	var reports []control.ShardReport
	for _, rec := range n.View.Mine() {
		l, ok := n.meter.loads[rec.Keys]
		if !ok {
			l.bytes = n.Store.Size(rec.Keys)
		}
		reports = append(reports, control.ShardReport{
			Shard: rec.Ref(), Proven: n.View.Proven(rec), Lagging: n.Repairer.Lagging(rec),
			Bytes: l.bytes, RowsPerSecond: l.rowsPerSecond, Middle: l.middle,
		})
	}
	return reports
}

func (n *Node) measure() {
	now, traffic := n.rt.Uptime(), n.Router.TakeTraffic()
	window := max(now-n.meter.taken, meterWindow)
	loads := map[extent.Range]load{}
	var parts []store.PartStatus
	for _, keys := range n.shardKeys() {
		l, old := load{bytes: n.Store.Size(keys)}, n.meter.loads[keys]
		if t := traffic[keys]; t != nil {
			l.rowsPerSecond = int64(float64(t.Rows) / window.Seconds())
			if middle, ok := t.Middle(); ok {
				l.middle = &middle
			}
		} else if l.middle = old.middle; l.bytes != old.bytes {
			if parts == nil {
				parts = n.Store.Parts()
			}
			l.middle = middleOf(parts, keys)
		}
		loads[keys] = l
	}
	n.meter = meter{now, loads}
}

// middleOf returns the start of a part that about half of the bytes on keys lie below, or nil.
func middleOf(parts []store.PartStatus, keys extent.Range) *extent.Key {
	parts = slices.DeleteFunc(slices.Clone(parts), func(p store.PartStatus) bool { return !keys.Covers(p.Keys) })
	slices.SortStableFunc(parts, func(a, b store.PartStatus) int { return a.Keys.First.Compare(b.Keys.First) })
	var above, below int64
	for _, p := range parts {
		above += p.Size
	}
	for _, p := range parts {
		if below >= above && keys.First.Less(p.Keys.First) {
			return &p.Keys.First
		}
		above, below = above-p.Size, below+p.Size
	}
	return nil
}
