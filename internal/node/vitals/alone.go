package vitals

import (
	"context"
	"errors"
	"slices"
	"time"
)

const (
	// aloneAfter is how long control must have been silent before a node can find itself cut off. A heartbeat takes up to 4 s.
	aloneAfter = 10 * time.Second
	// aloneAmong is how many nodes must be silent too. In a large fleet, all that some node watches are in one zone.
	aloneAmong = 24
)

var (
	errCutOff     = errors.New("the node is unreachable: it reaches neither control nor any node that it watches")
	errAlone      = errors.New("the node reaches none of the nodes that it watches")
	errPingsOnly  = errors.New("the node's links carry pings and nothing larger: check the MTU")
	errZoneCutOff = errors.New("the node's zone is unreachable: it reaches neither control nor any node in another zone")
)

// CutOff reports whether the node reaches neither control nor its peers. It can serve nothing then, and no verdict can tell it so.
func (m *Monitor) CutOff() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.cutOff()
}

// cutOff is CutOff for a caller that holds m.mu.
func (m *Monitor) cutOff() bool {
	return m.rt.Uptime()-m.toldAt > aloneAfter && m.alone()
}

// Alone returns an error if the node reaches none of its peers, whether or not it reaches control.
func (m *Monitor) Alone() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.alone() {
		return errAlone
	}
	return nil
}

func (m *Monitor) alone() bool {
	tried := append(slices.DeleteFunc(slices.Clone(m.peers), func(p *peer) bool { return !p.watched }), m.scouts...)
	return len(tried) > 0 && len(tried) >= min(m.apart, aloneAmong) &&
		!slices.ContainsFunc(tried, func(p *peer) bool { return !p.isSilent() }) && !slices.ContainsFunc(m.peers, func(p *peer) bool { return p.answers() && !p.beside })
}

// linksFailAll reports whether most watched nodes have the same fault as this one: links that carry only pings. The caller holds m.mu.
func (m *Monitor) linksFailAll() bool {
	return m.mostWatched((*peer).carriesOnlyPings)
}

func (m *Monitor) mostWatched(test func(*peer) bool) bool {
	var margin int
	for _, p := range m.peers {
		if p.watched && test(p) {
			margin++
		} else if p.watched {
			margin--
		}
	}
	return margin > 0
}

// scout pings the nodes that come after the watched ones, while none of those answers. The caller holds m.mu.
func (m *Monitor) scout(ctx context.Context, round int) {
	before := m.scouts
	m.scouts = nil
	first, end := m.ring.most(), min(m.ring.apart, aloneAmong)
	if first >= end || len(m.witnesses()) > 0 || !slices.ContainsFunc(m.peers, (*peer).isSilent) {
		return
	}
	further := m.ring.others[first:end]
	for i, n := range further {
		p := &peer{node: *n, echoesDue: 1}
		if i < len(before) && before[i].node == *n {
			p = before[i]
		}
		m.scouts = append(m.scouts, p)
		if undecided := !p.isSilent() && !p.answers(); !p.calling && (undecided || i == round%len(further)) {
			p.calling = true
			m.rt.Go(func() { m.call(ctx, p) })
		}
	}
}

// stranded reports whether the node is cut off, alone or with its zone. The caller holds m.mu.
func (m *Monitor) stranded() bool {
	return !m.linksFailAll() && (m.cutOff() || m.rt.Uptime()-m.toldAt > aloneAfter && m.cfg.Endpoint.Islanded())
}
