package simnet

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
)

// detour is a connection to the wrong process. It lasts until that dies, or the caller dials again.
type detour struct {
	addr    string
	process *simsched.Process
	dialled time.Duration
}

// Misname has a name resolve to another address, until mend is called. The connections that are made meanwhile stay as they are.
func (n *Network) Misname(name, addr string) (mend func()) {
	n.stale[name] = addr
	return func() { delete(n.stale, name) }
}

// resolve returns the address that a call to name reaches.
func (t *transport) resolve(name string) string {
	if d, ok := t.detours[name]; ok && !d.process.Dead() {
		return d.addr
	}
	addr, stale := t.network.stale[name]
	if !stale {
		return name
	}
	if l, ok := t.network.listeners[addr]; ok {
		t.detours[name] = detour{addr, l.process, t.network.world.Elapsed()}
	}
	return addr
}

func (t *transport) Redial(name string, within time.Duration) {
	if t.network.world.Elapsed()-t.detours[name].dialled >= within {
		delete(t.detours, name)
	}
}
