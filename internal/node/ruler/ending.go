package ruler

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// lookback is how long queries see a series that has not been marked stale.
const lookback = 5 * time.Minute

// endSeries marks the series of a deleted group stale. It goes by their rows, so any member can, and can again. As Prometheus does,
// it first waits two intervals, and spares those that another group has gone on with. The group's alerts run out in Alertmanager.
func (r *Ruler) endSeries(ctx context.Context, h groups.Head) {
	g, noticed := newGroup(ctx, r, h), r.wallTime()
	defer g.stop()
	ctx, cancel := r.rt.WithTimeout(ctx, recallSpan)
	defer cancel()
	// persist repeats a step until it has worked, or has failed for good.
	persist := func(step func(context.Context) error) bool {
		var pause sched.Backoff
		for {
			err := sched.Catch(sched.Catching(r.rt), func() error { return g.inLoadingPlace(ctx, step) })
			if !isRefusal(err) || !sched.Sleep(ctx, r.rt, pause.Next(retryEvery, rereadEvery)) {
				return err == nil
			}
		}
	}
	if !persist(func(ctx context.Context) error { return g.loadLast(ctx, h) }) {
		return
	}
	deleted := time.UnixMilli(min(h.Version.Time(), noticed.UnixMilli()))
	wait := deleted.Add(min(2*g.stored.Every(), lookback)).Sub(noticed)
	g.stored, g.rules = groups.Stored{}, nil // they are not charged for
	if sched.Sleep(ctx, r.rt, max(wait, 0)+tick) {
		persist(func(ctx context.Context) error {
			if err := g.loadLast(ctx, h); err != nil {
				return err
			}
			return g.markEnded(ctx, deleted.UnixMilli(), noticed.UnixMilli())
		})
	}
	for len(g.orphans) > 0 && sched.Sleep(ctx, r.rt, orphansEvery) {
		g.endOrphans(ctx, readTimeout)
	}
}

// loadLast reads the last version before a deletion.
func (g *group) loadLast(ctx context.Context, h groups.Head) (err error) {
	i := slices.IndexFunc(h.Former[:], func(v groups.Version) bool { return !v.Deleted() })
	if i < 0 {
		return errGone
	}
	last := groups.Head{ID: h.ID, Version: h.Former[i], LastDeletion: h.LastDeletion}
	copy(last.Former[:], h.Former[i+1:])
	var doubts groups.Doubts
	found, err := g.r.ReadGroups(ctx, []groups.Head{last}, &doubts)
	if len(found) == 0 {
		return cmp.Or(refused(cmp.Or(err, doubts.Refusal)), errGone)
	}
	g.stored = found[0]
	g.rules, err = compile(g.stored.Group)
	return err
}

func (g *group) markEnded(ctx context.Context, deleted, noticed int64) error {
	now, err := g.r.View.Clock.Now()
	if err != nil {
		return refused(err)
	}
	t, err := g.newTrace(ctx, now.UnixMilli())
	if err != nil {
		return refused(err)
	}
	all := slices.Concat(g.rules, t.removed)
	t.deletedUntil = math.MaxInt64
	if err := g.readTrace(ctx, t, all); err != nil || t.Refusal != nil {
		return refused(cmp.Or(err, t.Refusal))
	}
	c, cancel := g.recollect(ctx, t)
	defer cancel()
	ended, at := seriesSet{}, g.rowTime(deleted)
	g.orphans = nil
	for _, r := range all {
		own := c.of(r)
		own.noteOrphans(-1)
		for _, e := range own.ends {
			if !e.continued && e.T <= g.rowTime(noticed) {
				ended.add(e.Metric)
				at = max(at, e.T+1)
			}
		}
	}
	g.orphans = slices.DeleteFunc(g.orphans, func(o *orphans) bool { return o.last > g.rowTime(noticed) })
	if len(ended) == 0 {
		return nil
	}
	return g.whileVisible(func() error { return g.r.RecordState(ctx, g.Tenant, ended.mark(promql.Vector{}, at)) })
}
