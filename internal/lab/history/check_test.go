package history

import (
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// story is a small true history. One series of job 0 is read while these are its rows:
//
//	time 100  saved, with two values
//	time 200  saved
//	time 300  refused, so it may or may not be there
//	time 400  sent after the read
//
// Job 1 is another tenant's.
type story struct {
	events []Event
	read   *Event
}

const (
	storyRun   = "r"
	storyIndex = 5
)

var (
	rivals          = []Scrape{{Time: 100}, {Time: 100, Version: 1}}
	second, refused = Scrape{Time: 200}, Scrape{Time: 300}
	later, foreign  = Scrape{Time: 400}, Scrape{Job: 1, Time: 100}

	lesser  = min(rivals[0].value(storyIndex), rivals[1].value(storyIndex))
	greater = max(rivals[0].value(storyIndex), rivals[1].value(storyIndex))
)

func newStory(kind Kind) *story {
	write := func(start time.Duration, code int, tenant string, scrapes ...Scrape) Event {
		return Event{Start: start, End: start + 1, Code: code, Load: code == http.StatusNoContent, Write: &Write{Tenant: tenant, Scrapes: scrapes}}
	}
	s := &story{events: []Event{
		{Run: &Run{ID: storyRun}},
		{Start: 50, End: 60, Node: "n0", Code: http.StatusOK, Load: true, Read: trueAnswer(kind)},
		write(10, http.StatusNoContent, "a", rivals[0], second),
		write(20, http.StatusNoContent, "a", rivals[1]),
		write(30, http.StatusServiceUnavailable, "a", refused),
		write(40, http.StatusNoContent, "b", foreign),
		write(70, http.StatusNoContent, "a", later, second),
		{Step: &Step{convergeStep, Converges}},
		{Step: &Step{sweepStep, NeverLost}},
	}}
	s.read = &s.events[1]
	return s
}

func trueAnswer(kind Kind) *Read {
	r := &Read{Query: Query{Kind: kind, Tenant: "a", Index: "5", From: 1, To: 1000}}
	series, last := Series{Labels: labelsOf(storyRun, 0, storyIndex)}, second.value(storyIndex)
	switch kind {
	case Export:
		series.Times, series.Values = []int64{100, 100, 200}, []float64{lesser, greater, last}
	case Range:
		series.Times, series.Values = []int64{100, 200}, []float64{greater, last}
	case Instant:
		series.Times, series.Values = []int64{1000}, []float64{last}
	case Count:
		delete(series.Labels, "__name__")
		series.Times, series.Values = []int64{1000}, []float64{2}
	case Sum:
		r.ByJob, r.Steps, r.Offset = true, 10, 7
		series = Series{Labels: map[string]string{"job": "0"}, Times: []int64{107, 207}, Values: []float64{greater, last}}
	case JobNames:
		r.Names = []string{"0"}
		return r
	case LabelNames:
		r.Names = []string{"__name__", "index", "job", "run"}
		return r
	}
	r.Series = []Series{series}
	return r
}

func (s *story) series() *Series { return &s.read.Read.Series[0] }

func (s *story) include(scrape Scrape) {
	s.series().Times, s.series().Values = append(s.series().Times, scrape.Time), append(s.series().Values, scrape.value(storyIndex))
}

func (s *story) dropFirst() {
	s.series().Times, s.series().Values = s.series().Times[1:], s.series().Values[1:]
}
func (s *story) empty() { s.read.Read.Series, s.read.Read.Names = nil, nil }
func (s *story) add(e ...Event) {
	s.events = slices.Concat(s.events, e)
	s.read = &s.events[1]
}

func did(deed Deed) Event { return Event{Code: http.StatusOK, Doomed: &Doomed{Deed: deed}} }

func exported(series int) Event {
	return Event{Code: http.StatusOK, Doomed: &Doomed{ExportAll, series}}
}

// markPartial also adds a query that is served, so that the share is not the complaint.
func (s *story) markPartial(warnings ...string) {
	s.read.Read.Partial, s.read.Read.IsPartial, s.read.Read.Warnings = true, true, warnings
	s.add(*newStory(Export).read)
}

// stating returns the warning of a gap.
func stating(shard extent.Range, from, to int64) string {
	return query.Gap{Shard: shard, MinTime: from, MaxTime: to, Cause: "n1 is away"}.String()
}

var anywhere = stating(extent.All, math.MinInt64, math.MaxInt64)

// refuse adds queries that n1 refused between times 50 and 60.
func (s *story) refuse(count int) {
	s.add(slices.Repeat([]Event{{Start: 50, End: 60, Node: "n1", Code: http.StatusServiceUnavailable, Load: true, Read: &Read{}}}, count)...)
}

// shed adds a request that was refused with no fault, in a run that may be overloaded on purpose.
func (s *story) shed(overloaded bool, e Event) {
	s.events[0].Run.Faults, s.events[0].Run.Overloaded, e.Load = true, overloaded, true
	s.add(e)
}

func refusedQuery(code int, retryAfter bool) Event {
	return Event{Code: code, RetryAfter: retryAfter, Read: &Read{}}
}

func (s *story) episode(f Fault) {
	s.events[0].Run.Faults, f.Episode = true, true
	s.add(Event{End: 100, Fault: &f})
}

func (s *story) say(status Status) {
	s.add(Event{Start: 5, End: 6, Code: http.StatusOK, Status: &status})
}

func (s *story) convergeWithout(node string) {
	s.add(Event{End: 9, Fault: &Fault{Down: []string{node}}})
	s.say(Status{Converged: true, Shards: 2, Nodes: []Seats{{"n0", 2}, {"n1", 2}, {"n2", 2}, {"n3", 0}}})
}

func (s *story) report(t *testing.T) *Report {
	report, err := Check(func(yield func(Event, error) bool) {
		for _, e := range s.events {
			if !yield(e, nil) {
				return
			}
		}
	}, 0.5)
	require.NoError(t, err)
	return report
}

// broken returns the promises that the story breaks.
func (s *story) broken(t *testing.T) (promises []Promise) {
	report := s.report(t)
	for _, v := range report.Violations {
		promises = append(promises, v.Promise)
	}
	require.Equal(t, len(promises) > 0, report.Err() != nil)
	return promises
}

func TestEveryKindOfAnswerIsJudged(t *testing.T) {
	for _, kind := range []Kind{Export, Range, Instant, Count, Sum, SeriesList, JobNames, LabelNames} {
		t.Run(string(kind), func(t *testing.T) {
			s := newStory(kind)
			require.Empty(t, s.broken(t))
			s.empty()
			require.Equal(t, []Promise{NeverShort}, s.broken(t))
			for _, c := range []struct {
				warnings []string
				breaks   []Promise
			}{
				{[]string{anywhere}, nil},
				{[]string{stating(rows.TenantRange("a"), 100, 200)}, nil},
				{[]string{stating(extent.All, 0, 1), "and 2 more gaps"}, nil},
				{[]string{stating(extent.All, 0, 199)}, []Promise{NeverShort}},
				{[]string{stating(extent.All, 101, 1000)}, []Promise{NeverShort}},
				{[]string{stating(rows.TenantRange("b"), 0, 1000)}, []Promise{NeverShort}},
			} {
				s := newStory(kind)
				s.empty()
				s.markPartial(c.warnings...)
				require.Equal(t, c.breaks, s.broken(t), c.warnings)
			}
		})
	}
}

func TestDoctoredHistories(t *testing.T) {
	const none Promise = ""
	for _, c := range []struct {
		name   string
		kind   Kind
		doctor func(*story)
		breaks Promise
	}{
		{"a refused write shows", Export, func(s *story) { s.include(refused) }, none},
		{"a refused write counts", Count, func(s *story) { s.series().Values[0] = 3 }, none},
		{"a write saved during the read is absent", Export, func(s *story) { s.events[2].End, s.events[3].End = 55, 55; s.empty() }, none},

		{"an export has one of two values", Export, (*story).dropFirst, NeverShort},
		{"a range lacks a row", Range, (*story).dropFirst, NeverShort},
		{"a range has the lesser value", Range, func(s *story) { s.series().Values[0] = lesser }, NeverShort},
		{"an instant has an old value", Instant, func(s *story) { s.series().Values[0] = greater }, NeverShort},
		{"a count is low", Count, func(s *story) { s.series().Values[0] = 1 }, NeverShort},
		{"a sum has the lesser value", Sum, func(s *story) { s.series().Values[0] = lesser }, NeverShort},
		{"a sum lacks a step", Sum, (*story).dropFirst, NeverShort},
		{"the last export lacks a row", Export, func(s *story) { s.dropFirst(); s.read.Load = false; s.add(*newStory(Export).read) }, NeverLost},

		{"an export repeats a row", Export, func(s *story) { s.include(second) }, NeverTwice},
		{"an export repeats a line", Export, func(s *story) { s.read.Read.Series = slices.Repeat(s.read.Read.Series, 2) }, NeverTwice},
		{"a partial export repeats a row", Export, func(s *story) { s.include(second); s.markPartial(anywhere) }, NeverTwice},
		{"a range has both values", Export, func(s *story) { s.read.Read.Kind = Range }, NeverTwice},
		{"a count is high", Count, func(s *story) { s.series().Values[0] = 4 }, NeverTwice},
		{"a sum adds both values", Sum, func(s *story) { s.series().Values[0] += lesser }, NeverTwice},
		{"a series is listed twice", SeriesList, func(s *story) { s.read.Read.Series = slices.Repeat(s.read.Read.Series, 2) }, NeverTwice},
		{"a name is listed twice", JobNames, func(s *story) { s.read.Read.Names = []string{"0", "0"} }, NeverTwice},

		{"a value is changed", Export, func(s *story) { s.series().Values[2]++ }, NothingInvented},
		{"an instant's value is changed", Instant, func(s *story) { s.series().Values[0]++ }, NothingInvented},
		{"a row shows before it is sent", Export, func(s *story) { s.include(later) }, NothingInvented},
		{"a row is outside the times", Export, func(s *story) { s.read.Read.To = 199 }, NothingInvented},
		{"a series is outside the times", SeriesList, func(s *story) { s.read.Read.To = 99 }, NothingInvented},
		{"a float comes as a histogram", Export, func(s *story) { s.series().Histograms = true }, NothingInvented},
		{"a label is changed", Export, func(s *story) { s.series().Labels["run"] = "other" }, NothingInvented},
		{"another tenant's series shows", SeriesList, func(s *story) { s.series().Labels["job"] = "1" }, NothingInvented},
		{"another tenant's label shows", JobNames, func(s *story) { s.read.Read.Names = []string{"0", "1"} }, NothingInvented},

		{"partial unasked", Export, func(s *story) { s.markPartial(anywhere); s.read.Read.Partial = false }, ClearReplies},
		{"partial with no warning", Export, func(s *story) { s.markPartial() }, ClearReplies},
		{"partial with no gap", Export, func(s *story) { s.markPartial("n1 is away") }, ClearReplies},
		{"a 2xx leaves rows out", Export, func(s *story) { s.events[2].Write.Shortfall = "1 point" }, ClearReplies},
		{"malformed", Export, func(s *story) { s.read.Read.Malformed = "cut short" }, ClearReplies},
		{"a good write gets a 400", Export, func(s *story) { s.events[4].Code = http.StatusBadRequest }, ClearReplies},

		{"a deletion and its undo", Export, func(s *story) { s.add(did(WriteRow), did(Delete), exported(0), did(Undo), exported(1)) }, none},
		{"a deleted tenant's row is saved", Export, func(s *story) { s.add(did(Delete), did(WriteRow)) }, CommandsHold},
		{"a deleted tenant is shown", Export, func(s *story) { s.add(did(WriteRow), did(Delete), exported(1)) }, CommandsHold},
		{"an undo is taken back", Export, func(s *story) { s.add(did(WriteRow), did(Delete), did(Undo), exported(0)) }, CommandsHold},
		{"a failed deletion holds", Export, func(s *story) { s.add(did(WriteRow), Event{Doomed: &Doomed{Deed: Delete}}, exported(0)) }, none},

		{"too much is refused", Export, func(s *story) { s.refuse(2) }, Serves},
		{"refused with no fault", Export, func(s *story) { s.events[0].Run.Faults = true; s.refuse(1) }, Serves},
		{"refused with another node away", Export, func(s *story) { s.episode(Fault{Tolerated: true, Victims: []string{"n2"}}); s.refuse(1) }, Serves},
		{"refused by the node that is away", Export, func(s *story) { s.episode(Fault{Tolerated: true, Victims: []string{"n1"}}); s.refuse(1) }, none},
		{"refused under many faults", Export, func(s *story) { s.episode(Fault{}); s.refuse(1) }, none},

		{"a query is shed", Export, func(s *story) { s.shed(true, refusedQuery(429, true)) }, none},
		{"a write is shed", Export, func(s *story) { s.shed(true, Event{Code: 503, RetryAfter: true, Write: &Write{}}) }, none},
		{"too much is shed", Export, func(s *story) { s.shed(true, refusedQuery(429, true)); s.shed(true, refusedQuery(429, true)) }, Serves},
		{"a 503 with no overload", Export, func(s *story) { s.shed(false, refusedQuery(503, true)) }, Serves},
		{"a 503 with no Retry-After", Export, func(s *story) { s.shed(true, refusedQuery(503, false)) }, Serves},
		{"no reply under overload", Export, func(s *story) { s.shed(true, refusedQuery(0, false)) }, Serves},
		{"a 429 with no overload", Export, func(s *story) { s.shed(false, refusedQuery(429, true)); s.episode(Fault{}) }, ClearReplies},
		{"a 429 with no Retry-After", Export, func(s *story) { s.shed(true, refusedQuery(429, false)); s.episode(Fault{}) }, ClearReplies},
		{"a write gets a 429", Export, func(s *story) { s.shed(true, Event{Code: 429, RetryAfter: true, Write: &Write{}}); s.episode(Fault{}) }, ClearReplies},
		{"a flood's answer is whole", Export, func(s *story) { s.add(Event{Code: 200, Flood: &Flood{[]float64{floodSteps}}}) }, none},
		{"a flood's answer is short", Export, func(s *story) { s.add(Event{Code: 200, Flood: &Flood{[]float64{floodSteps - 1}}}) }, NeverShort},

		{"converged with a member down", Export, func(s *story) { s.convergeWithout("n1") }, HonestStatus},
		{"converged with an empty node down", Export, func(s *story) { s.convergeWithout("n3") }, none},
		{"converged with too few members", Export, func(s *story) { s.say(Status{Converged: true, Shards: 1, Nodes: []Seats{{"n0", 1}}}) }, HonestStatus},
		{"converged with a stand-in", Export, func(s *story) { s.say(Status{Converged: true, StandIns: 1}) }, HonestStatus},
		{"three copies with a hole", Export, func(s *story) { s.say(Status{ThreeCopies: true, Holes: 1, Reasons: []string{"a hole"}}) }, HonestStatus},
		{"a needless hole", Export, func(s *story) { s.episode(Fault{}); s.say(Status{Holes: 1, Reasons: []string{"a hole"}}) }, HonestStatus},
		{"never converged", Export, func(s *story) { s.events = slices.Delete(s.events, 7, 8) }, Converges},
		{"never read back", Export, func(s *story) { s.events = s.events[:8] }, NeverLost},
		{"a crash", Export, func(s *story) { s.add(Event{Error: "panic", Step: &Step{"read the logs", StaysUp}}) }, StaysUp},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStory(c.kind)
			c.doctor(s)
			if c.breaks == none {
				require.Empty(t, s.broken(t))
			} else {
				require.Equal(t, []Promise{c.breaks}, s.broken(t))
			}
		})
	}
}

func TestRecordReadsBack(t *testing.T) {
	path, s := filepath.Join(t.TempDir(), "record"), newStory(Sum)
	r, err := newRecorder(path, *s.events[0].Run)
	require.NoError(t, err)
	for _, e := range s.events[1:] {
		r.add(e)
	}
	require.NoError(t, r.close())
	var read int
	for e, err := range Events(path) {
		require.NoError(t, err)
		e.End = s.events[read].End
		require.Equal(t, s.events[read], e)
		read++
	}
	require.Len(t, s.events, read)
}

func TestOnlyAHistogramOfTheShapeSentIsUnderstood(t *testing.T) {
	const exported = `{"metric":{},"timestamps":[1],"values":[null],"histograms":{"0":{"schema":0,"sum":7,` +
		`"positive_spans":[{"offset":1,"length":1}],"integer":{"count":7,"positive":[7]}}}}`
	const evaluated = `{"result":[{"metric":{},"histogram":[0.001,{"count":"7","sum":"7","buckets":[[0,"1","2","7"]]}]}]}`
	for text, parse := range map[string]func(*Read, []byte) error{exported: (*Read).parseExport, evaluated: (*Read).parseResult} {
		var r Read
		require.NoError(t, parse(&r, []byte(text)))
		require.Equal(t, []Series{{Labels: map[string]string{}, Times: []int64{1}, Values: []float64{7}, Histograms: true}}, r.Series)
		for i, digit := range text {
			if digit == '7' {
				doctored := text[:i] + "8" + text[i+1:]
				require.Error(t, parse(&r, []byte(doctored)), doctored)
			}
		}
	}
}
