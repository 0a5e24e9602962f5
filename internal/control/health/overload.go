package health

import (
	"math"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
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

// swampLingers is how long a node may stay slow after a tenant has stopped swamping it, while it flushes and hands over those rows.
const swampLingers = 30 * time.Second

// swamping is the tenant that last swamped a node, and how long that still counts.
type swamping struct {
	tenant extent.Range
	left   time.Duration
}

func (s *swamping) observe(by *extent.Range, passed time.Duration) {
	if s.left = max(s.left-passed, 0); by != nil {
		s.tenant, s.left = *by, swampLingers
	}
}

// overloaders returns the tenants that swamp three nodes or more, and some in each of a shard's zones. Those nodes are slow for
// their load, which would follow their seats. A weak machine is swamped in only one zone, or in two while the third is away.
func overloaders(cases []*nodeCase, nodes []Node) map[extent.Range]bool {
	all := map[string]bool{}
	for _, n := range nodes {
		all[n.Zone] = true
	}
	count, zones, found := map[extent.Range]int{}, map[extent.Range]map[string]bool{}, map[extent.Range]bool{}
	for _, c := range cases {
		tenant := c.swamping.tenant
		if c.swamping.left == 0 {
			continue
		}
		if count[tenant]++; zones[tenant] == nil {
			zones[tenant] = map[string]bool{}
		}
		zones[tenant][c.site.Zone] = true
		found[tenant] = count[tenant] >= quorum.Replicas && len(zones[tenant]) >= min(len(all), quorum.Replicas)
	}
	return found
}
