package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// neighbour is other work on a node's disk. Like a backup or a build, it writes files through the page cache,
// syncs each at its end, and deletes it.
type neighbour struct {
	rate    int64 // bytes a second
	written int64
}

// run writes one file after another at a path, until ctx ends.
func (n *neighbour) run(ctx context.Context, path string) error {
	const fileTime, pieces = 2 * time.Second, 200
	piece := make([]byte, max(1, n.rate*int64(fileTime/time.Second)/pieces))
	rand.Read(piece)
	for ctx.Err() == nil {
		f, err := os.Create(path)
		if err != nil {
			return err
		}
		began := time.Now()
		for i := range pieces {
			if _, err = f.Write(piece); err != nil || !loadgen.Sleep(ctx, time.Until(began.Add(time.Duration(i)*fileTime/pieces/2))) {
				break
			}
			n.written += int64(len(piece))
		}
		if err := errors.Join(err, f.Sync(), f.Close(), os.Remove(path)); err != nil {
			return err
		}
		loadgen.Sleep(ctx, time.Until(began.Add(fileTime))) // half of the time was left for the sync
	}
	return nil
}

// startNeighbour adds one to the load, on each disk that the nodes use.
func (r *recoveryRun) startNeighbour(ctx context.Context) {
	disks := r.c.Nodes[:min(max(1, len(r.env.Disks)), len(r.c.Nodes))] // which are dealt in turn
	for i, node := range disks {
		r.load.Go(func() error {
			n, began := &neighbour{rate: r.Neighbour}, time.Now()
			err := n.run(ctx, node.Dir+".neighbour")
			if i == 0 {
				r.neighbourRate = float64(n.written) / time.Since(began).Seconds()
			}
			return err
		})
	}
}
