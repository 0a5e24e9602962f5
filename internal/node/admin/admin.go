// Package admin keeps an operator from having to piece a cluster's state together from its nodes. It is the operator's
// view: status, holes, parts and lineage, and the few things that an operator can tell the cluster to do. Whatever
// decides that rows are safe is in package census, so a change here cannot make a node ready or delete a file.
//
// Any node answers for the whole cluster, by asking the others. [Admin] does that and runs under the
// simulator. [Admin.Handler] serves it over HTTP together with the status page, and package adminapi calls it.
package admin

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/census"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/node/repair"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/node/usage"
	"github.com/corvane-telemetry/stemma/internal/node/usage/billing"
	"github.com/corvane-telemetry/stemma/internal/node/verify"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Config is the parts of a node that Admin looks at.
type Config struct {
	Runtime   sched.Runtime
	Endpoint  *rpc.Endpoint
	View      *member.View
	Session   *member.Session
	Store     *store.Store
	Labels    *labelindex.Index
	Repairer  *repair.Repairer
	Census    *census.Taker
	Compactor *compact.Compactor
	Reader    *query.Reader
	Quota     *quota.Service
	Budget    *pace.Budget
	Log       *slog.Logger
	Metrics   prometheus.Registerer // may be nil
}

// Admin is one node's end of the admin API. It is safe for concurrent use.
type Admin struct {
	Verifier *verify.Verifier
	Salvager *salvage.Receiver
	Backups  *backup.Server
	Usage    *usage.Counter
	// Billing is set by whoever serves Handler.
	Billing *billing.Service

	cfg      Config
	peers    ask.Peers
	controls ask.Cache[[]wire.Process]
	summary  ask.Cache[summary]
}

// New returns an Admin, and registers the calls that it serves for other nodes.
func New(cfg Config) *Admin {
	peers := ask.Peers{Runtime: cfg.Runtime, Endpoint: cfg.Endpoint, View: cfg.View}
	a := &Admin{Verifier: verify.New(peers, cfg.Store), cfg: cfg, peers: peers}
	a.Salvager = salvage.NewReceiver(peers, cfg.Session, cfg.Store, cfg.Budget)
	a.Backups = backup.NewServer(peers, a.Salvager, cfg.Reader, cfg.Store, cfg.Budget)
	a.Usage = usage.New(peers, cfg.Store, cfg.Labels, cfg.Reader, cfg.Budget)
	a.controls = ask.Cache[[]wire.Process]{Runtime: cfg.Runtime, Ask: a.canvass, Lifetime: census.OverviewLifetime}
	a.summary = ask.Cache[summary]{Runtime: cfg.Runtime, Ask: a.summarize, Lifetime: summaryLifetime}
	summaryMethod.Handle(cfg.Endpoint, a.serveSummary)
	ask.Ping.Handle(cfg.Endpoint, func(context.Context, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
	partsMethod.Handle(cfg.Endpoint, a.serveParts)
	jobMethod.Handle(cfg.Endpoint, a.serveJob)
	locateMethod.Handle(cfg.Endpoint, a.serveLocate)
	familyMethod.Handle(cfg.Endpoint, a.serveFamily)
	a.register(cfg.Metrics)
	return a
}

type empty struct{}

// censusView is a census as the operator sees it. Status and holes are pure functions of it.
type censusView struct{ *census.Census }

// viewWholeCensus takes a census that leaves out no shard.
func (a *Admin) viewWholeCensus(ctx context.Context) (censusView, error) {
	c, err := a.cfg.Census.TakeWhole(ctx)
	return censusView{c}, err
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
		return "", adminapi.Refuse(http.StatusNotFound, "the cluster has no node %q", id)
	}
	return id, nil
}

// serveJob gives a job up once the node's disk has hung for lonePatience. Such a node still answers its caller's pings.
func (a *Admin) serveJob(ctx context.Context, job *adminapi.Job) (*adminapi.Done, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var done *adminapi.Done
	var err error
	rt, ended := a.cfg.Runtime, make(chan struct{})
	rt.Go(func() {
		defer close(ended)
		done, err = a.doJob(ctx, job)
	})
	for worked := rt.Uptime(); !rt.Wait(ctx, ended, adminapi.ProbePause); {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		} else if report, _ := a.cfg.Session.Vitals.Report(); !report.Disk.Hung {
			worked = rt.Uptime()
		} else if rt.Uptime()-worked >= adminapi.LonePatience {
			return nil, fmt.Errorf("%s; some of the work may have been done, and it is safe to repeat", report.Disk.Failure)
		}
	}
	return done, err
}
