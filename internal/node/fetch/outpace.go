package fetch

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// In a large rebuild some sources have twice as many receivers as others. If each receiver gave them an equal share,
// all would end up waiting for those few. So a source gets no job that would end after another could have done the rest.

// backlog is the bytes of blocks that a source is yet to send for its batches, and those of the waiting jobs that it has been asked to offer.
type backlog struct{ begun, waiting int64 }

func (q *queue) backlogs() map[quorum.NodeID]*backlog {
	all := map[quorum.NodeID]*backlog{}
	of := func(node quorum.NodeID) *backlog {
		if all[node] == nil {
			all[node] = &backlog{}
		}
		return all[node]
	}
	for _, c := range q.cycles {
		bytes := bytesOf(c.jobs)
		for _, s := range c.sources {
			of(s.node).waiting += bytes
		}
	}
	for _, b := range q.batches {
		if b.kind == copying && b.state != stopped && b.state != committing {
			of(b.node).begun += max(b.bytes-b.got, 0)
		}
	}
	return all
}

// noteBegun moves a job from the backlogs of all its cycle's sources to that of its own.
func (d *deal) noteBegun(j job) {
	for _, s := range j.cycle.sources {
		if d.backlogs[s.node].waiting -= j.bytes; s.node == j.from.node {
			d.backlogs[s.node].begun += j.bytes
		}
	}
}

// isKnown reports whether the batches were large or slow enough to show a speed. A tiny, quick one shows only the cost of its calls.
func (p speed) isKnown() bool { return p.bytes > 2*p.credit || p.waited > time.Second }

// secondsFor returns how long a source at this speed would keep a node waiting for some bytes.
func (p speed) secondsFor(bytes int64) float64 {
	return max(p.waited, time.Millisecond).Seconds() * float64(bytes) / float64(max(p.bytes-p.credit, 1))
}

// isOutpaced reports whether a job is better left for another source that has its rows than asked of this one.
// Once the idle ones have had their chance to take the work over, only a busy one is waited for.
func (d *deal) isOutpaced(j job, from *source) bool {
	own := d.recordOf(from.node).speed
	return own.isKnown() && slices.ContainsFunc(j.cycle.sources, func(s *source) bool {
		other := d.recordOf(s.node).speed
		if s.node == from.node || s.slow || !other.isKnown() || d.relieved && d.copies[s.node] == 0 || other.secondsFor(1) >= own.secondsFor(1) {
			return false
		}
		theirs := d.backlogs[s.node]
		return other.secondsFor(theirs.begun+theirs.waiting) < own.secondsFor(d.backlogs[from.node].begun+j.bytes) && d.offers(s, j)
	})
}

// offers reports whether a source's blocks have all that a job brings.
func (d *deal) offers(s *source, j job) bool {
	if d.covered == nil {
		d.covered = map[*source]extent.Extent{}
	}
	if _, ok := d.covered[s]; !ok {
		d.covered[s] = s.covered()
	}
	return d.covered[s].Contains(j.brings())
}
