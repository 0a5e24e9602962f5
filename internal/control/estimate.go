package control

import (
	"cmp"
	"math"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
)

// trustedAfter is how long a member must have watched a shard for longer not to count.
const trustedAfter = placement.SteadySpan / 2

// estimate is a shard's load as control believes it. Members measure it, but just after
// a split, or after all three seats have moved, none has watched for long enough.
type estimate struct {
	last placement.Load
	// prior stands in for the part of placement.RecentSpan that was not watched.
	prior placement.Load
}

// inherited returns the estimate for a shard that a split or a join makes.
func inherited(share placement.Load) estimate { return estimate{last: share, prior: share} }

// update takes the members' loads, and returns the shard's.
func (e *estimate) update(loads []*placement.Load) placement.Load {
	if len(loads) == 0 {
		return e.last
	}
	// One that has just come has few of the bytes, and has seen few of the bursts. Of the
	// others the busiest is right, since an overloaded one does not count what it refuses.
	load, bytes := *loads[0], int64(0)
	for _, l := range loads {
		if cmp.Or(cmp.Compare(min(l.Watched, trustedAfter), min(load.Watched, trustedAfter)), cmp.Compare(l.Steady, load.Steady)) > 0 {
			load = *l
		}
		bytes = max(bytes, l.Bytes)
	}
	if load.Watched < min(e.last.Watched, placement.RecentSpan) {
		e.prior = e.last
	}
	seen := min(load.Watched.Seconds()/placement.RecentSpan.Seconds(), 1)
	blend := func(measured, prior int64) int64 {
		return int64(math.Round(seen*float64(measured) + (1-seen)*float64(prior)))
	}
	load.Bytes, load.Steady, load.Recent = bytes, blend(load.Steady, e.prior.Steady), blend(load.Recent, e.prior.Recent)
	e.last = load
	return load
}
