package query

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// run is one selection, across all its shards.
type run struct {
	*Reader
	req   Request
	sel   *scan.Selection
	width int
	// deliver gets pages with disjoint keys, each checked for coverage. If width
	// is 1 they come in order, and otherwise from several tasks at once.
	deliver func(*scan.Page) error

	// failure stops the other shards.
	failure sched.FirstError

	// sight is what the selection goes by, and shared that of the read which it is part of. askedFrom and askedTo are the times asked for.
	sight              sight
	shared             *sharedSight
	askedFrom, askedTo int64
	// toldUnconfirmed says that the rows which an unconfirmed policy hides are among the gaps.
	toldUnconfirmed atomic.Bool
	// hidden says that no row is seen, so that the members are only polled.
	hidden bool

	mu          sync.Mutex
	gaps        Gaps
	policyCheck policyCheck
}

// cover reads keys from the shards that have them according to this node's records.
func (q *run) cover(ctx context.Context, keys extent.Ranges) error {
	if keys = keys.Subtract(q.req.skip); len(keys) == 0 {
		return nil
	}
	var shards []*shardRead
	unplaced := keys
	for _, rec := range q.cfg.View.Shards(keys.Hull()) {
		if own := keys.Intersect(extent.Ranges{rec.Keys}); len(own) > 0 {
			shards = append(shards, &shardRead{run: q, rec: rec, keys: own})
			unplaced = unplaced.Subtract(own)
		}
	}
	if len(unplaced) > 0 {
		q.cfg.View.Refresh()
		q.failure.Set(q.report(q.blindGap(unplaced.Hull(), "this node has not yet learnt the shard's members from control", nil)))
	}
	if len(shards) == 1 {
		shards[0].alone = true
	}
	return q.failure.Each(q.rt, len(shards), q.width, func(i int) error { return shards[i].read(ctx) })
}

// gap returns a gap over all the selection's times.
func (q *run) gap(shard extent.Range, cause string, waiting []quorum.NodeID) Gap {
	return Gap{Shard: shard, MinTime: q.sel.MinTime, MaxTime: q.sel.MaxTime, Cause: cause, Waiting: waiting}
}

// report notes gaps, and returns the refusal that they call for, if any.
func (q *run) report(gaps ...Gap) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	var refusal GapError
	for _, gap := range gaps {
		q.gaps.add(gap)
		if q.refuses(gap) {
			refusal.add(gap)
		}
	}
	if refusal.IsEmpty() {
		return nil
	}
	q.metrics.refused.Inc()
	return &refusal
}

func (q *run) refuses(gap Gap) bool { return !gap.Accepted && !q.req.Partial }

// accept charges for a page, leaves its room, and delivers it.
func (q *run) accept(p *scan.Page, room *pace.Place) error {
	defer room.Leave()
	if err := cmp.Or(q.failure.Err(), q.checkPolicy(true)); err != nil {
		return err
	}
	if err := q.checkConfirmed(); err != nil {
		return err
	}
	cost := p.Cost()
	if q.sel.Plan != nil {
		// Rows are evaluated and dropped page by page, so they take memory only meanwhile.
		cost.Samples = 0
		defer func() { _ = q.req.charge(scan.Cost{Bytes: -cost.Bytes}) }()
	}
	if err := q.req.charge(cost); err != nil {
		return err
	}
	if p.Rolled == nil { // groups are charged as they are delivered, which is soon done
		room.Leave()
	}
	return q.deliver(p)
}
