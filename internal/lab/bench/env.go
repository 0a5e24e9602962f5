package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

const (
	mebibyte = 1 << 20
	megabyte = 1e6

	// The guards on any fault.
	minServedShare = 0.999
	minIngestShare = 0.9
	maxP99Ratio    = 2
)

// Env is where a benchmark runs.
type Env struct {
	// Cluster is the template for the clusters that it starts. Their directories
	// are made inside Cluster.Dir, and removed unless the benchmark fails.
	Cluster harness.Config
	// NodeCores, if set, gives each node so many of this process's CPUs. The load and control keep the rest.
	NodeCores int
	// Disks has directories that are dealt to the nodes in turn, for their data.
	Disks    []string
	Seed     uint64
	Progress io.Writer
}

func (e Env) say(format string, args ...any) {
	fmt.Fprintf(e.Progress, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

// inDir calls run with a new directory.
func (e Env) inDir(ctx context.Context, run func(dir string) error) error {
	return inDirs(ctx, []string{e.Cluster.Dir}, func(dirs []string) error { return run(dirs[0]) })
}

// inDirs calls run with a new directory inside each of some parents.
func inDirs(ctx context.Context, parents []string, run func(dirs []string) error) (err error) {
	dirs := make([]string, len(parents))
	for i, parent := range parents {
		if dirs[i], err = os.MkdirTemp(parent, "stemma-"); err != nil {
			return err
		}
	}
	if err = run(dirs); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w\nthe logs and data are in %s", err, strings.Join(dirs, ", "))
	}
	for _, dir := range dirs {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return err
}

// onCluster calls run with a new cluster, and a driver of a workload for it.
func (e Env) onCluster(ctx context.Context, nodes int, w *loadgen.Workload, run func(*harness.Cluster, *loadgen.Driver) error) error {
	debug.SetGCPercent(400) // the load's own collections would be in the tails
	cfg := e.Cluster
	if e.NodeCores > 0 {
		lists, takeBack, err := harness.DealCPUs(nodes, e.NodeCores)
		if err != nil {
			return err
		}
		defer takeBack()
		// A node then counts its CPUs itself, as on a machine of its own. A number would turn off its spare processor.
		cfg.NodeCPUs, cfg.NodeFlags = lists, append([]string{"--cores=0"}, cfg.NodeFlags...)
	}
	return inDirs(ctx, append([]string{cfg.Dir}, e.Disks...), func(dirs []string) error {
		cfg.Dir, cfg.NodeDirs, cfg.Nodes = dirs[0], dirs[1:], nodes
		e.say("starting %d nodes in %s", nodes, cfg.Dir)
		c, err := harness.Start(ctx, cfg)
		if err != nil {
			return err
		}
		d, err := c.Driver(w)
		if err == nil {
			err = run(c, d)
		}
		return errors.Join(err, c.Close())
	})
}

// workload completes a configuration. Unless that has a start, the given number
// of steps ends now: benchmarks run faster than the clock, and rows may not be
// from the future.
func (e Env) workload(cfg loadgen.Config, steps int) *loadgen.Workload {
	cfg.Seed = e.Seed
	if cfg.Start.IsZero() {
		interval := loadgen.New(loadgen.Config{Series: 1, Interval: cfg.Interval}).Config().Interval
		cfg.Start = time.Now().Add(-time.Duration(steps) * interval).Truncate(time.Minute)
	}
	return loadgen.New(cfg)
}

// stepsIn returns the number of steps of some series that a rate of rows fills in a time.
func stepsIn(d time.Duration, rate float64, series int) int {
	return int(d.Seconds()*rate)/series + 1
}

// window is a stretch of a benchmark's time.
type window struct{ from, to time.Time }

// wait returns the window that begins now and lasts d, once it is over.
func wait(ctx context.Context, d time.Duration) window {
	from := time.Now()
	loadgen.Sleep(ctx, d)
	return window{from, time.Now()}
}

func (w window) seconds() float64 { return w.to.Sub(w.from).Seconds() }

// savedShare returns the share of the rows offered in a window that were saved in it.
func (w window) savedShare(d *loadgen.Driver, rate float64) float64 {
	return min(1, float64(d.Writes.Summarize(w.sawEnd).Rows)/(rate*w.seconds()))
}

// sawEnd reports whether a request finished in the window.
func (w window) sawEnd(r loadgen.Request) bool {
	done := r.Due.Add(r.Took)
	return done.After(w.from) && !done.After(w.to)
}

// addTraffic records how the writes and queries of a window fared, and their p99s
// against those of a calm one.
func (r *Report) addTraffic(name string, d *loadgen.Driver, w, calm window) {
	for i, record := range []*loadgen.Record{&d.Writes, &d.Queries} {
		prefix := name + [...]string{"_write", "_query"}[i]
		s := record.Between(w.from, w.to)
		r.addRequests(prefix, s, minServedShare)
		if w != calm && s.Requests > 0 {
			r.atMost(prefix+"_p99_over_calm", s.P99/record.Between(calm.from, calm.to).P99, maxP99Ratio)
		}
	}
}

// inOrder runs steps until one fails.
func inOrder(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// inBackground runs f until stop, which ends its context and waits for it. stop may be called again.
func inBackground(ctx context.Context, f func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { f(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

// inSteps returns a step that runs others in order.
func inSteps(steps ...func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error { return inOrder(ctx, steps...) }
}
