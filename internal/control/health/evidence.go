package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const (
	// A node is not slow unless a sync takes slowSync, or a round trip slowRoundTrip, however quick the others are.
	slowSync      = 25 * time.Millisecond
	slowRoundTrip = 40 * time.Millisecond
	// minWatchers is how many nodes must have seen the same, so that one with a fault of its own convicts nobody.
	minWatchers = 2
	// arrivalGrace is how long a node that has just come back may still be reported silent, or report that others are.
	arrivalGrace = 5 * time.Second
)

// Node is what control knows of one node that is not forgotten.
type Node struct {
	ID            quorum.NodeID
	Zone, Machine string
	Role          quorum.Role
	// Report is nil unless the node is in touch with control.
	Report *Report
	// Full says that its disk has next to no room, which keeps an evicted node out although it is asked to write nothing.
	Full bool
	// Exhausted says that it has none at all. Commits go on only until the room that the log has set aside is used.
	Exhausted bool
	// Refilling says that it is busy making up for a lost disk, its own or another's, which fills its disk and its link, and so explains slowness.
	Refilling bool
	// Seatless says that it is no member of any shard. Vacated says that it has no shelf either, and that no seat is kept for it.
	Seatless, Vacated bool
}

// finding is what the evidence of one moment says of a node.
type finding struct {
	state  State
	reason string
}

// evidence is the reports of one moment, sorted by whom they are about.
type evidence struct {
	sightings map[quorum.NodeID][]Sighting
	// answered counts the watchers that each node answers, credible or not: a slow answer is still one.
	answered map[quorum.NodeID]int
	// usualSync and usualRoundTrip are those of the median node. Those that only keep, often on hard disks, have a sync of their own, under true.
	usualSync      map[bool]time.Duration
	usualRoundTrip time.Duration
	// usualAnswer is the median round trip of all sightings, credible or not.
	usualAnswer time.Duration
}

// gather leaves out the silences of watchers that have just come back, since those are from the time in which they were cut off.
func gather(nodes []Node, justBack func(quorum.NodeID) bool) evidence {
	e := evidence{sightings: map[quorum.NodeID][]Sighting{}, answered: map[quorum.NodeID]int{}}
	var roundTrips, answers []time.Duration
	syncs := map[bool][]time.Duration{}
	for _, n := range nodes {
		if n.Report == nil {
			continue
		}
		if n.Report.Disk.Failure == "" {
			syncs[n.onlyKeeps()] = append(syncs[n.onlyKeeps()], n.Report.Disk.Sync)
		}
		for _, s := range n.Report.Sightings {
			if !s.Silent {
				e.answered[s.Node]++
				answers = append(answers, s.RoundTrip)
			}
			if credible(s, n.Report.Sightings) && (!s.Silent || !justBack(n.ID)) {
				e.sightings[s.Node] = append(e.sightings[s.Node], s)
			}
		}
	}
	for _, n := range nodes {
		if roundTrip, ok := e.roundTrip(n.ID); ok {
			roundTrips = append(roundTrips, roundTrip)
		}
	}
	e.usualSync = map[bool]time.Duration{false: Usual(syncs[false]), true: Usual(syncs[true])}
	e.usualRoundTrip, e.usualAnswer = Usual(roundTrips), Usual(answers)
	return e
}

// credible reports whether a sighting is about the node that was seen. A watcher
// that reaches nobody, or nobody quickly, has only shown something about itself.
func credible(s Sighting, all []Sighting) bool {
	if !s.Silent && s.RoundTrip < slowRoundTrip {
		return true
	}
	return slices.ContainsFunc(all, func(other Sighting) bool {
		return !other.Silent && (s.Silent || StandsOut(s.RoundTrip, other.RoundTrip, 0))
	})
}

// roundTrip returns a time that most of the watchers whom a node answers have seen it take, if there are enough.
func (e evidence) roundTrip(id quorum.NodeID) (time.Duration, bool) {
	var times []time.Duration
	for _, s := range e.sightings[id] {
		if !s.Silent {
			times = append(times, s.RoundTrip)
		}
	}
	return Usual(times), len(times) >= minWatchers
}

// unanswered counts the watchers that get no answer from a node.
func (e evidence) unanswered(id quorum.NodeID) (count int) {
	for _, s := range e.sightings[id] {
		if s.Silent {
			count++
		}
	}
	return count
}

// answers reports whether a node has watchers, and answers at least half of them.
func (e evidence) answers(id quorum.NodeID) bool {
	return e.answered[id] >= max(e.unanswered(id), 1)
}

// weigh returns what is wrong with a node that has been in touch for some time, apart from a slow link.
func (e evidence) weigh(n Node, inTouchFor time.Duration) finding {
	disk, unanswered, watchers := n.Report.Disk, e.unanswered(n.ID), len(e.sightings[n.ID])
	switch {
	case disk.Failure != "":
		return finding{Failed, disk.Failure}
	case n.Exhausted:
		return finding{Failed, "its disk is full"}
	case unanswered >= minWatchers && 2*unanswered > watchers && inTouchFor >= arrivalGrace:
		return finding{Unreachable, fmt.Sprintf("%d of the %d nodes that watch it get no answer at its address", unanswered, watchers)}
	case !n.Refilling && StandsOut(disk.Sync, e.usualSync[n.onlyKeeps()], slowSync):
		return finding{Slow, "its disk takes " + against(disk.Sync, e.usualSync[n.onlyKeeps()]) + " to sync"}
	}
	return finding{}
}

// weighLink finds a node slow if most of its watchers get a slow answer or none. That takes no heartbeat, which the same link may hold up.
func (e evidence) weighLink(id quorum.NodeID) finding {
	var slow []time.Duration
	for _, s := range e.sightings[id] {
		if !s.Silent && StandsOut(s.RoundTrip, e.usualRoundTrip, slowRoundTrip) {
			slow = append(slow, s.RoundTrip)
		}
	}
	if len(slow) == 0 || len(slow)+e.unanswered(id) < max(minWatchers, len(e.sightings[id])/2+1) {
		return finding{}
	}
	return finding{Slow, "it takes " + against(Usual(slow), e.usualRoundTrip) + " to answer other nodes"}
}

func against(took, usual time.Duration) string {
	return fmt.Sprintf("%v (the usual is %v)", took.Round(time.Millisecond), usual.Round(100*time.Microsecond))
}
