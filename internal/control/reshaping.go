package control

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const (
	// Every node hears of each change to the shelves, and asks the holders of those that concern it. So plans that
	// only improve the layout are gapPerNode, times the nodes, apart. They are growingGaps times that while it would not last.
	gapPerNode, growingGaps = 15 * time.Millisecond, 15
	// They are firstDayGaps times that until a day with rows has closed. The layout places nothing before then, and its weights are mostly noise.
	firstDayGaps = 60
	// The fleet is growing until so many times Policy.Settle after it last gained 1/steadyShare.
	growingSettles = 2
	// A plan is large if it improves more than one shelf in so many.
	largePlanShare = 20
)

// reshaping has shelves cut and placed in a few large rounds once a backfill pauses,
// and not in thousands of small ones as it goes. The hand-over waits until those are over.
type reshaping struct {
	// peak is the mean node's bytes when it last grew, or less if it has shrunk since. It is zero before the first plan.
	peak int64
	// These are uptimes. The gap before the next round runs from gapFrom.
	growingTill, gapFrom, holdTill time.Duration
	// allOpen says that the last plan found rows, and none of a closed day.
	allOpen bool
}

// mayImprove reports whether a plan may do more than mend.
func (r *reshaping) mayImprove(now time.Duration, nodes int) bool {
	gap := time.Duration(nodes) * gapPerNode
	if r.allOpen {
		gap *= firstDayGaps
	} else if now < r.growingTill {
		gap *= growingGaps
	}
	return now >= r.gapFrom+gap
}

// holds reports whether rows should stay on their members for now.
func (r *reshaping) holds(now time.Duration) bool { return now < r.holdTill }

// note takes in a plan.
func (r *reshaping) note(now time.Duration, fleet shelving.Fleet, plan shelving.Plan, policy placement.Policy) {
	if plan.Improved > 0 {
		r.gapFrom = now
	}
	if !plan.Weighed || plan.Limit == 0 {
		return
	}
	r.allOpen = plan.NodeBytes > 0 && !plan.AnyClosed
	nextRound := time.Duration(len(fleet.Nodes))*gapPerNode + policy.Settle
	switch {
	case r.peak > 0 && plan.NodeBytes > max(r.peak+r.peak/steadyShare, policy.ShelfBytes):
		if now >= r.growingTill {
			r.gapFrom = now
		}
		r.peak, r.growingTill = plan.NodeBytes, now+growingSettles*policy.Settle
		r.holdTill = r.growingTill + nextRound
	case r.holds(now) && plan.Improved*largePlanShare > len(fleet.Shelves):
		r.holdTill = max(r.holdTill, now+nextRound)
	case r.peak == 0 || plan.NodeBytes < r.peak/2: // a hand-over makes the weights wobble by less
		r.peak = max(plan.NodeBytes, 1)
	}
}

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
