package repair

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// cutHeadsFor ends the shared shards' heads when a partner begins to miss writes. No log is shipped before cluster version 8,
// so the partner will have them flushed, and those parts should hold little that it has. Store.BeginOutage serves only this.
func (r *Repairer) cutHeadsFor(silent quorum.NodeID, shared []*quorum.Record) {
	if r.view.ClusterVersion() >= compat.V8 {
		return
	}
	for _, rec := range shared {
		r.store.BeginOutage(rec.Keys, r.flushDelay(silent))
	}
}

// flushDelay returns how long a head that is cut for a silent partner may wait for its flush. When a zone is lost
// every head of every node is cut, just as that zone's clients arrive. Nothing waits for those flushes, so they trickle.
func (r *Repairer) flushDelay(silent quorum.NodeID) time.Duration {
	const least, spread = 10 * time.Second, 2 * time.Minute
	if !r.cfg.Endpoint.CutOff(silent) {
		return 0
	}
	return least + time.Duration(r.rt.Uint64()%uint64(spread))
}

// followSpread has a node begin to follow its shards one after another. Before cluster version 8 each costs a source a flush.
type followSpread struct{ gap time.Duration }

// followOne begins with one of the shards that are due, and pauses.
func (s *followSpread) followOne(ctx context.Context, r *Repairer, due []*quorum.Record) {
	const forAll = 7 * time.Second
	if s.gap == 0 { // a quiet fleet's seats come back before this pause is over
		s.gap = forAll / time.Duration(len(r.view.Mine())+1)
		sched.Sleep(ctx, r.rt, sched.Jitter(r.rt, s.gap))
		return
	}
	r.beginToFollow(due[r.rt.Uint64()%uint64(len(due))])
	sched.Sleep(ctx, r.rt, s.gap)
}

// spreadsItsReturn reports whether this node is back, and in no hurry to survey its partners since it follows their shards so slowly.
// Until it has heard from control, most of its records still show it in its seats.
func (r *Repairer) spreadsItsReturn() bool {
	return r.view.ClusterVersion() < compat.V8 &&
		slices.ContainsFunc(r.view.Mine(), func(rec *quorum.Record) bool { return rec.MayFollow(r.view.Self()) })
}
