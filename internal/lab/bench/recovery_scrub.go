package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// scrub has every node scrub as fast as the default interval asks of 5 TB. Calms with and without it take turns,
// and the nodes are restarted before each. The rate that they reach says how long rot on 5 TB would stay hidden.
func (r *recoveryRun) scrub(ctx context.Context) error {
	const fullBytes, rounds, maxRatio, maxHours = 5e12, 3, 1.2, 24
	const day = 24 * time.Hour // the default interval
	stored := float64(harness.DirBytes(r.victim.Bucket))
	interval := time.Duration(stored / fullBytes * float64(day)).Round(time.Millisecond)
	var writeRatios, queryRatios []float64
	var read, seconds float64
	for range rounds {
		idle, _, err := r.scrubbing(ctx, day)
		if err != nil {
			return err
		}
		busy, bytes, err := r.scrubbing(ctx, interval)
		if err != nil {
			return err
		}
		ratio := func(record *loadgen.Record) float64 {
			return record.Between(busy.from, busy.to).P99 / record.Between(idle.from, idle.to).P99
		}
		writeRatios, queryRatios = append(writeRatios, ratio(&r.live.Writes)), append(queryRatios, ratio(&r.live.Queries))
		read, seconds = read+bytes, seconds+busy.seconds()
	}
	r.report.add("scrub_mib_per_second", read/seconds/mebibyte)
	r.report.add("share_of_disk", read/seconds/float64(r.DiskRate))
	r.report.atMost("mean_hours_to_find_rot_on_5_tb", fullBytes/(read/seconds)/2/time.Hour.Seconds(), maxHours)
	for i, ratios := range [][]float64{writeRatios, queryRatios} {
		name := [...]string{"write", "query"}[i]
		slices.Sort(ratios)
		r.report.atMost(name+"_p99_over_no_scrub", ratios[rounds/2], maxRatio)
		r.report.add(name+"_p99_over_no_scrub_worst", ratios[rounds-1])
	}
	return nil
}

// scrubbing restarts each node with a scrub interval. It returns a calm after that, and what the victim scrubbed in it.
func (r *recoveryRun) scrubbing(ctx context.Context, interval time.Duration) (calm window, bytes float64, err error) {
	r.env.say("scrubbing every %v", interval)
	for _, n := range r.c.Nodes {
		n.Command = append(n.Command, fmt.Sprintf("--scrub-interval=%dms", interval.Milliseconds()))
		if err := errors.Join(n.Stop(ctx), n.Run(ctx)); err != nil {
			return calm, 0, err
		}
		if _, err := converged.await(ctx, r.c.Nodes[0].Admin); err != nil {
			return calm, 0, err
		}
	}
	wait(ctx, r.Calm/2)
	before := harness.UsageOf(r.victim.Pid())
	calm = wait(ctx, r.Calm)
	return calm, float64(harness.UsageOf(r.victim.Pid()).Since(before).DiskRead), nil
}
