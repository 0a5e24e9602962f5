package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// flightWait is how long a replica waits for wanted writes that it has not heard
	// of, if they are at most maxInFlight. More than that are not in flight but missed.
	flightWait  = 10 * time.Millisecond
	maxInFlight = 64
	// If another replica can be read instead, it waits for fewInFlight, for shortFlightWait.
	shortFlightWait = 3 * time.Millisecond
	fewInFlight     = 8
	// fewSources are opened one after another, since they are usually cached.
	fewSources = 16
	// openWidth is how many parts a scan opens at once. It waits for storage, not for CPU.
	openWidth = 16
)

// scan is the reading of one page from one snapshot of this node's store.
type scan struct {
	*Reader
	// snapshot is closed by the last of its users: the scan, and any fill of a label index.
	snapshot *store.Snapshot
	users    atomic.Int32

	turn    *turn
	sel     *selection
	sources []*source // by day, and within a day roughly by time
	// quiet is the wanted writes held in parts that have no row in the time range.
	quiet coverage
	// table takes the series if the selection has a plan.
	table *pushdown.Table
	// lexicon takes the words if the selection asks for them.
	lexicon lexicon
	// optional is readRequest.Optional.
	optional bool
	// failure is why the scan was abandoned.
	failure atomic.Pointer[error]
}

// scan returns the selected rows of the lowest keys in req.Want that fit a page.
func (r *Reader) scan(ctx context.Context, req *readRequest) (*page, error) {
	plan := req.Selection.Plan
	if len(req.Want.keys()) == 0 || (plan != nil && !plan.Valid()) {
		return nil, errMalformed
	}
	keys, from, to := req.Want.keys().Hull(), req.Want[0].Day, req.Want[len(req.Want)-1].Day
	r.awaitFlight(ctx, req, keys, from, to)
	turn, err := r.crew.admit(ctx, req.Optional)
	if err != nil {
		return nil, err
	}
	defer turn.end()
	r.metrics.pages.Inc()
	sc := &scan{Reader: r, turn: turn, sel: &req.Selection, optional: req.Optional, snapshot: r.cfg.Store.Snapshot(keys, from, to)}
	sc.users.Store(1)
	defer sc.release()
	for _, day := range sc.snapshot.Days {
		sc.pick(day, req.Want.on(day.Day))
	}
	if plan != nil {
		if len(req.Want.subtract(sc.extentRead())) > 0 {
			return &page{last: extent.All.Last, rolled: &rolled{}}, nil // it claims nothing: the work would be thrown away
		}
		sc.table = pushdown.NewTable(plan)
	}
	sc.eachSource(func(src *source) {
		var err error
		if src.part == nil {
			return
		}
		if src.reader, err = src.part.Reader(ctx); err != nil {
			sc.fail(ctx, src, extent.All, err)
		}
	})
	p := sc.read(ctx, keys)
	if err := sc.failure.Load(); err != nil {
		return nil, *err
	}
	if p.last == keys.Last {
		p.last = extent.All.Last // nothing further was asked for
	}
	p.read = sc.extentRead().clip(upTo(p.last))
	return p, ctx.Err()
}

func (sc *scan) abandon(err error) { sc.failure.Store(&err) }

// abandoned reports whether the scan will end in an error, whatever else it reads.
func (sc *scan) abandoned(ctx context.Context) bool {
	return ctx.Err() != nil || sc.failure.Load() != nil
}

func (sc *scan) release() {
	if sc.users.Add(-1) == 0 {
		sc.snapshot.Close()
	}
}

// awaitFlight waits briefly for wanted writes that may be on their way here.
func (r *Reader) awaitFlight(ctx context.Context, req *readRequest, keys extent.Range, from, to extent.Day) {
	wait := flightWait
	if req.Optional {
		wait = shortFlightWait
	}
	for deadline := r.rt.Uptime() + wait; ; {
		changed := r.cfg.Store.Changes()
		var known coverage
		for _, cell := range r.cfg.Store.Cells(keys, from, to) {
			known = known.with(cell.Day, cell.Known.Extent)
		}
		unheard, left := req.Want.subtract(known).writes(), deadline-r.rt.Uptime()
		if unheard == 0 || unheard > maxInFlight || left <= 0 || !r.rt.Wait(ctx, changed, left) {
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
		if sc.sel.overlaps(p.MinTime, p.MaxTime) {
			offer(&source{part: p}, p.Extent, p.Size)
		} else if p.Extent.Overlaps(want) {
			quiet = append(quiet, p.Extent.Intersect(want))
		}
	}
	for _, h := range day.Heads {
		offer(&source{head: h.Head}, h.Extent, h.Bytes())
	}
	sc.quiet = sc.quiet.with(day.Day, extent.UnionAll(quiet...))
	want = want.Subtract(sc.quiet.on(day.Day))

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

func (sc *scan) eachSource(f func(*source)) {
	width := openWidth
	if len(sc.sources) <= fewSources {
		width = 1
	}
	_ = sched.Each(sc.rt, len(sc.sources), width, func(i int) error {
		f(sc.sources[i])
		return nil
	})
}

// extentRead returns the writes of which no selected row was passed over.
func (sc *scan) extentRead() coverage {
	var read coverage
	for day := range byDay(sc.sources) {
		extents := make([]extent.Extent, len(day))
		for i, src := range day {
			extents[i] = src.extent.ClipTo(src.keys.Subtract(src.unread))
		}
		read = read.with(day[0].day, extent.UnionAll(extents...))
	}
	return union(read, sc.quiet)
}
