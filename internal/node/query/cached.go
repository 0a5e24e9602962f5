package query

import (
	"context"
	"crypto/sha256"
	"errors"
	"math/bits"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/node/query/results"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// A plan's result is kept with the writes that it covers. The next query polls as any does, and takes from it
// only the steps in whose windows no other write has a row, and no row has vanished, been hidden or been brought back.

const (
	// The cache takes at most resultsShare of the memory for scans, by its denominator, beside that.
	resultsShare, defaultResultBytes = 2, 256 << 20
	// Plans that span less than minCachedSpan are not cached. Below largeSpan, they must also have read largeRows.
	minCachedSpan, largeSpan = 4 * time.Hour, 24 * time.Hour
	largeRows                = 64 << 10
	// savedByEncoding is how much smaller a point without a carry is in the cache than in a table.
	savedByEncoding = pushdown.AggregateBytes - 9
	// maxStaleRuns bounds the runs of steps that are evaluated again, since each takes a poll.
	maxStaleRuns = 8
)

// cached fills the table, from the cache as far as it can. evaluate must add some runs of steps.
func (ru *rollup) cached(ctx context.Context, evaluate func(context.Context, []leg) (Gaps, error)) (Gaps, error) {
	ctx, stale := AsOneRead(ctx), []leg{{ru.plan, 0}}
	var room pace.Place
	defer room.Leave()
	slot := ru.openSlot(ctx, &room)
	if slot == nil {
		room.Leave()
		return evaluate(ctx, stale)
	}
	ru.caches = true
	var newer results.Result
	defer func() { slot.Close(ctx, newer) }()

	ctx, noted := withReadings(ctx)
	all, found := ru.request(ru.plan), slot.Basis != nil && slot.Steps > 0
	var due *owed
	if found {
		if due = ru.findOwed(ctx, all); due != nil {
			stale = ru.reuse(ctx, slot.Result, due)
		}
		if slot.Groups = nil; due != nil && noted.outer != nil {
			noted.outer.add(all.reading(due.writes()))
		}
	}
	err := ru.chargeGrowth()
	if room.Leave(); err != nil || len(stale) == 0 {
		return Gaps{}, err
	}
	gaps, err := evaluate(ctx, stale)
	if useless := errors.Is(err, pushdown.ErrDeclined) || err == nil && !ru.isWorthKeeping(stale); useless || err != nil || !gaps.IsEmpty() {
		if useless && ru.expression != "" && (found || slot.Basis == nil) {
			newer.Basis = new(results.Basis) // so that the next query goes straight to the operands
		}
		return gaps, err
	}
	if !found {
		due = ru.findOwed(ctx, all)
	}
	if due == nil {
		return gaps, nil
	}
	if groups := scan.EncodeGroups(ru.table.Groups()); int64(len(groups)) <= ru.results.MaxBytes {
		newer.Groups, newer.Basis = groups, &results.Basis{
			Start: ru.plan.Start, Steps: ru.plan.Steps, From: due.from, Deleted: due.deleted,
			Covered: due.covered(ctx, noted.all), Conflicts: ru.table.Conflicts(),
			Sources: extent.UnionByDay(due.writes(), noted.writes()), // a step that was reused has only rows that are owed
		}
	}
	return gaps, nil
}

func (ru *rollup) spans(d time.Duration) bool {
	minT, maxT := ru.plan.Times()
	return maxT-minT+1 >= d.Milliseconds()
}

// openSlot returns nil if the plan is not cached, or its node does not answer.
func (ru *rollup) openSlot(ctx context.Context, room *pace.Place) *results.Slot {
	if ru.req.NoCache || !ru.spans(minCachedSpan) {
		return nil
	}
	if ru.plan.Steps == 1 && !ru.spans(2*largeSpan) { // most are rules', whose times never recur
		return nil
	}
	key := ru.key()
	home := ru.homeOf(key)
	if home == "" {
		return nil
	}
	slot, _ := ru.results.Open(ctx, ru.cfg.View.Addr(home), key, ru.plan.Start, func() (err error) {
		*room, err = ru.large.Take(ctx, ru.req.Tenant)
		return err
	})
	return slot
}

// key is the same for plans that differ only in which of one series of steps they have. Those of
// very different lengths are kept apart, or they would replace each other. So are those of two releases, whose answers may differ.
func (ru *rollup) key() results.Key {
	req, plan, shape := ru.req, ru.plan, *ru.plan
	shape.Start, shape.Steps, shape.Sliced = (plan.Start%plan.Step+plan.Step)%plan.Step, bits.Len(uint(plan.Steps)), false
	encoded, _ := cbor.Marshal([]any{ // cannot fail
		&scan.Selection{Tenant: req.Tenant, Matchers: req.Matchers, Subset: req.Subset, Plan: &shape}, req.skip, req.Piece, []byte(ru.expression), compat.Release,
	})
	return sha256.Sum256(encoded)
}

// homeOf returns the member that keeps a key's result, of the selection's first shard. Every node picks the same.
func (ru *rollup) homeOf(key results.Key) (home quorum.NodeID) {
	keys := ru.req.keys()
	if len(keys) == 0 {
		return ""
	}
	var highest uint64
	for _, rec := range ru.cfg.View.Shards(extent.Range{First: keys[0].First, Last: keys[0].First}) {
		for _, n := range rec.Voters() {
			if weight := xxh3.HashString(string(key[:]) + string(n)); weight >= highest && ru.cfg.Endpoint.Score(n) < rpc.Sick {
				home, highest = n, weight
			}
		}
	}
	return home
}

// isWorthKeeping reports whether the table would save more than it costs to store.
func (ru *rollup) isWorthKeeping(evaluated []leg) bool {
	points, bytes := ru.table.Size()
	read := ru.table.Count(pushdown.Counts{}).Read
	if ru.spans(largeSpan) {
		read += largeRows
	}
	// An expression that was mostly reused has shown its worth before.
	saves := read >= max(largeRows, points/4) || ru.expression != "" && evaluated[0].plan != ru.plan
	// Nothing says which steps deserve the warning of Unseen.
	return saves && bytes-points*savedByEncoding <= ru.results.MaxBytes && !ru.table.Unseen.Load()
}

// reuse adds the steps of a result that still hold to the table, and returns the others.
func (ru *rollup) reuse(ctx context.Context, old results.Result, due *owed) []leg {
	plan := ru.plan
	_, maxT := plan.Times()
	groups, err := scan.DecodeGroups(old.Groups, &pushdown.Plan{Steps: old.Steps})
	// Of all conflicts only one is known. Once that is out of range, only the rows can tell whether there are others.
	if c := old.Conflicts; err != nil || len(old.Sources) == 0 || old.Deleted != due.deleted || c.Count > 0 && (c.Time < due.from || maxT < c.Time) {
		return []leg{{plan, 0}}
	}
	shift := int((old.Start - plan.Start) / plan.Step)
	stale := make([]bool, plan.Steps)
	mark := func(from, to int) {
		for i := max(from, 0); i < min(to, len(stale)); i++ {
			stale[i] = true
		}
	}
	mark(0, shift)
	mark(shift+old.Steps, plan.Steps)
	changed := due.changes(ctx, old.Basis)
	// Where both plans have steps, the rows between the two earliest times were hidden from one of them.
	begins := max(old.Start, plan.Start) - plan.Window + 1
	if was, is := max(old.From, begins), max(due.from, begins); was != is {
		changed = append(changed, extent.Period{MinTime: min(was, is), MaxTime: max(was, is) - 1})
	}
	for _, p := range changed {
		mark(plan.StepsBefore(p.MinTime), plan.StepsBefore(p.MaxTime+plan.Window))
	}
	runs := runsOf(plan, stale)
	reused := plan.Steps
	for _, l := range runs {
		mark(l.first, l.first+l.plan.Steps)
		reused -= l.plan.Steps
	}
	for _, g := range groups {
		g.From += shift
		if g.Keep(func(step int) bool { return 0 <= step && step < len(stale) && !stale[step] }) {
			ru.table.Adopt(g)
		}
	}
	conflicts := old.Conflicts
	conflicts.Count = min(conflicts.Count, 1)
	ru.table.NoteConflicts(conflicts)
	ru.metrics.reused.Add(float64(reused))
	return runs
}

// runsOf returns a few legs that have all the marked steps of a plan.
func runsOf(plan *pushdown.Plan, marked []bool) (runs []leg) {
	for bridged := 0; len(runs) == 0 && bridged == 0 || len(runs) > maxStaleRuns; bridged = 2*bridged + 1 {
		runs = nil
		for step, is := range marked {
			switch last := len(runs) - 1; {
			case !is:
			case last >= 0 && step <= runs[last].first+runs[last].plan.Steps+bridged:
				runs[last].plan.Steps = step + 1 - runs[last].first
			default:
				runs = append(runs, leg{plan.Slice(step, step+1), step})
			}
		}
	}
	if len(runs) == 1 && runs[0].plan.Steps == plan.Steps {
		runs[0].plan = plan
	}
	return runs
}

// ForgetResults empties this node's share of the cache, whose keys name no tenant.
func (r *Reader) ForgetResults() { r.results.Clear() }

// Expression is a range query that its caller evaluates, and whose answer is cached like a plan's result.
type Expression struct {
	// Name has all that decides a step's result, but for the tenant, the step's time and the rows.
	Name      string
	Selectors [][]*labels.Matcher
	// Windows has only the steps, and the times at which any selector looks for each. It names no function.
	Windows pushdown.Plan
	// Evaluate adds some steps to the table, and must read within ctx. It fails with pushdown.ErrDeclined if a table cannot hold their result.
	Evaluate func(ctx context.Context, first, steps int, table *pushdown.Accumulator) (Gaps, error)
}

// Recall returns an expression's answer, having had only those steps evaluated that the cache lacks.
// It fails with pushdown.ErrDeclined if the cache is of no use.
func (r *Reader) Recall(ctx context.Context, req Request, e *Expression) (*pushdown.Accumulator, Gaps, error) {
	req.skip = extent.Ranges{extent.All}
	for _, matchers := range e.Selectors {
		req.skip = req.skip.Subtract(Request{Tenant: req.Tenant, Matchers: matchers}.keys())
	}
	ru := r.newRollup(req, &e.Windows)
	ru.expression = e.Name
	gaps, err := ru.cached(ctx, func(ctx context.Context, runs []leg) (gaps Gaps, _ error) {
		if !ru.caches {
			return gaps, pushdown.ErrDeclined
		}
		for _, run := range runs {
			more, err := e.Evaluate(ctx, run.first, run.plan.Steps, ru.table)
			if gaps.Merge(more); err != nil {
				return gaps, err
			}
		}
		return gaps, nil
	})
	return ru.table, gaps, err
}

// stretchShare is the part of its steps, by its denominator, with which a plan that was too slow is tried again.
const stretchShare = 4

// evaluate adds a leg to the table. The keys for which a replica finds it too slow are evaluated afterwards, a stretch of
// steps at a time, so that other reads have their turn between the stretches.
func (ru *rollup) evaluate(ctx context.Context, req Request, l leg) (gaps Gaps, _ error) {
	// rest is some steps on some keys. No two overlap.
	type rest struct {
		skip     extent.Ranges
		from, to int
	}
	var series seriesTally
	for todo, most := []rest{{req.skip, 0, l.plan.Steps}}, l.plan.Steps; len(todo) > 0; todo = todo[1:] {
		next := todo[0]
		if end := next.from + most; end < next.to {
			todo, next.to = append(todo, rest{next.skip, end, next.to}), end
		}
		own, plan := req, l.plan.Slice(next.from, next.to)
		plan.Sliced = l.plan.Sliced // a replica that may join twins may go on doing so
		own.MinTime, own.MaxTime = plan.Times()
		own.skip, own.Charge = next.skip, series.charging(next.from, req.charge)
		more, postponed, err := ru.evaluateSome(ctx, own, leg{plan, l.first + next.from})
		if gaps.Merge(more); err != nil {
			return gaps, err
		}
		if len(postponed) > 0 {
			if plan.Steps == 1 {
				return gaps, scan.ErrMalformed
			}
			next.skip, most = extent.Ranges{extent.All}.Subtract(postponed), (plan.Steps+stretchShare-1)/stretchShare
			todo = append(todo, next)
		}
	}
	return gaps, nil
}
