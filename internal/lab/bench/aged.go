package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// A node with 5 TB of 90 days has about 9.6 M series a day, 11 to a block, and 3,500 blocks to a part. With one row
// of each series a day, these sizes give it the same numbers of series, blocks and parts in a 70th of the bytes.
const (
	agedDays       = 90
	agedSeries     = 9_600_000
	agedTenants    = 20
	agedBlockBytes = 768
	agedPartBytes  = 4 << 20
	agedMemory     = 8 << 30
	leastMemory    = 256 << 20
	heavyQueries   = 10
)

// Aged puts nodes that have the blocks, parts and series of 5 TB through all that must fit their memory budget.
type Aged struct {
	// Size is the share of 5 TB. It scales the series, and the budget unless Memory is set.
	Size   float64
	Memory int64
	// Capped has the kernel enforce the budget, which the nodes then take from their cgroups. It needs root.
	Capped bool
	// AllParts makes parts smaller with the size, so that there are as many as in 5 TB.
	AllParts bool
}

type agedRun struct {
	Aged
	env     Env
	report  *Report
	c       *harness.Cluster
	history *loadgen.History
	victim  *harness.Node
}

// Run runs the benchmark.
func (a Aged) Run(ctx context.Context, env Env) (*Report, error) {
	if a.Memory == 0 {
		a.Memory = max(int64(a.Size*agedMemory), leastMemory)
	}
	partBytes := agedPartBytes
	if a.AllParts {
		partBytes = int(a.Size * agedPartBytes)
	}
	// Days pass in seconds here, so a log that was kept as usual would take as much disk as the parts.
	sizes := []string{fmt.Sprint("--block-bytes=", agedBlockBytes), fmt.Sprint("--max-part-bytes=", partBytes), "--keep-log=1s"}
	env.Cluster.NodeFlags = slices.Concat(sizes, env.Cluster.NodeFlags)
	r := &agedRun{Aged: a, env: env, report: &Report{Name: "aged"}}
	names := env.workload(loadgen.Config{Series: agedTenants, Tenants: agedTenants}, 0)
	return r.report, env.onCluster(ctx, quorum.Replicas, names, func(c *harness.Cluster, d *loadgen.Driver) error {
		r.c, r.victim = c, c.Nodes[quorum.Replicas-1]
		r.history = loadgen.NewHistory(loadgen.HistoryConfig{
			Seed: env.Seed, Series: int(a.Size * agedSeries), Tenants: agedTenants, Days: agedDays, DaySteps: 2, Until: time.Now(),
		}, d.Client, 0, 1)
		return inOrder(ctx, r.fill, r.describe, r.shrink, r.restart, r.idle,
			r.measured("scrub", r.victim.Admin.Scrub), r.measured("heal", r.heal),
			r.measured("early_look_ups", r.lookUp("early_")), r.askHeavily,
			r.measured("label_files", labelled{r.c}.awaitLabelFiles), r.countCopied, r.c.Chill, r.measured("look_ups", r.lookUp("")))
	})
}

func (r *agedRun) fill(ctx context.Context) error {
	const senders = 16
	r.env.say("writing %d days of %d series", agedDays, r.history.Config().Series)
	if err := r.history.Fill(ctx, senders); err != nil {
		return err
	}
	r.env.say("merging, and writing label files")
	return labelled{r.c}.Settle(ctx)
}

// describe counts what the victim has, from its files.
func (r *agedRun) describe(context.Context) error {
	var parts, blocks, series, bytes int64
	for path, size := range harness.FileSizes(r.victim.Bucket) {
		f, err := os.Open(path)
		if !strings.HasSuffix(path, part.Suffix) || err != nil { // it may have been merged since
			_ = f.Close() // only read
			continue
		}
		reader, err := part.Open(path, f, size, nil)
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
		parts, bytes = parts+1, bytes+size
		blocks, series = blocks+int64(len(reader.Footer().Blocks)), series+reader.Footer().Series
	}
	r.report.add("node_parts", float64(parts))
	r.report.add("node_blocks", float64(blocks))
	r.report.add("node_series_days", float64(series))
	r.report.add("node_mb", float64(bytes)/megabyte)
	r.report.add("budget_mib", float64(r.Memory)/mebibyte)
	return nil
}

// shrink restarts every node with the budget, and with none of its parts in the page cache.
func (r *agedRun) shrink(ctx context.Context) error {
	for _, n := range r.c.Nodes {
		if err := errors.Join(n.Stop(ctx), r.limit(n), harness.Evict(n.Bucket), n.Run(ctx)); err != nil {
			return err
		}
	}
	_, err := converged.await(ctx, r.c.Nodes[0].Admin)
	return err
}

func (r *agedRun) limit(n *harness.Node) error {
	if r.Capped {
		return n.CapMemory(r.Memory)
	}
	n.Command = append(n.Command, fmt.Sprint("--memory-bytes=", r.Memory))
	return nil
}

// restart times a start after a reboot, until the node is proven.
func (r *agedRun) restart(ctx context.Context) error {
	const maxSeconds, poll = 2, 10 * time.Millisecond
	if err := errors.Join(r.victim.Kill(ctx), r.victim.DropSeal(), harness.Evict(r.victim.Dir)); err != nil {
		return err
	}
	began := time.Now()
	if err := r.victim.Run(ctx); err != nil {
		return err
	}
	err := harness.Await(ctx, "the node to be proven", poll, func(ctx context.Context) error {
		status, err := r.victim.Admin.Status(ctx)
		if err == nil && !r.victim.In(status).Proven {
			return errors.New("it is not proven")
		}
		return err
	})
	r.report.atMost("proven_seconds", time.Since(began).Seconds(), maxSeconds)
	return err
}

// idle measures the victim's CPU while nothing is asked of it.
func (r *agedRun) idle(ctx context.Context) error {
	const settling, span, maxPercent = 10 * time.Second, 30 * time.Second, 5
	r.env.say("idling")
	wait(ctx, settling)
	before := harness.UsageOf(r.victim.Pid())
	wait(ctx, span)
	r.report.atMost("idle_cpu_percent", 100*harness.UsageOf(r.victim.Pid()).Since(before).CPUSeconds/span.Seconds(), maxPercent)
	return ctx.Err()
}

// measured records a step's time, and the most that any node has had resident by its end.
func (r *agedRun) measured(name string, step func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		r.env.say("timing: %s", name)
		began := time.Now()
		if err := step(ctx); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		r.report.add(name+"_seconds", time.Since(began).Seconds())
		var peak int64
		for _, n := range r.c.Nodes {
			if n.Pid() == 0 {
				return fmt.Errorf("%s: node %s has ended", name, n.ID)
			}
			peak = max(peak, harness.UsageOf(n.Pid()).PeakBytes)
		}
		r.report.atMost(name+"_peak_mib", float64(peak)/mebibyte, float64(r.Memory)/mebibyte)
		return nil
	}
}

// heal has the other two supply all that the victim had.
func (r *agedRun) heal(ctx context.Context) error {
	if err := errors.Join(r.victim.Kill(ctx), r.victim.Wipe(ctx), r.victim.Run(ctx)); err != nil {
		return err
	}
	_, err := converged.await(ctx, r.c.Nodes[0].Admin)
	return err
}

// countCopied records how much of its label files the healed node has copied from its peers.
func (r *agedRun) countCopied(ctx context.Context) error {
	metrics, err := r.victim.Admin.Metrics(ctx)
	r.report.add("label_files_mb", metrics["stemma_label_files_bytes"]/megabyte)
	r.report.add("label_files_copied_mb", metrics["stemma_label_files_copied_bytes_total"]/megabyte)
	return err
}

// lookUp fills a dashboard's menus through the victim, for the largest tenant over all its whole days.
// The names of its figures begin with a prefix.
func (r *agedRun) lookUp(prefix string) func(context.Context) error {
	return func(ctx context.Context) error { return r.askMenus(ctx, prefix) }
}

func (r *agedRun) askMenus(ctx context.Context, prefix string) error {
	d := r.history.Past
	w, steps := d.Workload, d.Workload.Config().Steps
	names, metrics, pods := map[string]bool{}, map[string]bool{}, map[string]bool{}
	pod, inPod := w.Labels(0, 0).Get("pod"), 0
	for series := range w.FirstOfTenant(1) {
		ls := w.Labels(series, 0)
		for name := range ls.Map() {
			names[name] = true
		}
		if metrics[loadgen.Metric(series)] = true; ls.Get("pod") == pod {
			inPod++
		}
		if pods[ls.Get("pod")] {
			continue
		}
		for step := 0; step < steps; step += r.history.Config().DaySteps {
			pods[w.Labels(series, step).Get("pod")] = true
		}
	}
	for _, list := range []struct {
		name, call, match string
		want              int
	}{
		{"metric_names", "label/__name__/values", "", len(metrics)},
		{"label_names", "labels", "", len(names)},
		{"pods", "label/pod/values", "", len(pods)},
		{"series_of_a_pod", "series", fmt.Sprintf(`{pod=%q}`, pod), inPod},
	} {
		form := url.Values{"start": {loadgen.Seconds(w.StepStart(0))}, "end": {loadgen.Seconds(w.StepStart(steps) - 1)}}
		if list.match != "" {
			form.Set("match[]", list.match)
		}
		began := time.Now()
		reply, err := d.Client.Get(ctx, r.victim.URL, w.Tenant(0), list.call, form)
		if err != nil {
			r.report.Misses = append(r.report.Misses, fmt.Sprintf("%s was not answered: %v", prefix+list.name, err))
			continue
		}
		r.report.add(prefix+list.name+"_seconds", time.Since(began).Seconds())
		var got struct{ Data []json.RawMessage }
		if err := json.Unmarshal(reply, &got); err != nil || len(got.Data) != list.want {
			return errors.Join(err, fmt.Errorf("wrong answer to %s: %d entries, not %d", list.name, len(got.Data), list.want))
		}
	}
	return nil
}

// askHeavily counts the rows of the largest tenant's widest metric on each day, in many queries at once.
func (r *agedRun) askHeavily(ctx context.Context) error {
	const day = 24 * time.Hour
	d := r.history.Past
	w := d.Workload
	expr := fmt.Sprintf("sum(count_over_time(%s[1d]))", loadgen.WideMetric)
	start, end := w.StepStart(0)+day.Milliseconds()-1, w.StepStart(w.Config().Steps)-1
	want, err := d.Evaluate(ctx, 0, expr, start, end, day)
	if err != nil {
		return err
	}
	refusals := make([]error, heavyQueries)
	err = r.measured("heavy_queries", func(ctx context.Context) error {
		var queries errgroup.Group
		for i := range refusals {
			queries.Go(func() error {
				var reply []byte
				reply, refusals[i] = d.Client.Get(ctx, d.Client.Reads.Next(), w.Tenant(0), "query_range", rangeForm(expr, start, end, day))
				if refusals[i] != nil {
					return nil
				}
				got, err := loadgen.ParseResult(reply)
				return errors.Join(err, loadgen.SameResult(want, got))
			})
		}
		return queries.Wait()
	})(ctx)
	if refusals = slices.DeleteFunc(refusals, func(err error) bool { return err == nil }); len(refusals) > 0 {
		r.report.Misses = append(r.report.Misses, fmt.Sprintf("%d heavy queries were not answered: %v", len(refusals), refusals[0]))
	}
	return err
}
