package ingest

import (
	"maps"
	"time"
)

// The window takes a slow request that others overtake for one that a fault holds up, and lets another in. But if the whole fleet is
// short of CPU, those are the requests of the tenant that overloads it: they all time out, and the others' queue behind them at each member.
// So that tenant is curbed to a few, and earns one more with each that is saved without having been stuck.
// A heavy tenant that has just come begins like that too. A window of its requests from every router may be minutes of work for three nodes.

const (
	// leastCurb is how many requests a curbed tenant may always have under way.
	leastCurb = 2
	// curbFor is how long a curb lasts once it holds nothing back.
	curbFor = 10 * time.Second
)

type curb struct {
	most  int
	until time.Duration
}

// curbs has the tenants that are curbed.
type curbs map[string]*curb

// noteStuck curbs a tenant that has filled the window by itself, or is curbed already.
func (c curbs) noteStuck(tenant string, underWay int, now time.Duration) {
	maps.DeleteFunc(c, func(_ string, old *curb) bool { return old.until <= now })
	if underWay >= fewRequests || c[tenant] != nil {
		c[tenant] = &curb{leastCurb, now + curbFor}
	}
}

// begin curbs a tenant, unless it is already.
func (c curbs) begin(tenant string, now time.Duration) {
	if own := c[tenant]; own == nil || own.until <= now {
		c.noteStuck(tenant, fewRequests, now)
	}
}

func (c curbs) loosen(tenant string) {
	if own := c[tenant]; own != nil {
		own.most++
	}
}

// holdBack reports whether a tenant's next request must wait.
func (c curbs) holdBack(tenant string, underWay int, now time.Duration) bool {
	own := c[tenant]
	if own == nil || own.until <= now || underWay < own.most {
		return false
	}
	own.until = now + curbFor
	return true
}
