package admin

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// throttledAbove is the share of the throttle from which it, and no node's disk, is taken to set the rate of moves.
const throttledAbove = 0.7

// Work that has begun cannot be shared out again. So a rebuild takes longer than its bytes do,
// by the time that one receiver needs for lastStepsBytes, and then by lastStepsSeconds.
const lastStepsBytes, lastStepsSeconds = 640 << 10, 0.5

// readMeter returns how this node's copying goes.
func (a *Admin) readMeter() copyPace {
	kept, bulk := a.cfg.Keeper.Backlog(), a.cfg.View.Bulk()
	wanting := kept.Wants > 0 || kept.Moving > 0 && !bulk.Paused() || slices.ContainsFunc(a.cfg.View.Mine(), a.cfg.Repairer.Lagging)
	stored, _ := a.cfg.Fetcher.Stored()
	return a.meter.read(a.cfg.Runtime.Uptime(), stored, activity{wanting: wanting, fetching: a.cfg.Fetcher.Fetching(), short: kept.Wants > 0, shared: bulk.Copying})
}

// CopySpeed returns the bytes a second that this node has lately fetched, while it had any to fetch.
// Each heartbeat calls it, so that even the first status of a long copy has the recent rate.
func (a *Admin) CopySpeed() int64 { return a.readMeter().proven }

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
	if first := choose(w.short > 0, &w.short, &w.moving); *first > 0 {
		*first = max(*first-bytes, 1)
	}
}

// workloads returns one for each node.
func (c *census) workloads() []workload {
	loads, byID := make([]workload, len(c.nodes)), map[quorum.NodeID]*workload{}
	for i, w := range c.nodes {
		if w.err == nil {
			byID[w.ID] = &loads[i]
		}
	}
	// The members' count of closed days is the rougher. It serves for a keeper that has yet to find what it lacks.
	counted := map[quorum.NodeID]int64{}
	for _, r := range c.table {
		copies := c.copiesOf(r)
		for _, lack := range copies.past.Lacking {
			counted[lack.Keeper] += lack.Bytes
		}
		for _, m := range r.Members {
			switch seat := c.seat(m.Node, r); {
			case seat == nil || seat.Wants <= len(seat.Holes) || m.For != "": // a stand-in leaves older rows where they are
			case copies.three:
				byID[m.Node].moving += c.fullest(r) - seat.Bytes
			default:
				byID[m.Node].short += c.fullest(r) - seat.Bytes
			}
		}
	}
	for i, w := range c.nodes {
		if w.err != nil {
			continue
		}
		if loads[i].speed = cmp.Or(w.report.Speed, w.report.Rate); !slices.Contains(c.unwell, w.ID) {
			loads[i].short += cmp.Or(w.report.ShortOfPast, counted[w.ID])
			loads[i].moving += w.report.MovingOfPast
			loads[i].deduct(w.report.Uncommitted)
		}
	}
	return loads
}

// addProgress fills in the progress of the cluster and of each node.
func (c *census) addProgress(s *Status) {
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
	if o := c.overview; o != nil {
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
			all, short = 0, choose(load.short > 0, 0, short)
		}
		if short > 0 {
			short = max(short, secondsFor(load.short, load.speed))
		}
		if all > 0 {
			all = max(all, short, secondsFor(choose(throttled, 0, load.all()), load.speed))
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
