package commit

import "time"

// Pulse is how the log has done over some time.
type Pulse struct {
	// Groups counts the groups with writes that have ended, and Took is their time together.
	Groups int
	Took   time.Duration
	// UnderWay is how long the group that is being written has taken so far.
	UnderWay time.Duration
}

// pulseMeter gathers a Pulse. Pipeline.mu guards it.
type pulseMeter struct {
	Pulse
	// began is the uptime at which the group under way began, if writing is set.
	began   time.Duration
	writing bool
}

func (m *pulseMeter) begin(now time.Duration) { m.began, m.writing = now, true }

func (m *pulseMeter) end(now time.Duration, writes int) {
	m.writing = false
	if writes > 0 {
		m.Groups++
		m.Took += now - m.began
	}
}

// TakePulse returns how the log has done since the last call.
func (p *Pipeline) TakePulse() Pulse {
	p.mu.Lock()
	defer p.mu.Unlock()
	pulse := p.meter.Pulse
	p.meter.Pulse = Pulse{}
	if p.meter.writing {
		pulse.UnderWay = p.rt.Uptime() - p.meter.began
	}
	return pulse
}

// Hangs reports whether the group that is being written has taken longer than some time.
func (p *Pipeline) Hangs(after time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.meter.writing && p.rt.Uptime()-p.meter.began > after
}
