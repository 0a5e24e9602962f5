package placement

import (
	"math"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const (
	// A fleet that has less than this on each node is weighed as if it had this
	// much, so that differences too small to matter move nothing.
	slightBytes         = 4 << 20
	slightRowsPerSecond = 500
	// Rows count as bytes only once they are flushed, which nodes do at different times. Bytes weigh less
	// until there are unflushedBytes for each row a second: about two flushes, at two bytes a row.
	unflushedBytes = 2400
	// The number of seats counts for this much in a fleet with no load, and for less as it gains any.
	idleSeatShare, busySeatShare = 0.4, 0.1
)

// The parts of a weight.
const (
	bySteady = iota
	byRecent
	bySeats
)

// weight is a load, in units of the mean node's. Bytes are no part of it: shelves balance those.
type weight [3]float64

func (w weight) plus(o weight) weight {
	return weight{w[0] + o[0], w[1] + o[1], w[2] + o[2]}
}

func (w weight) minus(o weight) weight {
	return weight{w[0] - o[0], w[1] - o[1], w[2] - o[2]}
}

func (w weight) times(o weight) weight {
	return weight{w[0] * o[0], w[1] * o[1], w[2] * o[2]}
}

func (w weight) dot(o weight) float64 { return w[0]*o[0] + w[1]*o[1] + w[2]*o[2] }
func (w weight) length() float64      { return math.Sqrt(w.dot(w)) }
func (w weight) most() float64        { return max(w[0], w[1], w[2]) }
func (w weight) worst() float64       { return max(w.most(), weight{}.minus(w).most()) }

// scale returns what a row a second and a seat weigh.
func (f Fleet) scale() weight {
	_, recent := f.meanNode()
	steady := f.perNode(f.total().Steady)
	busy := steady / slightRowsPerSecond
	return weight{
		bySteady: 1 / max(steady, slightRowsPerSecond),
		byRecent: 1 / max(recent, slightRowsPerSecond),
		bySeats:  max(idleSeatShare*(1-busy), busySeatShare) / max(f.perNode(int64(len(f.Shards))), 1),
	}
}

// meanNode returns the bytes and the recent rate to measure a shard's against. They are the mean
// node's, or more where that is misleading: while much is unflushed, and when the rate has just fallen.
func (f Fleet) meanNode() (bytes, rate float64) {
	sum := f.total()
	return f.perNode(max(sum.Bytes, sum.Steady*unflushedBytes)), f.perNode(max(sum.Recent, sum.Steady))
}

func (l Load) weigh(scale weight) weight {
	return scale.times(weight{bySteady: float64(l.Steady), byRecent: float64(l.Recent), bySeats: 1})
}

// perNode returns the mean node's share of a sum over the shards.
func (f Fleet) perNode(sum int64) float64 {
	var serving int
	for _, n := range f.Nodes {
		if n.AsMember().Serves() {
			serving++
		}
	}
	return float64(sum) * quorum.Replicas / float64(max(serving, 1))
}
