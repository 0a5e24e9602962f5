package control

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// DefaultRetention is how long rows are kept unless Config says otherwise.
	DefaultRetention = 90 * 24 * time.Hour
	// leaderPoll is how often a controller that is not active looks whether it should be.
	leaderPoll = 250 * time.Millisecond
)

var errTakingOver = errors.New("it leads the control processes, and is taking over")

// Config configures a Controller. A zero number means its default.
type Config struct {
	Runtime  sched.Runtime
	Endpoint *rpc.Endpoint
	KV       KV
	// Voting, if set, says why this process has no vote in the KV.
	Voting func() error
	// Leading, if set, reports whether a quorum has lately borne out this process's lead. It must not wait, even for a hung disk.
	Leading func() bool
	// Addr is what KV.Leader returns when this process should be active.
	Addr string
	// Peers has the address of every control process, which nodes are told.
	Peers []string
	// Retention replaces the cluster's stored one if it is longer, or with ShortenRetention.
	Retention        time.Duration
	ShortenRetention bool
	// PurgeAfter is how long expired rows stay hidden before they are deleted.
	PurgeAfter time.Duration
	// Rehearsal, which only a soak sets, returns the date to which a new cluster's days have passed.
	// It must not wait. See calendar.Rehearse.
	Rehearsal func() time.Time
	Policy    placement.Policy
	Log       *slog.Logger
	Metrics   prometheus.Registerer
}

// Controller is one control process.
type Controller struct {
	cfg     Config
	metrics *metrics
	// wake makes Run look at the KV's leader now.
	wake   sched.Signal
	active atomic.Pointer[term]
	// replaced is set while this process would be active, had others not taken the place of its KV.
	replaced atomic.Pointer[replacement]
	// resume has the next takeover go on although the KV was replaced. Only Run uses it.
	resume bool
}

// New returns a Controller that serves control's calls on cfg.Endpoint.
func New(cfg Config) *Controller {
	cfg.Retention = cmp.Or(cfg.Retention, DefaultRetention)
	cfg.PurgeAfter = cmp.Or(cfg.PurgeAfter, calendar.DefaultPurgeAfter)
	cfg.Policy = cfg.Policy.WithDefaults()
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	if cfg.Leading == nil {
		cfg.Leading = func() bool { return cfg.KV.Leader() == cfg.Addr }
	}
	c := &Controller{cfg: cfg, wake: sched.NewSignal()}
	// A term outlasts the lead by as long as its last commit takes to fail, though it answers no call meanwhile.
	c.metrics = newMetrics(cfg.Metrics, func() bool { return c.Active() && cfg.Leading() })
	serve(c, wire.Register, (*term).register)
	serve(c, wire.Beat, (*term).beat)
	serve(c, wire.Count, (*term).count)
	serve(c, wire.Lookup, (*term).lookup)
	serve(c, wire.Propose, (*term).propose)
	serve(c, wire.Leave, (*term).leave)
	serve(c, wire.Announce, (*term).announce)
	serve(c, wire.Testify, (*term).testify)
	serve(c, wire.GetOverview, (*term).overview)
	serve(c, wire.GetStage, (*term).stage)
	serve(c, wire.Form, (*term).form)
	serve(c, wire.Identify, (*term).identify)
	serve(c, wire.Drain, (*term).drain)
	serve(c, wire.Forget, (*term).forget)
	serve(c, wire.Accept, (*term).accept)
	serve(c, wire.Dismiss, (*term).dismiss)
	serve(c, wire.Salvaged, (*term).salvaged)
	serve(c, wire.Mark, (*term).mark)
	serve(c, wire.EndGaps, (*term).endGaps)
	serve(c, wire.Throttle, (*term).throttle)
	serve(c, wire.ChangeTenants, (*term).changeTenants)
	serve(c, wire.GetTenantSpread, (*term).tenantSpread)
	serve(c, wire.PresentTenants, (*term).presentTenants)
	serve(c, wire.ChangeHeldEntries, (*term).changeHeldEntries)
	serve(c, wire.GetHeldEntries, (*term).heldEntries)
	serve(c, wire.Reshelve, (*term).reshelve)
	serve(c, wire.FinishUpgrade, (*term).finishUpgrade)
	wire.Describe.Handle(cfg.Endpoint, c.describe)
	return c
}

// serve answers a method if this process is active, and otherwise forwards it, once.
func serve[Req, Reply any](c *Controller, m rpc.Method[Req, Reply], f func(*term, context.Context, *Req) (*Reply, error)) {
	m.Handle(c.cfg.Endpoint, func(ctx context.Context, req *Req) (*Reply, error) {
		leader := c.cfg.KV.Leader()
		if t := c.active.Load(); t != nil && leader == c.cfg.Addr {
			return f(t, ctx, req)
		}
		if r := c.replaced.Load(); r != nil {
			return nil, r.refuse(req, c.cfg.Runtime.Uptime())
		}
		c.wake.Notify()
		if leader == "" || leader == c.cfg.Addr || rpc.Caller(ctx) == wire.Name {
			return nil, wire.ErrNoLeader
		}
		reply, err := m.Call(ctx, c.cfg.Endpoint, leader, req)
		if wire.IsInactive(err) {
			c.cfg.Endpoint.Redial(leader) // the name may have led to another process
		}
		return reply, err
	})
}

// Run acts as the active controller whenever the KV names this process, until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if c.cfg.KV.Leader() != c.cfg.Addr {
			c.cfg.Runtime.Wait(ctx, c.wake, leaderPoll)
		} else if err := c.lead(ctx); errors.Is(err, wire.ErrReplaced) {
			c.resume = c.standDown(ctx, err)
		} else if err != nil && ctx.Err() == nil {
			c.cfg.Log.Warn("not the active controller", "err", err)
			sched.Sleep(ctx, c.cfg.Runtime, leaderPoll)
		}
	}
}

// Active reports whether this is the active controller.
func (c *Controller) Active() bool { return c.active.Load() != nil }

// Unready says why it is too early to replace another control machine, as far as the leader knows.
func (c *Controller) Unready() error {
	if c.cfg.KV.Leader() != c.cfg.Addr {
		return nil
	}
	if t := c.active.Load(); t != nil {
		return t.untold()
	}
	return cmp.Or(c.Replaced(), errTakingOver)
}

// Replaced returns an error if this process leads others, and a node has told them that they have been replaced.
func (c *Controller) Replaced() error {
	if why := c.replaced.Load(); why != nil {
		return why
	}
	return nil
}

// lead takes over, and is active until something fails.
func (c *Controller) lead(ctx context.Context) error {
	defer c.cfg.Endpoint.SetCluster(0) // only the active process knows the records; the others pass on their callers' identity
	t, err := takeOver(ctx, c.cfg, c.metrics, c.resume)
	if c.resume = false; err != nil {
		return err
	}
	c.cfg.Log.Info("this is the active controller", "epoch", t.state.Load().Epoch)
	if len(t.state.Load().table) == 0 {
		c.cfg.Log.Warn(wire.Unformed)
	}
	c.active.Store(t)
	err = t.run(ctx)
	c.active.Store(nil)
	c.metrics.reset()
	return err
}
