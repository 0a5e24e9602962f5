package rpc

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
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
	case failed || silence > patience || h.isGone(n, now):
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

// healingHeardFor is how long a node counts as healing after the last message that said so.
const healingHeardFor = 3 * time.Second

// healers tracks which nodes are busy catching up. Every message says that of its sender.
type healers struct {
	rt sched.Runtime
	// ownTill is the uptime until which this node is.
	ownTill atomic.Int64
	// till has that uptime for the others, as a time.Duration by NodeID. It is nearly always empty.
	till sync.Map
}

func (h *healers) includeSelf() bool { return int64(h.rt.Uptime()) < h.ownTill.Load() }

func (h *healers) heard(n quorum.NodeID, healing bool) {
	if healing {
		h.till.Store(n, h.rt.Uptime()+healingHeardFor)
	} else if _, was := h.till.Load(n); was {
		h.till.Delete(n)
	}
}

// SayHealing has this node's messages say, for at least so long from now, that it is busy catching up.
func (e *Endpoint) SayHealing(d time.Duration) {
	till := &e.healers.ownTill
	till.Store(max(till.Load(), int64(e.healers.rt.Uptime()+d))) // a race only shortens it until the next call
}

// Healing reports whether n, which may be this node, is busy catching up. It serves, but a request is better off elsewhere.
func (e *Endpoint) Healing(n quorum.NodeID) bool {
	if n == e.self {
		return e.healers.includeSelf()
	}
	till, ok := e.healers.till.Load(n)
	return ok && e.healers.rt.Uptime() < till.(time.Duration)
}
