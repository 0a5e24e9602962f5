package ruler

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// A sender may need longer than the wait after an outage. It delivers each series in order, so the series that a recording
// rule reads show how far the slowest has come: that is the oldest of their latest rows. One that has gone for good
// with no stale marker looks the same as one whose sender has yet to retry, so the wait for it is bounded.

const (
	// sparsest is how long before an outage a series' last row may lie, for it to be waited for.
	sparsest = 75 * time.Second
	// lagSlack is how much later than before an outage rows may arrive, from senders that have caught up.
	lagSlack = 10 * time.Second
	// maxProbedMetrics bounds those of one selector that are looked at.
	maxProbedMetrics = 64
	// heldGrace is how long a source that has waited may take to change hands, or to make up its slots.
	heldGrace = 30 * time.Second
	// probeEvery is how often a rule looks.
	probeEvery = 2 * time.Second
)

var errBacklog = &RefusedError{Err: errors.New("after an outage, the rule waits for series that have yet to catch up"), waits: true}

// holdsUntil is when rules go on, unless their senders are still gaining.
func (c catchUp) holdsUntil() int64 { return c.From + 4*c.For }

// backlog is what a rule has seen of the senders since the outage that began at some time. All are Unix milliseconds.
type backlog struct {
	began int64
	// reached is the time up to which all its series have arrived, and moved is when that was last seen to rise.
	reached, moved int64
	// lag is how far that lay behind when it last looked, and usual how far before the outage.
	looked, lag, usual int64
	// heldAt is when a source of an alerting rule was last seen to wait.
	heldAt int64
	// least is the shortest lag so far, and gained is when that last fell.
	least, gained int64
	caughtUp      bool
	// uneven says of each selector that has been looked at whether its rows come at no steady pace.
	uneven map[string]bool
}

func (b *backlog) holdsUntil(wait catchUp) int64 {
	return min(max(wait.holdsUntil(), b.gained+wait.For), wait.From+makeUpSpan.Milliseconds())
}

// holdsBack reports whether a rule's answer for the slot that is due would lack what an outage has delayed.
func (g *group) holdsBack(ctx context.Context, i int, slot int64) bool {
	r, now := g.rules[i], g.r.wallTime().UnixMilli()
	wait := g.waitOf(r, now)
	if r.alerting != nil {
		return now < wait.end()+makeUpSpan.Milliseconds() && g.sourcesAreHeld(ctx, i, wait, now)
	}
	return now < r.backlog.holdsUntil(wait) && g.hasYetToArrive(ctx, r, slot, now)
}

// awaitsBacklog is holdsBack for a slot that was missed. That waits for as long as the slowest sender keeps coming.
func (g *group) awaitsBacklog(ctx context.Context, r *rule, slot int64) bool {
	now := g.r.wallTime().UnixMilli()
	wait := g.longestWaitOf(r, now)
	if slot >= r.backlog.holdsUntil(wait) || !g.hasYetToArrive(ctx, r, slot, now) {
		return false
	}
	if now >= max(wait.holdsUntil(), r.backlog.moved+wait.For) {
		r.backlog.reached = math.MaxInt64
	}
	return r.backlog.reached != math.MaxInt64
}

func (g *group) hasYetToArrive(ctx context.Context, r *rule, slot, now int64) bool {
	wait, b := g.longestWaitOf(r, now), &r.backlog
	if len(r.inputs) == 0 || wait.Began == 0 || g.haste.needed {
		return false
	}
	if b.began != wait.Began {
		*b = backlog{began: wait.Began, uneven: map[string]bool{}}
	}
	lacks := func() bool { return b.reached < g.rowTime(slot) && (!b.caughtUp || slot <= wait.From) }
	if lacks() && now-b.looked >= probeEvery.Milliseconds() {
		if err := g.probe(ctx, r, now); err != nil && ctx.Err() == nil && (!isRefusal(err) || refusalOf(err).Limit) {
			b.reached = math.MaxInt64 // its series cannot tell
		}
	}
	return lacks()
}

// probe looks how far a rule's series have come.
func (g *group) probe(ctx context.Context, r *rule, now int64) error {
	b := &r.backlog
	began := max(b.began, g.schedule().recalledFrom(now))
	if b.reached == 0 {
		onTime := func(s string) string { return timesUnlessOverdue(s, lagSlack+g.stored.Offset()) }
		oldest, err := g.oldestLatest(ctx, r, onTime, began-sparsest.Milliseconds(), began)
		if err != nil {
			return err
		}
		b.reached, b.usual = oldest, began-oldest
	}
	// A query sees a series only for the lookback, so that is the longest step.
	for at := int64(0); at < now; {
		at = min(b.reached+lookback.Milliseconds()-1, now)
		oldest, err := g.oldestLatest(ctx, r, timesOf, b.reached, at)
		if err != nil {
			return err
		}
		if oldest <= b.reached {
			break
		}
		b.reached, b.moved = oldest, now
	}
	lag := now - b.reached
	if b.looked == 0 || (b.gained == 0 && lag > b.least) { // it grows until the sender retries
		b.least = lag
	} else if lag < b.least {
		b.least, b.gained = lag, now
	}
	gaining := lag > b.usual+time.Second.Milliseconds() && lag < b.lag
	b.looked, b.lag, b.caughtUp = now, lag, b.caughtUp || (lag <= b.usual+lagSlack.Milliseconds() && !gaining)
	return nil
}

func timesOf(selector string) string { return "timestamp(" + selector + ")" }

// timesUnlessOverdue leaves out the series whose next row is late by half their spacing and some slack. One with a single row has no spacing.
func timesUnlessOverdue(selector string, slack time.Duration) string {
	return fmt.Sprintf("%[1]s unless time() - %[1]s > %[3]v + 450 / count_over_time(%[2]s[5m]) %% 450", timesOf(selector), selector, slack.Seconds())
}

// oldestLatest returns the time of the oldest row that is current at another time in a rule's inputs, leaving out those before from.
// The silence of a series that has no pace says nothing, so of a selector with only those, it takes the newest.
func (g *group) oldestLatest(ctx context.Context, r *rule, times func(selector string) string, from, at int64) (oldest int64, _ error) {
	selectors, err := g.inputsAt(ctx, r, at)
	if err != nil {
		return 0, err
	}
	oldest = at
	for _, selector := range selectors {
		telling := "min"
		if uneven, err := g.isUneven(ctx, &r.backlog, selector); err != nil {
			return 0, err
		} else if uneven {
			telling = "max"
		}
		text := fmt.Sprintf("%s((%s) * 1000 > %d)", telling, times(selector.text()), from-1)
		samples, _, err := g.query(ctx, text, time.UnixMilli(at))
		if err != nil {
			return 0, err
		}
		for _, sample := range samples {
			oldest = min(oldest, int64(math.Round(sample.F)))
		}
	}
	return oldest, nil
}

// inputsAt returns a selector for each metric in a rule's inputs, since timestamp refuses series that differ only in their names.
func (g *group) inputsAt(ctx context.Context, r *rule, at int64) (selectors []selector, _ error) {
	for _, s := range r.inputs {
		if s.hasOneName() {
			selectors = append(selectors, s)
			continue
		}
		metrics, _, err := g.query(ctx, fmt.Sprintf("group by (%s) (%s)", rows.MetricName, s.text()), time.UnixMilli(at))
		if err != nil {
			return nil, err
		}
		for _, metric := range metrics[:min(len(metrics), maxProbedMetrics)] {
			name := metric.Metric.Get(rows.MetricName)
			if !slices.Contains(alertMetrics, name) && !slices.ContainsFunc(g.rules, func(own *rule) bool { return own.metrics[0] == name }) {
				selectors = append(selectors, selector{matchers: append([]labels.Matcher{{Name: rows.MetricName, Value: name}}, s.matchers...)})
			}
		}
	}
	return selectors, nil
}

// sourcesAreHeld reports whether an alerting rule reads another group's recording that has yet to resume.
func (g *group) sourcesAreHeld(ctx context.Context, i int, wait catchUp, now int64) bool {
	b := &g.rules[i].backlog
	if b.began != wait.Began {
		*b = backlog{began: wait.Began}
	}
	if b.caughtUp || now-b.looked < probeEvery.Milliseconds() {
		return !b.caughtUp
	}
	ctx, cancel := g.r.rt.WithTimeout(ctx, firstWithin)
	defer cancel()
	m := g.newPayment(0)
	sources, _ := m.askSources(ctx, i) // awaitSources gives the error
	switch {
	case slices.ContainsFunc(sources, func(s source) bool { return m.standings[s].held }):
		b.heldAt = now
	case b.heldAt == 0 && len(sources) > 0 && now < wait.From+maxBlocked.Milliseconds(): // it may have been, just before
		b.heldAt = now
		fallthrough
	default:
		b.caughtUp = now-b.heldAt > heldGrace.Milliseconds() || m.awaitSources(ctx, i, now-retryEvery.Milliseconds()) == nil
	}
	b.looked = now
	return !b.caughtUp
}
