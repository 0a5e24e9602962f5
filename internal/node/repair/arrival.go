package repair

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A check is no snapshot: writes go on while the holders answer. What is only on its way is no shortage.

const (
	// arrivalWait is how long Check waits for any saved write that this node lacks, and deliveryWait
	// for those that are being sent to it or are queued for its log. A busy disk can take that long.
	arrivalWait, deliveryWait = 50 * time.Millisecond, 1500 * time.Millisecond
	// newEpochFor is how long after a shard's record has changed a member puts a shortage down to that.
	newEpochFor = 10 * time.Second
	// maxExposed is the most days of pieces that a report lists as short. More are no passing shortage.
	maxExposed = 16
)

// awaitArrival takes out of due, which parallels findings, the writes that the node comes to hold in a moment.
func (r *Repairer) awaitArrival(ctx context.Context, t *Terms, findings []*finding, due []extent.ByDay) {
	late, sent := make([]extent.ByDay, len(findings)), make([]extent.ByDay, len(findings))
	for i, f := range findings {
		sched.Yield(r.rt)
		late[i] = f.lateRows(r.view.PurgeLine())
		sent[i] = extent.UnionByDay(late[i], due[i].Apply(func(_ extent.Day, e extent.Extent) extent.Extent {
			return f.inFlight.inside(e.Clip(f.record.Keys))
		}))
	}
	if len(findings) > 0 && !t.Itemize && !t.excludes(r.view.Self()) { // whoever itemizes looks again by itself
		delivering, cancel := r.rt.WithTimeout(ctx, deliveryWait)
		defer cancel()
		_ = r.store.Sync(delivering) // what a failing disk lacks is reported
		r.awaitHeld(delivering, sent)
	}
	arriving, cancel := r.rt.WithTimeout(ctx, arrivalWait)
	defer cancel()
	r.awaitHeld(arriving, slices.Concat(due, late))
}

// awaitHeld takes what the node comes to hold out of the days in due, until they are empty or ctx ends.
func (r *Repairer) awaitHeld(ctx context.Context, due []extent.ByDay) {
	for {
		grown, waiting := r.store.Changes(), false
		for _, wants := range due {
			for i, w := range wants {
				if !w.Extent.IsEmpty() {
					wants[i].Extent = r.stillUnheld(w.Day, w.Extent)
					waiting = waiting || !wants[i].Extent.IsEmpty()
				}
			}
		}
		if !waiting || !r.rt.Wait(ctx, grown, sched.Forever) || ctx.Err() != nil {
			return
		}
	}
}

// listExposed names the writes for which a shard is Short, so that a second look can tell whether those very writes still are.
// Only members wait for what is being sent to them, so beside a follower some write is short at every look.
func (r *Repairer) listExposed(t *Terms, status *ShardStatus, pt *pastTally) {
	if status.Copies != Short || !t.routine() || pt.vague || len(pt.exposed) > maxExposed ||
		r.followed(t, pt.record) || slices.ContainsFunc(pt.record.Owners(), t.away) {
		return
	}
	arriving := hasGuest(pt.record)
	for _, d := range pt.exposed {
		status.Exposed = extent.UnionByDay(status.Exposed, extent.ByDay{d})
		arriving = arriving && pt.undecided.outside(d.Extent).IsEmpty()
	}
	status.Changing = status.Changing || arriving
}

// takenSince returns those of some writes of a day that a member has taken since the finding, when no member knew of them.
// They were not saved by then, unless the members have been in doubt: they may have forgotten them, and be fetching them now.
func (f *finding) takenSince(day extent.Day, writes extent.Extent, held func(quorum.NodeID) extent.Extent) (taken extent.Extent) {
	if len(f.record.Doubts)+len(f.record.Losses) > 0 {
		return taken
	}
	for _, h := range f.voters() {
		writes, taken = writes.Subtract(store.CellOn(h.cells, day).Known.Extent), taken.Union(held(h.node))
	}
	return writes.Intersect(taken)
}

// noteEpochs keeps epochs up to date with this node's records. The caller holds r.mu.
func (r *Repairer) noteEpochs(mine quorum.Table) {
	epochs := make(map[quorum.Ref]time.Duration, len(mine))
	for _, rec := range mine {
		until, seen := r.epochs[rec.Ref()]
		if !seen && r.epochs != nil {
			until = r.rt.Uptime() + newEpochFor
		}
		epochs[rec.Ref()] = until
	}
	if r.view.Ready() { // the records that a start begins with are no change
		r.epochs = epochs
	}
}

// justChanged reports whether a shard's epoch is new. The writes that were under way when it began, and those
// of a move, reach only two members. The third fetches them, and the leaver may be off the record before that.
func (r *Repairer) justChanged(rec *quorum.Record) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	until, seen := r.epochs[rec.Ref()]
	return !seen || r.rt.Uptime() < until
}
