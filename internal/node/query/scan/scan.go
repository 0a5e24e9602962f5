package scan

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/pattern"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// MaxInFlight is the most writes that a replica may lack because they are still on
	// their way to it. If it lacks more, it has missed them.
	MaxInFlight = 64
	// flightWait is how long a replica waits for such writes.
	flightWait = 10 * time.Millisecond
	// FewInFlight and shortFlightWait take their place if another replica can be read instead.
	FewInFlight     = 8
	shortFlightWait = 3 * time.Millisecond
	// fewSources are opened one after another, since they are usually cached.
	fewSources = 16
	// openWidth is how many parts a scan opens at once. It waits for storage, not for CPU.
	openWidth = 16
)

// scan is the reading of one page from one snapshot of this node's store.
type scan struct {
	*Scanner
	place   *place
	sel     *Selection
	sources []*source // by day, and within a day roughly by time
	// searches are those of the label files that cover the sources, which span so many days.
	searches []*search
	days     int
	// guarded has the selection's matchers.
	guarded pattern.Selector
	// deleted has its deletions.
	deleted *tenant.Sieve
	// slowSteps adds up the work of its slow matches.
	slowSteps atomic.Int64
	// quick is what quickMatchers returns.
	quick     []*labels.Matcher
	quickOnce sync.Once
	// first is the key at which the page begins.
	first extent.Key
	// quiet is the wanted writes held in parts that have no row in the time range.
	quiet extent.ByDay
	// borrowed has the rows of Request.Borrowed. It belongs to no day.
	borrowed *source
	// table takes the series if the selection has a plan.
	table *pushdown.Accumulator
	// foundWords takes the words if the selection asks for them.
	foundWords foundWords
	// allowed counts what has been taken from label files.
	allowed allowance
	// pageRows is the size at which the page ends.
	pageRows int64
	// optional is Request.Optional, and firstOpen Request.Open.
	optional  bool
	firstOpen extent.Day
	// long and small are Request.Long and Request.Small. If that is set, gathered sums the held of all tasks.
	long, small bool
	gathered    atomic.Int64
	// failure is why the scan was abandoned.
	failure atomic.Pointer[error]
}

// tryPage is one attempt at scanPage.
func (r *Scanner) tryPage(ctx context.Context, req *Request) (*Page, error) {
	plan := req.Selection.Plan
	if len(req.Want.Keys()) == 0 || (plan != nil && !plan.Valid()) {
		return nil, ErrMalformed
	}
	want, loan := req.Want, req.Borrowed
	if loan == nil {
		loan = &Page{Last: extent.All.Last}
		r.awaitFlight(ctx, req)
	} else {
		want = want.Clip(extent.UpTo(loan.Last))
	}
	keys, from, to := bounds(want)
	if req.Optional && !r.store.Replayed(keys, from, to) { // a peer has shipped it a log since it answered the poll
		return nil, ErrCold
	}
	if req.Long {
		only, err := r.pool.long.Take(ctx, req.Selection.Tenant)
		if err != nil {
			return nil, err
		}
		defer only.Leave()
	}
	place, err := r.pool.admit(ctx, req.Selection.Tenant, req.Optional)
	if err != nil {
		return nil, err
	}
	defer place.end()
	r.pages.Inc()
	var before extent.ByDay
	if req.Selection.Arrivals {
		before = r.store.Held(keys, from, to)
	}
	snapshot := r.store.Snapshot(keys, from, to)
	defer snapshot.Close()
	sc := &scan{Scanner: r, place: place, sel: &req.Selection, optional: req.Optional, firstOpen: req.Open, long: req.Long, small: req.Small}
	sc.guarded, sc.deleted = pattern.GuardAll(sc.sel.Matchers), r.sieveOf(sc.sel.Deleted)
	judge := sc.judge
	for i, m := range sc.guarded {
		sc.guarded[i] = m.JudgedBy(judge)
	}
	if sc.pageRows = r.cfg.PageRows; sc.sel.PageRows > 0 {
		sc.pageRows = min(sc.pageRows, sc.sel.PageRows)
	}
	sc.allowed.shared, sc.allowed.most = r.allowances, r.cfg.PageRows
	defer sc.allowed.release()
	if req.Borrowed != nil {
		sc.borrowed, want = borrowedSource(loan), want.Subtract(loan.Read)
	}
	for _, day := range snapshot.Days {
		sc.pick(day, want.On(day.Day))
	}
	if plan != nil {
		if len(want.Subtract(sc.extentRead())) > 0 {
			return NothingRolled(), nil // the work would be thrown away
		}
		sc.table = pushdown.NewAccumulator(plan)
	}
	sc.first = keys.First
	reach := sc.fewerSources(keys)
	p := sc.read(ctx, reach)
	if err := sc.failure.Load(); err != nil {
		return nil, *err
	}
	if p.Last == keys.Last {
		p.Last = loan.Last // nothing before that is left to read
	} else {
		sc.leaveBookmarks(p.Last)
	}
	if p.Read = sc.extentRead(); req.Borrowed != nil {
		p.Read = extent.UnionByDay(p.Read, loan.Read)
	}
	p.Read = p.Read.Clip(extent.UpTo(p.Last))
	if req.Selection.Arrivals {
		p.Arrived = extent.UnionByDay(loan.Arrived, r.heldByNow(snapshot, keys).Subtract(before))
	}
	return p, ctx.Err()
}

// heldByNow returns what is held on the days of a snapshot's heads, which go on growing. Unlike Held, Days waits for a write that is being added.
func (r *Scanner) heldByNow(snapshot *store.Snapshot, keys extent.Range) (held extent.ByDay) {
	for _, day := range snapshot.Days {
		if len(day.Heads) == 0 {
			continue
		}
		for _, cell := range r.store.Days(keys, day.Day, day.Day) {
			held = held.With(cell.Day, cell.Held.ClipTo(extent.Ranges{keys}))
		}
	}
	return held
}

// sparseSeries is the most candidates in a part for which its blocks are read with no reading ahead.
const sparseSeries = 1024

// open reads the footers of the parts that may have a match, unless that has been tried.
func (sc *scan) open(ctx context.Context) {
	sc.eachSource(func(src *source) { sc.openSource(ctx, src) })
}

func (sc *scan) openSource(ctx context.Context, src *source) {
	if src.part == nil || src.reader != nil || len(src.unread) > 0 {
		return
	}
	candidates := len(keysIn(src.candidates, src.keys.Hull()))
	if src.narrowed && candidates == 0 {
		return
	}
	var err error
	if src.reader, err = sc.outline(ctx, src, src.narrowed && candidates <= sparseSeries); err != nil {
		sc.fail(ctx, src, extent.All, err)
	}
}

// bounds returns the keys and the days that some writes span. There must be some.
func bounds(want extent.ByDay) (keys extent.Range, from, to extent.Day) {
	return want.Keys().Hull(), want[0].Day, want[len(want)-1].Day
}

// Lacks returns the wanted writes that this node does not hold, once those in flight have had time to arrive.
func (r *Scanner) Lacks(ctx context.Context, req *Request) extent.ByDay {
	r.awaitFlight(ctx, req)
	return req.Want.Subtract(r.store.Held(bounds(req.Want)))
}

func (sc *scan) abandon(err error) { sc.failure.Store(&err) }

// abandoned reports whether the scan will end in an error, whatever else it reads.
func (sc *scan) abandoned(ctx context.Context) bool {
	return ctx.Err() != nil || sc.failure.Load() != nil
}

// awaitFlight waits briefly for wanted writes that may be on their way here.
func (r *Scanner) awaitFlight(ctx context.Context, req *Request) {
	want := req.Want.Since(req.Open)
	if len(want) == 0 {
		return
	}
	keys, from, to := bounds(want)
	wait := flightWait
	if req.Optional {
		wait = shortFlightWait
	}
	for deadline := r.rt.Uptime() + wait; ; {
		changed := r.store.Changes()
		unheard, left := want.Subtract(r.store.Known(keys, from, to)).Writes(), deadline-r.rt.Uptime()
		if unheard == 0 || unheard > MaxInFlight || left <= 0 || !r.rt.Wait(ctx, changed, left) {
			return
		}
	}
}

// pick chooses the sources for one day, dropping whatever the others cover.
func (sc *scan) pick(day store.DayView, want extent.Extent) {
	var (
		all    []*source
		pieces []lineage.Piece
		quiet  []extent.Extent
	)
	offer := func(src *source, e extent.Extent, bytes int64) {
		pieces = append(pieces, lineage.Piece{Part: lineage.PartID(len(all)), Extent: e, Bytes: bytes})
		all = append(all, src)
	}
	for _, p := range day.Parts {
		if sc.sel.Overlaps(p.MinTime, p.MaxTime) {
			offer(&source{part: p}, p.Extent, p.Size)
		} else if p.Extent.Overlaps(want) {
			quiet = append(quiet, p.Extent.Intersect(want))
		}
	}
	for _, h := range day.Heads {
		offer(&source{head: h.Head}, h.Extent, h.Bytes())
	}
	sc.quiet = sc.quiet.With(day.Day, extent.UnionAll(quiet...))
	want = want.Subtract(sc.quiet.On(day.Day))

	picks, _ := lineage.Cover(want, pieces)
	first := len(sc.sources)
	for _, pick := range picks {
		src := all[pick.Part]
		src.day, src.keys, src.extent = day.Day, pick.Keys, pieces[pick.Part].Extent.ClipTo(pick.Keys)
		sc.sources = append(sc.sources, src)
	}
	// In this order most rows are merged by appending them.
	slices.SortStableFunc(sc.sources[first:], func(a, b *source) int { return cmp.Compare(a.begins(), b.begins()) })
}

func (src *source) begins() int64 {
	if src.part == nil {
		return math.MaxInt64
	}
	return src.part.MinTime
}

// width is how many sources eachSource takes at once.
func (sc *scan) width() int {
	if len(sc.sources) <= fewSources {
		return 1
	}
	return openWidth
}

func (sc *scan) eachSource(f func(*source)) {
	_ = sched.Each(sc.rt, len(sc.sources), sc.width(), func(i int) error {
		f(sc.sources[i])
		return nil
	})
}

// extentRead returns the writes of which no selected row was passed over.
func (sc *scan) extentRead() extent.ByDay {
	var read extent.ByDay
	for day := range byDay(sc.sources) {
		extents := make([]extent.Extent, len(day))
		for i, src := range day {
			extents[i] = src.extent.ClipTo(src.keys.Subtract(src.unread))
		}
		read = read.With(day[0].day, extent.UnionAll(extents...))
	}
	return extent.UnionByDay(read, sc.quiet)
}
