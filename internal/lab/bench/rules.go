package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/corvane-telemetry/stemma/internal/api/rulesapi"
	"github.com/corvane-telemetry/stemma/internal/lab/bench/peer"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// The most evaluations that may be missed in the calm, and through a fault.
	maxMissedInCalm, maxMissedInFault = 0.001, 0.01
	// maxCPUOverVmalert is the most that an evaluation may cost, over what it does with vmalert.
	maxCPUOverVmalert = 0.5

	// A tenant's rows are scrapeEvery apart. They are written first, from rowsBehind to rowsAhead, so that only rules use the processors.
	scrapeEvery, rowsBehind, rowsAhead = 15 * time.Second, 6 * time.Minute, 9*time.Minute + 45*time.Second
	// One tenant in failingEvery has errors, and so a firing alert.
	failingEvery = 50
	// tenantsAtOnce is how many are filled, loaded or checked at once.
	tenantsAtOnce = 64

	usualRules = 5
	// tenantRules is each tenant's group, less its name and interval. The rows
	// of the last one, which stays pending, show each evaluation that was made when it was due.
	tenantRules = `
  rules:
  - {record: "job:requests:rate5m", expr: "sum by (job) (rate(requests_total[5m]))"}
  - {record: "code:requests:rate5m", expr: "sum by (code) (rate(requests_total[5m]))"}
  - alert: Errors
    expr: sum by (job) (rate(requests_total{code="500"}[5m])) / sum by (job) (rate(requests_total[5m])) > 0.1
    labels: {severity: page}
    annotations: {summary: "{{ $labels.job }} fails {{ $value | humanizePercentage }} of its requests"}
  - {alert: Down, expr: "up == 0", for: 5m, labels: {severity: page}}
  - {alert: Heartbeat, expr: "count(up) > 0", for: 24h}
`
)

// Rules measures the ruler, with a group of five rules for each of many uneven tenants.
type Rules struct {
	Nodes, Tenants int
	// Thresholds is how many more alerts each group has. Each reads one series, and never fires.
	Thresholds int
	// Interval is each group's. Hold is how long the calm and each fault last.
	Interval, Hold time.Duration
	// CalmOnly leaves out the faults. Vmalert, if set, is a program to compare with.
	CalmOnly bool
	Vmalert  string
}

type rulesRun struct {
	Rules
	env    Env
	report *Report
	c      *harness.Cluster
	client *loadgen.Client
	// rowsEnd is the time of the last rows that every tenant has.
	rowsEnd time.Time
	// notified has the tenants whose alerts have reached the Alertmanager.
	notified sync.Map
}

// Run runs the benchmark.
func (b Rules) Run(ctx context.Context, env Env) (*Report, error) {
	r := &Report{Name: "rules"}
	r.add("tenants", float64(b.Tenants))
	err := b.onCluster(ctx, env, r, func(run *rulesRun, _ string) error { return run.measure(ctx) })
	if err == nil && b.Vmalert != "" {
		err = b.onCluster(ctx, env, r, func(run *rulesRun, alertmanager string) error { return run.measureVmalert(ctx, alertmanager) })
	}
	return r, err
}

// onCluster calls f with a new cluster that has the tenants' rows.
func (b Rules) onCluster(ctx context.Context, env Env, r *Report, f func(run *rulesRun, alertmanager string) error) error {
	run := &rulesRun{Rules: b, env: env, report: r}
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, req *http.Request) {
		_, _ = io.Copy(io.Discard, req.Body) // only its sender matters
		run.notified.Store(req.Header.Get("X-Scope-OrgID"), true)
	}))
	defer alertmanager.Close()
	env.Cluster.NodeFlags = append([]string{"--alertmanager-url=" + alertmanager.URL}, env.Cluster.NodeFlags...)
	return env.onCluster(ctx, b.Nodes, env.workload(loadgen.Config{}, 0), func(c *harness.Cluster, d *loadgen.Driver) error {
		run.c, run.client = c, d.Client
		if err := run.fill(ctx); err != nil {
			return err
		}
		return f(run, alertmanager.URL)
	})
}

func tenantName(i int) string { return fmt.Sprint("tenant-", i) }

// instancesOf follows Zipf's law: the first tenant has 2,003 instances, and most have three.
func instancesOf(tenant int) int { return 3 + 2000/(tenant+1) }

// errorsOf returns the errors that each of a tenant's instances has a second, beside one success.
func errorsOf(tenant int) float64 {
	if tenant%failingEvery == 1 {
		return 0.5
	}
	return 0
}

// eachTenant calls f for every tenant, with the nodes in turn.
func (b *rulesRun) eachTenant(f func(tenant int, via *harness.Node) error) error {
	return new(sched.FirstError).Each(sched.Real, b.Tenants, tenantsAtOnce, func(i int) error { return f(i, b.c.Nodes[i%len(b.c.Nodes)]) })
}

func (b *rulesRun) fill(ctx context.Context) error {
	b.env.say("writing the rows of %d tenants", b.Tenants)
	first := time.Now().Add(-rowsBehind)
	b.rowsEnd = first.Add(rowsBehind + rowsAhead)
	series := func(start, perSecond float64, pairs ...string) prompb.TimeSeries {
		s := prompb.TimeSeries{Labels: prompb.FromLabels(labels.FromStrings(append(pairs, "job", "api")...), nil)}
		for at := first; !at.After(b.rowsEnd); at = at.Add(scrapeEvery) {
			s.Samples = append(s.Samples, prompb.Sample{Timestamp: at.UnixMilli(), Value: start + perSecond*at.Sub(first).Seconds()})
		}
		return s
	}
	err := b.eachTenant(func(tenant int, via *harness.Node) error {
		var all []prompb.TimeSeries
		for i := range instancesOf(tenant) {
			instance := instanceName(tenant, i)
			all = append(all, series(1, 0, "__name__", "up", "instance", instance),
				series(1000, 1, "__name__", "requests_total", "code", "200", "instance", instance),
				series(1000, errorsOf(tenant), "__name__", "requests_total", "code", "500", "instance", instance))
		}
		return harness.Await(ctx, "a tenant's rows", time.Second, func(ctx context.Context) error {
			return b.client.WriteSeries(ctx, via.URL, tenantName(tenant), all)
		})
	})
	return errors.Join(err, b.c.AwaitCalm(ctx))
}

func instanceName(tenant, i int) string {
	return fmt.Sprintf("10.%d.%d.%d:8080", tenant%256, i/256, i%256)
}

func (b *rulesRun) group(tenant int, name, more string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "- name: %s\n  interval: %dms%s%s", name, b.Interval.Milliseconds(), more, tenantRules)
	for i := range b.Thresholds {
		const alert = "  - {alert: Low%d, expr: 'requests_total{code=\"200\", instance=%q} < %[1]d', for: 5m}\n"
		fmt.Fprintf(&text, alert, i, instanceName(tenant, i%instancesOf(tenant)))
	}
	return text.String()
}

func (b *rulesRun) rulesPerTenant() float64 { return float64(usualRules + b.Thresholds) }

// total adds up one of the nodes' counters.
func (b *rulesRun) total(ctx context.Context, name string) (sum float64, err error) {
	for _, n := range b.c.Nodes {
		count, failure := n.Counter(ctx, name)
		sum, err = sum+count, errors.Join(err, failure)
	}
	return sum, err
}

// cost lets the rules run for a while, and returns the processor time of an evaluation in microseconds. A counter counts those.
func (b *rulesRun) cost(ctx context.Context, prefix, counter string, pids []int) (float64, window, error) {
	wait(ctx, 2*b.Interval)
	b.env.say("measuring the calm for %v", b.Hold)
	before, err := b.total(ctx, counter)
	usage := harness.UsageOf(pids...)
	w := wait(ctx, b.Hold)
	usage = harness.UsageOf(pids...).Since(usage)
	after, errAfter := b.total(ctx, counter)
	micros := usage.CPUSeconds / (after - before) * 1e6
	b.report.add(prefix+"evaluations_per_second", (after-before)/w.seconds())
	b.report.add(prefix+"cpu_us_per_evaluation", micros)
	b.report.add(prefix+"memory_mib", float64(harness.MemoryOf(pids...))/mebibyte)
	return micros, w, errors.Join(err, errAfter)
}

func (b *rulesRun) measure(ctx context.Context) error {
	b.env.say("loading their rules")
	began := time.Now()
	err := b.eachTenant(func(tenant int, via *harness.Node) error {
		return rulesapi.Client{Node: via.Admin, Tenant: tenantName(tenant)}.Load(ctx, "bench", []byte("groups:\n"+b.group(tenant, "api", "")))
	})
	if err != nil {
		return err
	}
	b.report.add("groups_loaded_per_second", float64(b.Tenants)/time.Since(began).Seconds())
	_, calm, err := b.cost(ctx, "", "stemma_ruler_evaluations_total", b.c.Pids())
	phases := []phase{{"calm", calm}}
	if last := b.c.Nodes[len(b.c.Nodes)-1]; err == nil && !b.CalmOnly {
		for i, lost := range [][]*harness.Node{{last}, b.c.InZone(last.Zone)} {
			name := []string{"killed_node", "lost_zone"}[i]
			w, failure := b.lose(ctx, name, lost)
			phases, err = append(phases, phase{name, w}), errors.Join(err, failure)
		}
	}
	if err != nil {
		return err
	}
	if time.Now().After(b.rowsEnd) {
		return errors.New("the run has outlasted the rows that were written for it; shorten --hold")
	}
	wait(ctx, b.Interval)
	return b.check(ctx, phases)
}

// lose kills some nodes for a while. Its window includes their return.
func (b *rulesRun) lose(ctx context.Context, name string, nodes []*harness.Node) (window, error) {
	b.env.say("%s for %v", strings.ReplaceAll(name, "_", " "), b.Hold)
	from := time.Now()
	err := harness.Each(nodes, func(n *harness.Node) error { return n.Kill(ctx) })
	wait(ctx, b.Hold)
	err = errors.Join(err, harness.Each(nodes, func(n *harness.Node) error { return n.Run(ctx) }))
	return window{from, wait(ctx, 2*b.Interval).to}, err
}

// check reads every tenant's recorded rows, and counts the evaluations of each phase that left none.
func (b *rulesRun) check(ctx context.Context, phases []phase) error {
	b.env.say("checking every tenant")
	tallies := make([]struct{ due, evaluated, recorded atomic.Int64 }, len(phases))
	err := b.eachTenant(func(tenant int, via *harness.Node) error {
		if _, fired := b.notified.Load(tenantName(tenant)); fired != (errorsOf(tenant) > 0) {
			return fmt.Errorf("%s has %v errors a second, and whether it has sent an alert is %v", tenantName(tenant), errorsOf(tenant), fired)
		}
		times := map[string][]int64{}
		want := map[string]float64{"job:requests:rate5m": float64(instancesOf(tenant)) * (1 + errorsOf(tenant)), "ALERTS": 1}
		const selector = `{__name__=~"job:requests:rate5m|ALERTS",alertname!="Errors"}`
		err := b.client.Export(ctx, via.URL, tenantName(tenant), selector, 0, time.Now().UnixMilli(), func(s *loadgen.Series) error {
			name := s.Labels["__name__"]
			for i, v := range s.Values {
				if math.Abs(v-want[name]) > 1e-9*v || v == 0 {
					return fmt.Errorf("%s has recorded %v = %v at %d, and not %v", tenantName(tenant), s.Labels, v, s.Times[i], want[name])
				}
			}
			times[name] = append(times[name], s.Times...)
			return nil
		})
		if err != nil || len(times["ALERTS"]) == 0 {
			return errors.Join(err, fmt.Errorf("no evaluation of %s can be found", tenantName(tenant)))
		}
		for i, p := range phases {
			from, to, every := p.from.UnixMilli(), p.to.UnixMilli(), b.Interval.Milliseconds()
			phase := times["ALERTS"][0] % every
			tallies[i].due.Add((to-phase)/every - (from-phase)/every)
			tallies[i].evaluated.Add(distinctIn(times["ALERTS"], from, to))
			tallies[i].recorded.Add(distinctIn(times["job:requests:rate5m"], from, to))
		}
		return nil
	})
	for i, p := range phases {
		limit, due := maxMissedInFault, float64(tallies[i].due.Load())
		if i == 0 {
			limit = maxMissedInCalm
		}
		b.report.add(p.name+"_evaluations_due", due*b.rulesPerTenant())
		b.report.atMost(p.name+"_missed_share", 1-float64(tallies[i].evaluated.Load())/due, limit)
		b.report.atMost(p.name+"_unrecorded_share", 1-float64(tallies[i].recorded.Load())/due, limit)
	}
	return err
}

// distinctIn counts the sorted times that are after one and up to another.
func distinctIn(times []int64, after, upTo int64) (n int64) {
	for i, t := range times {
		if after < t && t <= upTo && (i == 0 || t != times[i-1]) {
			n++
		}
	}
	return n
}

// measureVmalert has one vmalert evaluate the same rules. It can read each tenant, but writes all their rows to one, which costs less.
func (b *rulesRun) measureVmalert(ctx context.Context, alertmanager string) error {
	rules := []byte("groups:\n")
	for i := range b.Tenants {
		rules = append(rules, b.group(i, tenantName(i), fmt.Sprintf("\n  headers: [\"X-Scope-OrgID: %s\"]\n  labels: {tenant: %[1]s}", tenantName(i)))...)
	}
	return b.env.inDir(ctx, func(dir string) error {
		v, err := peer.StartVmalert(ctx, b.Vmalert, dir, b.env.Cluster.CPUs, rules, b.c.Nodes[0].URL, alertmanager)
		if err != nil {
			return err
		}
		defer v.Close()
		theirs, _, err := b.cost(ctx, "vmalert_", "stemma_http_read_requests_total", append(b.c.Pids(), v.Pids()...))
		if rate, _ := b.report.Get("vmalert_evaluations_per_second"); rate < 0.98*float64(b.Tenants)*b.rulesPerTenant()/b.Interval.Seconds() {
			b.report.Misses = append(b.report.Misses, "vmalert did not keep up, so its cost is that of an overload; give it more processors or fewer --tenants")
		}
		ours, _ := b.report.Get("cpu_us_per_evaluation")
		b.report.atMost("cpu_over_vmalert", ours/theirs, maxCPUOverVmalert)
		return err
	})
}
