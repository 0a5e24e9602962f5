package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"
)

const never = time.Duration(math.MaxInt64)

// entry is what became of a scrape, over all attempts at it.
type entry struct {
	Scrape
	// sent is the start of the first attempt, and saved the end of the first that succeeded, or never.
	sent, saved time.Duration
	via         string // the node that said so
}

// ledger has every scrape that was sent. It is filled with add, and then sorted once.
type ledger struct {
	entries map[Scrape]*entry
	jobs    map[string]map[int][]*entry // by tenant and job, in order of time
}

func newLedger() *ledger {
	return &ledger{entries: map[Scrape]*entry{}, jobs: map[string]map[int][]*entry{}}
}

func (l *ledger) add(e Event) {
	if l.jobs[e.Write.Tenant] == nil {
		l.jobs[e.Write.Tenant] = map[int][]*entry{}
	}
	for _, s := range e.Write.Scrapes {
		known := l.entries[s]
		if known == nil {
			known = &entry{Scrape: s, sent: never, saved: never}
			l.entries[s] = known
			l.jobs[e.Write.Tenant][s.Job] = append(l.jobs[e.Write.Tenant][s.Job], known)
		}
		known.sent = min(known.sent, e.Start)
		if e.succeeded() && e.End < known.saved {
			known.saved, known.via = e.End, e.Node
		}
	}
}

func (l *ledger) sort() {
	for _, jobs := range l.jobs {
		for _, entries := range jobs {
			slices.SortFunc(entries, func(a, b *entry) int { return cmp.Compare(a.Time, b.Time) })
		}
	}
}

// row is one that an answer may have. If due is set, it must.
type row struct {
	*entry
	value float64
	due   bool
}

// seriesID names one series, or with an index of wholeJob the sum of a job's.
type seriesID struct{ job, index int }

const wholeJob = -1

// rowsFor returns, in order of time, the rows that a read selects and that were sent
// before it ended. Those saved before it began are due, unless they lie in a gap that its answer states.
func (l *ledger) rowsFor(run string, e Event) map[seriesID][]row {
	q, jobs := e.Read.Query, l.jobs[e.Read.Tenant]
	if q.Jobs == nil {
		q.Jobs = slices.Collect(maps.Keys(jobs))
	}
	series, stated := map[seriesID][]row{}, e.Read.gaps()
	for _, job := range q.Jobs {
		entries := jobs[job]
		entries = entries[sort.Search(len(entries), func(i int) bool { return entries[i].Time >= q.From }):]
		entries = entries[:sort.Search(len(entries), func(i int) bool { return entries[i].Time > q.To })]
		for index := range jobSeries {
			if !q.selects(index) {
				continue
			}
			var rows []row
			excused := stated.of(q.Tenant, labelsOf(run, job, index))
			for _, s := range entries {
				if s.sent <= e.End {
					rows = append(rows, row{s, s.value(index), s.saved < e.Start && !excused.include(s.Time)})
				}
			}
			if len(rows) > 0 {
				series[seriesID{job, index}] = rows
			}
		}
	}
	return series
}
