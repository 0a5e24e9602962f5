package vitals

import (
	"errors"
	"slices"
	"time"
)

// aloneAfter is how long control must have been silent before a node can find itself cut off. A heartbeat takes up to 4 s.
const aloneAfter = 10 * time.Second

var (
	errCutOff     = errors.New("the node is unreachable: it reaches neither control nor any node that it watches")
	errAlone      = errors.New("the node reaches none of the nodes that it watches")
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
	return len(m.peers) > 0 && !slices.ContainsFunc(m.peers, func(p *peer) bool {
		return !p.isSilent() && (p.watched || p.answered > 0 && p.missed == 0)
	})
}

// stranded reports whether the node is cut off, alone or with its zone. The caller holds m.mu.
func (m *Monitor) stranded() bool {
	return m.cutOff() || (m.rt.Uptime()-m.toldAt > aloneAfter && m.cfg.Endpoint.Islanded())
}
