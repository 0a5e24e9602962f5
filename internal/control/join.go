package control

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// join makes one shard of two (rule 10), and reports whether both records were still current.
func (d *draft) join(lowRef, highRef quorum.Ref) bool {
	low, high := d.changeable(lowRef), d.changeable(highRef)
	if low == nil || high == nil {
		return false
	}
	joined := quorum.Join(low, high)
	if joined == nil {
		return false
	}
	joined.Epoch = d.nextEpoch()
	isHigh := func(r *quorum.Record) bool { return r == high }
	d.table = slices.DeleteFunc(d.table, isHigh)
	for _, id := range high.Involved() {
		d.involving[id] = slices.DeleteFunc(slices.Clone(d.involving[id]), isHigh)
	}
	d.writes[shardKey(high)] = nil
	d.replace(low, joined)
	return true
}
