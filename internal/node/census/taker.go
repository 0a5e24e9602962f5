package census

import (
	"log/slog"
	"sync/atomic"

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
