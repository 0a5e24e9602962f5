package census

import "github.com/corvane-telemetry/stemma/internal/core/quorum"

// guessWarmth is for a node of 0.7.1, which does not answer that. Each of its messages says whether requests should
// go round it, which ends at most 30 s after its replay or heal.
func (t *Taker) guessWarmth(node quorum.NodeID) Warmth {
	if t.cfg.Endpoint.Healing(node) {
		return WarmingUp
	}
	return Warm
}
