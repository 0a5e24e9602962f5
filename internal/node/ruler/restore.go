package ruler

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// restoreAlerts gives an alerting rule the alerts that its note and its later rows show. Those that may be another's stay only if the rule's next answer has them.
func (o *ownRows) restoreAlerts(ctx context.Context) {
	firing := map[uint64]int64{}
	for _, e := range slices.Concat(o.ends, o.doubted) {
		if e.Metric.Get(rows.MetricName) == alertsMetric && e.Metric.Get(stateLabel) == rules.StateFiring.String() {
			firing[o.rule.hashOf(e.Metric)] = e.T
		}
	}
	var alerts, doubted []*rules.Alert
	unseen := maps.Clone(o.noted.byHash)
	valueless := o.expansionAt(o.trace.now)
	valueless.unable = errors.New("the rule has not been evaluated since its group changed hands")
	for i, e := range slices.Concat(o.ends, o.doubted) {
		// Alerts that the rule has dropped, as over its limit, are older than its others. Those of a group that was deleted ended with it.
		if e.Metric.Get(rows.MetricName) != alertsSinceMetric || e.slot < max(o.slot(), o.trace.deletedUntil) {
			continue
		}
		hash, own := alertHash(e.Metric), i < len(o.ends)
		noted := o.noted.byHash[hash]
		if !o.isAfterNote(dating{e.slot, e.T}) && (e.slot != o.noted.slot || e.T <= o.noted.changed || noted != nil || !own) { // two nodes may have answered for the note's slot
			continue
		}
		a := o.alertOf(e, firing[hash] == e.T)
		if delete(unseen, hash); o.describeSince(noted, a, e.T) {
			alerts = append(alerts, a)
			continue
		}
		if !own {
			// With no answer to go by, it had better fire than lapse.
			if doubted = append(doubted, a); o.answerAt(e.T) != nil {
				continue
			}
		}
		if !own || !o.describeAsBegun(a) {
			a.Annotations = valueless.annotations(ctx, o.rule.alerting, promql.Sample{Metric: a.Labels, F: a.Value})
		}
		if slot := time.UnixMilli(e.slot); a.State == rules.StateFiring && (a.FiredAt.Before(slot) || !own) {
			a.LastSentAt = slot.Add(resendDelay) // Alertmanager has the true text for a while yet
		}
		alerts = append(alerts, a)
	}
	alerts = append(alerts, o.carryOver(unseen)...)
	o.locked(func() {
		o.rule.alerting.restore(alerts)
		o.rule.alerting.doubted = doubted
	})
}

// alertOf returns the alert of a row of ALERTS_FOR_STATE, less its value and annotations.
func (o *ownRows) alertOf(e end, firing bool) *rules.Alert {
	began := int64(e.F) * 1000 // the whole seconds of a slot
	for _, epoch := range o.trace.epochs {
		if slot := epoch.slotAt(int64(e.F)*1000 + 999); slot/1000 == int64(e.F) {
			if began = slot; epoch.since <= slot {
				break
			}
		}
	}
	set := labels.NewBuilder(e.Metric).Del(rows.MetricName).Labels()
	a := &rules.Alert{State: rules.StatePending, Labels: set, Value: math.NaN(), ActiveAt: time.UnixMilli(began).UTC()}
	if on, _ := o.trace.scheduleAt(e.T); firing {
		waited, last := began+time.Duration(o.rule.For).Milliseconds(), e.T+on.offset
		for _, epoch := range o.trace.epochs {
			if on = epoch.schedule; epoch.since <= waited {
				break
			}
		}
		a.State, a.FiredAt = rules.StateFiring, time.UnixMilli(min(on.slotAt(waited+on.interval-1), last)).UTC()
		a.ValidUntil = time.UnixMilli(last).Add(validFor * resendDelay)
	}
	return a
}

// isAfterNote reports whether a row overrules the note. One that an earlier version may have dated does not, since its slot may be misjudged.
func (o *ownRows) isAfterNote(row dating) bool {
	return row.slot > o.noted.slot && row.at > min(o.noted.changed, o.noted.slot)
}

// carryOver returns the noted alerts that have no later value. One that later rows show to have ended is resolved, since that may not have been sent.
func (o *ownRows) carryOver(noted map[uint64]*rules.Alert) (alerts []*rules.Alert) {
	for hash, a := range noted {
		ended := o.trace.byRule[o.rule].marked[hash]
		if !o.isAfterNote(ended) && len(o.ends) > 0 {
			ended = dating{o.ends[0].slot, o.ends[0].T}
		}
		if o.isAfterNote(ended) && a.ResolvedAt.IsZero() && o.rivals.writeAt(ended.at) && o.answerAt(ended.at).has(o.rule.hashOf(a.Labels)) {
			ended = dating{} // a rival has marked it
		}
		if o.isAfterNote(ended) && a.State == rules.StateFiring {
			a.State, a.ResolvedAt = rules.StateInactive, time.UnixMilli(ended.slot).UTC()
		}
		if !o.isAfterNote(ended) || a.State != rules.StatePending {
			alerts = append(alerts, a)
		}
	}
	return alerts
}

// describeSince is describe for an alert that an earlier note may have, which is then the better source unless a later answer has the alert.
func (o *ownRows) describeSince(noted, a *rules.Alert, last int64) bool {
	described := o.describe(a, last)
	if noted == nil || noted.ActiveAt.Unix() != a.ActiveAt.Unix() {
		return described
	}
	if a.ActiveAt = noted.ActiveAt; noted.State == rules.StateFiring {
		a.State, a.FiredAt = noted.State, noted.FiredAt
	}
	if !described || cmp.Or(millis(a.KeepFiringSince), math.MaxInt64) <= o.noted.slot {
		a.Value, a.Annotations, a.KeepFiringSince = noted.Value, noted.Annotations, noted.KeepFiringSince
	}
	return true
}

// describe gives an alert its value and annotations, which no row has, from the last answer up to a time that has the alert.
// That is an earlier one if keep_firing_for holds it. It reports whether there is any.
func (o *ownRows) describe(a *rules.Alert, last int64) bool {
	on, _ := o.trace.scheduleAt(last)
	hash, from := o.rule.hashOf(a.Labels), last
	if kept := time.Duration(o.rule.KeepFiringFor).Milliseconds(); kept > 0 && a.State == rules.StateFiring {
		from = max(last-kept-on.interval+1, a.FiredAt.UnixMilli()-on.offset)
	}
	for at, lacked := last, int64(0); at >= from; at -= on.interval {
		if !o.trace.byRule[o.rule].times[at] { // it was not evaluated
			continue
		}
		answer := o.answerAt(at)
		if answer == nil {
			break
		}
		if answer.has(hash) {
			if a.Value, a.Annotations = answer.values[hash], answer.annotations[a.Labels.Hash()]; lacked != 0 {
				a.KeepFiringSince = time.UnixMilli(lacked + on.offset).UTC()
			}
			return true
		}
		lacked = at
	}
	return false
}

// describeAsBegun gives an alert the text with which it fired or became pending, and reports whether that answer still has it.
func (o *ownRows) describeAsBegun(a *rules.Alert) bool {
	const maxAnswers = 32 // the group's other rules need time for theirs
	at := o.rowTime(millis(cmp.Or(a.FiredAt, a.ActiveAt)))
	hash, answer := o.rule.hashOf(a.Labels), o.answers[at]
	if len(o.answers) < maxAnswers {
		answer = o.answerAt(at)
	}
	if !answer.has(hash) {
		return false
	}
	a.Value, a.Annotations = answer.values[hash], answer.annotations[a.Labels.Hash()]
	return true
}

// settleDoubts keeps the doubted alerts that an answer has, by their hashes, and drops the others with no notice.
func (a *alerting) settleDoubts(answered map[uint64]labels.Labels) {
	if len(a.doubted) == 0 {
		return
	}
	dropped := map[uint64]bool{}
	for _, alert := range a.doubted {
		_, stays := answered[alert.Labels.Hash()]
		dropped[alert.Labels.Hash()], alert.LastSentAt = !stays, time.Time{}
	}
	a.restore(slices.DeleteFunc(append(a.doubted, a.all()...), func(alert *rules.Alert) bool { return dropped[alert.Labels.Hash()] }))
	a.doubted = nil
}
