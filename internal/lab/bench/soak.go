package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/history"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

const (
	// The days between two timed heals, and between two outages that outlast --replace-after.
	healEveryDays, outageEveryDays = 4, 15
	// soakReplaceAfter is longer than most faults of an episode, and shorter than some.
	soakReplaceAfter = 10 * time.Second
	soakTimeout      = 30 * time.Second
)

// Soak puts a cluster through months of rehearsed days, under load and faults and with no operator.
// It checks every answer, and that nothing grows once the oldest days expire.
type Soak struct {
	// Days pass in Day each, or more slowly if the cluster cannot take the load. It keeps Retention of them.
	Days, Retention int
	Day             time.Duration
	// Added nodes join the first Nodes when two thirds of the retention have passed.
	Nodes, Added int
	// Series of the lasting tenants have DaySteps rows a day. Visiting tenants add half as many.
	Series, DaySteps int
	Queries          float64
	// Plot, if set, is the path of an SVG file that is rewritten each day.
	Plot string
}

type soakRun struct {
	Soak
	env    Env
	report *Report
	havoc  history.Havoc
	load   *soakLoad
	trends trends
	// elder is the node that no fault ends once the cluster has grown.
	elder *harness.Node
	// These are the days of the last timed heal and of the last long outage.
	healed, away int
}

// Run runs the soak.
func (s Soak) Run(ctx context.Context, env Env) (*Report, error) {
	r := &soakRun{Soak: s, env: env, report: &Report{Name: "soak"}}
	return r.report, env.inDir(ctx, func(dir string) error {
		r.load = newSoakLoad(s, env, filepath.Join(dir, "date"))
		if err := r.load.publish(); err != nil {
			return err
		}
		local := history.Local{Cluster: r.cluster(filepath.Join(dir, "cluster")), Tenants: 1, Timeout: soakTimeout}
		faults := history.Load{Seed: env.Seed, Record: filepath.Join(dir, "faults.jsonl.zst"), Progress: env.Progress}
		env.say("starting %d nodes in %s", s.Nodes, dir)
		return history.WithHavoc(ctx, local, faults, func(h history.Havoc) error {
			r.havoc, r.elder = h, h.Cluster().Nodes[0]
			r.load.connect(harness.URLs(h.Cluster().Nodes...))
			defer r.load.client.Close()
			return inOrder(ctx, r.live, r.audit, r.summarize)
		})
	})
}

// cluster shortens the intervals that would otherwise outlast many days.
func (r *soakRun) cluster(dir string) harness.Config {
	share := func(flag string, perDay time.Duration) string {
		return fmt.Sprint(flag, "=", max(r.Day/perDay, time.Second))
	}
	cfg := r.env.Cluster
	cfg.Dir, cfg.Nodes, cfg.Room = dir, r.Nodes, r.Added
	cfg.NodeFlags = slices.Concat([]string{
		"--cores=2", "--memory-bytes=256MiB", "--max-part-bytes=256KiB", "--block-bytes=4KiB", "--catalog-claims=256",
		"--repair-cycle-bytes=64MiB", share("--flush-interval", 8), share("--keep-log", 4), share("--sync-interval", 4),
		share("--compact-interval", 15), fmt.Sprint("--scrub-interval=", time.Duration(r.Retention)*r.Day),
	}, cfg.NodeFlags)
	cfg.ControlFlags = []string{
		"--rehearsal-date=" + r.load.dateFile, fmt.Sprintf("--retention=%dd", r.Retention),
		"--replace-after=" + soakReplaceAfter.String(),
	}
	return cfg
}

// live runs the load to its last day, with one event after another beside it.
func (r *soakRun) live(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	loaded, ended := context.WithCancel(ctx)
	tasks.Go(func() error {
		defer ended()
		return r.load.run(ctx)
	})
	tasks.Go(func() error {
		for loadgen.Sleep(loaded, r.Day/2) {
			if err := inOrder(ctx, r.sample, r.nextEvent); err != nil {
				return fmt.Errorf("on day %.1f: %w", r.load.day(), err)
			}
		}
		return nil
	})
	return tasks.Wait()
}

func (r *soakRun) nextEvent(ctx context.Context) error {
	c, day := r.havoc.Cluster(), int(r.load.day())
	switch {
	case len(c.Nodes) < r.Nodes+r.Added && day >= r.Retention*2/3:
		r.havoc.Spare(r.elder)
		err := r.havoc.Grow(ctx, r.Added)
		r.load.client.Use(harness.URLs(c.Nodes...)...)
		return err
	case day >= r.healed+healEveryDays:
		r.healed = day
		others := c.Without(r.elder)
		took, err := r.havoc.Heal(ctx, others[day/healEveryDays%len(others)])
		r.trends.add(healTrend, r.load.day(), took.Seconds())
		return err
	case day >= r.away+outageEveryDays:
		r.away = day
		return r.havoc.Outage(ctx, min(r.Day, 3*soakReplaceAfter))
	}
	return r.havoc.Episode(ctx)
}

// audit checks the cluster at the end: the days that have expired are gone, and every other row is there.
func (r *soakRun) audit(ctx context.Context) error {
	c := r.havoc.Cluster()
	r.env.say("checking what has expired, and reading every other row")
	err := harness.Each(c.Nodes, func(n *harness.Node) error {
		return harness.Await(ctx, "old days to be purged", soakPoll, func(ctx context.Context) error {
			return r.purged(ctx, n)
		})
	})
	if err != nil {
		return err
	}
	if err := errors.Join(c.AwaitCalm(ctx), r.load.verifyAll(ctx)); err != nil {
		return err
	}
	return harness.Await(ctx, "the replicas to compare as equal", soakPoll, func(ctx context.Context) error {
		result, err := r.elder.Admin.Verify(ctx, nil)
		if err == nil && !result.OK {
			err = fmt.Errorf("%+v", result.Problems)
		}
		return err
	})
}

// purged fails unless a node has the load's horizon, and no part of a day that has been hidden for two days.
func (r *soakRun) purged(ctx context.Context, n *harness.Node) error {
	const hiddenDays = 2
	status, err := n.Admin.Status(ctx)
	if err != nil {
		return err
	}
	horizon := r.load.horizon()
	if status.Horizon == nil || *status.Horizon != horizon {
		return fmt.Errorf("its horizon is %v, not %v", status.Horizon, horizon)
	}
	parts, err := n.Admin.Parts(ctx)
	if err == nil && len(parts.Parts) > 0 && parts.Parts[0].Day < horizon-hiddenDays {
		return fmt.Errorf("it has a part of %v", parts.Parts[0].Day)
	}
	return err
}

func (r *soakRun) summarize(ctx context.Context) error {
	r.load.summarize(r.report)
	err := r.sample(ctx)
	r.trends.judge(r.report, float64(r.Retention+settlingDays))
	return err
}
