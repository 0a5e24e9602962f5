package rpc

import (
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// suspectAfter is how long a node may leave every call unanswered before others are preferred.
	suspectAfter = 30 * time.Millisecond
	// unreachableAfter is how long before callers stop expecting an answer.
	unreachableAfter = 5 * time.Second
	// forgiveAfter is how long suspicion lasts once nobody calls the node.
	forgiveAfter = 20 * time.Second
)

// health tracks which nodes have stopped answering. It only orders choices; no promise rests on it.
type health struct {
	rt     sched.Runtime
	mu     sync.Mutex
	silent map[quorum.NodeID]silence
}

// silence spans the calls made to a node since its last reply.
type silence struct {
	first, last time.Duration
	failed      bool
}

func (h *health) asked(n quorum.NodeID) {
	now := h.rt.Uptime()
	h.mu.Lock()
	defer h.mu.Unlock()
	s, ok := h.silent[n]
	if !ok || now-s.last >= forgiveAfter {
		s = silence{first: now}
	}
	s.last = now
	h.silent[n] = s
}

func (h *health) failed(n quorum.NodeID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s, ok := h.silent[n]; ok {
		s.failed = true
		h.silent[n] = s
	}
}

func (h *health) answered(n quorum.NodeID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.silent, n)
}

// Silence returns how long n has left every call unanswered, and whether any of them failed.
func (e *Endpoint) Silence(n quorum.NodeID) (length time.Duration, failed bool) {
	h := &e.health
	now := h.rt.Uptime()
	h.mu.Lock()
	defer h.mu.Unlock()
	if s, ok := h.silent[n]; ok && now-s.last < forgiveAfter {
		return now - s.first, s.failed
	}
	return 0, false
}

// Suspect reports whether calls to n have lately failed or gone unanswered.
func (e *Endpoint) Suspect(n quorum.NodeID) bool {
	length, failed := e.Silence(n)
	return failed || length > suspectAfter
}

// Unreachable reports whether n has answered nothing for so long that callers should not wait for it as usual.
func (e *Endpoint) Unreachable(n quorum.NodeID) bool {
	length, _ := e.Silence(n)
	return length > unreachableAfter
}
