package bench

import (
	"context"
	"math"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// maxSpeed is the most by which a load is multiplied to make cores busy.
const maxSpeed = 32

// busyDuring returns the share of their CPUs that some nodes use in the window that begins now and lasts d.
func busyDuring(ctx context.Context, d time.Duration, nodes []*harness.Node) (float64, window, error) {
	cpus, err := harness.CPUsOf(nodes...)
	if err != nil {
		return 0, window{}, err
	}
	used, w := usageDuring(ctx, d, pidsOf(nodes)...)
	return used.CPUSeconds / w.seconds() / float64(cpus.Count()), w, ctx.Err()
}

func pidsOf(nodes []*harness.Node) []int {
	pids := make([]int, len(nodes))
	for i, n := range nodes {
		pids[i] = n.Pid()
	}
	return pids
}

// makeBusy changes the speed of running drivers until some nodes use a share of their CPUs.
// It gives up after some tries, so the caller measures what it has got.
func makeBusy(ctx context.Context, env Env, share float64, look time.Duration, nodes []*harness.Node, drivers ...*loadgen.Driver) error {
	// Work is batched, so CPU grows more slowly than load, and a step in proportion does not overshoot.
	const tries, tolerance, maxStep = 15, 0.02, 2
	for range tries {
		wait(ctx, look/4)
		busy, _, err := busyDuring(ctx, look, nodes)
		if err != nil {
			return err
		}
		speed := drivers[0].Speed()
		env.say("at %.2f times the load, the cores are %.0f%% busy", speed, 100*busy)
		if math.Abs(busy-share) <= tolerance {
			break
		}
		for _, d := range drivers {
			d.SetSpeed(min(speed*min(share/busy, maxStep), maxSpeed))
		}
	}
	return nil
}

// watchCalm waits out a calm, and records what a driver's load costs in it. It is a miss if some nodes
// were asked to use a share of their CPUs, and do not.
func (r *Report) watchCalm(
	ctx context.Context, length time.Duration, c *harness.Cluster, d *loadgen.Driver, nodes []*harness.Node, asked float64,
) (window, error) {
	const tolerance = 0.07
	before := harness.UsageOf(c.Pids()...)
	busy, calm, err := busyDuring(ctx, length, nodes)
	if err != nil {
		return calm, err
	}
	cpu, rows := harness.UsageOf(c.Pids()...).Since(before).CPUSeconds, float64(d.Writes.Summarize(calm.sawEnd).Rows)
	r.add("calm_rows_per_second", rows/calm.seconds())
	r.add("calm_rows_per_cpu_second", rows/cpu)
	if r.add("calm_busy_share", busy); asked > 0 {
		r.add("load_factor", d.Speed())
		if math.Abs(busy-asked) > tolerance {
			r.Misses = append(r.Misses, "calm_busy_share is "+format(busy)+", and not "+format(asked))
		}
	}
	return calm, nil
}
