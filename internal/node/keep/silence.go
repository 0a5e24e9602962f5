package keep

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// probesPerInterval is how often, in a sync interval, a node that has long been silent is called.
const probesPerInterval = 8

// call is this node's one task for asking another. Keeper.mu guards it.
type call struct {
	// silent says that the questions went unanswered. The task then lasts until the node is back, and
	// further questions wait for that: each would cost all the days of its shelf, and fail like the last.
	silent bool
	// heard is set when the node shows a sign of life.
	heard sched.Signal
}

// converse puts some questions to a node and files the answers. It returns once the node may be asked again.
func (k *Keeper) converse(ctx context.Context, node quorum.NodeID, c *call, queries []query) {
	answers, err := k.ask(ctx, node, queries)
	k.file(queries, answers)
	if err != nil {
		k.mu.Lock()
		c.silent = true
		k.mu.Unlock()
		k.wake.Notify()
		k.awaitReturn(ctx, node, c)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.calling, node)
	k.wake.Notify()
}

// awaitReturn calls a silent node with no questions, until it answers or no shelf misses it.
func (k *Keeper) awaitReturn(ctx context.Context, node quorum.NodeID, c *call) {
	misses := func(s *shelf) bool { return s.of(node).failing || slices.Contains(s.due, node) }
	var pause sched.Backoff
	for ctx.Err() == nil {
		k.rt.Wait(ctx, c.heard, sched.Jitter(k.rt, k.Endpoint.Stretch(pause.Next(firstPause, k.SyncInterval/probesPerInterval))))
		if !k.anyShelf(misses) {
			return
		}
		if _, err := k.ask(ctx, node, nil); err == nil {
			return
		}
	}
}

func (k *Keeper) anyShelf(test func(*shelf) bool) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.ContainsFunc(k.overlapping(extent.All), test)
}

// noteAlive has a silent node called at once.
func (k *Keeper) noteAlive(node quorum.NodeID) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if c := k.calling[node]; c != nil && c.silent {
		c.heard.Notify()
	}
}
