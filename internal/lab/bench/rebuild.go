package bench

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
)

// rebuildTrace follows who fetches how much to replace a node's disk. It shows whether the time goes in
// noticing, in copying, or in waiting for the last receiver.
type rebuildTrace struct {
	lost admin.NodeStatus
	// earlier has each node's count of fetched bytes before the loss, and fetched what it has added since.
	earlier, fetched map[quorum.NodeID]int64
	totals           []fetchedAt
}

type fetchedAt struct {
	at    time.Time
	bytes int64
}

func newRebuildTrace(lost admin.NodeStatus, before admin.Status) *rebuildTrace {
	t := &rebuildTrace{lost: lost, earlier: map[quorum.NodeID]int64{}, fetched: map[quorum.NodeID]int64{}}
	for _, n := range before.Nodes {
		t.earlier[n.ID] = n.RepairBytesIn
	}
	delete(t.earlier, lost.ID) // its count begins again
	return t
}

// note takes in a status from after the loss.
func (t *rebuildTrace) note(status admin.Status, at time.Time) {
	var total int64
	for _, n := range status.Nodes {
		t.fetched[n.ID] = max(t.fetched[n.ID], n.RepairBytesIn-t.earlier[n.ID])
		total += t.fetched[n.ID]
	}
	t.totals = append(t.totals, fetchedAt{at, total})
}

// addRebuild records a trace of a rebuild that began at some time and took some seconds.
func (r *Report) addRebuild(t *rebuildTrace, began time.Time, seconds float64) {
	// A node that fetched under a tenth of an even share was only mending live writes.
	least := t.lost.Bytes / int64(10*len(t.fetched))
	var total, most, receivers int64
	for _, bytes := range t.fetched {
		if total, most = total+bytes, max(most, bytes); bytes > least {
			receivers++
		}
	}
	r.add("lost_mb", float64(t.lost.Bytes)/megabyte)
	r.add("fetched_mb", float64(total)/megabyte)
	r.add("receivers", float64(receivers))
	r.add("busiest_receiver_mb", float64(most)/megabyte)
	for _, mark := range []struct {
		name    string
		percent int64
	}{{"seconds_to_5_percent", 5}, {"seconds_to_50_percent", 50}, {"seconds_to_95_percent", 95}} {
		for _, seen := range t.totals {
			if seen.bytes*100 >= total*mark.percent {
				r.add(mark.name, seen.at.Sub(began).Seconds())
				break
			}
		}
	}
	r.add("heal_seconds", seconds)
}
