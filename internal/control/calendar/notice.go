package calendar

import (
	"cmp"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Notice announces the next purge line. The horizon never goes back past it, and nothing is purged until
// enough nodes have stored it. So a control that is rebuilt from the nodes never opens a day that one has purged.
type Notice struct {
	Line extent.Day `cbor:"1,keyasint"`
	// Generation is that of the control that gave the notice, or 0 if there is none. A rebuilt control
	// has heard of every notice that was acted on, so its own overrules those of earlier generations.
	Generation uint64 `cbor:"2,keyasint"`
}

// Compare orders notices from the earliest to the latest.
func (n Notice) Compare(o Notice) int {
	return cmp.Or(cmp.Compare(n.Generation, o.Generation), cmp.Compare(n.Line, o.Line))
}

// SoundNotice returns the notice, but never one past the horizon, so that one damaged value hides nothing.
func (c Calendar) SoundNotice() Notice {
	if c.Notice.Generation == 0 {
		return Notice{}
	}
	return Notice{Line: min(c.Notice.Line, c.Horizon), Generation: c.Notice.Generation}
}

// Floor returns the first day that a longer retention can bring back.
func (c Calendar) Floor() extent.Day {
	if c.Notice.Generation == 0 {
		return c.PurgeLine
	}
	return max(c.PurgeLine, c.SoundNotice().Line)
}

// Heed takes a notice, unless the calendar has a later one.
func (c *Calendar) Heed(n Notice) {
	if n.Generation != 0 && n.Compare(c.SoundNotice()) > 0 {
		c.Notice, c.Horizon = n, max(c.Horizon, n.Line)
	}
}
