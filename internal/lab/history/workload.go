package history

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	// jobWrites is how many writes a job gets before another takes its place.
	jobWrites = 60
	// writeScrapes is the size of a write.
	writeScrapes = 8
	writeRows    = writeScrapes * jobSeries

	dayMillis = 24 * 60 * 60 * 1000
	// pastDays is how far back rows go. The cluster's retention must be longer.
	pastDays = 3
	// A backfill goes back through backfillDays, and spends backfillTurn on each. A day that it
	// has left stays quiet for long enough to be merged and to get label files.
	backfillDays, backfillTurn = 60, 10 * time.Second
	// One job in histogramJobs has histograms.
	histogramJobs = 4
	// recentWrites is how many of the latest saved writes most queries aim at.
	recentWrites = 5
)

// workload chooses writes and queries. It is safe for concurrent use.
type workload struct {
	tenants  []string
	backfill float64 // the share of writes that go to it
	began    time.Time

	mu      sync.Mutex
	random  *rand.Rand
	owners  []string // each job's tenant
	current map[stream]job
	saved   []Write // in the order of their replies
	turn    int     // counts the protocols that have been chosen
}

// stream is a succession of jobs. Those of a backfill have rows on closed days only.
type stream struct {
	tenant   string
	backfill bool
}

type job struct {
	id, writes int
	latest     Scrape
}

func newWorkload(load Load, tenants []string, began time.Time) *workload {
	return &workload{
		tenants: tenants, backfill: load.Backfill, began: began,
		random: rand.New(rand.NewPCG(load.Seed, 1)), current: map[stream]job{},
	}
}

func (w *workload) oneIn(n int) bool { return w.random.IntN(n) == 0 }

// write returns the next write: a new one, or now and then one that was saved before.
func (w *workload) write(now time.Time) Write {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.saved) > 0 && w.oneIn(15) {
		return w.withProtocol(w.target())
	}
	tenant := w.tenants[0] // it has a third of the rows, so that its shard splits
	if !w.oneIn(3) {
		tenant = w.tenants[w.random.IntN(len(w.tenants))]
	}
	from, moment := stream{tenant: tenant}, w.moment
	if w.backfill > 0 && w.random.Float64() < w.backfill {
		from.backfill, moment = true, w.pastMoment
	}
	j := w.current[from]
	if j.writes%jobWrites == 0 {
		j = job{id: len(w.owners)}
		w.owners = append(w.owners, tenant)
	}
	next := Write{Tenant: tenant}
	histogram := j.id%histogramJobs == histogramJobs-1
	if j.writes > 0 && w.oneIn(4) && !histogram { // of two histograms at one time, PromQL may see either
		j.latest.Version++
		next.Scrapes = append(next.Scrapes, j.latest)
	}
	for around := moment(now.UnixMilli()); len(next.Scrapes) < writeScrapes; {
		j.latest = Scrape{Job: j.id, Time: around - w.random.Int64N(1000), Histogram: histogram}
		next.Scrapes = append(next.Scrapes, j.latest)
	}
	j.writes++
	w.current[from] = j
	return w.withProtocol(next)
}

// withProtocol has floats take each protocol in turn, so a repeat must collapse with rows that came another way.
// A job of histograms keeps to one, because each spells a histogram in its own way, which makes it another row.
func (w *workload) withProtocol(write Write) Write {
	w.turn++
	turn := w.turn
	if first := write.Scrapes[0]; first.Histogram {
		turn = first.Job / histogramJobs
	}
	write.Protocol = protocols[turn%len(protocols)]
	return write
}

// moment returns the end of the second in which a write's rows lie.
func (w *workload) moment(now int64) int64 {
	switch w.random.IntN(10) {
	case 0: // either side of a midnight
		return (now/dayMillis-w.random.Int64N(pastDays))*dayMillis + 500
	case 1:
		return now - w.random.Int64N(pastDays*dayMillis)
	case 2:
		return now - w.random.Int64N(time.Hour.Milliseconds())
	}
	return now
}

// pastMoment is moment for the backfill. Now and then it returns to a day that it has left.
func (w *workload) pastMoment(now int64) int64 {
	turn := (now - w.began.UnixMilli()) / backfillTurn.Milliseconds()
	if turn > 0 && w.oneIn(50) {
		turn = w.random.Int64N(turn)
	}
	day := w.began.UnixMilli()/dayMillis - pastDays - turn%backfillDays
	return day*dayMillis + w.random.Int64N(dayMillis)
}

func (w *workload) noteSaved(write Write) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.saved = append(w.saved, write)
}

// target picks a saved write. The newest are the likeliest to be missed.
func (w *workload) target() Write {
	back := []int{1, recentWrites, 100 * recentWrites, len(w.saved)}[w.random.IntN(4)]
	return w.saved[len(w.saved)-1-w.random.IntN(min(back, len(w.saved)))]
}

// query returns a query that covers a saved row, if there is one yet.
func (w *workload) query() (Query, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.saved) == 0 {
		return Query{}, false
	}
	target := w.target()
	aim := target.Scrapes[w.random.IntN(len(target.Scrapes))]
	kinds := []Kind{Export, Export, Range, Range, Instant, Count, Count, Sum, Sum, SeriesList, JobNames, LabelNames}
	q := Query{Kind: kinds[w.random.IntN(len(kinds))], Tenant: target.Tenant, Jobs: []int{aim.Job}, Partial: w.oneIn(5)}

	reaches := []int64{1, 1000, 60_000, (pastDays + 1) * dayMillis}
	reach := reaches[w.random.IntN(len(reaches))]
	q.From, q.To = aim.Time-w.random.Int64N(reach), aim.Time+w.random.Int64N(min(reach, 60_000))
	if w.backfill > 0 && reach > dayMillis && w.oneIn(2) { // label files answer alone for a day that is included whole
		q.To += w.random.Int64N(pastDays * dayMillis)
	}
	switch other := w.random.IntN(len(w.owners)); {
	case q.Kind == JobNames, reach <= 1000 && q.Kind != Instant && w.oneIn(2):
		q.Jobs = nil
	case other != aim.Job && w.oneIn(2): // often another tenant's, which must give nothing
		q.Jobs = append(q.Jobs, other)
	}
	index := w.random.IntN(jobSeries)
	if !w.oneIn(3) {
		q.Metric = metricName(index)
	}
	if w.oneIn(3) {
		q.Index = strconv.Itoa(index)
	}
	if slices.Contains([]Kind{Range, Instant, Count, Sum}, q.Kind) && w.oneIn(4) {
		q.Offset = w.random.Int64N(2 * dayMillis)
	}
	switch q.Kind {
	case Instant:
		q.From = q.To - lookbackMillis + 1
	case Count, Sum:
		q.ByJob, q.Steps = w.oneIn(2), w.random.IntN(2)*(2+w.random.IntN(5))
		if q.Steps > 0 {
			q.From = q.To + 1 - (q.window()+1)*int64(q.Steps)
		}
	}
	return q, true
}

// panel returns one of a few queries of the last days of a job that is being written. They recur, so the result cache answers them.
func (w *workload) panel(now time.Time) (Query, bool) {
	const step, steps = dayMillis / 4, 4 * (pastDays + 1)
	w.mu.Lock()
	defer w.mu.Unlock()
	current, ok := w.current[stream{tenant: w.tenants[0]}]
	q := Query{Kind: Count, Tenant: w.tenants[0], Jobs: []int{current.id}, Metric: metricName(0), To: (now.UnixMilli()/step + 1) * step}
	if q.From = q.To + 1 - steps*step; w.oneIn(2) {
		q.Steps, q.ByJob, q.Scaled = steps, true, w.oneIn(2)
	}
	return q, ok
}

// everything returns queries that together export every row.
func (w *workload) everything(now time.Time) []Query {
	w.mu.Lock()
	defer w.mu.Unlock()
	var queries []Query
	for job, tenant := range w.owners {
		queries = append(queries, Query{Kind: Export, Tenant: tenant, Jobs: []int{job}, To: now.UnixMilli() + dayMillis})
	}
	return queries
}
