package fetch

import (
	"context"
	"slices"
	"time"
)

// Most repairs end within a second or two. A count of the copies in the middle of one takes processors from it on
// every node, and is out of date at once. So whoever would count first waits a moment for the repair to end.

const (
	// The wait lasts until the repair is briefRepair old, but for at least leastAwaited and at most mostAwaited.
	briefRepair, leastAwaited, mostAwaited = 2 * time.Second, 150 * time.Millisecond, time.Second
	// firstSurveyTime is how long after its start a node may count as repairing only because it has yet to find what it lacks.
	firstSurveyTime = 500 * time.Millisecond
	// firstSurveyPoll is how often it looks meanwhile whether its wanters have found that it lacks nothing.
	firstSurveyPoll = 10 * time.Millisecond
)

// Repairing reports whether the node is fetching rows that are short of a copy, or has just started and may be about to.
func (f *Fetcher) Repairing() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.queue.repairing
}

// AwaitRepairs waits for up to a second while the node is Repairing.
func (f *Fetcher) AwaitRepairs(ctx context.Context) {
	f.mu.Lock()
	briefTill := f.queue.repairBegan + briefRepair
	f.mu.Unlock()
	ctx, cancel := f.rt.WithTimeout(ctx, min(max(briefTill-f.rt.Uptime(), leastAwaited), mostAwaited))
	defer cancel()
	_ = f.repaired.Until(ctx, f.rt, func() bool { return !f.Repairing() })
}

// noteRepairing brings repairing up to date, once all that may start has started.
// A repair lasts until a listing shows that nothing is left, unless it is getting nowhere.
func (q *queue) noteRepairing(now time.Duration) {
	stuck := q.asks+len(q.batches) == 0 && len(q.cycles) > 0 || q.retry > 0 && len(q.batches) == 0
	if !q.repairing && q.retry == 0 { // another attempt is no new repair
		q.repairBegan = now
	}
	q.repairing = q.mayLack && !stuck
}

// surveyed reports whether every wanter has had its first answers.
func (f *Fetcher) surveyed() bool {
	return !slices.ContainsFunc(f.wanters, func(w Wanter) bool { return !w.Surveyed() })
}
