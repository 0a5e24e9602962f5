package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

const (
	// DefaultPooledQueries is the number of queries a second, and defaultPooledWrites that of writes.
	DefaultPooledQueries, defaultPooledWrites = 1000, 2000
	maxPooledHeals                            = 32
	// pooledSenders keep 2,000 writes a second leaving on time while answers take half a second.
	pooledSenders = 1000
	// onTime is the most by which a load that is keeping up sends a request late.
	onTime = 5 * time.Millisecond
)

// Pooling judges a heal by the requests that fall due between the nodes' return and three copies.
// One heal has too few for a p99, so it is repeated.
type Pooling struct {
	Writes   float64 // a second; 0 is the default
	Requests int     // of each kind, after which the heals end
	// Busy, if set, speeds the load up until the nodes that stay use this share of their CPUs.
	Busy float64
	// Admit is the probe, "ready" or "serving", after which a node that has returned gets clients.
	Admit string
	// After is how long the clients of a node that has returned are watched beyond the heal. If it is set, three nodes are also watched until they are warm.
	After time.Duration
	// CheckRows is about how many rows are read back at the end, or 0 for all.
	CheckRows int64
	// File, if set, gathers the heals of several runs.
	File string
}

func (p Pooling) topSpeed() float64 {
	if p.Busy > 0 {
		return maxSpeed
	}
	return 1
}

// shape cuts a workload of some rows a second into enough requests, and fits the steps of all heals into the open day.
func (p Pooling) shape(cfg loadgen.Config, live float64, bulkSteps int, outages time.Duration) loadgen.Config {
	longestRun := 20*time.Minute + outages
	cfg.RequestRows = max(1, int(live/cmp.Or(p.Writes, defaultPooledWrites)))
	return inOpenDay(cfg, bulkSteps+stepsIn(longestRun, live*p.topSpeed(), cfg.Series))
}

// inOpenDay starts a workload up to four hours ago, with steps close enough that so many of them are in the past.
func inOpenDay(cfg loadgen.Config, steps int) loadgen.Config {
	now := time.Now().Truncate(time.Second)
	span := min(max(now.Sub(now.Truncate(oneDay)), time.Hour), 4*time.Hour)
	cfg.Start = now.Add(-span)
	cfg.Interval = max(time.Millisecond, min(loadgen.DefaultInterval, (span/time.Duration(steps)).Truncate(time.Millisecond)))
	return cfg
}

// pool is the calm and the heals of one run.
type pool struct {
	Pooling
	env    Env
	report *Report
	c      *harness.Cluster
	// victims go and return together.
	victims []*harness.Node
	// The writes of the first driver are judged, and the queries of all.
	drivers []*loadgen.Driver

	// maxHeals ends the heals even if there are too few requests.
	maxHeals int
	// warmFor is how long the nodes must seem warm to count as such.
	warmFor time.Duration

	calm    window
	calmP99 time.Duration // of writes or of queries, whichever is higher
	heals   []window
	// untilWarm has the heals again, each drawn out until the nodes were warm.
	untilWarm []window
	// away says that the victims have left, and have yet to return.
	away bool
	// overloaded says that catchUp has run out of patience.
	overloaded bool
}

// newPool takes drivers that are not yet asking. It leaves out those that are nil.
func newPool(p Pooling, env Env, r *Report, c *harness.Cluster, victims []*harness.Node, drivers ...*loadgen.Driver) *pool {
	drivers = slices.DeleteFunc(drivers, func(d *loadgen.Driver) bool { return d == nil })
	for _, d := range drivers {
		if !d.Strict { // one that is may already be sending
			d.Strict = true
		}
	}
	r.Name += ", pooled"
	return &pool{Pooling: p, env: env, report: r, c: c, victims: victims, drivers: drivers, maxHeals: maxPooledHeals, warmFor: p.After / 4}
}

func (p *pool) use(nodes []*harness.Node) { p.drivers[0].Client.Use(harness.URLs(nodes...)...) }

func (p *pool) traffic() traffic {
	var queries []*loadgen.Record
	for _, d := range p.drivers {
		queries = append(queries, &d.Queries)
	}
	return traffic{writes: requestsOf(&p.drivers[0].Writes), queries: requestsOf(queries...)}
}

// watchCalm watches the running load for some time, once it has settled. Clients use every node, unless the cores are to be
// busy: then they use those that stay, which the fault would otherwise overload before any heal.
func (p *pool) watchCalm(ctx context.Context, d time.Duration) error {
	serving := p.c.Nodes
	if p.Busy > 0 {
		serving = p.c.Without(p.victims...)
	}
	if p.use(serving); p.Busy > 0 {
		if err := makeBusy(ctx, p.env, p.Busy, d/3, serving, p.drivers...); err != nil {
			return err
		}
	}
	if !p.away {
		if _, err := converged.await(ctx, p.c.Nodes[0].Admin); err != nil {
			return err
		}
	}
	settling := window{from: time.Now()}
	if err := p.settle(ctx, d/3); err != nil {
		return err
	}
	settling.to = time.Now()
	p.env.say("watching the calm")
	calm, err := p.report.watchCalm(ctx, max(d, p.timeForEnough(settling)), p.c, p.drivers[0], serving, p.Busy)
	writes, queries := p.drivers[0].Writes.Summarize(calm.sawEnd), p.drivers[0].Queries.Summarize(calm.sawEnd)
	p.calm, p.calmP99 = calm, time.Duration(max(writes.P99, queries.P99)*float64(time.Millisecond))
	return err
}

// settle waits until the p99s have stopped falling. A slow calm would flatter every ratio to it.
func (p *pool) settle(ctx context.Context, look time.Duration) error {
	const looks, steady = 10, 0.8
	var bestWrites, bestQueries float64
	for i := range looks {
		w := wait(ctx, look)
		writes, queries := p.drivers[0].Writes.Summarize(w.sawEnd).P99, p.drivers[0].Queries.Summarize(w.sawEnd).P99
		near := func(p99, best float64) bool { return p99 >= steady*best && steady*steady*p99 <= best }
		if i > 0 && near(writes, bestWrites) && near(queries, bestQueries) {
			return ctx.Err()
		}
		bestWrites, bestQueries = min(writes, cmp.Or(bestWrites, writes)), min(queries, cmp.Or(bestQueries, queries))
	}
	p.report.Misses = append(p.report.Misses, "the p99s did not settle before the calm")
	return ctx.Err()
}

// timeForEnough returns the time in which the load of a window makes enough requests of each kind, with a tenth to spare.
func (p *pool) timeForEnough(w window) time.Duration {
	const longest = 2 * time.Minute
	t := p.traffic()
	fewest := min(len(t.writes.during(w)), len(t.queries.during(w)))
	return min(w.to.Sub(w.from)*time.Duration(p.Requests*11/10)/time.Duration(max(1, fewest)), longest)
}

// leave takes clients away from the victims, as a load balancer would.
func (p *pool) leave(ctx context.Context) {
	p.away = true
	p.use(p.c.Without(p.victims...))
	wait(ctx, drainTime)
}

// timeHeal calls begin, and returns the seconds from then until three copies, and the status that showed them.
// Each victim gets its share of the clients as soon as it passes its probe. see is as for goal.seenBy.
func (p *pool) timeHeal(ctx context.Context, see []func(adminapi.Status), begin func() error) (float64, adminapi.Status, error) {
	p.catchUp(ctx)
	p.away = false
	sheet := startTimeSheet(ctx, p.c, p.victims[0].Zone)
	defer sheet.stop()
	healing := window{from: time.Now()}
	if err := begin(); err != nil {
		return 0, adminapi.Status{}, err
	}
	warmedUp := p.watchWarmth(ctx)
	admitted := admit(ctx, p.c, p.drivers[0].Client, p.victims, p.Admit)
	var status adminapi.AnyStatus
	err := p.victims[0].Watch(ctx, func(ctx context.Context) (err error) {
		status, err = threeCopies.seenBy(see...).seenBy(sheet.note).await(ctx, p.c.Nodes[0].Admin)
		return err
	})
	healing.to = time.Now()
	if err != nil {
		return 0, status.Status, err
	}
	sheet.end(p.env, p.report, "healing", healing)
	took, err := admitted()
	if err != nil {
		return 0, status.Status, err
	}
	p.env.say("%s after %.3f s, and three copies after %.3f s", p.Admit, took.Seconds(), healing.seconds())
	p.report.add(p.Admit+"_seconds", took.Seconds())
	p.heals = append(p.heals, healing)
	p.awaitUseful(ctx, healing)
	warmedUp(healing)
	p.catchUp(ctx) // every request that fell due must leave
	p.env.say("its p99s were %.1f ms for writes and %.1f for queries",
		p.drivers[0].Writes.Between(healing.from, healing.to).P99, p.traffic().queries.in(healing).P99)
	return healing.seconds(), status.Status, nil
}

// admit gives each of some nodes its share of a client's requests as soon as it passes a probe, as a load balancer
// would. The function that it returns waits for the last of them, and gives the time that that took.
func admit(
	ctx context.Context, c *harness.Cluster, client *loadgen.Client, away []*harness.Node, probe string,
) func() (time.Duration, error) {
	var (
		group errgroup.Group
		mu    sync.Mutex
		took  time.Duration
	)
	began, serving := time.Now(), c.Without(away...)
	for _, n := range away {
		group.Go(func() error {
			err := n.AwaitProbe(ctx, probe)
			mu.Lock()
			defer mu.Unlock()
			serving, took = append(serving, n), time.Since(began)
			client.Use(harness.URLs(serving...)...)
			return err
		})
	}
	return func() (time.Duration, error) {
		err := group.Wait()
		return took, err
	}
}

// catchUp waits until a write and a query that are due from now on have taken no longer than in the calm, or for a few
// calms. So a queue that a backlog has left is not blamed on a heal.
func (p *pool) catchUp(ctx context.Context) {
	const calms, pause = 4, 20 * time.Millisecond
	began := time.Now()
	keepsUp := func(r *loadgen.Record) bool {
		last := r.Last()
		return last.Due.After(began) && last.Took <= p.calmP99
	}
	for loadgen.Sleep(ctx, pause) && time.Since(began).Seconds() < calms*p.calm.seconds() {
		if keepsUp(&p.drivers[0].Writes) && keepsUp(&p.drivers[0].Queries) {
			return
		}
	}
	p.env.say("requests are still slower than in the calm after %.0f s", time.Since(began).Seconds())
	p.overloaded = true
}

// repeat calls round, which times one heal and returns its bytes, until there are enough requests. The report keeps
// the figures that round added for the heal of median time, whose bytes and seconds are returned.
func (p *pool) repeat(ctx context.Context, round func(context.Context) (int64, error)) (int64, float64, error) {
	type outcome struct {
		report  Report
		bytes   int64
		seconds float64
	}
	var outcomes []outcome
	base := *p.report
	base.Figures, base.Misses = slices.Clip(base.Figures), slices.Clip(base.Misses)
	for enough := false; !enough && len(p.heals) < p.maxHeals; {
		*p.report = base
		if _, err := converged.await(ctx, p.c.Nodes[0].Admin); err != nil {
			return 0, 0, err
		}
		bytes, err := round(ctx)
		if err != nil {
			return 0, 0, err
		}
		outcomes = append(outcomes, outcome{*p.report, bytes, p.heals[len(p.heals)-1].seconds()})
		t := p.traffic()
		fewest := min(len(t.writes.during(p.heals...)), len(t.queries.during(p.heals...)))
		p.env.say("the heals so far have %d of the %d requests of each kind", fewest, p.Requests)
		enough = fewest >= p.Requests || p.overloaded // more heals would not make those figures count
	}
	slices.SortFunc(outcomes, func(a, b outcome) int { return cmp.Compare(a.seconds, b.seconds) })
	median := outcomes[len(outcomes)/2]
	*p.report = median.report
	p.report.add("heals", float64(len(outcomes)))
	p.report.add("fastest_heal_seconds", outcomes[0].seconds)
	p.report.add("slowest_heal_seconds", outcomes[len(outcomes)-1].seconds)
	return median.bytes, median.seconds, nil
}

// addTraffic reports what clients felt. The load must have stopped, or the slowest requests could be missing.
func (p *pool) addTraffic() {
	p.report.addPooled(p.traffic(), p.calm, p.heals, harness.URLs(p.victims...), p.Requests)
	if p.File != "" {
		if err := p.report.addAllRuns(p.File, p.traffic(), p.calm, p.heals); err != nil {
			p.report.Misses = append(p.report.Misses, fmt.Sprintf("this run was not added to %s: %v", p.File, err))
		}
	}
	if p.After > 0 {
		p.report.addUseful(p.traffic(), p.calm, p.heals, harness.URLs(p.victims...), p.After)
	}
	if len(p.untilWarm) > 0 {
		p.report.addUntilWarm(p.traffic(), p.calm, p.untilWarm, p.warmFor)
	}
	if p.overloaded {
		p.report.Misses = append(p.report.Misses, "requests stayed slow before or after a heal: the load may be too much")
	}
}

// addPooled records how the requests that fell due in some heals fared, beside those of a calm.
// Each kind should have at least enough, and some went through the URLs of the nodes that returned.
func (r *Report) addPooled(t traffic, calm window, heals []window, returned []string, enough int) {
	var failed int
	var late []time.Duration
	for kind, all := range t.writesAndQueries() {
		before, during := all.in(calm), all.during(heals...)
		whole := loadgen.Summarize(during, nil)
		failed += before.Failed + whole.Failed
		r.addRequests("calm_"+kind, before, 1)
		r.addRequests("healing_"+kind, whole, minServedShare)
		r.atMost(kind+"_p99_over_calm", whole.P99/before.P99, maxP99Ratio)
		r.addRequests("returned_"+kind, loadgen.Summarize(during.via(returned), nil), 0)
		if least := min(before.Requests, whole.Requests); least < enough {
			r.Misses = append(r.Misses, fmt.Sprintf("a %s p99 rests on only %d requests", kind, least))
		}
		for _, req := range all.during(calm) {
			late = append(late, req.Late)
		}
	}
	largest := func(req loadgen.Request) bool { return req.Largest }
	if slices.ContainsFunc(t.writes, func(req loadgen.Request) bool { return !req.Largest }) {
		during, before := loadgen.Summarize(t.writes.during(heals...), largest), loadgen.Summarize(t.writes.during(calm), largest)
		r.add("largest_write_count", float64(during.Requests))
		r.add("largest_write_p99_over_calm", during.P99/before.P99)
	}
	r.add("failed", float64(failed))
	r.atMost("calm_sent_late_p99_ms", loadgen.Quantile(late, 0.99), float64(onTime.Milliseconds()))

	phases := []phase{{"calm", calm}}
	for _, w := range heals {
		phases = append(phases, phase{"healing", w})
	}
	r.Timeline = t.timeline(phases...)
	r.Headline = []string{
		"heals", "heal_seconds", "disk_speeds", "share_of_roofline", "eta_worst_error", "fit_start_seconds", "fit_disk_speeds",
		"share_of_plain_copy_rate", "share_of_busiest_disks_rate",
		"write_p99_over_calm", "healing_write_p99_ms", "calm_write_p99_ms",
		"query_p99_over_calm", "healing_query_p99_ms", "calm_query_p99_ms",
		"warm_seconds", "until_warm_write_p99_over_calm", "until_warm_query_p99_over_calm", "until_warm_failed",
		"failed", "useful_seconds", "live_heap_bytes_per_series", "calm_rows_per_cpu_second", "calm_busy_share", "load_factor",
	}
}
