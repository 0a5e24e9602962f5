package rpc

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// suspectAfter is how long a node may leave every call unanswered before others are preferred.
	suspectAfter = 30 * time.Millisecond
	// lateAfter is how long a small call must take for its node to be worth a closer look.
	lateAfter = 15 * time.Millisecond
	// outrunFor is how long a node counts as slow once another has done its work sooner.
	// By then pings have shown whether it is.
	outrunFor = 3 * time.Second
	// unreachableAfter is how long before callers stop expecting an answer.
	unreachableAfter = 5 * time.Second
	// backFor is how long a node counts as cold once it answers again. By then it says itself whether it is catching up.
	backFor = 2 * time.Second
	// forgiveAfter is how long suspicion lasts once nobody calls the node.
	forgiveAfter = 20 * time.Second
)

// health tracks which nodes have stopped answering, or are slow. It only orders choices; no promise rests on it.
type health struct {
	rt     sched.Runtime
	mu     sync.Mutex
	silent map[quorum.NodeID]silence
	// back has, for nodes that were unreachable, the uptime until which they count as cold.
	back  map[quorum.NodeID]time.Duration
	zones zoneSilences
	// nextPing has the uptime before which there is no need to ping a node.
	nextPing map[quorum.NodeID]time.Duration
	// late has the nodes that have lately taken long over a small call, and slow those that are known to be slow.
	late map[quorum.NodeID]struct{}
	slow []quorum.NodeID
	// outrun has the last nodes that others overtook, the latest first.
	// It is short so that an overload, in which many are overtaken, does not move everybody's work.
	outrun [2]overtaking

	congestion congestion
}

// overtaking is a node that was outrun, and the uptime at which that is forgotten.
type overtaking struct {
	node  quorum.NodeID
	until time.Duration
}

// silence spans the calls made to a node since its last reply.
type silence struct {
	first, last time.Duration
	// pinged is when the first ping among them was made, or 0.
	pinged time.Duration
	failed bool
}

// asked notes a call, and returns the uptime from which its answer is due.
func (h *health) asked(n quorum.NodeID, linger time.Duration) time.Duration {
	due := h.rt.Uptime() + linger
	h.mu.Lock()
	defer h.mu.Unlock()
	s, ok := h.silent[n]
	if !ok || due-s.last >= forgiveAfter {
		s = silence{first: due}
	}
	s.first, s.last = min(s.first, due), due
	h.silent[n] = s
	h.zones.asked(n, due)
	return due
}

func (h *health) failed(n quorum.NodeID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s, ok := h.silent[n]; ok {
		s.failed = true
		h.silent[n] = s
	}
}

func (h *health) answered(n quorum.NodeID, late bool) {
	now := h.rt.Uptime()
	h.mu.Lock()
	defer h.mu.Unlock()
	if s := h.silent[n]; s.last-s.first > unreachableAfter {
		h.back[n] = now + backFor
	}
	delete(h.silent, n)
	h.nextPing[n] = now + pingGap
	h.zones.answered(n, now)
	if late {
		h.late[n] = struct{}{}
	}
}

// TakeLate returns, sorted, the nodes that have answered a small call late since it was last called, or
// that are overdue. The cause may be the call, the caller or a third node, so it is only a reason to look.
func (e *Endpoint) TakeLate() []quorum.NodeID {
	h := &e.health
	now := h.rt.Uptime()
	h.mu.Lock()
	defer h.mu.Unlock()
	for n, s := range h.silent {
		if now-s.first > e.Stretch(suspectAfter) && now-s.last < unreachableAfter {
			h.late[n] = struct{}{}
		}
	}
	late := slices.Sorted(maps.Keys(h.late))
	clear(h.late)
	return late
}

// SetSlow replaces the nodes that Slow reports.
func (e *Endpoint) SetSlow(nodes []quorum.NodeID) {
	e.health.mu.Lock()
	defer e.health.mu.Unlock()
	e.health.slow = nodes
}

// NoteOutrun notes that n was still at work on something when another node, asked later, had finished it.
// Pings take seconds to find a slow node, and all that time each request to it would have to be hedged.
func (e *Endpoint) NoteOutrun(n quorum.NodeID) {
	h := &e.health
	now := h.rt.Uptime()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.outrun[0].node != n {
		h.outrun[1] = h.outrun[0]
	}
	h.outrun[0] = overtaking{n, now + outrunFor}
	if n != e.self {
		h.late[n] = struct{}{}
	}
}

// Slow reports whether n, which may be this node, has a slow or failed disk or network, or has just been outrun.
func (e *Endpoint) Slow(n quorum.NodeID) bool {
	h := &e.health
	now := h.rt.Uptime()
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Contains(h.slow, n) || h.isOutrun(n, now)
}

func (h *health) isOutrun(n quorum.NodeID, now time.Duration) bool {
	return slices.ContainsFunc(h.outrun[:], func(o overtaking) bool { return o.node == n && now < o.until })
}

// Silence returns how long n, or all of its zone, has left every call unanswered, and whether any call to n failed.
func (e *Endpoint) Silence(n quorum.NodeID) (length time.Duration, failed bool) {
	h := &e.health
	now := h.rt.Uptime()
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.silence(n, now)
}

func (h *health) silence(n quorum.NodeID, now time.Duration) (length time.Duration, failed bool) {
	if s, ok := h.silent[n]; ok && now-s.last < forgiveAfter {
		length, failed = now-s.first, s.failed
	}
	return max(length, h.zones.length(n, now)), failed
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

// A fleet that is short of CPU answers everything late. If lateness then brought more probes, and
// more calls that are given up and made again, those alone would keep it short of CPU.

const (
	// promptWithin is the unit of congestion. Nothing is stretched until small calls usually take twice that.
	promptWithin = 10 * time.Millisecond
	// maxStretch is the most by which a time is multiplied.
	maxStretch = 8
	// ShortOfCPU is the Congestion from which either this node or most others are.
	ShortOfCPU = 4
	// Each call moves the usual time towards its own, by 1/risesBy or 1/fallsBy. So it settles where a third of them are quicker.
	risesBy, fallsBy = 16, 8
)

// congestion is how long the quicker of the small calls to other nodes take. Nodes that are slow or silent among
// others that are not leave it low.
type congestion struct{ usual atomic.Int64 }

// note takes in a call that was answered. A race only loses one.
func (c *congestion) note(took time.Duration) {
	usual := max(time.Duration(c.usual.Load()), promptWithin/2)
	if took > usual {
		usual += usual / risesBy
	} else {
		usual -= usual / fallsBy
	}
	c.usual.Store(int64(min(usual, maxStretch*promptWithin)))
}

func (c *congestion) factor() int { return max(int(c.usual.Load()/int64(promptWithin)), 1) }

func (c *congestion) stretch(d time.Duration) time.Duration { return d * time.Duration(c.factor()) }

// Congestion returns 1, or up to maxStretch while most nodes answer late.
func (e *Endpoint) Congestion() int { return e.health.congestion.factor() }

// Stretch multiplies d by the Congestion. It is for the pause before a call is repeated, and the patience with one.
func (e *Endpoint) Stretch(d time.Duration) time.Duration { return e.health.congestion.stretch(d) }
