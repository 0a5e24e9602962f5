package rpc

import (
	"sync/atomic"
	"time"
)

// A fleet that is short of CPU answers everything late. If lateness then brought more probes, and
// more calls that are given up and made again, those alone would keep it short of CPU.

const (
	// promptWithin is the unit of congestion. Nothing is stretched until small calls usually take twice that.
	promptWithin = 10 * time.Millisecond
	// maxStretch is the most by which a time is multiplied.
	maxStretch = 8
	// Each call moves the usual time towards its own, by 1/risesBy or 1/fallsBy. So it settles where a third of them are quicker.
	risesBy, fallsBy = 16, 8
)

// congestion is how long the quicker of the small calls to other nodes take. Nodes that are slow or silent among
// others that are not leave it low.
type congestion struct{ usual atomic.Int64 }

// note takes in a call that was answered. A race only loses one.
func (c *congestion) note(took time.Duration) {
	usual := max(time.Duration(c.usual.Load()), promptWithin/2)
	if took > usual {
		usual += usual / risesBy
	} else {
		usual -= usual / fallsBy
	}
	c.usual.Store(int64(min(usual, maxStretch*promptWithin)))
}

// Congestion returns 1, or up to maxStretch while most nodes answer late.
func (e *Endpoint) Congestion() int {
	return max(int(e.health.congestion.usual.Load()/int64(promptWithin)), 1)
}

// Stretch multiplies d by the Congestion. It is for the pause before a call is repeated, and the patience with one.
func (e *Endpoint) Stretch(d time.Duration) time.Duration { return d * time.Duration(e.Congestion()) }
