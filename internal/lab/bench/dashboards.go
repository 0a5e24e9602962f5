package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/lab/bench/peer"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// Dashboards measures the CPU that long panels, their refreshes, a long rule and alerts take.
type Dashboards struct {
	Nodes, Pods int
	// Days has the ranges of the panels.
	Days []int
	// Runs is how often each panel is run for the first time.
	Runs  int
	Rough bool
	// Victoria, if set, is a directory with VictoriaMetrics' programs.
	Victoria string
}

// panel is a query, in which $rate stands for Grafana's rate interval, $step for the step, and $run for a matcher that
// all series pass. That makes the query new to any cache.
type panel struct{ name, expr string }

var (
	usualPanels = []panel{
		{"sum_rate", `sum by (handler) (rate(requests_total{$run}[$rate]))`},
		{"histogram", `histogram_quantile(0.9, sum by (le) (rate(latency_bucket{$run}[$rate])))`},
		{"topk", `topk(5, sum by (pod) (rate(requests_total{$run}[$rate])))`},
		{"join", `sum by (version) (rate(requests_total{$run}[$rate]) * on (pod) group_left (version) pod_info{$run})`},
		{"count", `count(requests_total{$run})`},
		{"avg_7d", `avg_over_time(memory_bytes{$run}[7d])`},
		{"quantile", `quantile_over_time(0.95, memory_bytes{$run}[$step])`},
		{"predict", `predict_linear(memory_bytes{$run}[1d], 86400)`},
		{"subquery", `max_over_time(sum(rate(requests_total{$run}[5m]))[1h:5m])`},
		{"at_end", `rate(requests_total{$run}[$rate]) and topk(5, rate(requests_total{$run}[1h] @ end()))`},
		{"names", `sum by (job) (rate({__name__=~"requests_total|latency_bucket",$run}[$rate]))`},
	}
	roughPanels = []panel{
		{"errors", `sum(rate(requests_total{code="500",$run}[$rate])) / sum(rate(requests_total{$run}[$rate]))`},
		{"fixed_rate", `sum by (code) (rate(requests_total{$run}[5m]))`},
		{"irate", `max by (handler) (irate(requests_total{$run}[$rate]))`},
		{"gauge", `memory_bytes{$run} / 1024`},
		{"daily_peak", `max by (job) (max_over_time(memory_bytes{$run}[1d]))`},
		{"avg_7d", `avg(avg_over_time(memory_bytes{$run}[7d]))`},
		{"last_week", `sum(increase(latency_bucket{$run}[1d])) - sum(increase(latency_bucket{$run}[1d] offset 7d))`},
		{"restarts", `sum(resets(requests_total{$run}[1d]))`},
		{"deriv", `deriv(memory_bytes{$run}[6h])`},
	}
	longRule = panel{"rule", `sum(increase(requests_total{$run}[30d]))`}
	// noRows costs what any query does before it reads.
	noRows      = panel{"no_rows", `vector(1)`}
	alertShapes = []panel{
		{"alert_threshold", `requests_total{pod=~"pod-0-.*",handler="/h0",code="200"} > 0`},
		{"alert_absent", `absent(pod_info{job="none"})`},
		{"alert_ratio", `sum(rate(requests_total{job="job-0",code="500"}[5m])) / sum(rate(requests_total{job="job-0"}[5m])) > 0`},
		{"alert_quantile", `histogram_quantile(0.5, sum by (le) (rate(latency_bucket{job="job-0"}[5m]))) > 0`},
		{"alert_join", `memory_bytes{job="job-0"} * on (pod) group_left (version) pod_info{job="job-0"} > 0`},
	}
)

const (
	panelSteps = 720
	// Each panel is refreshed so often, each time after two more scrapes.
	refreshes               = 12
	alertRuns, alertClients = 3000, 16
	// The backfill splits boardTenant into dozens of shards. smallTenant has only the last smallScrapes, and so lies in one, as most tenants do.
	boardTenant, smallTenant = "dashboards", "small"
	smallScrapes             = 24
	// afterReply lets the servers' threads stop, since a running thread's time is counted only at the kernel's next tick.
	afterReply = 5 * time.Millisecond
	// afterWrite lets the third replicas commit, which would be charged to the next query.
	afterWrite = 300 * time.Millisecond
)

// Run measures Stemma, and then VictoriaMetrics on the same rows.
func (d Dashboards) Run(ctx context.Context, env Env) (*Report, error) {
	scrapes := int64(slices.Max(d.Days)+1) * dayScrapes
	start := time.Now().Truncate(time.Minute).UnixMilli() - (scrapes+2*refreshes)*scrapeMillis
	rows := newService(env.Seed, d.Pods, start, scrapes+2*refreshes, d.Rough)
	own, other := &board{Dashboards: d, env: env, service: rows, scrapes: scrapes, checked: true}, &board{Dashboards: d, env: env, service: rows, scrapes: scrapes}
	// The log of the backfill would take ten times the disk of its parts.
	env.Cluster.NodeFlags = append([]string{"--flush-interval=15s", "--keep-log=1s"}, env.Cluster.NodeFlags...)
	err := env.onCluster(ctx, d.Nodes, env.workload(loadgen.Config{Series: 1}, 1), func(c *harness.Cluster, _ *loadgen.Driver) error {
		own.client = loadgen.NewClient(nil, harness.URLs(c.Nodes...)...)
		for _, n := range c.Nodes {
			own.pids = append(own.pids, n.Pid())
		}
		return own.measure(ctx, inSteps(c.Settle, c.AwaitCalm, c.Settle))
	})
	if err == nil && d.Victoria != "" {
		err = env.inDir(ctx, func(dir string) error {
			// By now the newest scrapes are minutes old, and it would empty its cache at each.
			v, err := peer.StartVictoria(ctx, d.Victoria, dir, env.Cluster.CPUs,
				"-search.disableCache=false", "-search.disableAutoCacheReset", "-search.maxQueryDuration=2m", "-search.maxSamplesPerQuery=0")
			if err != nil {
				return err
			}
			other.client, other.pids = v.Client(), v.Pids()
			return errors.Join(other.measure(ctx, v.Settle), v.Close())
		})
	}
	return d.compare(&own.costs, &other.costs), err
}

func (d Dashboards) compare(own, other *Report) *Report {
	r := &Report{Name: "dashboards"}
	var firsts []float64
	for _, f := range own.Figures {
		r.add(f.Name+"_cpu_ms", f.Value)
		theirs, ok := other.Get(strings.TrimPrefix(f.Name, smallTenant+"_"))
		if !ok {
			continue
		}
		if r.add(f.Name+"_victoria_cpu_ms", theirs); f.Name == noRows.name || f.Name == "idle_second" {
			continue
		}
		limit := 2.0
		if strings.HasSuffix(f.Name, "d_first") {
			limit, firsts = 1, append(firsts, f.Value/theirs)
		}
		r.atMost(f.Name+"_ratio", f.Value/theirs, limit)
	}
	if slices.Sort(firsts); len(firsts) > 0 {
		r.atMost("median_first_ratio", firsts[len(firsts)/2], 0.5)
	}
	first, _ := own.Get("rule_first")
	again, _ := own.Get("rule_again")
	r.atMost("rule_again_over_first", again/first, 0.1)
	r.Misses = append(own.Misses, r.Misses...)
	return r
}

// board is the benchmark on one store.
type board struct {
	Dashboards
	*service
	env    Env
	client *loadgen.Client
	pids   []int
	// checked says that answers must be Prometheus's.
	checked bool
	// scrapes have been written. costs has milliseconds of CPU.
	scrapes int64
	costs   Report
}

// shown is a panel over so many days, or an instant query if that is 0.
type shown struct {
	panel
	days   int
	tenant string
}

func (b *board) measure(ctx context.Context, settle func(context.Context) error) error {
	defer b.client.Close()
	b.env.say("writing %d rows", b.scrapes*int64(b.Pods)*22)
	if err := inOrder(ctx, func(ctx context.Context) error { return b.write(ctx, boardTenant, 0, b.scrapes) }, settle, b.awaitIdle); err != nil {
		return err
	}
	panels, all := usualPanels, []shown{{longRule, 0, boardTenant}}
	if b.Rough {
		panels = roughPanels
	}
	for _, days := range b.Days {
		for _, p := range panels {
			all = append(all, shown{panel{fmt.Sprintf("%s_%dd", p.name, days), p.expr}, days, boardTenant})
		}
	}
	var answered []shown
	for _, s := range all {
		switch err := b.timeFirst(ctx, s); {
		case isRefusal(err):
			b.costs.Misses = append(b.costs.Misses, fmt.Sprintf("%s is refused: %v", s.name, err))
		case err != nil:
			return err
		default:
			answered = append(answered, s)
		}
	}
	return errors.Join(b.timeRefreshes(ctx, answered), b.timeAlerts(ctx))
}

func isRefusal(err error) bool {
	status, ok := errors.AsType[*loadgen.StatusError](err)
	return ok && status.Code == http.StatusUnprocessableEntity
}

func (b *board) write(ctx context.Context, tenant string, first, end int64) error {
	const senders, requestSeries, requestScrapes = 4, 660, dayScrapes / 4
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(senders)
	for from := first; from < end && ctx.Err() == nil; from += requestScrapes {
		for series := range slices.Chunk(b.series, requestSeries) {
			writes.Go(func() error {
				for body := b.request(series, from, min(from+requestScrapes, end)); body != nil; {
					err := b.client.Write(ctx, b.client.Writes.Next(), tenant, body)
					if err == nil || !loadgen.Retryable(err) || !loadgen.Sleep(ctx, 100*time.Millisecond) {
						return err
					}
				}
				return nil
			})
		}
	}
	return writes.Wait()
}

// cpu returns the milliseconds that the servers have used. Their clocks are finer than the ticks in /proc.
func (b *board) cpu() (ms float64) {
	for _, pid := range b.pids {
		var used unix.Timespec
		_ = unix.ClockGettime(int32(^pid<<3|2), &used) // as clock_getcpuclockid(3); a server that has ended fails the next query
		ms += float64(used.Nano()) / 1e6
	}
	return ms
}

// awaitIdle waits for the work that follows a backfill, such as hand-overs, merges and label files.
func (b *board) awaitIdle(ctx context.Context) error {
	const quietSeconds, busyMillis, patienceSeconds = 20, 35, 300
	b.env.say("waiting for the servers to become idle")
	since := b.cpu()
	for quiet, waited := 0, 0; quiet < quietSeconds; waited++ {
		before := b.cpu()
		if !loadgen.Sleep(ctx, time.Second) || waited > patienceSeconds {
			return errors.New("the servers have not become idle")
		}
		if quiet++; b.cpu()-before > busyMillis*float64(len(b.pids)) {
			quiet, since = 0, b.cpu()
		}
	}
	b.costs.add("idle_second", (b.cpu()-since)/quietSeconds)
	return nil
}

// timeFirst records the median of the first runs.
func (b *board) timeFirst(ctx context.Context, s shown) (err error) {
	costs := make([]float64, b.Runs)
	for run := range costs {
		if costs[run], err = b.cost(ctx, s, run, run == 0); err != nil {
			return err
		}
	}
	b.env.say("%s took %.0f ms of CPU", s.name, costs)
	slices.Sort(costs)
	b.costs.add(s.name+"_first", costs[len(costs)/2])
	return nil
}

// timeRefreshes records the mean of the refreshes, each of which goes to another node.
func (b *board) timeRefreshes(ctx context.Context, all []shown) error {
	sums, costs := make([]float64, len(all)), make([][]float64, len(all))
	for round := range refreshes {
		if err := b.write(ctx, boardTenant, b.scrapes, b.scrapes+2); err != nil {
			return err
		}
		b.scrapes += 2
		loadgen.Sleep(ctx, afterWrite)
		for i, s := range all {
			cost, err := b.cost(ctx, s, b.Runs-1, round == refreshes-1)
			if sums[i], costs[i] = sums[i]+cost, append(costs[i], cost); err != nil {
				return err
			}
		}
		for range b.Nodes + 1 - len(all)%b.Nodes {
			b.client.Reads.Next()
		}
	}
	for i, s := range all {
		b.env.say("%s again took %.1f ms of CPU", s.name, costs[i])
		b.costs.add(s.name+"_again", sums[i]/refreshes)
	}
	return nil
}

func (b *board) timeAlerts(ctx context.Context) error {
	all := []shown{{noRows, 0, boardTenant}}
	for _, p := range alertShapes {
		all = append(all, shown{p, 0, boardTenant})
	}
	if b.checked { // VictoriaMetrics has no shards
		if err := b.write(ctx, smallTenant, b.scrapes-smallScrapes, b.scrapes); err != nil {
			return err
		}
		for _, p := range alertShapes {
			all = append(all, shown{panel{smallTenant + "_" + p.name, p.expr}, 0, smallTenant})
		}
		loadgen.Sleep(ctx, afterWrite)
	}
	for _, s := range all {
		if _, err := b.cost(ctx, s, 0, true); err != nil {
			return err
		}
		var clients errgroup.Group
		clients.SetLimit(alertClients)
		before := b.cpu()
		for range alertRuns {
			clients.Go(func() error {
				_, err := b.ask(ctx, s, 0)
				return err
			})
		}
		if err := clients.Wait(); err != nil {
			return err
		}
		b.costs.add(s.name, (b.cpu()-before)/alertRuns)
	}
	return nil
}

// cost returns what a query costs now.
func (b *board) cost(ctx context.Context, s shown, run int, checked bool) (float64, error) {
	before := b.cpu()
	check, err := b.ask(ctx, s, run)
	loadgen.Sleep(ctx, afterReply)
	cost := b.cpu() - before
	if err == nil && checked {
		err = check()
	}
	return cost, err
}

// ask runs a query, and returns a check of its answer. A panel's range is aligned to its step, as Grafana's is.
func (b *board) ask(ctx context.Context, s shown, run int) (check func() error, _ error) {
	at, step := b.start+b.scrapes*scrapeMillis-1000, int64(s.days)*dayScrapes*scrapeMillis/panelSteps
	expr := strings.NewReplacer("$run", fmt.Sprintf(`pod!="%s-%d"`, s.name, run),
		"$step", fmt.Sprint(step/1000, "s"), "$rate", fmt.Sprint((step+scrapeMillis)/1000, "s")).Replace(s.expr)
	call, form := "query", url.Values{"query": {expr}, "time": {loadgen.Seconds(at)}}
	if step > 0 {
		at -= at % step
		call, form = "query_range", url.Values{
			"query": {expr}, "start": {loadgen.Seconds(at - panelSteps*step)}, "end": {loadgen.Seconds(at)}, "step": {loadgen.Seconds(step)},
		}
	}
	reply, err := b.client.Get(ctx, b.client.Reads.Next(), s.tenant, call, form)
	return func() error { return b.checkReply(ctx, reply, expr, at, step) }, err
}

func (b *board) checkReply(ctx context.Context, reply []byte, expr string, at, step int64) error {
	answer, err := loadgen.ParseResult(reply)
	switch {
	case err != nil:
	case len(answer) == 0:
		err = fmt.Errorf("%s gives nothing", expr)
	case b.checked:
		expr = strings.ReplaceAll(expr, "end()", loadgen.Seconds(at))
		if err = b.check(ctx, expr, at, answer); err == nil && step > 0 {
			err = b.check(ctx, expr, at-panelSteps/2*step, answer)
		}
	}
	return err
}
