package labelindex

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/head"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// followGap is the time between two looks at the heads. Queries check each series that comes meanwhile,
	// so it is quickGap after a look that has found busySeries, as those at new heads do.
	followGap, quickGap = 100 * time.Millisecond, 10 * time.Millisecond
	busySeries          = 1024
	// restGap takes its place on a node that is mostly idle and gets no new series, where looking cost as much as parsing.
	restGap = 500 * time.Millisecond
	// Most live series come to a new head within returnTime.
	returnTime = 30 * time.Second
	// mergedSegments of like size are made into one, unless that would have more than maxSegmentSeries.
	mergedSegments, maxSegmentSeries = 8, 1 << 17
	// With backlogSeries waiting, queries cost so much more that several heads are indexed at once, and no segments are merged.
	backlogSeries = 1 << 15
	// partBytesPerSeries turns BuilderConfig.MinBytes into the fewest new series of a head that are worth indexing.
	partBytesPerSeries = 64
	// Indexing a series costs about as much as checking it checksPerIndexing times.
	checksPerIndexing = 4
	// unreadGap is the longest time between two looks at heads that nobody reads.
	unreadGap = time.Second
)

// HeadListing is some files that list a head's series up to a cursor of head.HandlesSince. They may have others too.
type HeadListing struct {
	Cursor int
	head   *head.Head
	bases  []*Stored
	own    []segment
	missed *atomic.Int64
}

// NoteMissed notes that a query has met so many series that are not listed yet. The heads that are missed most are indexed first.
func (l HeadListing) NoteMissed(series int) {
	if l.missed != nil {
		l.missed.Add(int64(series))
	}
}

// During returns the files that list those of the series which may have a row from minT to maxT.
func (l HeadListing) During(minT, maxT int64) (files []*Stored) {
	if l.Cursor == 0 || !l.head.MayHaveRows(0, l.Cursor, minT, maxT) {
		return nil
	}
	files = append(files, l.bases...)
	for _, s := range l.own {
		if l.head.MayHaveRows(s.from, s.to, minT, maxT) {
			files = append(files, s.Stored)
		}
	}
	return files
}

// OfHead returns how far a head has been indexed.
func (x *Index) OfHead(h *head.Head) HeadListing {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.heads[h]
}

// followed is the index of one head. Only Follow uses it.
type followed struct {
	store.HeadView
	began  time.Duration
	cursor int
	// bases are the files in which a new series is looked for.
	bases []base
	// own has the other series.
	own []segment
	// full says that a segment did not fit in memory, and that the head is indexed no further.
	full bool
	// missed is the sum of NoteMissed. Once that has cost as much as the index would, the head is wanted for good.
	missed atomic.Int64
	wanted bool
	// unread says that it is not wanted, and that queries are not meant to read it. It is not indexed meanwhile.
	unread bool
}

// segment is a delta in memory. Until it is too large to be merged again, it keeps its series, in order.
type segment struct {
	*Stored
	series []*rows.Handle
	// Its series came to the head between the cursors from and to.
	from, to int
}

// RunHeads indexes the series that come to the store's heads, until ctx ends.
func (b *Builder) RunHeads(ctx context.Context) {
	for st := b.cfg.Store; ctx.Err() == nil; {
		if b.cfg.Budget.HealsFirst() {
			sched.Sleep(ctx, b.rt, followGap)
			continue
		}
		grown, replayed := st.Changes(), !st.Replaying()
		before := b.followedSeries.Load()
		// A pass keeps alive the heads that are flushed meanwhile. Writes are refused if that takes too much memory, but a replay goes on.
		if replayed || b.drafts > 1 {
			b.Follow(ctx)
		}
		indexed := b.followedSeries.Load() - before
		if replayed && indexed < backlogSeries { // a full pass may have left more
			wait := sched.Forever
			if slices.ContainsFunc(b.heads, func(f *followed) bool { return f.unread }) {
				wait = unreadGap
			}
			b.rt.Wait(ctx, grown, wait)
		}
		switch {
		case indexed >= busySeries && !b.cfg.Budget.Bypassed():
			sched.Sleep(ctx, b.rt, quickGap)
		case indexed == 0 && replayed && b.isCaughtUp():
			sched.Sleep(ctx, b.rt, restGap)
		default:
			sched.Sleep(ctx, b.rt, followGap)
		}
	}
}

// isCaughtUp reports whether a node that has little to do has indexed all that it means to.
func (b *Builder) isCaughtUp() bool {
	return sched.IsNarrowed() && !slices.ContainsFunc(b.heads, func(f *followed) bool { return f.waiting() >= b.fewSeries() })
}

// Follow brings the index of each head up to date, but for a few series or a small node's backlog. Calls must not overlap.
func (b *Builder) Follow(ctx context.Context) {
	x, paced := b.cfg.Index, b.cfg.Budget.For(ctx, pace.Blocking)
	b.listHeads(paced)
	waiting := b.waiting()
	// It takes no turn among background work, where it would wait behind flushes.
	work, width := ctx, 1
	if b.drafts == 1 { // with so little memory it must heed the budget's brake
		work = paced
	} else if waiting > backlogSeries {
		if width = min(pace.Width(paced), b.drafts); x.hurried.Load() == 0 && !b.cfg.Budget.Bypassed() {
			width = min(width, b.cfg.Budget.IndexingWidth(1))
		}
	}
	due := slices.DeleteFunc(slices.Clone(b.heads), func(f *followed) bool { return f.waiting() < b.fewSeries() })
	for len(due) > 0 && x.HeadBytes() < x.cfg.HeadBytes {
		sortBusiestFirst(due)
		n := min(width, len(due))
		_ = sched.Each(b.rt, n, width, func(i int) error { return b.advance(work, due[i]) }) // queries check what is left
		// This loop can take seconds. The store no longer counts a head that it has flushed meanwhile, and fills its room again.
		flushed := b.isFlushed()
		due, b.heads = slices.DeleteFunc(slices.Delete(due, 0, n), flushed), slices.DeleteFunc(b.heads, flushed)
		x.setHeads(b.heads)
	}
	// One merge at a time, since new series wait meanwhile.
	if waiting <= backlogSeries && slices.ContainsFunc(b.heads, func(f *followed) bool { return b.merge(work, f) }) {
		x.setHeads(b.heads)
	}
}

// sortBusiestFirst orders heads by how much queries have missed their index, and then by their rows.
// A head is of use to queries from the moment that its own index is done.
func sortBusiestFirst(heads []*followed) {
	type load struct{ missed, rows int64 }
	loads := make(map[*followed]load, len(heads)) // both go on growing
	for _, f := range heads {
		loads[f] = load{f.missed.Load(), f.Rows()}
	}
	slices.SortStableFunc(heads, func(a, b *followed) int {
		return cmp.Or(cmp.Compare(loads[b].missed, loads[a].missed), cmp.Compare(loads[b].rows, loads[a].rows))
	})
}

// isFlushed returns a test for heads that the store no longer has.
func (b *Builder) isFlushed() func(*followed) bool {
	listed := map[*head.Head]bool{}
	for _, day := range b.cfg.Store.Heads() {
		for _, h := range day.Heads {
			listed[h.Head] = true
		}
	}
	return func(f *followed) bool { return !listed[f.Head] }
}

// Hurry says that a query has to check many series, until done is called. Heads and missed parts are meanwhile indexed
// as urgently as requests are served, or such queries would starve the work that makes them cheap.
func (x *Index) Hurry() (done func()) {
	x.hurried.Add(1)
	return func() { x.hurried.Add(-1) }
}

// giveWay lets requests go first, and for longer while queries go to other nodes and so cannot miss the index.
func (b *Builder) giveWay() {
	switch budget := b.cfg.Budget; {
	case b.cfg.Index.hurried.Load() > 0:
	case budget.Bypassed():
		budget.Yield(pace.Flush)
	default:
		budget.Yield(pace.Blocking)
	}
}

func (b *Builder) waiting() (series int64) {
	for _, f := range b.heads {
		series += f.waiting()
	}
	return series
}

// listHeads begins to follow the heads that have enough series, and forgets those that are gone. One that has lost a file begins anew.
func (b *Builder) listHeads(ctx context.Context) {
	before := b.heads
	b.heads = nil
	for _, day := range b.cfg.Store.Heads() {
		for _, h := range day.Heads {
			i := slices.IndexFunc(before, func(f *followed) bool { return f.Head == h.Head })
			h.TidyArrivals(b.giveWay)
			if i >= 0 && !before[i].hasLostAFile() {
				b.heads = append(b.heads, before[i])
				b.findBases(ctx, day.Day, before[i])
			} else if h.SeriesCount() >= b.fewSeries() {
				b.heads = append(b.heads, b.beginToFollow(ctx, day.Day, h, before))
			}
		}
	}
	for _, f := range b.heads {
		if b.rt.Uptime()-f.began >= returnTime {
			f.dropUnusedSegments()
		}
		f.wanted = f.wanted || f.missed.Load() >= checksPerIndexing*f.SeriesCount()
		f.unread = !f.wanted && b.cfg.Unread(f.Keys)
	}
	b.cfg.Index.setHeads(b.heads)
}

// dropUnusedSegments frees those segments of an earlier head in which none of this one's series was found.
func (f *followed) dropUnusedSegments() {
	f.bases = slices.DeleteFunc(f.bases, func(s base) bool { return s.index == nil && !s.used })
}

// waiting counts the series that are yet to be indexed, but for any in batches that the head has only queued.
func (f *followed) waiting() int64 {
	if f.full || f.unread {
		return 0
	}
	return f.SeriesCount() - int64(f.cursor)
}

func (b *Builder) fewSeries() int64 { return max(b.cfg.MinBytes/partBytesPerSeries, 1) }

// beginToFollow finds where a new head's series are likely to be listed already:
// in the files of the last flush on its keys, and in the segments of a head that is being flushed now.
func (b *Builder) beginToFollow(ctx context.Context, day extent.Day, h store.HeadView, others []*followed) *followed {
	f := &followed{HeadView: h, began: b.rt.Uptime()}
	b.findBases(ctx, day, f)
	b.findBases(ctx, day-1, f)
	for _, other := range slices.Backward(others) {
		if other.Head != h.Head && other.Keys.Overlaps(h.Keys) && slices.Contains(b.heads, other) {
			for _, s := range other.own {
				f.bases = append(f.bases, base{Stored: s.Stored, handles: s.handles.Load()})
			}
			break
		}
	}
	return f
}

// findBases gives a head that has none the files of a day's last flush. On a new disk, those are copied only after it has begun.
func (b *Builder) findBases(ctx context.Context, day extent.Day, f *followed) {
	if len(f.bases) > 0 {
		return
	}
	if last := b.cfg.Index.latest(ctx, day, f.Keys); last != nil {
		f.bases = basesOf(last.Files)
	}
}

func (f *followed) hasLostAFile() bool {
	return slices.ContainsFunc(f.bases, func(s base) bool { return s.discarded.Load() })
}

// advance indexes the series that have come since the last call. With little memory it takes at most backlogSeries,
// since it keeps alive any head that is flushed meanwhile, and in a flood the next head needs that room.
func (b *Builder) advance(ctx context.Context, f *followed) error {
	next := int(f.SeriesCount())
	if b.drafts == 1 {
		next = min(next, f.cursor+backlogSeries)
	}
	series := f.Arrivals(f.cursor, next)
	places := make([]int16, len(series))
	for first := 0; first < len(series); first += stepSeries {
		b.giveWay()
		recognise(f.bases, series[first:min(first+stepSeries, len(series))], places[first:])
	}
	series = f.unplaced(series, places)
	order, l := keyOrder(series, b.giveWay), lookup{bases: f.bases, hasty: true, width: 1, yield: b.giveWay}
	if l.reads() { // in the order of their arrival, series lie side by side
		l.entries = inOrder(labelfile.AppendEntriesOf(make([]labelfile.Entry, 0, len(series)), series, b.giveWay), order, b.giveWay)
	}
	series = inOrder(series, order, b.giveWay)
	found, err := b.locate(ctx, l, rows.Handles(series))
	if err != nil {
		return err
	}
	fresh := slices.Clone(f.unplaced(series, found.places))
	if len(fresh) > 0 {
		s, err := b.newSegment(ctx, fresh, b.cfg.Index.cfg.HeadBytes-b.cfg.Index.HeadBytes())
		if f.full = errors.Is(err, errFull); err != nil {
			return err
		}
		s.from, s.to = f.cursor, next
		f.own = append(f.own, s)
	}
	b.followedSeries.Add(int64(next - f.cursor))
	f.cursor = next
	return nil
}

// unplaced returns the series that no base lists, and notes which bases list the others. It overwrites series.
func (f *followed) unplaced(series []*rows.Handle, places []int16) []*rows.Handle {
	left := series[:0]
	for i, place := range places {
		if place == nowhere {
			left = append(left, series[i])
		} else {
			f.bases[place].used = true
		}
	}
	return left
}

// merge makes one of the newest segments, if there are enough of like size, and reports whether it did.
func (b *Builder) merge(ctx context.Context, f *followed) bool {
	from, total, largest := len(f.own), 0, 0
	for i, s := range slices.Backward(f.own) {
		if total, largest = total+len(s.series), max(largest, len(s.series)); s.series == nil || total > maxSegmentSeries {
			break
		}
		if len(f.own)-i >= mergedSegments && 3*largest <= total {
			from = i
		}
	}
	if from == len(f.own) {
		return false
	}
	var series []*rows.Handle
	for _, s := range f.own[from:] {
		series = append(series, s.series...)
	}
	series = inOrder(series, keyOrder(series, b.giveWay), b.giveWay)
	merged, err := b.newSegment(ctx, series, math.MaxInt64) // it is smaller than those that it replaces
	if err == nil {
		merged.from, merged.to = f.own[from].from, f.own[len(f.own)-1].to
		f.own = append(slices.Delete(f.own, from, len(f.own)), merged)
	}
	return err == nil
}

var errFull = errors.New("the indexes of heads have used their memory")

func (b *Builder) newSegment(ctx context.Context, sorted []*rows.Handle, maxBytes int64) (segment, error) {
	w, handles := labelfile.NewMemoryWriter(), new(rows.HandleSet)
	w.SectionBytes, w.Yield = b.draftBytes, b.giveWay
	for some := range slices.Chunk(sorted, stepSeries) {
		for _, few := range cutByLabelBytes(some) {
			if err := pace.Compute(ctx, func() error { w.Add(few); handles.Add(few); return nil }); err != nil {
				return segment{}, err
			} else if w.Size() > maxBytes {
				return segment{}, errFull
			}
		}
	}
	s := segment{Stored: &Stored{}}
	s.handles.Store(handles)
	if s.file.Store(w.File()); len(sorted) <= maxSegmentSeries/mergedSegments {
		s.series = sorted
	}
	if s.File().Size > maxBytes { // with its last section
		return segment{}, errFull
	}
	return s, nil
}

// keyOrder returns the positions of some series, in key order. It sorts copies of the keys, since the series lie all over memory.
func keyOrder(series []*rows.Handle, yield func()) []rows.Rank[uint32] {
	order := make([]rows.Rank[uint32], len(series))
	for i, s := range series {
		if i%stepSeries == 0 {
			yield()
		}
		order[i] = rows.RankOf(s.Key, uint32(i))
	}
	rows.SortRanks(order, yield)
	for tied, rest := rows.NextTie(order); tied != nil; tied, rest = rows.NextTie(rest) {
		slices.SortFunc(tied, func(a, b rows.Rank[uint32]) int { return series[a.ID].Key.Compare(series[b.ID].Key) })
	}
	return order
}

// inOrder returns the items at those positions.
func inOrder[T any](items []T, order []rows.Rank[uint32], yield func()) []T {
	sorted := make([]T, len(order))
	for i, r := range order {
		if i%stepSeries == 0 {
			yield()
		}
		sorted[i] = items[r.ID]
	}
	return sorted
}

// setHeads shows queries the indexes of some heads, and forgets those of all others.
func (x *Index) setHeads(all []*followed) {
	const pointerBytes = 8
	var bytes int64
	heads, counted := make(map[*head.Head]HeadListing, len(all)), map[*Stored]bool{}
	count := func(s *Stored) {
		if s.index == nil && !counted[s] {
			counted[s], bytes = true, bytes+s.File().Size+s.handles.Load().Bytes()
		}
	}
	for _, f := range all {
		l := HeadListing{Cursor: f.cursor, head: f.Head, own: slices.Clone(f.own), missed: &f.missed}
		for _, s := range f.bases {
			if count(s.Stored); s.used {
				l.bases = append(l.bases, s.Stored)
			}
		}
		for _, s := range f.own {
			count(s.Stored)
			bytes += pointerBytes * int64(cap(s.series))
		}
		heads[f.Head] = l
	}
	x.headBytes.Store(bytes)
	x.mu.Lock()
	defer x.mu.Unlock()
	x.heads = heads
}

// HeadBytes returns the memory that the indexes of heads take.
func (x *Index) HeadBytes() int64 { return x.headBytes.Load() }
