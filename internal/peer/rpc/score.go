package rpc

import (
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Score says how good a choice a node is for work that others could do too. Lower is better.
// Writes, queries and repair all go by it. It only orders choices; no promise rests on it.
type Score uint8

// The scores.
const (
	// Fit is a node against which nothing is known.
	Fit Score = iota
	// Outrun is one whose work another has just finished sooner.
	Outrun
	// Cold is one that has just started or come back, or is replaying its log or catching up.
	Cold
	// coldAndOutrun is both. Just after a start of the whole cluster, that is all that tells nodes apart.
	coldAndOutrun
	// Sick is one that is known to have a slow or failed disk or network.
	Sick
	// Silent is one that does not answer.
	Silent
)

// Score returns the score of n, which may be this node.
func (e *Endpoint) Score(n quorum.NodeID) Score { return e.ScoreWithin(n, suspectAfter) }

// ScoreWithin is Score for a caller whose calls take long: n counts as silent only once it has outlasted the patience.
func (e *Endpoint) ScoreWithin(n quorum.NodeID, patience time.Duration) Score {
	h := &e.health
	now, healing := h.rt.Uptime(), e.Healing(n)
	h.mu.Lock()
	defer h.mu.Unlock()
	cold := healing || now < h.back[n] || h.zones.recovering(n, now)
	switch silence, failed := h.silence(n, now); {
	case failed || silence > patience || h.zones.cutOff(n, now):
		return Silent
	case slices.Contains(h.slow, n):
		return Sick
	case cold && h.isOutrun(n, now):
		return coldAndOutrun
	case cold:
		return Cold
	case h.isOutrun(n, now):
		return Outrun
	}
	return Fit
}

// Rank sorts a few nodes by ScoreWithin, the best first, and returns them. Equals keep their order.
func (e *Endpoint) Rank(nodes []quorum.NodeID, patience time.Duration) []quorum.NodeID {
	scores := make([]Score, 0, quorum.Replicas)
	for i, n := range nodes {
		scores = append(scores, e.ScoreWithin(n, patience))
		for ; i > 0 && scores[i] < scores[i-1]; i-- {
			scores[i], scores[i-1], nodes[i], nodes[i-1] = scores[i-1], scores[i], nodes[i-1], nodes[i]
		}
	}
	return nodes
}
