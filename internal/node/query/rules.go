package query

import (
	"context"
	"errors"
	"math"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// A tenant's rule hides rows by their time, and this node's copy of it may be old: it would then show rows that are
// deleted, or hide ones that are back. Control confirms a change once two members of each of the tenant's shards have
// it, so every poll hears of it. A selection delivers nothing until then, and begins again if it went by an old rule.

var errOldRule = errors.New("the tenant's retention or deletion changed during the query")

// ruleAttempts is how often a selection begins, if its rule keeps changing.
const ruleAttempts = 4

// ruleCheck is how far a selection's check of its rule has come.
type ruleCheck uint8

const (
	ruleUnchecked ruleCheck = iota
	ruleStands
	ruleOutdated
)

// run reads a selection, less the rows that are hidden.
func (r *Reader) run(ctx context.Context, req Request, sel *scan.Selection, width int, deliver func(*scan.Page) error) (Gaps, error) {
	r.AwaitStart(ctx)
	sel.MinTime = max(sel.MinTime, r.cfg.View.Horizon().Start())
	if sel.MinTime > sel.MaxTime || len(sel.Keys()) == 0 {
		return Gaps{}, nil
	}
	for range ruleAttempts {
		q := r.newRun(req, *sel, width, deliver)
		err := q.cover(ctx, sel.Keys())
		if q.checkRule() != nil {
			continue
		}
		// The first page of a partial answer may have come without a quorum, and the newer rule after it.
		if err == nil && req.Partial && !q.gaps.IsEmpty() && q.ruleHasChanged() {
			err = q.report(q.blindGap(sel.Keys().Hull(), errOldRule.Error(), nil))
		}
		if err == nil && !q.gaps.IsEmpty() {
			r.metrics.partial.Inc()
		}
		return q.gaps, err
	}
	return Gaps{}, &GapError{Gaps{List: []Gap{{
		Shard: sel.Keys().Hull(), MinTime: sel.MinTime, MaxTime: sel.MaxTime, Cause: errOldRule.Error(),
	}}}}
}

// blindGap is gap for keys of which no quorum has spoken. It includes the hidden times, since the rule may be old.
func (q *run) blindGap(keys extent.Range, cause string, waiting []quorum.NodeID) Gap {
	gap := q.gap(keys, cause, waiting)
	gap.MinTime = q.askedFrom
	return gap
}

func (q *run) ruleHasChanged() bool { return q.cfg.View.Tenants().Of(q.req.Tenant).From() != q.from }

// newRun narrows a selection by its tenant's rule. If that leaves nothing, it still polls the members, about one instant.
func (r *Reader) newRun(req Request, sel scan.Selection, width int, deliver func(*scan.Page) error) *run {
	q := &run{Reader: r, req: req, sel: &sel, width: width, deliver: deliver, askedFrom: sel.MinTime}
	q.from = r.cfg.View.Tenants().Of(req.Tenant).From()
	if sel.MinTime = max(sel.MinTime, q.from); sel.MinTime > sel.MaxTime || q.from == math.MaxInt64 {
		q.sel = &scan.Selection{
			Tenant: sel.Tenant, Matchers: sel.Matchers, MinTime: sel.MaxTime, MaxTime: sel.MaxTime, Yield: scan.YieldSeries,
		}
		q.req.Charge, q.deliver = nil, func(*scan.Page) error { return nil }
	}
	return q
}

// checkRule decides, once, whether the rule that the selection went by still stands.
func (q *run) checkRule() error {
	changed := q.ruleHasChanged()
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.ruleCheck == ruleUnchecked {
		if q.ruleCheck = ruleStands; changed {
			q.ruleCheck = ruleOutdated
		}
	}
	if q.ruleCheck == ruleOutdated {
		return errOldRule
	}
	return nil
}
