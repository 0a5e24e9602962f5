package ruler

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// A sender may need longer than the wait to replay its backlog. So while a group waits, it counts the rows that its selectors have
// in each second since the outage began, again and again. If a count rises, late rows have arrived, in whatever order, and the wait begins
// again. A look that gets no answer is not taken for silence. Series that have yet to return hold only the recordings, and only for a time.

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

// input is the series of one of the group's selectors.
type input struct {
	selector
	// recorded says that a recording rule reads them.
	recorded bool
	// writers are the schedules of the rules that may record some of them. Rows at those instants are no sender's.
	writers []schedule
	// last is the last look that worked, or nil, and compared says that there was one before it.
	last     *tally
	compared bool
}

// tally is what one look has found of an input's rows, between two times.
type tally struct {
	from, to int64
	// rows counts them by their second.
	rows map[int64]int
	// spacing is the time between the last two before the outage, of the series that has the latest of those.
	spacing, latest int64
	// stopped is the oldest of the series' last rows, among those that are no stale marker and were current as the outage began.
	stopped int64
}

// nextLook returns when the group looks for late rows, or 0 if it has ceased to.
func (g *group) nextLook(now int64) int64 {
	switch {
	case !slices.ContainsFunc(g.rules, func(r *rule) bool { return len(r.selectors) > 0 }):
		return 0
	case g.replay.ended == g.wait.OutageEnded() && g.replay.looked != 0 && g.replay.looked < g.wait.Over():
		return g.replay.looked + g.betweenLooks()
	case now < g.wait.Over():
		return now
	}
	return 0
}

func (g *group) betweenLooks() int64 { return min(lookEvery.Milliseconds(), g.wait.For/4) }

func (r *rule) recordsSeries() bool { return r.recording != nil && len(r.selectors) > 0 }

// watchSenders begins the group's wait again if late rows have arrived since it last looked.
func (g *group) watchSenders(ctx context.Context, now int64) {
	if next := g.nextLook(now); next == 0 || now < next {
		if next == 0 {
			g.replay = replay{}
		}
		return
	}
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
		w.inputs, err = g.listInputs(ctx)
		w.listed = err == nil
	}
	reached, blind, began := int64(math.MaxInt64), !w.listed && slices.ContainsFunc(g.rules, (*rule).recordsSeries), g.r.rt.Uptime()
	for range w.inputs {
		if g.r.rt.Uptime()-began < lookFor {
			slowest, answered := g.look(ctx, &w.inputs[0])
			reached, blind = min(reached, slowest), blind || (!answered && w.inputs[0].recorded)
			w.inputs = append(w.inputs[1:], w.inputs[0])
		}
	}
	w.looked = g.r.wallTime().UnixMilli()
	unseen := slices.ContainsFunc(w.inputs, func(in input) bool { return in.recorded && in.last == nil })
	switch {
	case reached != math.MaxInt64 && w.isWorthWaitingFor(reached):
		g.wait = again(g.wait, w.looked, w.looked)
	case (!blind && !unseen) || w.looked-w.ended >= blindOutages*(w.ended-g.wait.Began):
	case w.listed && !unseen:
		// The next answer will show whatever has come meanwhile, so the recordings need only wait for that.
		g.wait = again(g.wait, w.looked+2*g.betweenLooks()-g.wait.ForRecordings(), w.looked)
	default:
		g.wait = again(g.wait, w.looked, w.looked)
	}
	g.heedSilence()
}

// heedSilence holds the recordings after a long outage, while some series that they read has had no row since.
func (g *group) heedSilence() {
	w := &g.replay
	silent := func(in input) bool {
		return in.recorded && in.last != nil && in.last.stopped < min(w.ended, in.last.to-w.spacing-lateBy.Milliseconds())
	}
	switch {
	case !g.isLongWait() && g.wait.Silent == 0:
	case slices.ContainsFunc(w.inputs, silent):
		g.wait.Silent = w.ended + g.silentWait()
	case w.listed && !slices.ContainsFunc(w.inputs, func(in input) bool { return in.recorded && !in.compared }):
		g.wait.Silent = 0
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

// look returns the time of the oldest of an input's rows that have come late since the last look. With none, that is the highest.
func (g *group) look(ctx context.Context, in *input) (reached int64, answered bool) {
	const second = 1000
	t := &tally{to: g.rowTime(g.r.wallTime().Add(-lateBy).UnixMilli())/second*second - 1, rows: map[int64]int{}, stopped: math.MaxInt64}
	t.from = max(min(g.wait.Began, t.to)-lookback.Milliseconds(), t.to-maxBacklog.Milliseconds())
	if in.last != nil && !slices.ContainsFunc(g.rules, (*rule).recordsSeries) {
		// Such a group has no rows to show when the outage began, so it would read hours of them each time.
		t.from = max(t.from, min(in.last.stopped, g.replay.ended-2*lookback.Milliseconds()))
	}
	if err := g.count(ctx, in, t); err != nil {
		return math.MaxInt64, false
	}
	reached = math.MaxInt64
	if in.compared = in.last != nil; in.compared {
		for s, rows := range t.rows {
			if at := s * second; in.last.from <= at && at <= in.last.to && rows > in.last.rows[s] {
				reached = min(reached, at)
			}
		}
	}
	// A replay brings a series' rows at least that often, so a long wait must be longer.
	if in.last = t; in.recorded && g.isLongWait() && t.spacing > g.replay.spacing {
		g.replay.spacing = t.spacing
		g.wait.For = max(g.wait.For, (t.spacing+2*lookEvery.Milliseconds())*4/3)
	}
	return reached, true
}

// count fills a tally with the rows of an input's senders.
func (g *group) count(ctx context.Context, in *input, t *tally) error {
	req := query.Request{Tenant: g.Tenant, MinTime: t.from, MaxTime: t.to}
	for _, m := range in.matchers {
		req.Matchers = append(req.Matchers, labels.MustNewMatcher(m.Type, m.Name, m.Value)) // the parser has compiled it before
	}
	var (
		series string
		// last is the time of its last row, or 0 after a marker, and spacing the time from the row before.
		last, spacing int64
	)
	endSeries := func() {
		if last != 0 && last >= g.rowTime(g.wait.Began)-spacing-3*lateBy.Milliseconds() {
			t.stopped = min(t.stopped, last)
		}
	}
	ctx, cancel := g.r.rt.WithTimeout(ctx, readTimeout)
	defer cancel()
	err := g.r.Scan(ctx, req, func(s query.Series) error {
		if s.Labels != series {
			endSeries()
			series, last = strings.Clone(s.Labels), 0
		}
		s.OnePerTime()
		for i, at := range s.Times {
			if s.Values[i] == value.StaleNaN {
				last = 0
				continue
			}
			if slices.ContainsFunc(in.writers, func(s schedule) bool { return s.dates(at) }) {
				continue
			}
			// A series with no earlier row may have the longest spacing.
			if spacing = min(at-last, maxSpacing.Milliseconds()); at <= g.wait.Began && (at > t.latest || (at == t.latest && spacing < t.spacing)) {
				t.latest, t.spacing = at, spacing
			}
			t.rows[at/1000]++
			last = at
		}
		return nil
	})
	endSeries()
	return err
}

// listInputs returns what the group's rules read.
func (g *group) listInputs(ctx context.Context) (inputs []input, _ error) {
	others, err := g.r.outlinesOf(ctx, g.Tenant)
	if err != nil {
		return nil, err
	}
	byText := map[string]input{}
	for _, r := range g.rules {
		for _, s := range r.selectors {
			text := s.text()
			byText[text] = input{selector: s, recorded: byText[text].recorded || r.recording != nil}
		}
	}
	g.match(ctx, func(match matching) {
		for _, text := range slices.Sorted(maps.Keys(byText)) {
			in := byText[text]
			for _, o := range others {
				if slices.ContainsFunc(o.outputs, func(written output) bool { return match.mayRead(in.selector, written) }) {
					in.writers = append(in.writers, o.schedule)
				}
			}
			inputs = append(inputs, in)
		}
	})
	return inputs, ctx.Err()
}
