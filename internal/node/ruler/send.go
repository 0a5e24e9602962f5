package ruler

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/rules"
)

// resendDelay is how often an alert is sent again. Alertmanager is told to keep it for validFor times that, or times the interval.
const resendDelay, validFor = time.Minute, 4

// quietFor is how long a node that may be cut off sends nothing, since the others may be resolving its alerts.
const quietFor = 30 * time.Second

// resend sends the firing alerts that are due. It does not depend on evaluations, so an alert goes on firing while its query is refused or slow.
func (g *group) resend() {
	if g.lease.IsOutvoted() || g.lease.HasJustLostTouch(quietFor) {
		return
	}
	var all []*rule
	g.locked(func() { all = g.rules })
	for _, r := range all {
		g.notify(r, false)
	}
}

// isOver reports whether an alert has been sent as resolved.
func isOver(a *rules.Alert) bool {
	return a.State == rules.StateInactive && a.ValidUntil.IsZero() && !a.LastSentAt.IsZero()
}

// notify sends a rule's alerts that have begun to fire, and those that are due again. Alertmanager believes what arrives last, so
// resolved ones are sent only by an evaluation. Its rows must be saved, or the next evaluator would find them firing.
func (g *group) notify(r *rule, withResolved bool) {
	if r.alerting == nil || g.deleted.Load() || g.r.View.Tenant(g.Tenant).Deletion != nil {
		return
	}
	var due []*rules.Alert
	now := g.r.wallTime()
	_, doubt := g.r.View.Clock.Now()
	g.locked(func() {
		if g.stored.Group == nil {
			return
		}
		r.alerting.state.ForEachActiveAlert(func(a *rules.Alert) {
			resolved := a.State == rules.StateInactive
			news := resolved && !a.ValidUntil.IsZero() // once it has been sent as resolved, it is not valid
			if a.FiredAt.IsZero() || (resolved && !withResolved) || (!news && now.Sub(a.LastSentAt).Abs() < resendDelay) {
				return
			}
			if a.LastSentAt, a.ValidUntil = now, (time.Time{}); !resolved {
				a.ValidUntil = now.Add(validFor * max(resendDelay, g.stored.Every()))
			}
			if due = append(due, new(*a)); doubt != nil { // Alertmanager then goes by its own clock
				due[len(due)-1].ValidUntil = time.Time{}
			}
		})
	})
	if slices.SortFunc(due, byLabels); len(due) > 0 {
		g.r.Notify(g.Tenant, r.expr, due)
	}
}
