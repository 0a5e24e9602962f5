package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

const (
	// capacitySenders is how many unpaced senders measure a cluster's capacity.
	capacitySenders = 60
	// minRecoveryShare is the least of its capacity that a cluster must save while it works off a backlog.
	minRecoveryShare = 0.6
	// backlogQueries is how many queries a second are made beside the agents.
	backlogQueries = 30
	// caughtUp is the backlog that counts as none.
	caughtUp = time.Second
	// backlogSteps is how many steps the workload has room for before it reaches the present.
	backlogSteps = 5000
)

// Backlog measures how a cluster comes back when all of it has been away, and every agent has fallen behind.
type Backlog struct {
	Nodes int
	// Each of Agents sends Rows in a request. They are shared evenly among Tenants.
	Agents, Tenants, Rows int
	// Load is the share of the capacity that the agents send all along.
	Load float64
	// Calm is how long the capacity is measured, and how long the agents then send before the outage.
	Calm time.Duration
	// Outage is how long the nodes are frozen or, with Restart, down.
	Outage  time.Duration
	Restart bool
	// Timeout is how long an agent waits for an answer, and Patience how long the benchmark waits for the recovery.
	Timeout, Patience time.Duration
}

// Run runs the benchmark.
func (b Backlog) Run(ctx context.Context, env Env) (*Report, error) {
	r := &Report{Name: fmt.Sprintf("backlog: %d agents of %d tenants", b.Agents, b.Tenants)}
	cfg := loadgen.Config{Series: b.Agents * b.Rows, Tenants: b.Tenants, Even: true, RequestRows: b.Rows, Interval: time.Second}
	return r, env.onCluster(ctx, b.Nodes, env.workload(cfg, backlogSteps), func(c *harness.Cluster, d *loadgen.Driver) error {
		capacity, err := b.capacity(ctx, env, d)
		if err != nil {
			return err
		}
		r.add("capacity_rows_per_second", capacity)

		d.Timeout, d.TenantSenders = b.Timeout, 1
		agents := d.NewAgents(b.Load * capacity)
		sending, stop := context.WithCancel(ctx)
		defer stop()
		sent, asked := make(chan error, 1), make(chan error, 1)
		go func() { sent <- agents.Run(sending) }()
		go func() { asked <- d.Ask(sending, backlogQueries) }()
		wait(ctx, b.Calm)
		err = b.interrupt(ctx, env, c)
		back := time.Now()
		if err == nil {
			err = b.watch(ctx, env, r, agents, capacity)
		}
		stop()
		err = errors.Join(err, <-sent, <-asked)
		if r.addRequests("recovery_query", d.Queries.Between(back, time.Now()), 1); err != nil {
			return err
		}
		env.say("checking %d rows", d.Ledger.Rows())
		return c.Check(ctx, d)
	})
}

// capacity returns the rows a second that a few unpaced senders save, once the cluster knows every series.
func (b Backlog) capacity(ctx context.Context, env Env, d *loadgen.Driver) (float64, error) {
	env.say("measuring the capacity")
	d.Sticky = true
	plan := loadgen.Plan{Senders: capacitySenders}
	if err := d.Advance(ctx, 3, plan); err != nil {
		return 0, err
	}
	stop := d.Start(ctx, plan, 0)
	before := d.Ledger.Rows()
	w := wait(ctx, b.Calm)
	return float64(d.Ledger.Rows()-before) / w.seconds(), stop()
}

// interrupt takes all nodes away for the outage, and returns once they are back.
func (b Backlog) interrupt(ctx context.Context, env Env, c *harness.Cluster) error {
	env.say("stopping every node for %v", b.Outage)
	away, back := (*harness.Node).Pause, (*harness.Node).Resume
	if b.Restart {
		away = func(n *harness.Node) error { return n.Kill(ctx) }
		back = func(n *harness.Node) error { return n.Run(ctx) }
	}
	if err := harness.Each(c.Nodes, away); err != nil {
		return err
	}
	wait(ctx, b.Outage)
	return harness.Each(c.Nodes, back)
}

// watch reports what the cluster saves from now until the agents have caught up.
func (b Backlog) watch(ctx context.Context, env Env, r *Report, agents *loadgen.Agents, capacity float64) error {
	const poll, sayEvery = 100 * time.Millisecond, 5 * time.Second
	began, before := time.Now(), agents.Saved()
	refused, timedOut := agents.Refused.Load(), agents.TimedOut.Load()
	said, savedThen, worst := began, before, math.Inf(1)
	for agents.Backlog() > caughtUp && time.Since(began) < b.Patience && loadgen.Sleep(ctx, poll) {
		if since := time.Since(said); since >= sayEvery {
			share := float64(agents.Saved()-savedThen) / since.Seconds() / capacity
			env.say("saving %.0f%% of the capacity, %.0f s behind", 100*share, agents.Backlog().Seconds())
			said, savedThen, worst = time.Now(), agents.Saved(), min(worst, share)
		}
	}
	seconds := time.Since(began).Seconds()
	r.atLeast("recovery_share_of_capacity", float64(agents.Saved()-before)/seconds/capacity, minRecoveryShare)
	r.add("worst_5_seconds_share_of_capacity", worst)
	r.add("refused_requests", float64(agents.Refused.Load()-refused))
	r.add("timed_out_requests", float64(agents.TimedOut.Load()-timedOut))
	if behind := agents.Backlog(); behind > caughtUp && seconds >= b.Patience.Seconds() {
		return fmt.Errorf("after %v the agents are still %.0f s behind", b.Patience, behind.Seconds())
	}
	r.add("recovery_seconds", seconds)
	return ctx.Err()
}
