package ruler

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/groups"
)

// recallSpan is how far back a node looks for a group's rows, unless two intervals are longer.
const recallSpan = time.Hour

func (s schedule) recalledFor() int64 { return max(recallSpan.Milliseconds(), 2*s.interval) }

func (s schedule) recalledFrom(now int64) int64 { return now - s.recalledFor() }

// epoch is the schedule of a version of a group, and the time of that version.
type epoch struct {
	schedule
	since int64
}

// trace has the rows that may be a group's, by their labels and times. Some may be other groups'.
type trace struct {
	// epochs are those of the span that was read up to now, the latest first.
	epochs []epoch
	now    int64
	// endless says that now is only a time that has passed, so that any later row counts too.
	endless bool
	// removed has the rules that the group has lately lost.
	removed []*rule
	// Up to deletedUntil, a marker between its slots may be from the group's deletion. Any other such marker is another group's.
	deletedUntil int64

	byRule map[*rule]*ruleTrace
	// times has those with any row, and latest the last of them.
	times  map[int64]bool
	latest int64
	// bytes is the memory of the live series.
	bytes int64
	// Doubts are of the last slots only, since a gap before those leaves the present known. away says that nodes are.
	groups.Doubts
	away bool
}

type ruleTrace struct {
	times map[int64]bool
	ends  []end
	// marked has each alert's last marker, by its hash.
	marked map[uint64]dating
}

// dating is the slot of a row, and its time.
type dating struct{ slot, at int64 }

// end is the last row of a live series: one that has no marker after it.
type end struct {
	promql.Sample
	slot int64
	// irregular says that the series has a value between the slots just before the row, and continued that it has one after it.
	irregular, continued bool
}

// newTrace reads the group's former versions, whose rows may still be its latest.
func (g *group) newTrace(ctx context.Context, now int64) (*trace, error) {
	replaced := g.stored.Version.Time()
	t := &trace{epochs: []epoch{{g.schedule(), replaced}}, now: now, byRule: map[*rule]*ruleTrace{}, times: map[int64]bool{}}
	for _, v := range g.stored.Former {
		if v == 0 || replaced < g.schedule().recalledFrom(now) {
			break
		}
		if v.Deleted() {
			t.deletedUntil = replaced
			break
		}
		found, err := g.r.ReadGroups(ctx, []groups.Head{{ID: g.ID, Version: v}}, &t.Doubts)
		if err != nil {
			return nil, err
		}
		until := min(replaced, now)
		if replaced = v.Time(); len(found) == 0 {
			continue
		}
		t.epochs = append(t.epochs, epoch{scheduleOf(g.key, found[0].Group), replaced})
		former, err := compile(found[0].Group)
		if err != nil {
			return nil, err
		}
		among := func(all []*rule) func(*rule) bool {
			return func(r *rule) bool {
				return slices.ContainsFunc(all, func(other *rule) bool { return other.identity == r.identity })
			}
		}
		g.noteOffset(until, found[0].Offset().Milliseconds(), slices.DeleteFunc(slices.Clone(g.rules), func(r *rule) bool { return !among(former)(r) }))
		t.removed = append(t.removed, slices.DeleteFunc(former, among(slices.Concat(g.rules, t.removed)))...)
	}
	return t, nil
}

// scheduleAt returns the schedule by which the group has dated rows at a time, if it may have.
func (t *trace) scheduleAt(at int64) (on schedule, found bool) {
	for _, e := range t.epochs {
		if !e.dates(at) {
			continue
		}
		if on, found = e.schedule, true; e.since <= at+e.offset && at+e.offset <= t.now {
			break
		}
	}
	return on, found
}

// readTrace adds the rows of some rules.
func (g *group) readTrace(ctx context.Context, t *trace, of []*rule) error {
	var recorded, alerted []string
	byName := map[string][]*rule{}
	for _, r := range of {
		if t.byRule[r], byName[r.name] = (&ruleTrace{times: map[int64]bool{}, marked: map[uint64]dating{}}), append(byName[r.name], r); r.recording != nil {
			recorded = append(recorded, r.name)
		} else {
			alerted = append(alerted, r.name)
		}
	}
	return g.whileUndeleted(func() []string { return slices.Concat(recorded, alertMetrics) }, func() (err error) {
		if len(alerted) > 0 {
			err = g.stream(ctx, &tracing{trace: t, byName: byName, nameLabel: labels.AlertName}, query.OneOf(rows.MetricName, alertMetrics), query.OneOf(labels.AlertName, alerted))
		}
		if len(recorded) > 0 && err == nil {
			err = g.stream(ctx, &tracing{trace: t, byName: byName, nameLabel: rows.MetricName}, query.OneOf(rows.MetricName, recorded))
		}
		return err
	})
}

func (g *group) stream(ctx context.Context, t *tracing, matchers ...*labels.Matcher) error {
	req := query.Request{Tenant: g.Tenant, Matchers: matchers, MinTime: math.MaxInt64, MaxTime: math.MinInt64, Partial: true}
	for _, e := range t.epochs {
		req.MinTime, req.MaxTime = min(req.MinTime, e.recalledFrom(t.now)-e.offset), max(req.MaxTime, t.now-e.offset)
	}
	if t.endless {
		req.MaxTime = math.MaxInt64
	}
	gaps, err := g.r.Reader.Stream(ctx, req, func(s query.Series) error {
		if t.take(s); t.bytes > g.r.memory.most {
			return errNoMemory
		}
		return nil
	})
	t.noteEnd()
	recent := g.rowTime(g.slotAt(t.now)) - 2*g.interval() - 2*silenceLimit.Milliseconds()
	gaps.List = slices.DeleteFunc(gaps.List, func(gap query.Gap) bool { return gap.MaxTime < recent && gaps.Omitted == 0 })
	t.Add("the rows that hold the group's state", gaps)
	t.away = t.away || lacksNodes(gaps)
	return err
}

// tracing is a reading of series in order.
type tracing struct {
	*trace
	// byName has the rules by the value of nameLabel in their series.
	byName    map[string][]*rule
	nameLabel string

	// The rest is of the present series. owners are the rules that it may be from, and last its last row at a slot.
	encoded string
	owners  []*ruleTrace
	last    end
	live    bool
}

func (t *tracing) take(s query.Series) {
	if s.Labels != t.encoded {
		t.noteEnd()
		t.encoded, t.owners, t.last = strings.Clone(s.Labels), nil, end{}
		t.last.Metric = rows.DecodeLabels(t.encoded)
		for _, r := range t.byName[t.last.Metric.Get(t.nameLabel)] {
			if r.has(t.last.Metric) {
				t.owners = append(t.owners, t.byRule[r])
			}
		}
	}
	if len(t.owners) == 0 {
		return
	}
	s.OnePerTime()
	for i, at := range s.Times {
		stale := s.Values[i] == value.StaleNaN
		switch on, atSlot := t.scheduleAt(at); {
		case atSlot && at+on.offset < t.last.slot && t.nameLabel == labels.AlertName: // a longer query_offset has dated later rows before it
		case atSlot:
			t.last.slot = at + on.offset
			t.last.T, t.last.F, t.live = at, math.Float64frombits(s.Values[i]), !stale
			t.last.irregular, t.last.continued = t.last.continued, false
			t.times[at], t.latest = true, max(t.latest, at)
			for _, owner := range t.owners {
				if owner.times[at] = true; stale && t.last.Metric.Get(rows.MetricName) == alertsSinceMetric {
					owner.marked[alertHash(t.last.Metric)] = dating{t.last.slot, at}
				}
			}
		case !stale:
			t.last.continued = true
		case at <= t.deletedUntil:
			t.live = false
		}
	}
}

// noteEnd notes the series' last row as an end, unless it is a marker.
func (t *tracing) noteEnd() {
	const endBytes = 64
	if t.live {
		for _, owner := range t.owners {
			owner.ends = append(owner.ends, t.last)
		}
		t.bytes += int64(len(t.encoded) + endBytes)
	}
	t.live = false
}
