package ruler

import (
	"cmp"
	"slices"
	"time"
)

// makeUpSpan and maxDebts bound what a group makes up, by age and by the number of slots.
const makeUpSpan, maxDebts = time.Hour, 720

// debt is a slot that some recording rules have missed.
type debt struct {
	slot int64
	// before has, for each of those rules, the series that it last recorded before the slot.
	before map[int]seriesSet
	// partly has those that have some rows for it. Their series before it are only the ones that lack a row.
	partly []int
	// overrun says that it was missed only because the group takes longer than its interval.
	overrun bool
	// lost has the rules that have given it up.
	lost []int
}

func (d *debt) owes(i int) bool {
	_, owes := d.before[i]
	return owes
}

// owe notes a slot as missed by a recording rule.
func (g *group) owe(slot int64, i int, before seriesSet) *debt {
	k, found := slices.BinarySearchFunc(g.debts, slot, func(d *debt, slot int64) int { return cmp.Compare(d.slot, slot) })
	if !found {
		g.debts = slices.Insert(g.debts, k, &debt{slot: slot, before: map[int]seriesSet{}})
		g.r.metrics.owed.Inc()
	}
	g.debts[k].before[i] = before
	return g.debts[k]
}

// following returns the debt of the slot after the k-th debt's, if a rule owes that too.
func (g *group) following(k, i int) *debt {
	if k+1 < len(g.debts) && g.debts[k+1].slot == g.debts[k].slot+g.interval() && g.debts[k+1].owes(i) {
		return g.debts[k+1]
	}
	return nil
}

// passOver leaves the k-th debt unpaid, so that the same series come before the next.
func (g *group) passOver(k int) {
	for i, before := range g.debts[k].before {
		if next := g.following(k, i); next != nil && !slices.Contains(g.debts[k].partly, i) {
			next.before[i] = before
		}
	}
}

// oldestOwed returns the first slot that is still made up when another is due.
func (g *group) oldestOwed(due int64) int64 {
	return due - g.interval()*min(max(makeUpSpan.Milliseconds()/g.interval(), 2), maxDebts)
}

func (g *group) dropOldDebts(due int64) {
	for len(g.debts) > 0 && g.debts[0].slot < g.oldestOwed(due) {
		g.passOver(0)
		g.debts = slices.Delete(g.debts, 0, 1)
		g.r.metrics.owed.Dec()
		g.r.metrics.givenUp.Inc()
	}
}

// dropSettled drops the debts that no rule owes any more.
func (g *group) dropSettled() {
	g.debts = slices.DeleteFunc(g.debts, func(d *debt) bool {
		if len(d.before) > 0 {
			return false
		}
		if g.r.metrics.owed.Dec(); len(d.lost) > 0 {
			g.r.metrics.givenUp.Inc()
		} else {
			g.r.metrics.madeUp.Inc()
		}
		return true
	})
}

func (g *group) forgetDebts() {
	g.r.metrics.owed.Sub(float64(len(g.debts)))
	g.debts = nil
}

// renumberDebts keeps the debts of the rules that a change has left as they were, given their new places by their old.
func (g *group) renumberDebts(kept map[int]int) {
	for k, old := range g.debts {
		d := &debt{slot: old.slot, before: map[int]seriesSet{}}
		g.debts[k] = d
		for was, before := range old.before {
			if i, stays := kept[was]; stays && len(old.lost) == 0 {
				if d.before[i] = before; slices.Contains(old.partly, was) {
					d.partly = append(d.partly, i)
				}
			} else {
				d.lost = []int{-1}
			}
		}
	}
	g.dropSettled()
}

// giveUpBetween counts the slots from one time to before another as given up.
func (g *group) giveUpBetween(from, to int64) {
	if from < to && slices.ContainsFunc(g.rules, func(r *rule) bool { return r.recording != nil }) {
		g.r.metrics.givenUp.Add(float64((to - from) / g.interval()))
	}
}

// skipTo notes that the slots up to one have not been evaluated when they were due.
func (g *group) skipTo(last int64) {
	if last <= g.done {
		return
	}
	g.r.metrics.skipped.Add(float64((last - g.done) / g.interval()))
	g.giveUpBetween(g.done+g.interval(), g.oldestOwed(last))
	overrun := g.took > g.stored.Every() && !slices.ContainsFunc(g.rules, func(r *rule) bool { return isOutage(r.err) })
	for slot := max(g.done+g.interval(), g.oldestOwed(last)); slot <= last; slot += g.interval() {
		for i, r := range g.rules {
			if r.recording != nil && r.done != slot {
				g.owe(slot, i, r.series).overrun = overrun && slot <= g.began.Add(g.took).UnixMilli()
			}
		}
	}
	g.done = last
	g.dropOldDebts(last)
}

// firstUnsettled returns the first slot that a node which takes the group over may have to make up.
func (g *group) firstUnsettled(now, changed int64, known progress) int64 {
	due := g.slotAt(now)
	return max(g.slotAt(changed)+g.interval(), g.oldestOwed(due), g.slotAt(min(known.Settled, due)))
}

// owedRun is some slots in a row that a rule owes.
type owedRun struct {
	Rule uint64 `cbor:"1,keyasint"`
	From int64  `cbor:"2,keyasint"`
	To   int64  `cbor:"3,keyasint"`
}

// maxOwedRuns bounds those that a group tells of.
const maxOwedRuns = 256

func (g *group) owedRuns() (runs []owedRun) {
	for i, r := range g.rules {
		hash := r.hash()
		for _, d := range g.debts {
			switch last := len(runs) - 1; {
			case !d.owes(i):
			case last >= 0 && runs[last].Rule == hash && runs[last].To+g.interval() == d.slot:
				runs[last].To = d.slot
			case len(runs) < maxOwedRuns:
				runs = append(runs, owedRun{hash, d.slot, d.slot})
			}
		}
	}
	return runs
}

// oweGaps notes the slots from first on that a rule has missed, by its rows. Those are the slots in which one of its series has
// neither a value nor a marker, and those in which it has no row at all, since an empty answer leaves none either.
func (g *group) oweGaps(i int, own *ownRows, first int64) {
	t, step := own.trace, g.interval()
	// opened has by how many the series that lack a row grow at each time.
	opened := map[int64]int{}
	for _, e := range own.ends {
		if opened[max(e.T+step, g.rowTime(first))]++; e.next != 0 {
			opened[e.next]--
		}
	}
	var before seriesSet
	hash := own.rule.hash()
	told := slices.DeleteFunc(slices.Clone(g.progress().Owed), func(run owedRun) bool { return run.Rule != hash })
	for slot, lacking, due := first, 0, g.slotAt(t.now); slot <= due; slot += step {
		at := g.rowTime(slot)
		lacking += opened[at]
		wrote := own.wroteAt(at)
		isTold := slices.ContainsFunc(told, func(run owedRun) bool { return run.From <= slot && slot <= run.To })
		if owed := lacking > 0 || !wrote || isTold || g.isPledged(own.rule, slot); !owed || (slot == due && own.rule.done != due) || at <= own.rule.written {
			before = nil
			continue
		}
		if before == nil {
			before = own.series(func(e end) bool { return e.T < at && (e.next == 0 || e.next > at) })
		}
		if d := g.owe(slot, i, before); wrote {
			d.partly, before = append(d.partly, i), nil
		}
	}
}

func (g *group) owes(i int, slot int64) bool {
	return slices.ContainsFunc(g.debts, func(d *debt) bool { return d.slot == slot && d.owes(i) })
}

// lacks reports whether a rule owes a slot that lies within some milliseconds before another, with or without those that were overrun.
func (g *group) lacks(i int, slot, reach int64, overrun bool) bool {
	return reach > 0 && slices.ContainsFunc(g.debts, func(d *debt) bool {
		return d.slot < slot && slot-d.slot < reach+g.interval() && d.owes(i) && (overrun || !d.overrun)
	})
}
