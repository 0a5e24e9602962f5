package admin

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// throttledAbove is the share of the throttle from which it, and no node's disk, is taken to set the rate of moves.
const throttledAbove = 0.7

// Work that has begun cannot be shared out again. So a rebuild takes longer than its bytes do,
// by the time that one receiver needs for lastStepsBytes, and then by lastStepsSeconds.
const lastStepsBytes, lastStepsSeconds = 640 << 10, 0.5

// workload is what one node has yet to copy.
type workload struct {
	// short is the bytes of rows that lack a copy, and moving those of rows that only change nodes.
	short, moving int64
	// speed is in bytes a second.
	speed int64
}

func (w workload) all() int64 { return w.short + w.moving }

// deduct takes off what is written but not yet held. Some of the work is left until it is.
func (w *workload) deduct(bytes int64) {
	if first := phrase.Choose(w.short > 0, &w.short, &w.moving); *first > 0 {
		*first = max(*first-bytes, 1)
	}
}

// workloads returns one for each node.
func (c censusView) workloads() []workload {
	loads, byID := make([]workload, len(c.Nodes)), map[quorum.NodeID]*workload{}
	for i, w := range c.Nodes {
		if w.Err == nil {
			byID[w.ID] = &loads[i]
		}
	}
	// The members' count of closed days is the rougher. It serves for a keeper that has yet to find what it lacks.
	counted := map[quorum.NodeID]int64{}
	for _, r := range c.Table {
		copies := c.CopiesOf(r)
		for _, lack := range copies.Past.Lacking {
			counted[lack.Keeper] += lack.Bytes
		}
		for _, m := range r.Members {
			switch seat := c.Seat(m.Node, r); {
			case seat == nil || seat.Wants <= len(seat.Holes) || m.For != "": // a stand-in leaves older rows where they are
			case copies.Three:
				byID[m.Node].moving += c.Fullest(r) - seat.Bytes
			default:
				byID[m.Node].short += c.Fullest(r) - seat.Bytes
			}
		}
	}
	for i, w := range c.Nodes {
		if w.Err != nil {
			continue
		}
		if loads[i].speed = cmp.Or(w.Report.Speed, w.Report.Rate); !slices.Contains(c.Unwell, w.ID) {
			loads[i].short += cmp.Or(w.Report.ShortOfPast, counted[w.ID])
			loads[i].moving += w.Report.MovingOfPast
			loads[i].deduct(w.Report.Uncommitted)
		}
	}
	return loads
}

// addProgress fills in the progress of the cluster and of each node.
func (c censusView) addProgress(s *adminapi.Status) {
	loads, total := c.workloads(), &s.Progress
	for i, load := range loads {
		p := &s.Nodes[i].Progress
		p.BytesLeft, p.BytesShort = load.all(), load.short
		p.ETASeconds, p.ThreeCopiesETASeconds = secondsFor(load.all(), load.speed), secondsFor(load.short, load.speed)
		total.BytesDone += p.BytesDone
		total.BytesLeft += p.BytesLeft
		total.BytesShort += p.BytesShort
		total.BytesPerSecond += p.BytesPerSecond
	}
	var throttled, dealing bool
	if o := c.Overview; o != nil {
		total.BytesLeft += o.Undealt.Short + o.Undealt.Moving
		total.BytesShort += o.Undealt.Short
		dealing = o.Dealing
		throttled = float64(total.BytesPerSecond) >= throttledAbove*float64(o.BulkBytesPerSecond)
	}

	// Nodes share a rebuild, and the throttle, so those that are done help the others. Otherwise the slowest sets the time.
	short, all := secondsFor(total.BytesShort, total.BytesPerSecond), secondsFor(total.BytesLeft, total.BytesPerSecond)
	pooled, usual := short, usualSpeed(loads)
	if dealing && !s.ThreeCopies && total.BytesPerSecond > 0 {
		short += lastStepsSeconds
		all = max(all, short)
	}
	for _, load := range loads {
		if load.all() <= total.BytesPerSecond/int64(len(loads)) {
			continue // it has only a few late rows to fetch, so its speed means nothing
		}
		if dealing {
			short = max(short, min(pooled+secondsFor(lastStepsBytes, usual), 2*secondsFor(load.short, load.speed))+lastStepsSeconds)
			all = max(all, short)
			continue
		}
		if load.speed == 0 {
			all, short = 0, phrase.Choose(load.short > 0, 0, short)
		}
		if short > 0 {
			short = max(short, secondsFor(load.short, load.speed))
		}
		if all > 0 {
			all = max(all, short, secondsFor(phrase.Choose(throttled, 0, load.all()), load.speed))
		}
	}
	total.ETASeconds, total.ThreeCopiesETASeconds = all, short
}

// usualSpeed returns the mean speed of the nodes, in which each counts by its own. Those that fetch only late rows then hardly do.
func usualSpeed(loads []workload) int64 {
	var sum, squares float64
	for _, load := range loads {
		sum, squares = sum+float64(load.speed), squares+float64(load.speed)*float64(load.speed)
	}
	return int64(squares / max(sum, 1))
}

// secondsFor returns how long some bytes take at a rate, or 0 if there is no rate.
func secondsFor(bytes, perSecond int64) float64 {
	if perSecond == 0 {
		return 0
	}
	return float64(bytes) / float64(perSecond)
}
