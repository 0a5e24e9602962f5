package bench

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

const (
	meterEvery  = 10 * time.Second
	statusEvery = 2 * time.Second
	// meterTimeout is how long a node may take to give its metrics. What it used counts at its next answer.
	meterTimeout = 3 * time.Second
)

// Watch measures a running cluster for a time, while something else loads it. It follows
// convergence only if asked to, because each status makes every node survey its partners.
func Watch(ctx context.Context, env Env, client *adminapi.Client, duration time.Duration, convergence bool) (*Report, error) {
	status, err := client.Status(ctx)
	if err != nil {
		return nil, err
	}
	meters := make(fleetMeter, len(status.Nodes))
	read := func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), meterTimeout)
		defer cancel()
		var readers sync.WaitGroup
		for i, n := range status.Nodes {
			readers.Go(func() {
				if metrics, err := client.At(n.URL).Metrics(ctx); err == nil {
					meters[i].note(metrics)
				}
			})
		}
		readers.Wait()
	}

	watching, stop := context.WithTimeout(ctx, duration)
	defer stop()
	unconverged := make(chan time.Duration, 1)
	if convergence {
		go func() { unconverged <- watchStatus(watching, env, client) }()
	}
	whole := window{from: time.Now()}
	read()
	for last, before := whole.from, meters.total(); watching.Err() == nil; last = whole.to {
		whole.to = wait(watching, meterEvery).to
		read()
		now, seconds := meters.total(), whole.to.Sub(last).Seconds()
		env.say("%.0f rows/s on %.1f cores; %.0f MiB a node, at most %.0f", (now.rows-before.rows)/quorum.Replicas/seconds,
			(now.cpu-before.cpu)/seconds, now.memory/float64(len(meters))/mebibyte, now.peakMemory/mebibyte)
		before = now
	}
	r := meters.report(whole.seconds())
	if convergence {
		r.add("longest_unconverged_seconds", (<-unconverged).Seconds())
	}
	return r, nil
}

// watchStatus narrates convergence until ctx ends, and returns the longest time without it.
func watchStatus(ctx context.Context, env Env, client *adminapi.Client) (longest time.Duration) {
	converged, since, said := true, time.Now(), time.Time{}
	for ; ctx.Err() == nil; loadgen.Sleep(ctx, statusEvery) {
		s, err := client.Status(ctx)
		if err != nil {
			if ctx.Err() == nil {
				env.say("no status: %v", err)
			}
			continue
		}
		if !converged {
			longest = max(longest, time.Since(since))
		}
		changed := s.Converged != converged
		if changed {
			converged, since = s.Converged, time.Now()
		}
		if changed || time.Since(said) >= meterEvery {
			said = time.Now()
			env.say("converged: %t; %d shards, %d moves, %d stand-ins, %d wants %s",
				s.Converged, s.Shards, s.Moves, s.StandIns, s.Wants, strings.Join(s.Reasons[:min(1, len(s.Reasons))], ""))
		}
	}
	return longest
}

// meter is what a node has used since it was first read, through any restarts.
type meter struct {
	cpu, rows          float64 // seconds, and rows taken as a replica
	memory, peakMemory float64 // bytes
	last               map[string]float64
}

func (m *meter) note(metrics map[string]float64) {
	const started, cpu, rows = "process_start_time_seconds", "process_cpu_seconds_total", "stemma_ingest_replica_rows_total"
	before := m.last
	if before == nil {
		before = metrics
	} else if before[started] != metrics[started] {
		before = nil
	}
	m.cpu += metrics[cpu] - before[cpu]
	m.rows += metrics[rows] - before[rows]
	m.memory = metrics["process_resident_memory_bytes"]
	m.peakMemory, m.last = max(m.peakMemory, m.memory), metrics
}

type fleetMeter []meter

// total sums the meters, except that its peak is that of one node.
func (f fleetMeter) total() (sum meter) {
	for _, m := range f {
		sum.cpu, sum.rows, sum.memory = sum.cpu+m.cpu, sum.rows+m.rows, sum.memory+m.memory
		sum.peakMemory = max(sum.peakMemory, m.peakMemory)
	}
	return sum
}

func (f fleetMeter) report(seconds float64) *Report {
	sum, nodes, busiest := f.total(), float64(len(f)), 0.0
	for _, m := range f {
		busiest = max(busiest, m.rows)
	}
	r := &Report{Name: "watch"}
	r.add("nodes", nodes)
	r.add("rows_per_second", sum.rows/quorum.Replicas/seconds)
	r.add("cores", sum.cpu/seconds)
	r.add("rows_per_cpu_second", sum.rows/quorum.Replicas/sum.cpu)
	r.add("busiest_over_mean", busiest*nodes/sum.rows)
	r.add("mean_node_mib", sum.memory/nodes/mebibyte)
	r.add("peak_node_mib", sum.peakMemory/mebibyte)
	return r
}
