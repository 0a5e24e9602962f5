package query

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The horizon and a tenant's policy hide rows by their time, and this node's copy of either may be old: it would then show
// rows that are deleted, or hide ones that are back. Control confirms a policy once two members of each of the tenant's shards
// have it, and a write tells its members of the horizon that let it in, so every poll hears of both. A selection delivers
// nothing until then, and begins again if it went by old ones. From there on it keeps them, or fails (lines.go).

var errOldPolicy = errors.New("the retention, or a deletion, changed during the query")

const causeUnconfirmed = "a tenant's deletion or retention is unconfirmed, since control was rebuilt or replaced; see `stemma tenants confirm`"

// policyAttempts is how often a selection begins, if its policy keeps changing.
const policyAttempts = 4

// policyCheck is how far a selection's check of its policy has come.
type policyCheck uint8

const (
	policyUnchecked policyCheck = iota
	policyStands
	policyOutdated
)

// sight is which of a tenant's rows a read sees.
type sight struct {
	horizon extent.Day
	// from is the earliest time that the tenant's policy allows. The rows from unsureFrom up to it are hidden only if that is confirmed.
	from, unsureFrom int64
	// deleted has its deletions of series, and unsure those of them that are not confirmed.
	deleted, unsure tenant.Scopes
}

// first returns the earliest time that is seen, of those from asked on.
func (s sight) first(asked int64) int64 { return max(asked, s.horizon.Start(), s.from) }

// firstUnsure is first if the policy is not confirmed.
func (s sight) firstUnsure(asked int64) int64 { return max(asked, s.horizon.Start(), s.unsureFrom) }

func (s sight) agrees(o sight, asked int64) bool {
	return s.first(asked) == o.first(asked) && s.firstUnsure(asked) == o.firstUnsure(asked) &&
		s.deleted.Sum() == o.deleted.Sum() && s.unsure.Sum() == o.unsure.Sum()
}

func (r *Reader) sightOf(name string) sight {
	horizon, _ := r.lines()
	policy := r.cfg.View.Tenant(name)
	unsure := func(d tenant.SeriesDeletion) bool { return !policy.Confirms(d.ID) }
	return sight{horizon, policy.SureFrom(), policy.From(), policy.Scopes(nil), policy.Scopes(unsure)}
}

// sharedSight is that of all the selections of one read.
type sharedSight struct {
	mu    sync.Mutex
	fixed *sight
	news  policyNews
}

type sharedSightKey struct{}

// AsOneRead returns a context whose selections, all of one tenant, keep the horizon and the policy that the first has confirmed.
func AsOneRead(ctx context.Context) context.Context {
	if ctx.Value(sharedSightKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, sharedSightKey{}, new(sharedSight))
}

// or returns the read's sight. If it has none yet that is present, which it keeps if members have confirmed it.
func (s *sharedSight) or(present sight, confirmed bool) sight {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fixed != nil {
		return *s.fixed
	}
	if confirmed {
		s.fixed = &present
	}
	return present
}

// runVisible reads a selection, less the rows that are hidden.
func (r *Reader) runVisible(ctx context.Context, req Request, sel *scan.Selection, width int, deliver func(*scan.Page) error) (Gaps, error) {
	r.AwaitStart(ctx)
	shared, _ := AsOneRead(ctx).Value(sharedSightKey{}).(*sharedSight)
	if sel.MinTime > sel.MaxTime || len(sel.Keys()) == 0 {
		return Gaps{}, nil
	}
	for range policyAttempts {
		q := r.newRun(req, sel, shared, width, deliver)
		if _, purgeLine := r.lines(); q.hidden && sel.MaxTime < purgeLine.Start() {
			return Gaps{}, nil // nothing brings those days back
		}
		err := q.cover(ctx, sel.Keys())
		if q.checkPolicy(err == nil) != nil {
			continue
		}
		if err == nil {
			err = cmp.Or(q.checkConfirmed(), q.checkEnd())
		}
		if err == nil && !q.gaps.IsEmpty() {
			r.metrics.partial.Inc()
		}
		return q.gaps, err
	}
	return Gaps{}, &GapError{Gaps{List: []Gap{{
		Shard: sel.Keys().Hull(), MinTime: sel.MinTime, MaxTime: sel.MaxTime, Cause: errOldPolicy.Error(),
	}}}}
}

// checkConfirmed reports, once, the rows asked for that an unconfirmed policy hides.
func (q *run) checkConfirmed() error {
	var gaps []Gap
	add := func(minT, maxT int64) {
		gaps = append(gaps, Gap{Shard: q.sel.Keys().Hull(), MinTime: minT, MaxTime: min(maxT, q.askedTo), Cause: causeUnconfirmed})
	}
	from, sure := q.sight.firstUnsure(q.askedFrom), q.sight.first(q.askedFrom)
	if from < sure && from <= q.askedTo {
		add(from, sure-1)
	}
	for _, d := range q.sight.unsure.During(sure, q.askedTo) {
		if q.sel.Deleted.Find(d.ID) != nil {
			add(max(d.MinTime, sure), d.MaxTime)
		}
	}
	if len(gaps) == 0 || q.toldUnconfirmed.Swap(true) && !q.refuses(gaps[0]) {
		return nil
	}
	return q.report(gaps...)
}

// checkEnd reports what this node has heard since the first page, if that leaves the answer short.
func (q *run) checkEnd() error {
	present, first := q.sightOf(q.req.Tenant), q.sight.first(q.askedFrom)
	// The members of a later shard may have been the first to know of a longer retention.
	reopened := sight{horizon: present.horizon, from: q.sight.from}.first(q.askedFrom) < first
	switch {
	case reopened:
		return q.report(q.blindGap(q.sel.Keys().Hull(), errOldPolicy.Error(), nil))
	case !q.hidden && q.checkKept(q.sel) != nil:
		return q.report(q.gap(q.sel.Keys().Hull(), errPurged.Error(), nil))
	}
	return nil
}

// blindGap is gap for keys of which no quorum has spoken. It includes the hidden times, since the policy may be old.
func (q *run) blindGap(keys extent.Range, cause string, waiting []quorum.NodeID) Gap {
	gap := q.gap(keys, cause, waiting)
	gap.MinTime = q.askedFrom
	return gap
}

// newRun narrows a selection to the rows that are seen. If that leaves nothing, it still polls the members, about one instant.
func (r *Reader) newRun(req Request, asked *scan.Selection, shared *sharedSight, width int, deliver func(*scan.Page) error) *run {
	sel := *asked
	q := &run{Reader: r, req: req, sel: &sel, width: width, deliver: deliver, askedFrom: sel.MinTime, askedTo: sel.MaxTime, shared: shared}
	q.sight = shared.or(r.sightOf(req.Tenant), false)
	sel.Floor = q.sight.first(math.MinInt64)
	if sel.MinTime = q.sight.first(sel.MinTime); sel.MinTime > sel.MaxTime || q.sight.from == math.MaxInt64 {
		instant := max(sel.MaxTime, q.sight.horizon.Start())
		q.hidden, sel.MinTime, sel.MaxTime = true, instant, instant
	}
	if len(q.sight.deleted) > 0 && !q.hidden {
		keys := sel.Keys()
		sel.Deleted = slices.DeleteFunc(slices.Clone(q.sight.deleted), func(d *tenant.Scope) bool { return !sel.Meets(d, keys) })
	}
	return q
}

// checkPolicy decides, once, whether the sight that the selection went by still stands. With polled set, members have been heard.
func (q *run) checkPolicy(polled bool) error {
	present := q.sightOf(q.req.Tenant)
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.policyCheck == policyUnchecked {
		confirmed := polled && !q.gaps.refuseWhole()
		if q.policyCheck = policyStands; !q.shared.or(present, confirmed).agrees(q.sight, q.askedFrom) {
			q.policyCheck = policyOutdated
		}
	}
	if q.policyCheck == policyOutdated {
		return errOldPolicy
	}
	return nil
}

// refuseWhole reports whether the gaps would refuse an answer that must be whole.
func (g Gaps) refuseWhole() bool {
	return g.Omitted > 0 || slices.ContainsFunc(g.List, func(gap Gap) bool { return !gap.Accepted })
}

// startPause is how often a waiting query looks whether the node has started.
const startPause = 5 * time.Millisecond

// AwaitStart waits, for a few seconds at most, until the node has learnt the shards and the time, from control or a peer.
// Its port is open before that, and it should not refuse a query that any other node would answer.
func (r *Reader) AwaitStart(ctx context.Context) {
	deadline := r.rt.Uptime() + silencePatience
	for len(r.cfg.View.Shards(extent.All)) == 0 && r.rt.Uptime() < deadline {
		if !sched.Sleep(ctx, r.rt, startPause) {
			return
		}
	}
}
