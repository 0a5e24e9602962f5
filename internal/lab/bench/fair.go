package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

const (
	// maxP99BesideCustomer is the most by which one bad customer may stretch the others' p99.
	maxP99BesideCustomer = 3
	// The others are fairTenants uneven tenants. They have fairSteps before the bad customer comes.
	fairTenants, fairSeries, fairSteps = 50, 30_000, 60
	// fairRequestRows keeps their requests small, and so quick to show a delay.
	fairRequestRows = 200
)

// Fair measures what the other tenants of three nodes get beside one bad customer, with no limits configured.
type Fair struct {
	// Customer is one of CustomerNames.
	Customer string
	// NodeCPUs has a list for taskset for each node, or is empty.
	NodeCPUs []string
	// MemoryBytes is each node's budget.
	MemoryBytes int64
	// The others send Rate rows and Queries a second. With Alone, there are no others.
	Rate, Queries float64
	Alone         bool
	// Calm is how long they are measured before the customer begins, and Duration how long beside it.
	Calm, Duration time.Duration
}

// Run runs the benchmark.
func (f Fair) Run(ctx context.Context, env Env) (*Report, error) {
	r := &Report{Name: "fair: " + f.Customer}
	env.Cluster.NodeFlags = append([]string{"--memory-bytes=" + strconv.FormatInt(f.MemoryBytes, 10)}, env.Cluster.NodeFlags...)
	env.Cluster.NodeCPUs = f.NodeCPUs
	cfg := loadgen.Config{Series: fairSeries, Tenants: fairTenants, RequestRows: fairRequestRows}
	steps := fairSteps + stepsIn(2*(f.Calm+f.Duration)+time.Minute, f.Rate, fairSeries)
	return r, env.onCluster(ctx, 3, env.workload(cfg, steps), func(c *harness.Cluster, others *loadgen.Driver) error {
		bad, err := newCustomer(ctx, env, c, f.Customer)
		if err != nil {
			return err
		}
		if f.Alone {
			_, err = f.misbehave(ctx, env, r, c, bad)
			return err
		}
		if err := others.Advance(ctx, fairSteps, loadgen.Plan{Span: fairSteps}); err != nil {
			return err
		}
		stop := others.Start(ctx, loadgen.Plan{Rate: f.Rate}, f.Queries)
		wait(ctx, f.Calm/2) // in which indexes are built
		calm := wait(ctx, f.Calm)
		beside, err := f.misbehave(ctx, env, r, c, bad)
		if err := errors.Join(err, stop()); err != nil {
			return err
		}
		r.addBeside("write", &others.Writes, calm, beside)
		r.addBeside("query", &others.Queries, calm, beside)
		return c.Check(ctx, others)
	})
}

// misbehave lets the customer loose, and reports what it got and what it made the nodes hold.
func (f Fair) misbehave(ctx context.Context, env Env, r *Report, c *harness.Cluster, bad *customer) (window, error) {
	env.say("the customer begins: %s", f.Customer)
	acting, stop := context.WithCancel(ctx)
	defer stop()
	done := make(chan error, 1)
	go func() { done <- bad.act(acting) }()
	before := harness.UsageOf(c.Pids()...)
	w := wait(ctx, f.Duration)
	r.add("busy_cores", harness.UsageOf(c.Pids()...).Since(before).CPUSeconds/w.seconds())
	r.add("customer_served_per_second", float64(bad.served.Load())/w.seconds())
	r.add("customer_refused_per_second", float64(bad.refused.Load())/w.seconds())
	var peak float64
	for _, n := range c.Nodes {
		peak = math.Max(peak, float64(harness.UsageOf(n.Pid()).PeakBytes))
	}
	r.atMost("peak_share_of_memory", peak/float64(f.MemoryBytes), 1)
	var err error
	if bad.asksLargePanel && !f.Alone {
		err = bad.timeAnothersPanel(ctx, r)
	}
	stop()
	return w, errors.Join(err, <-done)
}

// addBeside records how one kind of the others' requests fared, in the calm and beside the customer.
func (r *Report) addBeside(kind string, record *loadgen.Record, calm, beside window) {
	before, during := record.Between(calm.from, calm.to), record.Between(beside.from, beside.to)
	r.add(fmt.Sprintf("calm_%s_p99_ms", kind), before.P99)
	r.addRequests(kind, during, minServedShare)
	r.atMost(kind+"_p99_over_calm", during.P99/before.P99, maxP99BesideCustomer)
}

// CustomerNames lists the bad customers.
func CustomerNames() []string {
	names := make([]string, len(customers))
	for i, c := range customers {
		names[i] = c.name
	}
	return names
}
