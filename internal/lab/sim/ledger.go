package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// never is the time at which a row that was not acknowledged was saved.
const never = time.Duration(1<<63 - 1)

// A Row is one that a client has sent.
type Row struct {
	series *rows.Series
	sample
	// saved is when a client first heard that it was saved.
	saved time.Duration
	// writes are those that carried it.
	writes []extent.WriteID
	// struck is the hosts on which a fault has destroyed, or may have destroyed,
	// a copy since the cluster last converged.
	struck hostSet
	// destroyed says that faults took every copy, so the row may be lost, though never silently.
	destroyed bool
	// tripled says that it has been seen on three disks at once.
	tripled bool
	// fate is its tenant's.
	fate   *fate
	labels labels.Labels
	// asSent is the row itself, unless it is a form in which a node has stored one. lastSent is when a node last took that from a client.
	asSent   *Row
	lastSent time.Duration
	// acknowledged has the writes that have saved it since its tenant first deleted series.
	acknowledged []call
}

type sample struct {
	time  int64
	value uint64
	extra string
}

func sampleAt(s *rows.Samples, i int) sample { return sample{s.Times[i], s.Values[i], s.Extra(i)} }

func (r *Row) day() extent.Day { return extent.DayOf(r.time) }

func (r *Row) String() string {
	text := fmt.Sprintf("%v (key %v) at %s = %#x", r.series, r.series.Key, time.UnixMilli(r.time).UTC().Format(time.RFC3339Nano), r.value)
	if r.saved != never {
		text += fmt.Sprintf(", saved at %.6f", r.saved.Seconds())
	}
	return text
}

type rowSet map[*Row]bool

type seriesName struct{ tenant, labels string }

// history is all the rows sent for one series.
type history struct {
	series   *rows.Series
	labels   labels.Labels
	rows     []*Row
	bySample map[sample]*Row
}

// A write is the rows that a coordinator gave one id.
type write struct {
	id   extent.WriteID
	keys extent.Range
	day  extent.Day
	rows []*Row
}

// shardWrites is the ledger's first seen writes, cut down to one range of keys.
// Of those with the same rows, of which a refused request makes dozens, it has the last.
type shardWrites struct {
	seen int
	all  []write
	// latest finds them by their first row.
	latest map[*Row]int
}

// writesIn returns what has been written at some keys. It is asked of every shard several times a second.
func (l *ledger) writesIn(keys extent.Range) []write {
	if l.byShard[keys] == nil {
		l.byShard[keys] = &shardWrites{latest: map[*Row]int{}}
	}
	s := l.byShard[keys]
	for _, w := range l.writes[s.seen:] {
		var overlaps bool
		if w.keys, overlaps = w.keys.Intersect(keys); !overlaps {
			continue
		}
		if w.rows = slices.DeleteFunc(slices.Clone(w.rows), func(r *Row) bool { return !w.keys.Contains(r.series.Key) }); len(w.rows) == 0 {
			continue
		}
		if at, ok := s.latest[w.rows[0]]; ok && slices.Equal(s.all[at].rows, w.rows) {
			s.all[at] = w
		} else {
			s.latest[w.rows[0]], s.all = len(s.all), append(s.all, w)
		}
	}
	s.seen = len(l.writes)
	return s.all
}

// ledger is the truth that the cluster is judged against.
type ledger struct {
	// withLimits says that nodes make rows of limits, which Limits checks.
	withLimits bool
	// renamed says that a restore has given rows under new ids, which the ledger has not seen made. It still judges those rows.
	renamed bool
	byShard map[extent.Range]*shardWrites
	series  []*history
	byName  map[seriesName]*history
	rows    []*Row
	writes  []write
	byID    map[extent.WriteID]int
	fates   map[string]*fate
	audited audited
}

func newLedger() *ledger {
	return &ledger{byShard: map[extent.Range]*shardWrites{}, byName: map[seriesName]*history{}, byID: map[extent.WriteID]int{}, fates: map[string]*fate{}, audited: audited{}}
}

// enter notes that a client is about to send a row.
func (l *ledger) enter(s *rows.Series, x sample) *Row {
	h := l.byName[seriesName{s.Tenant, s.Labels}]
	if h == nil {
		h = &history{series: s, labels: rows.DecodeLabels(s.Labels), bySample: map[sample]*Row{}}
		l.byName[seriesName{s.Tenant, s.Labels}], l.series = h, append(l.series, h)
	}
	r := h.bySample[x]
	if r == nil {
		r = &Row{series: h.series, sample: x, saved: never, fate: l.fateOf(s.Tenant), labels: h.labels}
		r.asSent = r
		h.bySample[x], h.rows, l.rows = r, append(h.rows, r), append(l.rows, r)
	}
	return r
}

// find returns a row that the cluster has produced. It is an error if nobody sent it.
func (l *ledger) find(s *rows.Series, x sample) (*Row, error) {
	if h := l.byName[seriesName{s.Tenant, s.Labels}]; h != nil && h.bySample[x] != nil && s.Key == h.series.Key {
		return h.bySample[x], nil
	}
	return nil, fmt.Errorf("nobody sent %v", &Row{series: s, sample: x, saved: never})
}

// collect adds a series' samples to found. They must all have been sent, and none may repeat.
func (l *ledger) collect(found rowSet, s *rows.Series, samples *rows.Samples) error {
	for i := range samples.Len() {
		r, err := l.find(s, sampleAt(samples, i))
		if err != nil {
			return err
		}
		if found[r] {
			return fmt.Errorf("P3: counted twice: %v", r)
		}
		found[r] = true
	}
	return nil
}

// observe notes a write that a replica commits. An id must always mean the same rows.
func (l *ledger) observe(w rows.Write) error {
	seen := write{id: w.ID, keys: w.Keys, day: w.Day}
	batch := w.Batch.Unpack()
	for i, s := range batch.Series {
		if l.withLimits && s.Tenant() == rows.AnnexOf(rows.ClusterTenant) {
			l.enter(s.Series(), sampleAt(&batch.Samples, i))
		}
		r, err := l.find(s.Series(), sampleAt(&batch.Samples, i))
		if err != nil {
			return err
		}
		if r.day() != w.Day || !w.Keys.Contains(s.Key) {
			return fmt.Errorf("write %v on %v %v has a row of another cell: %v", w.ID, w.Day, w.Keys, r)
		}
		seen.rows = append(seen.rows, r)
	}
	if at, ok := l.byID[w.ID]; !ok {
		l.byID[w.ID], l.writes = len(l.writes), append(l.writes, seen)
		for _, r := range seen.rows {
			r.writes = append(r.writes, w.ID)
		}
	} else if !slices.Equal(l.writes[at].rows, seen.rows) {
		return fmt.Errorf("write id %v names two different batches", w.ID)
	}
	return nil
}

// checkExtent checks that rows found in a part or a head include all that its extent claims.
func (l *ledger) checkExtent(day extent.Day, claimed extent.Extent, found rowSet) error {
	for _, span := range claimed.Spans() {
		for _, run := range span.IDs.Runs() {
			for seq := run.First; seq <= run.Last; seq++ {
				id := extent.WriteID{Stream: run.Stream, Seq: seq}
				at, ok := l.byID[id]
				if !ok && l.renamed {
					continue
				}
				if !ok || l.writes[at].day != day {
					return fmt.Errorf("claims write %v, which nobody made on %v", id, day)
				}
				for _, r := range l.writes[at].rows {
					if span.Keys.Contains(r.series.Key) && !found[r] && !r.mayBePurged() {
						return fmt.Errorf("claims write %v on %v but lacks its row %v", id, span.Keys, r)
					}
				}
			}
		}
	}
	return nil
}

// checkAnswer judges the answer to a query that began at asked. Rows of days before horizon may have expired.
func (l *ledger) checkAnswer(req query.Request, asked time.Duration, horizon extent.Day, answer query.Result) error {
	inRange := func(r *Row) bool { return req.MinTime <= r.time && r.time <= req.MaxTime }
	found, listed := rowSet{}, map[*history]bool{}
	for _, s := range answer.Series {
		h := l.byName[seriesName{s.Tenant, s.Labels}]
		switch {
		case h == nil || !h.matches(req) || !slices.ContainsFunc(h.rows, inRange):
			return fmt.Errorf("the answer has a series that it should not: %v", s.Series)
		case listed[h]:
			return fmt.Errorf("P3: the answer has a series twice: %v", s.Series)
		case !slices.IsSorted(s.Times) || (s.Len() > 0 && (s.Times[0] < req.MinTime || s.Times[s.Len()-1] > req.MaxTime)):
			return fmt.Errorf("the rows of %v are out of order or out of range: %v", s.Series, s.Times)
		}
		listed[h] = true
		if err := l.collect(found, s.Series, &s.Samples); err != nil {
			return err
		}
	}
	for _, h := range l.series {
		if !h.matches(req) || (req.LabelsOnly && listed[h]) {
			continue
		}
		for _, r := range h.rows {
			if inRange(r) && !found[r.asSent] && r.due(asked, horizon, answer.Gaps) {
				return fmt.Errorf("P4: the answer silently lacks %v; its gaps: %q", r, answer.Gaps.Strings())
			}
		}
	}
	return cmp.Or(l.checkHidden(req, asked, answer), l.checkDeleted(req, asked, answer, found))
}

// checkCounts is checkAnswer for the number of times at which each series has a row.
// Replicas compute such answers themselves, and a row that was read twice would not collapse.
func (l *ledger) checkCounts(req query.Request, asked time.Duration, horizon extent.Day, counts map[string]int, gaps query.Gaps) error {
	lowest, _ := l.fateOf(req.Tenant).lines(asked)
	for _, h := range l.series {
		if !h.matches(req) {
			continue
		}
		sent, due := map[int64]bool{}, map[int64]bool{}
		for _, r := range h.rows {
			if req.MinTime <= r.time && r.time <= req.MaxTime {
				if r.time >= lowest && !r.isDeleted(asked) || !gaps.IsEmpty() {
					sent[r.time] = true
				}
				if r.due(asked, horizon, gaps) {
					due[r.time] = true
				}
			}
		}
		if n := counts[h.labels.Get(idLabel)]; n < len(due) || n > len(sent) {
			return fmt.Errorf("P3 or P4: %v counts %d rows, of %d saved and %d sent", h.series, n, len(due), len(sent))
		}
	}
	return nil
}

func (h *history) matches(req query.Request) bool {
	return h.series.Tenant == req.Tenant &&
		!slices.ContainsFunc(req.Matchers, func(m *labels.Matcher) bool { return !m.Matches(h.labels.Get(m.Name)) })
}

// due reports whether an answer must have the row: it was saved before the query
// began, has not expired or been hidden, and lies in none of the gaps that the answer admits.
func (r *Row) due(asked time.Duration, horizon extent.Day, gaps query.Gaps) bool {
	return r.saved < asked && r.day() >= horizon && !r.mayBeHidden(asked) && gaps.Omitted == 0 && !slices.ContainsFunc(gaps.List, func(g query.Gap) bool {
		return g.Shard.Contains(r.series.Key) && g.MinTime <= r.time && r.time <= g.MaxTime
	})
}
