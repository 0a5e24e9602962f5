package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// tenantSenders is how many requests of a kind a small tenant may have in flight.
const tenantSenders = 10

// Fleet puts a cluster of many nodes through one event, under live and checked load.
// Nodes, Before and Hold, if zero, take the scenario's defaults.
type Fleet struct {
	Scenario string
	Nodes    int
	Series   int
	Tenants  int
	Parts    int           // on each node, in the scenario "index"
	Days     int           // of history, today included; 0 is none
	Before   int           // steps that are sent first
	Live     float64       // rows a second
	Queries  float64       // a second
	Newcomer float64       // the rate of the tenant in the scenario "new-tenant", as a multiple of Live
	Sticky   bool          // each agent stays with one node
	Limping  int           // nodes that are starved of CPU from the calm on, in the scenario "zone-cut"
	Busy     float64       // if set, the share of their CPUs that the load is scaled to make the nodes use
	Verify   float64       // the share of the rows that is read back at the end
	Calm     time.Duration // how long the cluster is watched before the event
	Hold     time.Duration // how long the scenario's fault lasts
}

// scenario is an event, with its defaults.
type scenario struct {
	nodes, before int
	hold          time.Duration
	noise         bool                               // for more bytes to copy
	configure     func(cfg *harness.Config, f Fleet) // may be nil
	event         func(*fleetRun, context.Context) error
	// minServed is the share of requests that must be served whole.
	minServed float64
	// rested waits, under the load, until control has balanced the shards. Only then is the calm watched.
	rested bool
	// senders, if set, are shared by all tenants, and send no request late or twice. Few of them keep the first
	// scrape, in which every series is new, from swamping the nodes.
	senders int
}

var scenarios = map[string]scenario{
	"steady":         {nodes: 100, before: 10, hold: 2 * time.Minute, event: (*fleetRun).steady, minServed: 1},
	"cost":           {nodes: 24, hold: 45 * time.Second, configure: makeSmall, event: (*fleetRun).steady, minServed: 1, senders: 100},
	"full-start":     {nodes: 24, hold: time.Minute, configure: makeSmall, event: (*fleetRun).fullStart, minServed: minServedShare},
	"second-failure": {nodes: 12, before: 40, hold: time.Minute, event: (*fleetRun).secondFailure, minServed: minServedShare},
	"replace":        {nodes: 30, before: 400, hold: 30 * time.Second, noise: true, configure: replaceSoon, event: (*fleetRun).replace, minServed: minServedShare},
	"grow":           {nodes: 100, before: 400, hold: time.Minute, configure: leaveRoom, event: (*fleetRun).grow, minServed: 1},
	"restart":        {nodes: 125, before: 40, event: (*fleetRun).restart, minServed: 1},
	"control-down":   {nodes: 12, before: 40, hold: 5 * time.Minute, event: (*fleetRun).controlDown, minServed: minServedShare},
	"partition":      {nodes: 1000, before: 10, hold: 5 * time.Minute, configure: prepareIsland, event: (*fleetRun).partition, minServed: minServedShare},
	"zone-cut":       {nodes: 12, before: 10, hold: 2 * time.Minute, configure: prepareIsland, event: (*fleetRun).cutZone, minServed: minServedShare, rested: true},
	"zone-restart":   {nodes: 12, before: 10, hold: 30 * time.Second, event: (*fleetRun).restartZone, minServed: 1, rested: true},
	"new-tenant":     {nodes: 24, before: 10, hold: time.Minute, event: (*fleetRun).newTenant, minServed: minServedShare},
	"storm":          {nodes: 400, before: 10, hold: 200 * time.Second, configure: prepareIsland, event: (*fleetRun).storm, minServed: minServedShare},
}

// Run runs the benchmark.
func (f Fleet) Run(ctx context.Context, env Env) (*Report, error) {
	switch f.Scenario {
	case "idle":
		return f.idle(ctx, env)
	case "index":
		f.Before, f.Hold = cmp.Or(f.Before, 24), cmp.Or(f.Hold, time.Minute)
		return f.index(ctx, env)
	}
	s, ok := scenarios[f.Scenario]
	if !ok {
		return nil, fmt.Errorf("no scenario is named %q", f.Scenario)
	}
	f.Nodes, f.Before, f.Hold = cmp.Or(f.Nodes, s.nodes), cmp.Or(f.Before, s.before), cmp.Or(f.Hold, s.hold)
	if f.Limping > 0 && (f.Scenario != "zone-cut" || f.Limping >= f.Nodes) {
		return nil, errors.New("nodes limp only in the scenario 'zone-cut', and not all of them")
	}
	if s.configure != nil {
		s.configure(&env.Cluster, f)
	}
	steps := f.Before + stepsIn(2*f.Calm+3*f.Hold+2*harness.Patience, f.Live, f.Series)
	cfg := loadgen.Config{Series: f.Series, Tenants: f.Tenants, Noise: s.noise}
	if f.Busy > 0 {
		cfg = inOpenDay(cfg, steps*maxSpeed)
	}
	w := env.workload(cfg, steps)

	r := &Report{Name: "fleet: " + f.Scenario}
	r.add("nodes", float64(f.Nodes))
	return r, env.onCluster(ctx, f.Nodes, w, func(c *harness.Cluster, d *loadgen.Driver) error {
		if d.Sticky = f.Sticky; s.senders == 0 {
			d.TenantSenders = tenantSenders
		}
		run := &fleetRun{Fleet: f, scenario: s, env: env, report: r, c: c, d: d}
		return inOrder(ctx, run.writeHistory, run.fill, run.watch, run.check)
	})
}

// idle times a cluster's start, and measures it at rest.
func (f Fleet) idle(ctx context.Context, env Env) (*Report, error) {
	r, nodes, began := &Report{Name: "fleet: idle"}, cmp.Or(f.Nodes, 1000), time.Now()
	return r, env.onCluster(ctx, nodes, env.workload(loadgen.Config{}, 0), func(c *harness.Cluster, _ *loadgen.Driver) error {
		r.add("nodes", float64(nodes))
		r.atMost("ready_seconds", time.Since(began).Seconds(), 120)
		hold, pids := cmp.Or(f.Hold, time.Minute), c.Pids()
		env.say("ready; resting for %v, and then measuring for %v", hold/2, hold)
		used, w := rest(ctx, hold, pids...)
		r.atMost("cores", used.CPUSeconds/w.seconds(), 5)
		r.atMost("idle_kb_per_second", float64(used.IOBytes)/1000/w.seconds()/float64(nodes), maxIdleKB)
		r.atMost("memory_per_node_mib", float64(harness.MemoryOf(pids...))/mebibyte/float64(nodes), 20)
		return c.AwaitCalm(ctx)
	})
}

type fleetRun struct {
	Fleet
	scenario scenario
	env      Env
	report   *Report
	c        *harness.Cluster
	d        *loadgen.Driver
	history  *loadgen.History // nil if there is none
	// phases are those of an event that has several, in which clients are judged apart.
	phases []phase
	// statuses has the calls for the status.
	statuses loadgen.Record
}

// writeHistory gives every tenant a few rows on each day before the live ones. What a fault costs for
// the days stored depends on the number of cells, and not on their size.
func (f *fleetRun) writeHistory(ctx context.Context) error {
	const day, seriesPerTenant, daySteps = 24 * time.Hour, 5, 4
	cfg := f.d.Workload.Config()
	liveDays := int(time.Now().Truncate(day).Sub(cfg.Start.Truncate(day)) / day) // after the one on which they begin
	days := f.Days - liveDays
	if days < 1 {
		return nil
	}
	f.env.say("writing %d days", days)
	f.history = loadgen.NewHistory(loadgen.HistoryConfig{
		Seed: cfg.Seed, Series: seriesPerTenant * cfg.Tenants, Tenants: cfg.Tenants, Days: days, DaySteps: daySteps, Until: cfg.Start,
	}, f.d.Client, 0, 1)
	return f.history.Fill(ctx, loadgen.DefaultSenders)
}

func (f *fleetRun) fill(ctx context.Context) error {
	f.env.say("sending %d steps of %d series", f.Before, f.Series)
	if err := f.d.Advance(ctx, f.Before, loadgen.Plan{Span: 10}); err != nil {
		return err
	}
	return inOrder(ctx, f.c.AwaitCalm, f.c.Settle)
}

// watch runs the event under load, and reports what clients saw.
func (f *fleetRun) watch(ctx context.Context) error {
	plan := loadgen.Plan{Rate: f.Live, Senders: f.scenario.senders}
	if plan.Senders == 0 {
		plan.Disorder = loadgen.Disorder{Late: 0.01, Repeated: 0.01}
	}
	stop := f.d.Start(ctx, plan, f.Queries)
	survivorsCPU := func() cpuLog { return nil }
	if f.Scenario == "zone-cut" || f.Scenario == "zone-restart" {
		survivorsCPU = startCPULog(ctx, f.c.Without(f.c.InZone(islandZone)...))
		defer survivorsCPU()
	}
	if err := f.level(ctx); err != nil {
		return errors.Join(err, stop())
	}
	defer f.limp(ctx)()
	wait(ctx, f.Calm/2)
	calm, err := f.report.watchCalm(ctx, f.Calm, f.c, f.d, f.c.Nodes, f.Busy)
	if err != nil {
		return errors.Join(err, stop())
	}
	hush := inBackground(ctx, f.narrate)
	err = f.scenario.event(f, ctx)
	hush()
	event := window{calm.to, time.Now()}
	err = errors.Join(err, stop())

	r := f.report
	r.add("event_seconds", event.seconds())
	r.atLeast("ingest_saved_share", event.savedShare(f.d, f.Live*f.d.Speed()), minIngestShare)
	r.addRequests("calm_write", f.d.Writes.Between(calm.from, calm.to), 1)
	r.addRequests("calm_query", f.d.Queries.Between(calm.from, calm.to), 1)
	r.addRequests("write", f.d.Writes.Between(event.from, event.to), f.scenario.minServed)
	r.addRequests("query", f.d.Queries.Between(event.from, event.to), f.scenario.minServed)
	t := traffic{requestsOf(&f.d.Writes), requestsOf(&f.d.Queries)}
	if f.phases != nil {
		r.addZoneCut(t, calm, f.phases)
		r.addSurvivors(survivorsCPU(), calm, f.phases)
		r.addStatuses(requestsOf(&f.statuses), f.phases)
		return err
	}
	r.addFelt("event", t, event, calm)
	r.Timeline = t.timeline(phase{"calm", calm}, phase{"event", event})
	return err
}

// level brings the running load to its level.
func (f *fleetRun) level(ctx context.Context) error {
	level := func(ctx context.Context) error {
		if f.Busy == 0 {
			return nil
		}
		return makeBusy(ctx, f.env, f.Busy, min(f.Calm/3, 4*time.Second), f.c.Nodes, f.d)
	}
	prepare := level
	if f.scenario.rested { // a tenant that has been split costs more
		prepare = inSteps(level, func(ctx context.Context) error {
			_, _, err := f.awaitStillFor(ctx, f.Calm)
			return err
		}, level)
	}
	return prepare(ctx)
}

// narrate reports the cluster's state until ctx ends.
func (f *fleetRun) narrate(ctx context.Context) {
	const every = 15 * time.Second
	for loadgen.Sleep(ctx, every) {
		if s, err := f.status(ctx); err == nil {
			f.env.say("  %d shards, %d moves, %d stand-ins, %d wants, %.0f MB fetched, converged: %v",
				s.Shards, s.Moves, s.StandIns, s.Wants, float64(fetchedBytes(s))/megabyte, s.Converged)
		}
	}
}

func (f *fleetRun) check(ctx context.Context) error {
	f.env.say("checking %d rows", f.d.Ledger.Rows())
	drivers := []*loadgen.Driver{f.d}
	if f.history != nil {
		drivers = append(drivers, f.history.Drivers()...)
	}
	var total int64
	for _, d := range drivers {
		rows, err := d.VerifySome(ctx, f.Verify)
		if err != nil {
			return err
		}
		total += rows
	}
	f.report.add("verified_rows", float64(total))
	return nil
}

// avoid sends clients to all nodes but some, as a load balancer would.
func (f *fleetRun) avoid(nodes ...*harness.Node) {
	f.d.Client.Use(harness.URLs(f.c.Without(nodes...)...)...)
}

// status asks the first node, which no scenario takes away for long.
func (f *fleetRun) status(ctx context.Context) (adminapi.Status, error) {
	status, err := timedStatus(ctx, f.c.Nodes[0].Admin, &f.statuses)
	return status.Status, err
}

// maxConvergeSeconds is the guard on the time from the end of a fault.
const maxConvergeSeconds = 60

// converge records how long the cluster takes to converge from now.
func (f *fleetRun) converge(ctx context.Context) error {
	began := time.Now()
	if _, err := f.c.Converge(ctx, f.c.Nodes[0]); err != nil {
		return err
	}
	f.report.atMost("converge_seconds", time.Since(began).Seconds(), maxConvergeSeconds)
	return nil
}
