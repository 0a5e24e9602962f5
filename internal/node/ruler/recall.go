package ruler

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/lease"
)

// A group's state is in the rows that it has recorded. Where a row may be a rival's, the rule's query is repeated for its
// time, and the row is the rule's own only if that answer has it. A group neither resolves nor marks any other.

// repeatWithin bounds the queries that one recall repeats.
const repeatWithin = 10 * time.Second

// recall takes the group's state from its rows. If those may be short it returns why, and uses them only for want of any other state.
func (g *group) recall(ctx context.Context) error {
	clock, doubt := g.r.View.Clock.Now()
	if clock.UnixMilli() == 0 {
		clock = g.r.rt.Now()
	}
	now, known := clock.UnixMilli(), g.lease.Progress()
	t, err := g.newTrace(ctx, now)
	if err != nil {
		return err
	}
	changed := min(g.stored.Version.Time(), now)
	t.endless = doubt != nil
	if err := g.readTrace(ctx, t, slices.Concat(g.rules, t.removed)); err != nil {
		return err
	}
	unsure := cmp.Or(doubt, t.Refusal)
	if unsure == nil || !g.hasState {
		g.fetchNotes(ctx)
	}
	open := g.openPledges(ctx)
	// Memory is better than rows if no other node has had the group. A hole or a doubt then does not stop it.
	if g.evaluated != 0 && g.evaluated <= now && max(known.Evaluated, g.lastNoted(t)) <= g.evaluated && t.latest <= g.rowTime(g.evaluated) && doubt == nil && !t.away && (unsure == nil || g.lease.IsHeld()) {
		g.takeOn(slices.DeleteFunc(open, func(p lease.Pledge) bool { return p.Slot <= g.evaluated }))
		g.takeWaits(now, g.evaluated, known)
		return nil
	}
	if unsure != nil && g.hasState {
		return unsure
	}
	c, cancel := g.recollect(ctx, t)
	defer cancel()
	// The slot that is due is evaluated at once, by the rules that its last evaluator did not come to.
	g.done, g.ended = max(g.slotAt(changed), g.slotAt(now)-g.interval()), nil
	g.inherited, g.orphans = g.slotAt(now), nil
	ran, due := max(g.evaluated, known.Evaluated), g.rowTime(g.inherited)
	// A rule that reads no series runs in the wait after an outage too. Its rows must not hide that outage.
	ranBefore := ran
	// An empty answer leaves no row. It must not be asked for again once later rules have theirs, which it may read.
	passed, unclaimed := known.Finished == g.inherited, seriesSet{}
	failed := new(big.Int).SetBytes(known.Failed)
	// wholeAt has the last slot of each rule's rows, if it has them all.
	var wholeAt []int64
	for i, r := range slices.Backward(g.rules) {
		own := c.of(r)
		own.addUnclaimed(unclaimed)
		own.noteOrphans(i)
		last := own.lastWrite()
		open = slices.DeleteFunc(open, func(p lease.Pledge) bool { return p.Rule == r.hash() && g.rowTime(p.Slot) < last })
		r.series, r.done, r.lacks, r.mayRetry, r.wrote = own.live(), 0, nil, false, 0
		if passed = passed || last == due; passed {
			r.done = g.inherited
		}
		whole := own.isWholeAt(last, open)
		if wholeAt = append(wholeAt, 0); whole {
			wholeAt[len(wholeAt)-1] = c.slotOf(last)
		}
		shown := whole && last == due
		r.failedThen, r.untold = !shown && known.Finished == g.inherited && failed.Bit(i) == 1, !shown && known.Finished != g.inherited
		if r.failedThen && len(r.readsAhead) == 0 && last != due {
			r.done = 0
		}
		if len(r.selectors) > 0 {
			ranBefore = max(ranBefore, own.slot())
		}
		if ran = max(ran, own.slot()); r.alerting != nil {
			own.restoreAlerts(ctx)
		}
	}
	g.takeOn(open)
	for _, r := range g.rules {
		unclaimed = unclaimed.without(r.series)
	}
	if len(unclaimed) > 0 {
		g.ended = append(g.ended, unclaimed)
	}
	for _, r := range t.removed {
		own := c.of(r)
		own.noteOrphans(-1)
		if live := own.live(); len(live) > 0 {
			g.ended = append(g.ended, live)
		}
	}
	if g.hasState = g.hasState || t.latest != 0; unsure == nil && g.lease.IsHeld() {
		g.countTakeover(t, known, ran, !slices.ContainsFunc(wholeAt, func(slot int64) bool { return slot < ran }))
	}
	g.takeWaits(now, ranBefore, known)
	return unsure
}

// recollection sorts a trace's rows into the group's own and the others.
type recollection struct {
	*group
	trace *trace
	// others are the tenant's groups, if listed says that they could be read.
	others []outline
	listed bool
	ctx    context.Context //nolint:containedctx // it lasts no longer than the recollection
}

func (g *group) recollect(ctx context.Context, t *trace) (*recollection, context.CancelFunc) {
	c := &recollection{group: g, trace: t}
	if t.latest != 0 && !t.away {
		others, err := g.r.outlinesOf(ctx, g.Tenant)
		c.others, c.listed = others, err == nil
	}
	var cancel context.CancelFunc
	if c.ctx, cancel = g.r.rt.WithTimeout(ctx, repeatWithin); t.away {
		cancel() // each query would wait, and be refused
	}
	return c, cancel
}

// ownRows are the rows of a trace that are one rule's.
type ownRows struct {
	*recollection
	rule   *rule
	rivals rivals
	noted  notedAlerts
	// ends are its own, the latest first. doubted has the live ones that are not known to be.
	ends, doubted []end
	answers       map[int64]*pastAnswer
}

// pastAnswer has a rule's values and annotations at some time, by the hash of each series or alert. It is nil if the query failed.
type pastAnswer struct {
	values      map[uint64]float64
	annotations map[uint64]labels.Labels
}

func (a *pastAnswer) has(hash uint64) (found bool) {
	if a != nil {
		_, found = a.values[hash]
	}
	return found
}

func (c *recollection) of(r *rule) *ownRows {
	o := &ownRows{recollection: c, rule: r, rivals: c.rivalsOf(r, c.others, c.listed), noted: alertsOf(c.noteOn(r, c.trace)), answers: map[int64]*pastAnswer{}}
	ends, verdicts := c.trace.byRule[r].ends, map[uint64]bool{}
	notedBySeries := map[uint64]*rules.Alert{}
	for _, a := range o.noted.byHash {
		if hash := r.hashOf(a.Labels); notedBySeries[hash] == nil || a.ResolvedAt.IsZero() {
			notedBySeries[hash] = a
		}
	}
	slices.SortStableFunc(ends, func(a, b end) int { return cmp.Compare(b.slot, a.slot) })
	for _, e := range ends {
		own := !e.irregular && !e.continued && !o.rivals.mayWrite(e.Metric, e.T)
		if !own {
			hash := r.hashOf(e.Metric)
			if _, judged := verdicts[hash]; !judged {
				noted := notedBySeries[hash]
				verdicts[hash] = (noted != nil && (noted.ResolvedAt.IsZero() || e.slot <= o.noted.slot)) || o.answerAt(e.T).has(hash)
			}
			own = verdicts[hash]
		}
		if own {
			o.ends = append(o.ends, e)
		} else {
			o.doubted = append(o.doubted, e)
		}
	}
	return o
}

// hashOf identifies a recorded series, or an alert by its labels or by either of its series.
func (r *rule) hashOf(set labels.Labels) uint64 {
	if r.alerting == nil {
		return set.Hash()
	}
	return labels.NewBuilder(set).Del(rows.MetricName, stateLabel).Labels().Hash()
}

// alertHash returns that of an alert's labels, from its series of ALERTS_FOR_STATE.
func alertHash(series labels.Labels) uint64 {
	return labels.NewBuilder(series).Del(rows.MetricName).Labels().Hash()
}

func (o *ownRows) answerAt(at int64) *pastAnswer {
	if known, asked := o.answers[at]; asked || o.ctx.Err() != nil {
		return known
	}
	o.answers[at] = nil
	found := &pastAnswer{map[uint64]float64{}, map[uint64]labels.Labels{}}
	samples, _, err := o.query(o.ctx, o.rule.expr, time.UnixMilli(at))
	switch {
	case err != nil:
	case o.rule.recording != nil:
		samples, err = o.relabel(o.ctx, o.rule, samples, at, 0)
	default:
		e := o.expansionAt(o.slotOf(at))
		_, err = e.label(o.ctx, o.rule.alerting, samples, found.annotations)
		err = cmp.Or(err, e.lastRefusal)
	}
	if err != nil {
		return nil
	}
	for _, s := range samples {
		found.values[o.rule.hashOf(s.Metric)] = s.F
	}
	o.answers[at] = found
	return found
}

func (c *recollection) slotOf(at int64) int64 {
	on, _ := c.trace.scheduleAt(at)
	return at + on.offset
}

// slot returns the last at which one of the rule's series has ended, or 0.
func (o *ownRows) slot() int64 {
	if len(o.ends) == 0 {
		return 0
	}
	return o.ends[0].slot
}

// wroteAt reports whether the rule has rows of a time. Those that may be a rival's count only up to its last own.
func (o *ownRows) wroteAt(at int64) bool {
	return o.trace.byRule[o.rule].times[at] && ((len(o.ends) > 0 && at <= o.ends[0].T) || !o.rivals.writeAt(at))
}

// lastWrite returns the last time of the rule's rows, or 0.
func (o *ownRows) lastWrite() (last int64) {
	for at := range o.trace.byRule[o.rule].times {
		if at > last && o.wroteAt(at) {
			last = at
		}
	}
	return last
}

// isWholeAt reports whether the rule has all the rows of its last write. One that has failed, or whose node has, may be stored in part.
func (o *ownRows) isWholeAt(last int64, open []lease.Pledge) bool {
	return last != 0 && !slices.ContainsFunc(o.ends, func(e end) bool { return e.T < last }) && !slices.ContainsFunc(open, func(p lease.Pledge) bool {
		return p.Rule == o.rule.hash() && o.rowTime(p.Slot) == last && len(addedBy(p).without(o.rule.series)) > 0
	})
}

// addUnclaimed adds the doubted series that are the group's all the same, since their only rivals are its own rules.
func (o *ownRows) addUnclaimed(set seriesSet) {
	outside := slices.DeleteFunc(slices.Clone(o.rivals), func(r rival) bool { return o.listed && r.schedule == always })
	for _, e := range o.doubted {
		if !e.irregular && !e.continued && !outside.mayWrite(e.Metric, e.T) {
			set.add(e.Metric)
		}
	}
}

func (o *ownRows) live() seriesSet {
	set := seriesSet{}
	for _, e := range o.ends {
		set.add(e.Metric)
	}
	return set
}
