package ruler

import (
	"cmp"
	"math/big"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/lease"
)

// A slot is evaluated while it is due, or never. Until the next is due, a rule that was refused or has waited is tried again.
// A slot that some rule is then still without counts as missed.

// isIncomplete reports whether some rule has no answer for the last slot.
func (g *group) isIncomplete() bool {
	return slices.ContainsFunc(g.rules, func(r *rule) bool { return r.lacks != nil })
}

// skipTo ends the slots up to one, and counts those that were missed.
func (g *group) skipTo(last int64) {
	if g.isIncomplete() {
		g.r.metrics.givenUp.Inc()
	}
	for _, r := range g.rules {
		r.lacks, r.mayRetry = nil, false
	}
	if g.excused == g.done+g.interval() && g.excused <= last {
		g.done = g.excused
	}
	if skipped := (last - g.done) / g.interval(); skipped > 0 {
		g.r.metrics.skipped.Add(float64(skipped))
		g.r.metrics.givenUp.Add(float64(skipped))
		g.done = last
	}
}

// countTakeover counts the slots that the group's last evaluator has neither finished nor counted. It has counted
// those before ran, which is the last with a sign of it, or 0. whole says that each rule has all its rows of that one.
func (g *group) countTakeover(t *trace, known lease.Progress, ran int64, whole bool) {
	from, changed := max(ran, known.Settled), min(g.stored.Version.Time(), t.now)
	switch {
	case from == 0 || from < t.deletedUntil:
		if t.now-changed < newFor.Milliseconds() { // it begins with the slot that is due
			g.excused = g.inherited
			return
		}
		from = max(g.slotAt(changed)+g.interval(), g.slotAt(g.schedule().recalledFrom(t.now)))
	case whole:
		from = max(from, ran+g.interval())
	}
	if from > g.inherited {
		g.excused = g.inherited
	}
	g.r.metrics.givenUp.Add(float64(max(g.done+g.interval()-from, 0) / g.interval()))
}

// retryAt returns when a rule is tried again for the last slot, or 0.
func (g *group) retryAt(r *rule) int64 {
	// Its own rows and those of later rules would be in its answer, as they never are in Prometheus.
	if !r.mayRetry || slices.ContainsFunc(r.readsAhead, func(j int) bool { return g.rules[j].wrote == g.done }) {
		return 0
	}
	pause := retryEvery.Milliseconds()
	if r.lacks == errResuming {
		pause = 0
	} else if !r.lacks.holds { // ever less often, so as not to add to an overload
		pause = min(max(pause, r.tried-g.done), time.Minute.Milliseconds())
	}
	at := max(r.tried+pause, g.resumesAt(r))
	if at+r.took.Milliseconds() >= g.done+g.interval() { // it would delay the next slot
		return 0
	}
	return at
}

// nextRetry returns the first time at which a rule is tried again, or 0.
func (g *group) nextRetry() (first int64) {
	for _, r := range g.rules {
		if at := g.retryAt(r); at != 0 {
			first = min(cmp.Or(first, at), at)
		}
	}
	return first
}

// noteProgress leaves the group's for its next bid, and for reports.
func (g *group) noteProgress() {
	if !g.lease.IsHeld() {
		return
	}
	p := lease.Progress{Evaluated: g.evaluated, Settled: g.done + g.interval(), Wait: g.wait, SourcesWait: g.sourcesWait, Finished: g.finished}
	if g.isIncomplete() {
		p.Settled = g.done
	}
	if !slices.ContainsFunc(g.rules, func(r *rule) bool { return r.sourcesResumed != g.wait.OutageEnded() }) {
		p.SourcesResumed = g.wait.OutageEnded()
	}
	if !slices.ContainsFunc(g.rules, func(r *rule) bool { return r.held }) {
		for _, r := range g.rules {
			p.Resumed = max(p.Resumed, r.resumed)
		}
	}
	var failed big.Int
	g.locked(func() {
		g.reportedWait = g.waitEnd()
		for i, r := range g.rules {
			if r.next = g.rowTime(g.done + g.interval()); r.mayRetry {
				r.next = g.rowTime(g.done)
			}
			if r.err != nil || r.lacks != nil {
				failed.SetBit(&failed, i, 1)
			}
			if r.unconfirmed && r.recording != nil {
				p.Unconfirmed = append(p.Unconfirmed, r.hash())
			}
		}
	})
	p.Failed = failed.Bytes()
	g.lease.SetProgress(p)
}
