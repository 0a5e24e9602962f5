package sim

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// longestCommonSkew is how long a storm keeps every clock wrong.
const longestCommonSkew = 20 * time.Second

// clocks is what is wrong with the machines' wall clocks.
type clocks struct {
	// A process's clock is ahead by the skew of its address, plus commonSkew.
	skews      map[string]time.Duration
	commonSkew time.Duration
	// misledAt is the true time at which all clocks were first ahead, or zero.
	misledAt time.Time
	// furthest is the most that they have all been ahead.
	furthest time.Duration
}

// SetSkew sets how far ahead the clock of the process at addr is.
func (c *Cluster) SetSkew(addr string, skew time.Duration) {
	c.skews[addr] = skew
	c.setClocks()
}

// SetCommonSkew puts every clock ahead, as a wrong time server does.
func (c *Cluster) SetCommonSkew(skew time.Duration) {
	if skew > 0 && c.misledAt.IsZero() {
		c.misledAt = c.World.Now()
	}
	c.commonSkew, c.furthest = skew, max(c.furthest, skew)
	c.setClocks()
}

func (c *Cluster) skew(addr string) time.Duration { return c.skews[addr] + c.commonSkew }

func (c *Cluster) setClocks() {
	for _, h := range c.Hosts {
		h.Process.SetSkew(c.skew(h.Addr))
	}
	for _, m := range c.Control.Members {
		m.Process.SetSkew(c.skew(m.Addr))
	}
}

// horizon is the first day that retention must still keep. It goes by the true
// time. Once all clocks have been ahead, that may be taken to pass twice as fast, until it has caught up with them.
func (c *Cluster) horizon() extent.Day {
	now := c.World.Now()
	if !c.misledAt.IsZero() {
		now = now.Add(min(now.Sub(c.misledAt), c.furthest))
	}
	return max(extent.DayOf(now.Add(-c.Retention).UnixMilli()), c.Purged)
}

// anyMachine returns the addresses of the processes on one machine: a node, a control process, or both.
func (c *Cluster) anyMachine() []string {
	node, control := pick(c.rand, c.Hosts...).Addr, pick(c.rand, c.Control.addrs()...)
	return pick(c.rand, []string{node}, []string{control}, []string{node, control}, []string{node, control})
}

func (s *storm) anySkew() time.Duration {
	skew := spread(s.rand, time.Second, 365*day)
	return pick(s.rand, skew, -skew)
}

// wrongClock sets one machine's clock up to a year off. It is the same machine all through a run.
func (s *storm) wrongClock() {
	skew := s.anySkew()
	s.note("wrong clock", s.badClock, skew)
	for _, addr := range s.badClock {
		s.SetSkew(addr, skew)
	}
	s.linger()
	for _, addr := range s.badClock {
		s.SetSkew(addr, 0)
	}
}

// allClocksAhead sets every machine's clock up to a year ahead, for some seconds.
func (s *storm) allClocksAhead() {
	skew := s.anySkew().Abs()
	s.note("all clocks ahead", skew)
	s.SetCommonSkew(skew)
	s.rest(s.ctx, longestCommonSkew)
	s.SetCommonSkew(0)
}

// Now returns the cluster's time as a running node has it, registered or not.
func (h *Host) Now() (time.Time, error) { return h.opened.View.Clock.Now() }
