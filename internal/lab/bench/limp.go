package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// A limping node runs and stands still in turn, for random times with these means. It loses
// two thirds of its time, as the worst virtual machines of a large fleet do to their hosts.
const limpRun, limpStall = 30 * time.Millisecond, 60 * time.Millisecond

// limp starves the last Limping nodes, which take turns among the zones, until the function that it returns is called.
func (f *fleetRun) limp(ctx context.Context) (end func()) {
	return inBackground(ctx, func(ctx context.Context) {
		var all sync.WaitGroup
		for i, n := range f.c.Nodes[len(f.c.Nodes)-f.Limping:] {
			f.env.say("%s in zone %s limps", n.ID, n.Zone)
			all.Go(func() { starve(ctx, n, rand.New(rand.NewPCG(f.env.Seed, uint64(i)))) })
		}
		all.Wait()
	})
}

// starve stops and continues a node until ctx ends, or the node does.
func starve(ctx context.Context, n *harness.Node, rng *rand.Rand) {
	sleep := func(mean time.Duration) bool {
		return loadgen.Sleep(ctx, time.Duration(rng.ExpFloat64()*float64(mean)))
	}
	for sleep(limpRun) && n.Pause() == nil {
		if sleep(limpStall); n.Resume() != nil {
			return
		}
	}
}
