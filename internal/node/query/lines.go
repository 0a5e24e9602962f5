package query

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// Hidden rows stay on the disks for a day, so a read that began before they were hidden goes on reading them.
// Purged rows leave no trace in what a node knows or claims. So a member that has purged a day of a poll
// does not vouch, and a node that may have erased rows of a page does not send it.

var errPurged = errors.New("rows were purged during the query")

// lines returns the horizon and the purge line to read by. A peer's word can open a day, but hides only those that are purged.
func (r *Reader) lines() (horizon, purgeLine extent.Day) {
	newest := r.cfg.View.Lines()
	return max(min(r.cfg.View.Horizon(), newest.Horizon), newest.PurgeLine), newest.PurgeLine
}

// checkKept fails if this node may have erased some of a selection's rows.
func (r *Reader) checkKept(sel *scan.Selection) error {
	policy := r.cfg.View.Tenants().Of(sel.Tenant)
	unnamed := func(d tenant.SeriesDeletion) bool {
		return d.Stage >= tenant.GivenUp && sel.Deleted.Find(d.ID) == nil && d.During(sel.MinTime, sel.MaxTime) && sel.Meets(d.Scope, sel.Keys())
	}
	if sel.MinTime < policy.KeptFrom() || slices.ContainsFunc(policy.Series, unnamed) {
		return errPurged
	}
	return nil
}

// useOwnScopes spares a selection from another node the parsing of the deletions that this one has too.
func (r *Reader) useOwnScopes(sel *scan.Selection) {
	if len(sel.Deleted) == 0 {
		return
	}
	own := r.cfg.View.Tenants().Of(sel.Tenant).Series
	for i, d := range sel.Deleted {
		sel.Deleted[i] = cmp.Or(own.Find(d.ID).Scope, d)
	}
}

// Visible is which rows the cluster shows.
type Visible struct {
	Horizon, PurgeLine extent.Day
	Policies           tenant.Policies `cbor:"Rules"`
	// Unconfirmed has the shards of which two proven members did not answer, or all if a policy is unconfirmed.
	// If there are any, the rest may be old.
	Unconfirmed Gaps
	// AllPurges says that two members of most shards answered. No node begins a purge before two of most shards have stored it.
	AllPurges bool
}

// Visible polls the members of every shard, and returns the newest that they and this node have heard.
func (r *Reader) Visible(ctx context.Context) (Visible, error) {
	q := &run{
		Reader: r, req: Request{Partial: true}, sel: &scan.Selection{MinTime: math.MaxInt64, MaxTime: math.MaxInt64},
		width: shardWidth, askedFrom: math.MinInt64, hidden: true,
	}
	err := q.cover(ctx, extent.Ranges{extent.All})
	allPurges := 2*(len(q.gaps.List)+q.gaps.Omitted) < len(r.cfg.View.Shards(extent.All))
	horizon, purgeLine := r.lines()
	policies := r.cfg.View.Tenants()
	if slices.ContainsFunc(policies.All(), func(policy *tenant.Policy) bool { return r.cfg.View.Tenant(policy.Name).Unconfirmed != nil }) {
		q.gaps.add(q.blindGap(extent.All, causeUnconfirmed, nil))
	}
	return Visible{horizon, purgeLine, policies, q.gaps, allPurges}, err
}

// confirm only polls the members, for their lines and policies.
func (s *shardRead) confirm(ctx context.Context) error {
	s.prepare(s.rec.Voters(), false)
	s.poll.ask(ctx, true)
	heard, err := s.hear(ctx, answers.quorate)
	if err != nil || heard.quorate() {
		return err
	}
	return s.report(s.unvouchedGap(heard))
}
