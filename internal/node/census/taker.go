package census

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Config is the parts of a node that a census looks at.
type Config struct {
	// Runtime gives way to requests. Foreground does not, and calls the other nodes: a thousand turns to give way add up on a busy machine.
	Runtime, Foreground sched.Runtime
	Endpoint            *rpc.Endpoint
	View                *member.View
	Session             *member.Session
	Store               *store.Store
	Repairer            *repair.Repairer
	Fetcher             *fetch.Fetcher
	Keeper              *keep.Keeper
	Log                 *slog.Logger
	Credentials         *creds.Credentials // may be nil
	// Unchecked reports whether the start has yet to see that its parts can be read.
	Unchecked func() bool
	Warmth    func() Warmth
	Shares    *pace.Shares
}

// Taker takes one node's censuses, and answers those of the others. It is safe for concurrent use.
type Taker struct {
	Spares *Spares
	// LimitsErr may be set before the node serves. It returns why its limits file is not in force.
	LimitsErr func() error

	cfg   Config
	peers ask.Peers
	// overview keeps control off the path of status, which is polled hard and must answer while control is down.
	overview ask.Cache[wire.Overview]
	meter    meter
	roll     atomic.Pointer[keptRoll]
	surplus  surplus
	// restTill is the uptime before which TakeRested takes no census.
	restTill atomic.Int64
}

// NewTaker returns a Taker, and registers the calls that it serves for other nodes.
func NewTaker(cfg Config) *Taker {
	t := &Taker{Spares: &Spares{store: cfg.Store}, cfg: cfg, peers: ask.Peers{Runtime: cfg.Foreground, Endpoint: cfg.Endpoint, View: cfg.View}}
	t.overview = ask.Cache[wire.Overview]{Runtime: cfg.Foreground, Ask: t.askControl, Lifetime: OverviewLifetime}
	stockMethod.Handle(cfg.Endpoint, t.serveStock)
	rollMethod.Handle(cfg.Endpoint, t.serveRoll)
	reportMethod.Handle(cfg.Endpoint, t.serveReport)
	return t
}

// ExpireOverview has the next census ask control again, which has just been told to change something.
func (t *Taker) ExpireOverview() { t.overview.Expire() }

// In a troubled cluster, a census has every node survey all its partners. A client that polls
// status would keep a congested fleet at that, and so keep it from recovering.

// A census that takes dearCensus in such a fleet earns it as long a rest, up to longestRest.
const dearCensus, longestRest = time.Second, 5 * time.Second

// TakeRested is Take, after the rest that the last has earned.
func (t *Taker) TakeRested(ctx context.Context) *Census {
	rt := t.cfg.Runtime
	if rest := time.Duration(t.restTill.Load()) - rt.Uptime(); rest > 0 {
		sched.Sleep(ctx, rt, rest)
	}
	began := rt.Uptime()
	c := t.Take(ctx)
	if now := rt.Uptime(); now-began >= dearCensus && t.cfg.Endpoint.Congestion() > 1 {
		t.restTill.Store(int64(now + min(now-began, longestRest)))
	}
	return c
}

// Each node that is refilling takes censuses of its own, so many at once would cost the square of the fleet. It rests for restPerRefill
// for each of them beyond fewRefills. A fleet that is too busy to say how many there are makes a census slow, and that earns twice its time.
const fewRefills, restPerRefill, longestRefillRest = 8, 200 * time.Millisecond, time.Minute

// restOfRefill returns how much longer a refilling node waits for its next census, after one that took some time.
func (c *Census) restOfRefill(took time.Duration) time.Duration {
	var refilling int
	for _, w := range c.Nodes {
		if w.Err == nil && w.Report.Refilling {
			refilling++
		}
	}
	rest := time.Duration(max(refilling-fewRefills, 0)) * restPerRefill
	if took >= slowCensus && len(c.Nodes) > fewRefills {
		rest = max(rest, 2*took)
	}
	return min(rest, longestRefillRest)
}
