package proxy

import (
	"math/rand/v2"
	"time"
)

const (
	// resendAfter is TCP's least timeout on Linux. It doubles with each loss of the same bytes.
	resendAfter = 200 * time.Millisecond
	mostResends = 6
)

// Lose imitates the loss of a share of the packets to and from a process, until mend. A proxy sees
// no packets, so it does what TCP then would: lost bytes come late, and hold up all that follow them.
func (n *Network) Lose(id string, share float64) (mend func()) {
	n.losses.Store(id, share)
	return func() { n.losses.Delete(id) }
}

// resending draws how long some bytes wait because a process's link loses them.
func (n *Network) resending(id string) (wait time.Duration) {
	share, lossy := n.losses.Load(id)
	for lost := 0; lossy && lost < mostResends && rand.Float64() < share.(float64); lost++ {
		wait += resendAfter << lost
	}
	return wait
}
