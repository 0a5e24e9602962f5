// Package admin is the operator's view of a cluster: its status, holes, parts and
// lineage, and the few things that an operator can tell it to do.
//
// Any node answers for the whole cluster, by asking the others. [Admin] does that
// and runs under the simulator, [Admin.Handler] serves it over HTTP together with
// the status page, and [Client] calls it.
package admin

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/admin/ask"
	"github.com/corvane-telemetry/stemma/internal/node/admin/backup"
	"github.com/corvane-telemetry/stemma/internal/node/admin/salvage"
	"github.com/corvane-telemetry/stemma/internal/node/admin/usage"
	"github.com/corvane-telemetry/stemma/internal/node/admin/verify"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// callTimeout bounds a call that a node answers from memory.
	callTimeout = 5 * time.Second
	// maxListed is the length past which a list of reasons or problems is cut short.
	maxListed = 20
)

// Config is the parts of a node that Admin looks at.
type Config struct {
	Runtime     sched.Runtime
	Endpoint    *rpc.Endpoint
	View        *member.View
	Session     *member.Session
	Store       *store.Store
	Labels      *labelindex.Index
	Repairer    *repair.Repairer
	Fetcher     *fetch.Fetcher
	Keeper      *keep.Keeper
	Compactor   *compact.Compactor
	Reader      *query.Reader
	Quota       *quota.Service
	Budget      *pace.Budget
	Log         *slog.Logger
	Metrics     prometheus.Registerer // may be nil
	Credentials *creds.Credentials    // may be nil
	// Unchecked reports whether the start has yet to see that its parts can be read.
	Unchecked func() bool
}

// Admin is one node's end of the admin API. It is safe for concurrent use.
type Admin struct {
	Verifier *verify.Verifier
	Salvager *salvage.Receiver
	Backups  *backup.Server
	Spares   *Spares
	Usage    *usage.Counter

	cfg   Config
	peers ask.Peers
	// overview keeps control off the path of status, which is polled hard and must answer while control is down.
	overview cache[wire.Overview]
	controls cache[[]wire.Process]
	summary  cache[summary]
	meter    meter
	surplus  surplus
	// restTill is the uptime before which status takes no census.
	restTill atomic.Int64
}

// New returns an Admin, and registers the calls that it serves for other nodes.
func New(cfg Config) *Admin {
	peers := ask.Peers{Runtime: cfg.Runtime, Endpoint: cfg.Endpoint, View: cfg.View}
	a := &Admin{Verifier: verify.New(peers, cfg.Store), Spares: &Spares{store: cfg.Store}, cfg: cfg, peers: peers}
	a.Salvager = salvage.NewReceiver(peers, cfg.Session, cfg.Store, cfg.Budget)
	a.Backups = backup.NewServer(peers, a.Salvager, cfg.Reader, cfg.Store, cfg.Budget)
	a.Usage = usage.New(peers, cfg.Store, cfg.Labels, cfg.Reader, cfg.Budget)
	a.overview = cache[wire.Overview]{rt: cfg.Runtime, ask: a.askControl, lifetime: overviewLifetime}
	a.controls = cache[[]wire.Process]{rt: cfg.Runtime, ask: a.canvass, lifetime: overviewLifetime}
	a.summary = cache[summary]{rt: cfg.Runtime, ask: a.summarize, lifetime: summaryLifetime}
	summaryMethod.Handle(cfg.Endpoint, a.serveSummary)
	ask.Ping.Handle(cfg.Endpoint, func(context.Context, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
	stockMethod.Handle(cfg.Endpoint, a.serveStock)
	rollMethod.Handle(cfg.Endpoint, a.serveRoll)
	reportMethod.Handle(cfg.Endpoint, a.serveReport)
	partsMethod.Handle(cfg.Endpoint, a.serveParts)
	jobMethod.Handle(cfg.Endpoint, a.serveJob)
	locateMethod.Handle(cfg.Endpoint, a.serveLocate)
	familyMethod.Handle(cfg.Endpoint, a.serveFamily)
	a.register(cfg.Metrics)
	return a
}

type empty struct{}

// nodes returns the cluster's nodes, less the forgotten, by id.
func (a *Admin) nodes() []quorum.Node {
	return slices.DeleteFunc(a.cfg.View.Nodes(), func(n quorum.Node) bool { return n.Forgotten })
}

// resolve checks a node's id. The empty id names this node.
func (a *Admin) resolve(id quorum.NodeID) (quorum.NodeID, error) {
	if id == "" || id == a.cfg.View.Self() {
		return a.cfg.View.Self(), nil
	}
	if !slices.ContainsFunc(a.cfg.View.Nodes(), func(n quorum.Node) bool { return n.ID == id }) {
		if !a.cfg.View.Active() {
			return "", fmt.Errorf("%s is not registered with control, and knows no other node", a.cfg.View.Self())
		}
		return "", refuse(http.StatusNotFound, "the cluster has no node %q", id)
	}
	return id, nil
}

// refuse returns an error that is the operator's to fix. Any other is served as a 503.
func refuse(code int, format string, args ...any) error {
	return &Error{code, fmt.Sprintf(format, args...)}
}

// shortened returns lines, or the first few and a count of the others. It is never nil.
func shortened(lines []string) []string {
	if len(lines) > maxListed {
		return append(lines[:maxListed:maxListed], fmt.Sprintf("and %d more", len(lines)-maxListed))
	}
	return append([]string{}, lines...)
}

func timeAt(ms int64) time.Time { return time.UnixMilli(ms).UTC() }
