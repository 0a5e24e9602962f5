package health

import (
	"math"
	"time"
)

// calmDoubling is how soon the round trip that counts as calm doubles, while the fleet's stays above it.
// A fleet whose links have become longer for good thus ceases to count as congested.
const calmDoubling = 3 * time.Minute

// congestion tells a fleet that is short of CPU from one whose nodes are only far apart.
type congestion struct {
	// usual is the median round trip, and calm about the least that it has lately been. Both are 0 until known.
	usual, calm time.Duration
}

func (c *congestion) observe(usual, passed time.Duration) {
	if c.usual = usual; usual == 0 {
		return
	}
	c.calm = time.Duration(float64(c.calm) * math.Exp2(passed.Seconds()/calmDoubling.Seconds()))
	if c.calm == 0 || usual < c.calm {
		c.calm = usual
	}
}

// Congested reports whether most calls between nodes have become slow, so that any move by choice would add to an overload.
func (c *congestion) Congested() bool { return StandsOut(c.usual, c.calm, slowRoundTrip) }
