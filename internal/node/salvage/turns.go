package salvage

import (
	"context"
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// An owner reads a request whole before it can refuse or queue it, and any number of nodes may have rows for it.
// So each first waits, in a small call, for the owner to give it a turn.

var awaitTurn = rpc.NewMethod[ticket, Empty]("salvage.turn")

// ticket ties a turn to the Rows that use it.
type ticket struct {
	ID    uint64
	Bytes int64
}

// turn is one that waits for its rows.
type turn struct{ end, keep func() }

// turns is an owner's.
type turns struct {
	*pace.Turns
	mu      sync.Mutex
	granted map[uint64]turn
}

func (t *turns) serve(ctx context.Context, req *ticket) (*Empty, error) {
	taken, err := t.Take(ctx, req.Bytes)
	if err != nil {
		return nil, err
	}
	t.use(req.ID)() // the call may be a repeat
	keep := taken.Lapse(func() { t.use(req.ID)() })
	t.mu.Lock()
	defer t.mu.Unlock()
	t.granted[req.ID] = turn{taken.End, keep}
	return &Empty{}, nil
}

// use keeps a turn until end is called. Rows whose turn has lapsed go on without one, since they are here.
func (t *turns) use(id uint64) (end func()) {
	t.mu.Lock()
	granted, ok := t.granted[id]
	delete(t.granted, id)
	if t.mu.Unlock(); !ok {
		return func() {}
	}
	granted.keep()
	return granted.end
}

// installOn sends rows to an owner, once that has room for them.
func (r *Receiver) installOn(ctx context.Context, owner quorum.NodeID, rows *Rows) (*Shortfall, error) {
	if _, err := ask.Long(ctx, r.peers, awaitTurn, owner, &ticket{rows.Turn, int64(len(rows.Bytes))}); err != nil {
		return nil, err
	}
	if owner == r.view.Self() { // the install may outlast the request, and its buffer
		rows = new(*rows)
		rows.Bytes = slices.Clone(rows.Bytes)
	}
	return ask.Long(ctx, r.peers, install, owner, rows)
}
