package bench

import (
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// labelled is a cluster that has not settled until its closed days have their label files.
type labelled struct{ *harness.Cluster }

func (c labelled) Settle(ctx context.Context) error {
	return inOrder(ctx, c.Cluster.Settle, c.awaitLabelFiles)
}

func (c labelled) awaitLabelFiles(ctx context.Context) error {
	// A node notices new parts within this long.
	const look = 11 * time.Second
	wait(ctx, look)
	return harness.Each(c.Nodes, func(n *harness.Node) error {
		// A large node takes longer than any one wait may, so each waits only for some progress.
		var err error
		for left := math.Inf(1); left > 0 && err == nil; {
			err = harness.Await(ctx, n.ID+" to write a label file", time.Second, func(ctx context.Context) error {
				bytes, err := n.Counter(ctx, "stemma_label_files_unindexed_bytes")
				if err == nil && bytes == left {
					err = fmt.Errorf("%.0f bytes of parts have none", bytes)
				}
				if err == nil {
					left = bytes
				}
				return err
			})
		}
		return err
	})
}

// timeCold is time after a restart with nothing cached. It also records what all
// processes read from the disk for the first run, as a share of one replica's bytes.
func (p probe) timeCold(ctx context.Context, r *Report, d *loadgen.Driver, s store, replicaBytes int64) error {
	if err := s.Chill(ctx); err != nil {
		return err
	}
	before := harness.UsageOf(s.Pids()...)
	p.afterFirst = func() {
		used := harness.UsageOf(s.Pids()...).Since(before)
		r.add(p.name+"_first_read_share", float64(used.DiskRead)/float64(replicaBytes))
	}
	return p.time(ctx, r, d)
}

// churnedProbes ask for little, over all the days of a workload whose pods are replaced.
func churnedProbes(w *loadgen.Workload, steps int) []probe {
	names, metrics, lives := map[string]bool{}, map[string]bool{}, map[string]bool{}
	inPod := min(w.Config().Series, loadgen.PodSeries)
	for series := range inPod {
		for name := range w.Labels(series, 0).Map() {
			names[name] = true
		}
		metrics[loadgen.Metric(series)] = true
	}
	for series := 0; series < w.Config().Series; series += loadgen.PodSeries {
		for step := 0; step < steps+w.Config().Lifetime; step += w.Config().Lifetime {
			lives[w.Labels(series, min(step, steps-1)).Get("pod")] = true
		}
	}
	middle, all := w.Labels(0, steps/2), time.Duration(steps)*w.Config().Interval-time.Hour
	selector := func(label string) string {
		return fmt.Sprintf(`%s{%s=%q,handler=%q,code=%q}`, loadgen.WideMetric, label, middle.Get(label), middle.Get("handler"), middle.Get("code"))
	}
	return []probe{
		listProbe("label_names", "labels", "", w, steps, len(names)),
		listProbe("metric_names", "label/__name__/values", "", w, steps, len(metrics)),
		listProbe("pods", "label/pod/values", "", w, steps, len(lives)),
		listProbe("pod_series", "series", fmt.Sprintf(`{pod=%q}`, middle.Get("pod")), w, steps, inPod),
		rangeProbe("one_series", selector("pod"), w, steps, all, time.Hour),
		// This follows one series through every replacement of its pod, and so has rows on every day.
		rangeProbe("one_instance", "sum("+selector("instance")+")", w, steps, all, time.Hour),
	}
}

// timeBeside times live queries, first alone and then while one client asks the probes without a pause.
func timeBeside(ctx context.Context, r *Report, d *loadgen.Driver, probes []probe) error {
	const queriesPerSecond, each = 200, 10 * time.Second
	asking, stop := context.WithCancel(ctx)
	defer stop()
	load, asking := errgroup.WithContext(asking)
	load.Go(func() error { return d.Ask(asking, queriesPerSecond) })
	wait(asking, each/2) // for the indexes of the open days
	calm := wait(asking, each)
	load.Go(func() error {
		for i := 0; asking.Err() == nil; i++ {
			if _, err := probes[i%len(probes)].ask(ctx, d); err != nil {
				return err
			}
		}
		return nil
	})
	beside := wait(asking, each)
	stop()
	err := load.Wait()
	alone, together := d.Queries.Between(calm.from, calm.to), d.Queries.Between(beside.from, beside.to)
	r.addRequests("calm_query", alone, minServedShare)
	r.addRequests("beside_query", together, minServedShare)
	r.add("beside_query_p99_over_calm", together.P99/alone.P99)
	return err
}
