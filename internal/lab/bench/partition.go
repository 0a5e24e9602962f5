package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

const islandZone = "c"

func prepareIsland(cfg *harness.Config, _ Fleet) { cfg.Edit = harness.Island(islandZone) }

// partition cuts a zone off. Midway every node, on both sides, flushes and compacts.
func (f *fleetRun) partition(ctx context.Context) error { return f.cutOff(ctx, true, f.rejoin) }

// rejoin ends a cut, times the convergence after it, and then lets clients use every node.
func (f *fleetRun) rejoin(ctx context.Context, reconnect func() error) error {
	defer f.avoid()
	if err := reconnect(); err != nil {
		return err
	}
	return f.converge(ctx)
}

// cutOff cuts a zone off for the hold, and then has rejoin end that. The zone's clients fail over to the other zones at the cut.
func (f *fleetRun) cutOff(ctx context.Context, compactMidway bool, rejoin func(ctx context.Context, reconnect func() error) error) error {
	island := f.c.InZone(islandZone)
	f.avoid(island...)
	wait(ctx, drainTime)
	f.env.say("cutting off %d nodes, for %v", len(island), f.Hold)
	reconnect, err := f.c.CutOff(ctx, islandZone)
	if err != nil {
		return err
	}
	cut := wait(ctx, f.Hold/2).from
	if compactMidway {
		f.env.say("compacting")
		if err := f.c.Settle(ctx); err != nil {
			return err
		}
	}
	status, err := f.status(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(island, func(n *harness.Node) bool { return n.In(status).Up }) {
		return errors.New("the partition leaks: a node behind it has answered")
	}
	f.report.add("stand_ins", float64(status.StandIns))
	wait(ctx, f.Hold-time.Since(cut))
	f.env.say("reconnecting")
	if err := rejoin(ctx, reconnect); err != nil {
		return err
	}
	healed, err := f.status(ctx)
	f.report.add("fetched_mb", float64(fetchedBytes(healed)-fetchedBytes(status))/megabyte)
	return err
}

// storm cuts a zone off in the middle of a long run of crashes.
func (f *fleetRun) storm(ctx context.Context) error {
	crashing, stop := context.WithCancel(ctx)
	defer stop()
	crashed := make(chan error, 1)
	go func() { crashed <- f.crashAtRandom(ctx, crashing) }()
	wait(ctx, f.Hold)
	err := f.cutOff(ctx, false, f.rejoin)
	wait(ctx, f.Hold)
	stop()
	return errors.Join(err, <-crashed)
}

// crashAtRandom kills one node after another until crashing ends, and starts each again soon after.
// Clients are not told. The first node, which gives the status, is spared.
func (f *fleetRun) crashAtRandom(ctx, crashing context.Context) error {
	const meanGap, longestDown = 40 * time.Second, 10 * time.Second
	rng := rand.New(rand.NewPCG(f.env.Seed, 0))
	crashes := 0
	for ; loadgen.Sleep(crashing, meanGap/2+time.Duration(rng.Int64N(int64(meanGap)))); crashes++ {
		n, down := f.c.Nodes[1+rng.IntN(len(f.c.Nodes)-1)], time.Duration(rng.Int64N(int64(longestDown)))
		f.env.say("killing %s in zone %s, for %v", n.ID, n.Zone, down.Round(time.Second))
		if err := n.Kill(ctx); err != nil {
			return err
		}
		wait(ctx, down)
		if err := n.Start(); err != nil {
			return err
		}
	}
	f.env.say("%d crashes", crashes)
	return nil
}
