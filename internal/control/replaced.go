package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Old machines that restart at their successors' very addresses cannot be told from a backup of control, and outrank them.
// So a control that has stood down for others at its own addresses begins a new tenure once most nodes can reach only it.
// Of two such controls at most one has most nodes, so they do not take turns.

const (
	// resumeAfter is how long most nodes must go on calling. Each counts for callerFor after its last call.
	resumeAfter = 20 * time.Second
	callerFor   = 10 * time.Second
)

// replacement is an ErrReplaced, and notes who has been refused with it.
type replacement struct {
	successor []string
	// nodes is how many the cluster has, if the successor has the same addresses.
	nodes int

	mu     sync.Mutex
	called map[quorum.NodeID]time.Duration
}

// errReplaced returns the error of a state that has a Successor.
func (s *state) errReplaced() error {
	r := &replacement{successor: s.Successor.Addrs, called: map[quorum.NodeID]time.Duration{}}
	for _, id := range s.ids {
		if slices.Equal(r.successor, s.Tenure.Addrs) && !s.nodes[id].Node.Forgotten && !s.drained(id) {
			r.nodes++
		}
	}
	return r
}

func (r *replacement) Error() string {
	return fmt.Sprintf("%v by those at %s; stop them, or if those are gone for good, start all of these on empty directories",
		wire.ErrReplaced, strings.Join(r.successor, ","))
}

func (r *replacement) Unwrap() error { return wire.ErrReplaced }

// refuse notes a request, if it is one that a node repeats until some control answers.
func (r *replacement) refuse(req any, now time.Duration) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch req := req.(type) {
	case *wire.Heartbeat:
		r.called[req.Node] = now
	case *wire.Registration:
		r.called[req.Node.ID] = now
	}
	return r
}

// stranded reports whether most nodes are without a control.
func (r *replacement) stranded(now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	var calling int
	for _, at := range r.called {
		if now-at < callerFor {
			calling++
		}
	}
	return r.nodes > 0 && 2*calling > r.nodes
}

// standDown refuses every call for as long as this process leads a KV that has been replaced. It reports whether that is to resume.
func (c *Controller) standDown(ctx context.Context, why error) (resume bool) {
	c.cfg.Log.Error("not the active controller", "err", why)
	r, _ := errors.AsType[*replacement](why)
	c.replaced.Store(r)
	defer c.replaced.Store(nil)
	kv, rt := c.cfg.KV, c.cfg.Runtime
	for founding, served := kv.Founding(), rt.Uptime(); kv.Leader() == c.cfg.Addr && kv.Founding() == founding && sched.Sleep(ctx, rt, leaderPoll); {
		if now := rt.Uptime(); !r.stranded(now) {
			served = now
		} else if now-served >= resumeAfter {
			c.cfg.Log.Warn("going on after all, since most nodes find no other control at these addresses")
			return true
		}
	}
	return false
}
