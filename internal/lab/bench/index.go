package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

const (
	indexDays = 90
	// maxDayClaims is the length at which a node folds a day's catalog, by default.
	maxDayClaims = 512
	// maxIdleKB bounds what an idle node reads and writes in a second.
	maxIdleKB = 5
)

// index gives three nodes a full-size index, by the ordinary path, and measures one of them.
// Each series ends up with a part of its own for each day. Before is the flushes in a day.
func (f Fleet) index(ctx context.Context, env Env) (*Report, error) {
	const day = 24 * time.Hour
	series := (f.Parts + indexDays - 1) / indexDays
	w := env.workload(loadgen.Config{
		Series: series, Tenants: min(series, 100), Even: true,
		Interval: day / time.Duration(f.Before), Start: time.Now().Add(-indexDays * day).Truncate(day),
	}, 0)
	env.Cluster.ControlFlags = append(env.Cluster.ControlFlags, fmt.Sprintf("--retention=%dd", indexDays+1))
	r := &Report{Name: "fleet: index"}
	return r, env.onCluster(ctx, quorum.Replicas, w, func(c *harness.Cluster, d *loadgen.Driver) error {
		run := &fleetRun{Fleet: f, env: env, report: r, c: c, d: d}
		return inOrder(ctx, run.age, run.shatter, run.measureIndex, run.timeStarts, run.check)
	})
}

// age writes the days one after the other, with a flush after each step and a merge at the end of each day.
func (f *fleetRun) age(ctx context.Context) error {
	f.env.say("writing %d days, with %d flushes in each", indexDays, f.Before)
	for day := 1; day <= indexDays; day++ {
		for range f.Before {
			if err := f.d.Advance(ctx, 1, loadgen.Plan{}); err != nil {
				return err
			}
			if err := harness.Each(f.c.Nodes, func(n *harness.Node) error { return n.Admin.Flush(ctx) }); err != nil {
				return err
			}
		}
		if err := f.c.Settle(ctx); err != nil {
			return err
		}
		if day%(indexDays/3) != 0 {
			continue
		}
		status, err := f.status(ctx)
		if err != nil {
			return err
		}
		f.env.say("  day %d", day)
		f.report.atMost(fmt.Sprint("claims_per_day_at_", day), float64(status.Nodes[0].Claims)/float64(day), maxDayClaims)
	}
	return nil
}

// shatter restarts the nodes with the smallest limit on parts, and has them split every one.
func (f *fleetRun) shatter(ctx context.Context) error {
	f.env.say("splitting every part")
	err := harness.Each(f.c.Nodes, func(n *harness.Node) error {
		n.Command = append(n.Command, "--max-part-bytes=1")
		return inOrder(ctx, n.Stop, n.Run)
	})
	if err != nil {
		return err
	}
	return inOrder(ctx, f.c.AwaitCalm, f.c.Settle)
}

func (f *fleetRun) measureIndex(ctx context.Context) error {
	n := f.c.Nodes[0]
	status, err := f.status(ctx)
	if err != nil {
		return err
	}
	f.report.atLeast("parts", float64(n.In(status).Parts), float64(f.Parts))
	f.report.add("claims", float64(n.In(status).Claims))
	f.report.atMost("index_mib", float64(n.IndexBytes())/mebibyte, 100)
	f.env.say("resting for %v, and then measuring for %v", f.Hold/2, f.Hold)
	used, w := rest(ctx, f.Hold, n.Pid())
	f.report.atMost("idle_kb_per_second", float64(used.IOBytes)/1000/w.seconds(), maxIdleKB)
	f.report.add("idle_cpu_ms_per_second", used.CPUSeconds*1000/w.seconds())
	return nil
}

// rest waits for half the hold, and returns what the processes use in the whole hold after that.
func rest(ctx context.Context, hold time.Duration, pids ...int) (harness.Usage, window) {
	wait(ctx, hold/2)
	return usageDuring(ctx, hold, pids...)
}

// usageDuring waits, and returns what the processes have used meanwhile.
func usageDuring(ctx context.Context, hold time.Duration, pids ...int) (harness.Usage, window) {
	before := harness.UsageOf(pids...)
	w := wait(ctx, hold)
	return harness.UsageOf(pids...).Since(before), w
}

// timeStarts kills a node and times its proof: first with its seal, and then as after a reboot.
func (f *fleetRun) timeStarts(ctx context.Context) error {
	n := f.c.Nodes[1]
	for _, sealed := range []bool{true, false} {
		name, err := "proven_seconds", n.Kill(ctx)
		if !sealed {
			name, err = "proven_without_seal_seconds", errors.Join(err, n.DropSeal())
		}
		began := time.Now()
		if err = errors.Join(err, n.Run(ctx)); err != nil {
			return err
		}
		err = harness.Await(ctx, n.ID+" to be proven", 5*time.Millisecond, func(ctx context.Context) error {
			metrics, err := n.Admin.Metrics(ctx)
			if err == nil && (metrics["stemma_node_shards"] == 0 || metrics["stemma_node_unproven_shards"] > 0) {
				err = errors.New("it has unproven shards")
			}
			return err
		})
		if err != nil {
			return err
		}
		f.report.atMost(name, time.Since(began).Seconds(), 1)
	}
	return nil
}
