package proxy

import "time"

// Delay adds to the round trip of every connection to or from a process, until mend.
func (n *Network) Delay(id string, roundTrip time.Duration) (mend func()) {
	n.delays.Store(id, roundTrip/2)
	return func() { n.delays.Delete(id) }
}

// delay returns how long a leg's bytes are held.
func (n *Network) delay(l Leg) (total time.Duration) {
	for _, id := range []string{l.Caller, l.Callee} {
		if d, ok := n.delays.Load(id); ok {
			total += d.(time.Duration)
		}
		total += n.resending(id)
	}
	return total
}
