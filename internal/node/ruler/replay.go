package ruler

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// A sender may need longer than the wait to replay its backlog. So while a group waits, it asks the same question about the
// past again and again: how far have the series come that it records from? If the answer changes, late rows have arrived,
// and the wait begins again. Silence changes no answer, and so is never taken for a slow sender.
// A question that gets no answer is not taken for silence either.

const (
	// maxReplay is how long after an outage its wait may begin again.
	maxReplay = time.Hour
	// blindOutages bounds that for a group whose looks fail, in lengths of the outage. A sender at 1.25 times its usual pace needs four.
	blindOutages = 4
	// lookEvery is how often a waiting group asks, and lookFor how long it goes on from one selector to the next.
	lookEvery, lookFor = 5 * time.Second, 10 * time.Second
	// lateBy is the age from which a row counts as late, beyond the group's query_offset.
	lateBy = 10 * time.Second
	// maxBacklog is how far back it looks. Prometheus keeps no more.
	maxBacklog = 2 * time.Hour
	// maxSpacing is the longest time between a series' rows that it allows for.
	maxSpacing = 2 * time.Minute
	// maxWatchedMetrics bounds those of one selector that it asks about.
	maxWatchedMetrics = 64
	// Past the outage's rows, senders must gain leastGain in one of every two rounds. One that is always late does not.
	round, leastGain = time.Minute, lookEvery + time.Second
)

// replay is what a group has seen of its senders since an outage. Times are Unix milliseconds.
type replay struct {
	// ended is the outage's end, and looked the end of the last look.
	ended, looked int64
	// inputs are listed at the first look that works. The next begins with the first of them.
	inputs []input
	listed bool
	// lag is the longest of the round that began at roundFrom, least is the shortest of those, and gained is when that last fell.
	roundFrom, lag, least, gained int64
	// spacing is the longest time between the rows of an input, up to maxSpacing.
	spacing int64
}

// input is the series of one metric that a recording rule selects.
type input struct {
	selector string
	// writers are the schedules of the rules that may record some of them. Rows at those instants are no sender's.
	writers []schedule
	// newest has how many of them had their newest row at each time, as of the time at. It is nil until that is known.
	at     int64
	newest map[int64]float64
}

// nextLook returns when the group looks for late rows, or 0 if it has ceased to.
func (g *group) nextLook(now int64) int64 {
	switch {
	case !slices.ContainsFunc(g.rules, func(r *rule) bool { return r.recording != nil && len(r.selectors) > 0 }):
		return 0
	case g.replay.ended == g.wait.OutageEnded() && g.replay.looked != 0 && g.replay.looked < g.wait.End():
		return g.replay.looked + g.betweenLooks()
	case now < g.wait.End():
		return now
	}
	return 0
}

func (g *group) betweenLooks() int64 { return min(lookEvery.Milliseconds(), g.wait.For/4) }

// watchSenders begins the group's wait again if late rows have arrived since it last looked.
func (g *group) watchSenders(ctx context.Context, now int64) {
	if next := g.nextLook(now); next == 0 || now < next {
		if next == 0 {
			g.replay = replay{}
		}
		return
	}
	ctx = query.Unlimited(ctx) // a look holds several times the samples of the rules
	place, err := g.r.evaluating.Take(ctx, g.Tenant)
	if err != nil {
		return
	}
	defer place.Leave()
	w := &g.replay
	if w.ended != g.wait.OutageEnded() {
		*w = replay{ended: g.wait.OutageEnded(), roundFrom: now, least: math.MaxInt64, gained: now}
	}
	if !w.listed {
		w.inputs, err = g.listInputs(ctx, now)
		w.listed = err == nil
	}
	reached, blind, began := int64(math.MaxInt64), !w.listed, g.r.rt.Uptime()
	for range w.inputs {
		if g.r.rt.Uptime()-began < lookFor {
			slowest, answered := g.look(ctx, &w.inputs[0])
			reached, blind = min(reached, slowest), blind || !answered
			w.inputs = append(w.inputs[1:], w.inputs[0])
		}
	}
	w.looked = g.r.wallTime().UnixMilli()
	switch {
	case reached != math.MaxInt64 && w.isWorthWaitingFor(reached):
		g.wait = again(g.wait, w.looked)
	case !blind || w.looked-w.ended >= blindOutages*(w.ended-g.wait.Began):
	case w.listed && !slices.ContainsFunc(w.inputs, func(in input) bool { return in.newest == nil }):
		// The next answer will show whatever has come meanwhile, so the recordings need only wait for that.
		g.wait = again(g.wait, g.wait.From+w.looked+2*g.betweenLooks()-g.wait.RecordsFrom())
	default:
		g.wait = again(g.wait, w.looked)
	}
}

// isWorthWaitingFor notes that late rows have come up to some time, and reports whether they are the outage's or their senders gain.
func (w *replay) isWorthWaitingFor(reached int64) bool {
	if w.looked-w.roundFrom >= round.Milliseconds() {
		if w.lag != 0 && w.lag <= w.least-leastGain.Milliseconds() {
			w.least, w.gained = w.lag, w.looked
		}
		w.roundFrom, w.lag = w.looked, 0
	}
	if w.lag = max(w.lag, w.looked-reached); reached <= w.ended {
		w.least, w.gained = w.looked-reached, w.looked
	}
	return w.looked-w.gained <= (2*round+lookEvery).Milliseconds()+2*w.spacing
}

// look returns the time up to which the slowest of an input's series has come that has had late rows. With none, that is the highest.
func (g *group) look(ctx context.Context, in *input) (reached int64, answered bool) {
	// The next look's question is asked first, so that no row arrives unseen between the two.
	next := *in
	next.at = g.rowTime(g.r.wallTime().Add(-lateBy).UnixMilli())
	next.newest = g.newestRows(ctx, &next)
	if in.newest == nil {
		g.allowForSpacing(ctx, in)
		*in = next
		return math.MaxInt64, next.newest != nil
	}
	reached, now := math.MaxInt64, g.newestRows(ctx, in)
	for at, series := range now {
		if series > in.newest[at] {
			reached = min(reached, at)
		}
	}
	if answered = now != nil && next.newest != nil; answered {
		*in = next
	}
	return reached, answered
}

// allowForSpacing lengthens a full wait to the time between an input's last two rows before the outage. A replay brings them at least that often.
func (g *group) allowForSpacing(ctx context.Context, in *input) {
	if g.wait.For < g.fullWait() {
		return
	}
	timeOf := func(text string, at int64) int64 {
		samples, _, _ := g.query(ctx, text, time.UnixMilli(at))
		if len(samples) == 0 || in.isRecordedAt(inMillis(samples[0].F)) {
			return 0
		}
		return inMillis(samples[0].F)
	}
	last := timeOf(fmt.Sprintf("max(timestamp(%s))", in.selector), g.wait.Began)
	if last == 0 {
		return
	}
	// A series with no earlier row may have the longest spacing.
	before := timeOf(fmt.Sprintf("max(timestamp(%s offset 1ms) and timestamp(%[1]s) == time())", in.selector), last)
	g.replay.spacing = max(g.replay.spacing, min(last-before, maxSpacing.Milliseconds()))
	g.wait.For = max(g.wait.For, (g.replay.spacing+2*lookEvery.Milliseconds())*4/3)
}

func inMillis(seconds float64) int64 { return int64(math.Round(seconds * 1000)) }

func (in *input) isRecordedAt(at int64) bool {
	return slices.ContainsFunc(in.writers, func(s schedule) bool { return s.dates(at) })
}

// backlogAt returns how long before a time the outage began.
func (g *group) backlogAt(at int64) time.Duration {
	return min(time.Duration(max(at-g.wait.Began, 0))*time.Millisecond, maxBacklog)
}

// newestRows counts an input's series by the time of their newest row, if that is a sender's. It returns nil if that cannot be read.
func (g *group) newestRows(ctx context.Context, in *input) map[int64]float64 {
	const step = lookback - time.Minute
	times := "timestamp(" + in.selector + ")"
	if backlog := g.backlogAt(in.at); backlog > step {
		times = fmt.Sprintf("%s or max_over_time(%[1]s[%dms:%dms])", times, backlog.Milliseconds(), step.Milliseconds())
	}
	if len(in.writers) == 0 { // whole seconds keep the answer small
		times = "floor(" + times + ")"
	}
	samples, _, err := g.query(ctx, `count_values("second", `+times+`)`, time.UnixMilli(in.at))
	if err != nil {
		return nil
	}
	counts := make(map[int64]float64, len(samples))
	for _, s := range samples {
		second, _ := strconv.ParseFloat(s.Metric.Get("second"), 64) // the engine has printed it
		if at := inMillis(second); !in.isRecordedAt(at) {
			counts[at] = s.F
		}
	}
	return counts
}

// listInputs returns what the group's recording rules read. Each has one metric, since timestamp refuses series that differ only in their names.
func (g *group) listInputs(ctx context.Context, now int64) (inputs []input, _ error) {
	others, err := g.r.outlinesOf(ctx, g.Tenant)
	if err != nil {
		return nil, err
	}
	selectors := map[string]selector{}
	for _, r := range g.rules {
		for _, s := range r.selectors {
			if r.recording == nil {
				break
			}
			metrics, err := g.metricsOf(ctx, s, now)
			if err != nil {
				return nil, err
			}
			for _, metric := range metrics {
				narrowed := s.narrowedTo(metric)
				selectors[narrowed.text()] = narrowed
			}
		}
	}
	g.match(ctx, func(match matching) {
		for _, text := range slices.Sorted(maps.Keys(selectors)) {
			in := input{selector: text}
			for _, o := range others {
				if slices.ContainsFunc(o.outputs, func(written output) bool { return match.mayRead(selectors[text], written) }) {
					in.writers = append(in.writers, o.schedule)
				}
			}
			inputs = append(inputs, in)
		}
	})
	return inputs, ctx.Err()
}

// metricsOf returns those that a selector has had since just before the outage.
func (g *group) metricsOf(ctx context.Context, s selector, now int64) (metrics []string, _ error) {
	if i := slices.IndexFunc(s.matchers, namesOneMetric); i >= 0 {
		return []string{s.matchers[i].Value}, nil
	}
	text := fmt.Sprintf("group by (%s) (last_over_time(%s[%dms]))", rows.MetricName, s.text(), (g.backlogAt(now) + lookback).Milliseconds())
	found, _, err := g.query(ctx, text, time.UnixMilli(now))
	for _, metric := range found {
		metrics = append(metrics, metric.Metric.Get(rows.MetricName))
	}
	slices.Sort(metrics)
	return metrics[:min(len(metrics), maxWatchedMetrics)], err
}

func namesOneMetric(m labels.Matcher) bool {
	return m.Name == rows.MetricName && m.Type == labels.MatchEqual
}

// narrowedTo returns the selector for one of its metrics.
func (s selector) narrowedTo(metric string) selector {
	rest := slices.DeleteFunc(slices.Clone(s.matchers), func(m labels.Matcher) bool { return m.Name == rows.MetricName })
	return selector{matchers: append(rest, labels.Matcher{Name: rows.MetricName, Value: metric}), query: new(byte)}
}
