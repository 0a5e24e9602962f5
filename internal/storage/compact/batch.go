package compact

import (
	"context"
	"iter"
	"time"

	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// Tasks share their syncs for as long as their inputs together are within these.
const batchParts, batchBytes = 128, 4 << 20

// batches yields runs of tasks that are small enough to commit together. A large task is alone in its.
func batches(tasks []task) iter.Seq[[]task] {
	return func(yield func([]task) bool) {
		for len(tasks) > 0 {
			n, parts, bytes := 1, len(tasks[0].inputs), tasks[0].bytes()
			for ; n < len(tasks); n++ {
				parts, bytes = parts+len(tasks[n].inputs), bytes+tasks[n].bytes()
				if parts > batchParts || bytes > min(batchBytes, tasks[n].policy.maxJobBytes) {
					break
				}
			}
			if !yield(tasks[:n]) {
				return
			}
			tasks = tasks[n:]
		}
	}
}

// outcome is how a task has ended. culprit is the input that could not be read, if any.
type outcome struct {
	culprit *candidate
	err     error
}

// attempt runs a batch of tasks, and learns from how each ends.
func (c *Compactor) attempt(ctx context.Context, batch []task) []outcome {
	start, rewriting := c.cfg.Runtime.Uptime(), c.cfg.Store.NewRewriting()
	errs, snapshots := make([]error, len(batch)), make([]*store.Snapshot, len(batch))
	for i, t := range batch {
		snapshots[i] = c.cfg.Store.SnapshotParts(t.hull(), t.day, t.day)
		errs[i] = c.rewrite(ctx, t, snapshots[i], rewriting)
	}
	committed := rewriting.Commit()
	each := (c.cfg.Runtime.Uptime() - start) / time.Duration(len(batch))
	outcomes := make([]outcome, len(batch))
	for i, t := range batch {
		snapshots[i].Close()
		if errs[i] == nil {
			errs[i], committed = committed[0], committed[1:]
		}
		outcomes[i] = c.learn(ctx, t, each, errs[i])
	}
	return outcomes
}
