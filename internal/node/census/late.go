package census

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A heal fills links and queues, so a node that misses a time limit need not be down.

// longQuiet is longer than the time between two heartbeats.
const longQuiet = 6 * time.Second

// rollLimit returns how long a node has to answer the roll call, given control's last view of it.
// One that has fallen silent for control too gets no allowance for the size of the fleet.
func (t *Taker) rollLimit(seen wire.NodeOverview, id quorum.NodeID, allowance time.Duration) time.Duration {
	e := t.cfg.Endpoint
	if seen.Quiet >= longQuiet {
		allowance = min(allowance, suspectPingTimeout)
	} else if seen.Health.State == health.Slow {
		return longestPing + allowance
	}
	return min(e.Stretch(phrase.Choose(e.Unreachable(id), suspectPingTimeout, PingTimeout)), longestPing) + allowance
}

// lull ends a roll call once answers have stopped coming. The allowance is for the asker's own work, and that is done by then.
type lull struct {
	ctx   context.Context //nolint:containedctx // ends with the lull
	heard sched.Signal
}

func (t *Taker) watchForLull(ctx context.Context) (_ lull, end func()) {
	ctx, end = context.WithCancel(ctx)
	l, rt := lull{ctx, sched.NewSignal()}, t.cfg.Foreground
	rt.Go(func() {
		defer end()
		for ctx.Err() == nil && rt.Wait(ctx, l.heard, min(t.cfg.Endpoint.Stretch(PingTimeout), longestPing)) {
			continue
		}
	})
	return l, end
}

// callOne makes one call of the roll. A node that is known to be slow is waited for beyond the lull.
func (t *Taker) callOne(ctx context.Context, l lull, seen wire.NodeOverview, id quorum.NodeID, allowance time.Duration) (*presence, error) {
	calling := phrase.Choose(seen.Health.State == health.Slow, ctx, l.ctx)
	answer, err := ask.One(calling, t.peers, rollMethod, id, &rollCall{}, t.rollLimit(seen, id, allowance))
	if err == nil {
		l.heard.Notify()
	} else if calling.Err() != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w in time", ask.ErrNoAnswer)
	}
	return answer, err
}

// noteLate marks the witnesses that ran out of time, although this node and control have both lately heard from them.
func (t *Taker) noteLate(witnesses []Witness, o *wire.Overview) {
	for i, w := range witnesses {
		if errors.Is(w.Err, ask.ErrNoAnswer) && !t.cfg.Endpoint.Unreachable(w.ID) {
			n := o.Of(w.ID)
			witnesses[i].Late = n.Health.State.Works() && (n.Live || n.Health.State == health.Slow && n.Quiet < longQuiet)
		}
	}
}

// IsLate reports whether a node that has no report is known to be running all the same.
func (c *Census) IsLate(id quorum.NodeID) bool {
	i, found := slices.BinarySearchFunc(c.Nodes, id, Witness.compareID)
	return found && c.Nodes[i].Late
}

// WhySilent says why a node has no report.
func (c *Census) WhySilent(id quorum.NodeID) string {
	return phrase.Choose(c.IsLate(id), "is slow to answer", "is down")
}
