package bench

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/lab/bench/peer"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// Ingest measures what it costs three replicas to take a workload, keep it and query it.
type Ingest struct {
	Name     string
	Workload loadgen.Config
	// Steps are sent, Span in a request, as fast as the store takes them, except
	// for the last Paced, which are sent at Rate rows a second to time the writes.
	Steps, Span, Paced int
	Rate               float64
	// Queries a second are asked, and checked, while the paced steps are sent to Stemma.
	Queries float64
	// Settled has the store flush and merge before the paced steps, so that those do not pay for the others.
	Settled bool
	// Disorder applies to all steps. Those before its History are sent only as backfill.
	Disorder loadgen.Disorder
	// Cold restarts the nodes, and drops their files from the page cache, before each query.
	Cold bool
	// Beside also times live queries while the probes are asked over and over.
	Beside bool
	probes func(w *loadgen.Workload, steps int) []probe
}

const oneDay = 24 * time.Hour

// store is a three-replica cluster of any make.
type store interface {
	Pids() []int
	Copies() int
	Settle(context.Context) error
	ReplicaBytes(context.Context) (int64, error)
	Chill(context.Context) error
}

// Run runs the benchmark on Stemma.
func (in Ingest) Run(ctx context.Context, env Env) (*Report, error) {
	r := &Report{Name: "ingest: " + in.Name}
	return r, env.onCluster(ctx, 3, env.workload(in.Workload, in.Steps+1), func(c *harness.Cluster, d *loadgen.Driver) error {
		var measured store = c
		if time.Since(d.Workload.Config().Start) > oneDay {
			measured = labelled{c}
		}
		if err := in.measure(ctx, env, r, measured, d); err != nil {
			return err
		}
		status, err := c.Nodes[0].Admin.Status(ctx)
		if err != nil {
			return err
		}
		r.add("fetched_bytes_per_row", float64(fetchedBytes(status))/float64(d.Ledger.Rows()))
		began := time.Now()
		if err := c.Nodes[0].Admin.Scrub(ctx); err != nil {
			return err
		}
		seconds := time.Since(began).Seconds()
		bytes, err := c.ReplicaBytes(ctx)
		r.add("scrub_mb_per_second", float64(bytes)/megabyte/seconds)
		return err
	})
}

// RunVictoria runs the benchmark on the VictoriaMetrics whose programs are in a directory.
func (in Ingest) RunVictoria(ctx context.Context, env Env, binaries string) (*Report, error) {
	r := &Report{Name: "VictoriaMetrics: ingest: " + in.Name}
	return r, env.inDir(ctx, func(dir string) error {
		env.say("starting VictoriaMetrics in %s", dir)
		v, err := peer.StartVictoria(ctx, binaries, dir, env.Cluster.CPUs)
		if err != nil {
			return err
		}
		if in.Queries = 0; v.Copies() == 1 { // it shows rows only some time after it has taken them
			in.Workload.Tenants = 1
		}
		d := v.Driver(env.workload(in.Workload, in.Steps+1))
		return errors.Join(in.measure(ctx, env, r, v, d), v.Close())
	})
}

func (in Ingest) measure(ctx context.Context, env Env, r *Report, s store, d *loadgen.Driver) error {
	if err := in.send(ctx, env, r, s, d); err != nil {
		return err
	}
	env.say("flushing and merging")
	if err := s.Settle(ctx); err != nil {
		return err
	}
	rows, usage := float64(d.Ledger.Rows()), harness.UsageOf(s.Pids()...)
	bytes, err := s.ReplicaBytes(ctx)
	if err != nil {
		return err
	}
	r.add("rows", rows)
	r.add("rows_per_cpu_second", rows/usage.CPUSeconds)
	r.add("bytes_per_row", float64(bytes)/rows)
	r.add("peak_memory_mib", float64(usage.PeakBytes)/mebibyte)

	if in.probes != nil {
		probes := in.probes(d.Workload, in.Steps)
		for _, p := range probes {
			env.say("timing %s", p.name)
			if in.Cold {
				err = p.timeCold(ctx, r, d, s, bytes)
			} else {
				err = p.time(ctx, r, d)
			}
			if err != nil {
				return err
			}
		}
		if in.Beside {
			env.say("timing live queries beside those")
			if err := timeBeside(ctx, r, d, probes); err != nil {
				return err
			}
		}
		if !in.Cold {
			r.add("peak_memory_with_queries_mib", float64(harness.UsageOf(s.Pids()...).PeakBytes)/mebibyte)
		}
	}
	env.say("checking %d rows", d.Ledger.Rows())
	began := time.Now()
	_, err = d.Verify(ctx)
	r.add("export_rows_per_second", rows/time.Since(began).Seconds())
	return err
}

func (in Ingest) send(ctx context.Context, env Env, r *Report, s store, d *loadgen.Driver) error {
	bulk := loadgen.Plan{From: in.Disorder.History, To: in.Steps - in.Paced, Span: in.Span, Disorder: in.Disorder}
	env.say("sending %d steps of %d series", bulk.To-bulk.From, d.Workload.Config().Series)
	began := time.Now()
	if err := d.Send(ctx, bulk); err != nil {
		return err
	}
	r.add("rows_per_second", float64(d.Ledger.Rows())/time.Since(began).Seconds())
	r.add("bulk_write_served_share", d.Writes.Summarize(nil).Served())
	if in.Paced == 0 {
		return ctx.Err()
	}

	if in.Settled {
		env.say("settling")
		if err := s.Settle(ctx); err != nil {
			return err
		}
	}
	const rest = 3 * time.Second // for the bulk's queues to drain
	wait(ctx, rest)
	env.say("sending %d steps at %.0f rows/s", in.Paced, in.Rate)
	paced, before := window{from: time.Now()}, harness.UsageOf(s.Pids()...)
	plan := loadgen.Plan{From: bulk.To, To: in.Steps, Rate: in.Rate, Disorder: in.Disorder}
	if err := whileAsking(ctx, d, in.Queries, func(ctx context.Context) error { return d.Send(ctx, plan) }); err != nil {
		return err
	}
	paced.to = time.Now()
	writes, queries := d.Writes.Between(paced.from, paced.to), requestsOf(&d.Queries)
	r.add("paced_copies_per_cpu_second", float64(writes.Rows)*float64(s.Copies())/harness.UsageOf(s.Pids()...).Since(before).CPUSeconds)
	r.addRequests("write", writes, minServedShare)
	r.Timeline = traffic{requestsOf(&d.Writes), queries}.timeline(phase{"paced", paced})
	if r.addRequests("query", queries.in(paced), minServedShare); len(queries) > 0 {
		p99, _ := queries.worst(paced)
		r.add("query_worst_p99_ms", p99)
	}
	return ctx.Err()
}

// whileAsking calls send, and meanwhile makes a number of checked queries a second, which may be 0.
func whileAsking(ctx context.Context, d *loadgen.Driver, queries float64, send func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	sending, sent := context.WithCancel(ctx)
	if queries > 0 {
		group.Go(func() error { return d.Ask(sending, queries) })
	}
	group.Go(func() error {
		defer sent()
		return send(ctx)
	})
	return group.Wait()
}

// IngestCases returns the ingest benchmarks. A scale below 1 shrinks them for a quick look.
func IngestCases(scale float64) []Ingest {
	n := func(full int) int { return max(1, int(float64(full)*scale)) }
	const rate = 250_000
	return []Ingest{
		{
			Name: "reference", Workload: loadgen.Config{Series: n(300_000)},
			Steps: 264, Paced: 24, Rate: rate, probes: hourProbes,
		}, {
			Name: "small-tenants", Workload: loadgen.Config{Series: n(600_000), Tenants: n(12_000), Even: true},
			Steps: 24, Paced: 4, Rate: rate,
		}, {
			Name: "small-requests", Workload: loadgen.Config{Series: n(120_000), Tenants: n(400), RequestRows: 140, Lifetime: 100},
			Steps: 80, Paced: 4, Rate: rate / 2, Disorder: loadgen.Disorder{Late: 0.05, Repeated: 0.01},
		}, {
			Name: "churn", Workload: loadgen.Config{Series: n(300_000), Lifetime: 10},
			Steps: 100, Paced: 10, Rate: rate,
		}, {
			Name: "day-of-churn", Workload: loadgen.Config{Series: n(300_000), Lifetime: 10},
			Steps: 300, Paced: 290, Rate: float64(n(500_000)), Queries: 200,
		}, {
			Name: "dense", Workload: loadgen.Config{Series: n(7_500_000), Tenants: 200, RequestRows: 187, Lifetime: 720},
			Steps: 8, Paced: 4, Rate: float64(n(375_000)), Settled: true,
		}, {
			Name: "backfill", Workload: loadgen.Config{Series: n(300_000)},
			Steps: 12_060, Paced: 10, Rate: rate,
			Disorder: loadgen.Disorder{Late: 0.2, Repeated: 0.05, Backfill: 0.25, History: 12_000},
		}, {
			Name: "closed", Workload: loadgen.Config{Series: n(300_000), Start: time.Now().Add(-2 * oneDay).Truncate(oneDay)},
			Steps: 264, probes: hourProbes,
		}, {
			Name: "cold-churn", Workload: loadgen.Config{Series: max(n(30_000), 60), Interval: 5 * time.Minute, Lifetime: 8 * 12},
			Steps: 89 * 24 * 12, Span: 48, Cold: true, Beside: true, probes: churnedProbes,
		}, {
			Name: "cold", Workload: loadgen.Config{Series: max(n(600), 60), Interval: time.Minute},
			Steps: 89 * 24 * 60, Span: 60, Cold: true, probes: historyProbes,
		}, {
			Name: "lookups", Workload: loadgen.Config{Series: n(1_000_000)},
			Steps: 8, probes: lookupProbes,
		},
	}
}
