// Package head keeps rows that are committed to the log but not yet in a part,
// so that queries can read them and a flush can write them out in order.
//
// Adding a batch only queues it, which keeps the commit path short. Indexing
// then moves its rows into one compressed column per series. The package does
// no I/O and starts no goroutine.
package head

import (
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Rows is a batch that waits to be indexed. It is visited once.
type Rows interface {
	Len() int
	Bytes() int64
	// WideBytes is the memory of its wide series.
	WideBytes() int64
	Visit(func(*rows.Batch))
}

// Head is a growing set of rows. It is safe for concurrent use, and a reader
// sees at least every batch that was added before its call.
type Head struct {
	rows, bytes, indexedSeries, longest atomic.Int64

	queueMu sync.Mutex
	queue   []Rows
	// added counts all batches, and indexed those whose rows are in columns.
	added, indexed atomic.Int64

	merging atomic.Bool
	sorting sync.Mutex   // taken before mu
	mu      sync.RWMutex // taken before queueMu
	columns columnSet
}

// New returns an empty head.
func New() *Head { return new(Head) }

// Add queues a batch. It never waits for indexing or for a reader.
func (h *Head) Add(b Rows) {
	h.rows.Add(int64(b.Len()))
	h.bytes.Add(b.Bytes())
	h.queueMu.Lock()
	defer h.queueMu.Unlock()
	h.queue = append(h.queue, b)
	h.added.Add(1)
}

// Rows returns how many rows were added, counting a repeated row each time.
func (h *Head) Rows() int64 { return h.rows.Load() }

// SeriesCount returns how many series have been indexed. It waits for nobody.
func (h *Head) SeriesCount() int64 { return h.indexedSeries.Load() }

// Bytes estimates the memory that the head keeps alive, without the labels that its series share. It
// usually falls when queued batches are indexed.
func (h *Head) Bytes() int64 { return h.bytes.Load() }

// LongestSeries returns the most of those bytes that one series takes, among the rows that are indexed. It waits for nobody.
func (h *Head) LongestSeries() int64 { return h.longest.Load() }

// Index moves the queued batches into columns. Readers do this themselves;
// calling it in the background spares them the wait and saves memory.
func (h *Head) Index() {
	for added := h.added.Load(); h.indexed.Load() < added; {
		h.indexNext(added)
	}
}

// indexNext indexes one batch, unless so many have been.
func (h *Head) indexNext(enough int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.indexed.Load() >= enough {
		return
	}
	h.queueMu.Lock()
	b := h.queue[0]
	h.queue[0], h.queue = nil, h.queue[1:]
	h.queueMu.Unlock()

	before := h.columns.bytes() + b.Bytes()
	b.Visit(h.columns.addBatch)
	h.bytes.Add(h.columns.bytes() - before)
	h.indexedSeries.Store(int64(h.columns.count()))
	h.longest.Store(h.columns.longest)
	h.indexed.Add(1)
}

// Tidy is Index for the background, and also puts new series in order ahead of the next reader.
// It calls yield between short steps, under no lock, and no reader waits for more than one step.
func (h *Head) Tidy(yield func()) {
	h.TidyArrivals(yield)
	h.mergeRuns(yield)
}

// TidyArrivals is the part of Tidy whose time does not grow with the head.
func (h *Head) TidyArrivals(yield func()) {
	for added := h.added.Load(); h.indexed.Load() < added; yield() {
		h.indexNext(added)
		h.sortArrivals(shortRun / runRatio)
	}
	h.sortArrivals(1)
}

// sortArrivals sorts the new series, if there are at least so many.
func (h *Head) sortArrivals(least int) {
	h.sorting.Lock()
	defer h.sorting.Unlock()
	before := h.order()
	if len(before.arrivals) < least {
		return
	}
	runs := before.sorted(h.series)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.columns.order = keyOrder{runs, append([]entry(nil), h.columns.order.arrivals[len(before.arrivals):]...)}
}

// mergeRuns merges runs of like lengths, unless another call is at it. It holds no lock meanwhile, so a reader may merge short ones first.
func (h *Head) mergeRuns(yield func()) {
	if !h.merging.CompareAndSwap(false, true) {
		return
	}
	defer h.merging.Store(false)
	for range len(h.order().runs) {
		runs := h.order().runs
		i := nextMerge(runs)
		if i < 0 {
			return
		}
		merged := seriesOf(h.series).merge(runs[i], runs[i+1], yield)
		h.sorting.Lock()
		h.mu.Lock()
		if now := h.columns.order.runs; len(now) > i+1 && &now[i][0] == &runs[i][0] && &now[i+1][0] == &runs[i+1][0] {
			h.columns.order.runs = slices.Concat(now[:i], [][]entry{merged}, now[i+2:])
		}
		h.mu.Unlock()
		h.sorting.Unlock()
	}
}

func (h *Head) order() keyOrder {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.columns.order
}

func (h *Head) series(id columnID) *rows.Handle {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.columns.owner(id)
}

// HandlesIn returns the series with a key in keys, in [rows.Compare] order.
func (h *Head) HandlesIn(keys extent.Range) []*rows.Handle {
	if keys.First == keys.Last { // one key needs no sorted order
		h.Index()
		h.mu.RLock()
		defer h.mu.RUnlock()
		return h.columns.withKey(keys.First)
	}
	ordered := h.Ordered(keys, never)
	return ordered.Slice(0, ordered.Len())
}

// Ordered is HandlesIn for any number of series. It calls yield as Tidy does.
func (h *Head) Ordered(keys extent.Range, yield func()) rows.Sequence {
	return sequence{h, h.entriesIn(keys, yield)}
}

type sequence struct {
	head    *Head
	entries []entry
}

func (s sequence) Len() int { return len(s.entries) }

func (s sequence) Slice(from, to int) []*rows.Handle {
	series := make([]*rows.Handle, to-from)
	s.head.mu.RLock()
	defer s.head.mu.RUnlock()
	for i, e := range s.entries[from:to] {
		series[i] = s.head.columns.owner(e.ID)
	}
	return series
}

// HandlesSince returns the series in keys that came after those already returned,
// in no order. Pass 0 at first, and then the previous call's next. It sorts
// nothing, and visits no series outside keys.
func (h *Head) HandlesSince(cursor int, keys extent.Range) (series []*rows.Handle, next int) {
	h.Index()
	h.mu.RLock()
	order, next := h.columns.order, int(h.columns.count())
	h.mu.RUnlock()
	ids := order.since(h.series, columnID(cursor), keys)
	series = make([]*rows.Handle, len(ids))
	h.mu.RLock()
	defer h.mu.RUnlock()
	for i, id := range ids {
		series[i] = h.columns.owner(id)
	}
	return series, next
}

// Read replaces the contents of into with the normalized samples of s in
// [minT, maxT]. The series need not be the pointer that was added.
func (h *Head) Read(s rows.Name, minT, maxT int64, into *rows.Samples) {
	h.Index()
	into.Reset()
	h.mu.RLock()
	if id, ok := h.columns.find(s); ok {
		h.columns.samples.read(h.columns.at(id), minT, maxT, into)
	}
	h.mu.RUnlock()
	into.Normalize()
}

// Sorted yields each series in keys, in [rows.Compare] order, with its normalized
// samples. Both are valid until the next. A long series comes several times, with
// one run of its samples after another. No lock is held while the caller runs.
func (h *Head) Sorted(keys extent.Range) iter.Seq2[*rows.Series, *rows.Samples] {
	return func(yield func(*rows.Series, *rows.Samples) bool) {
		var group [prefetchRows]readSeries
		var names rows.Speller
		for entries := h.entriesIn(keys, never); len(entries) > 0; {
			n := h.readGroup(entries[:min(len(entries), len(group))], group[:])
			if n == 0 {
				if !h.yieldLong(entries[0].ID, math.MinInt64, math.MaxInt64, &group[0].Samples, yield) {
					return
				}
				entries = entries[1:]
			}
			for i := range n {
				if group[i].Normalize(); !yield(names.Spell(group[i].series), &group[i].Samples) {
					return
				}
			}
			entries = entries[n:]
		}
	}
}

type readSeries struct {
	series *rows.Handle
	rows.Samples
}

// readGroup reads some of the columns, up to the first long one, and returns how many. The
// workers of a flush would contend for the lock if they took it for each.
func (h *Head) readGroup(entries []entry, into []readSeries) (n int) {
	const enoughRows = 4096
	h.mu.RLock()
	defer h.mu.RUnlock()
	h.columns.prefetchColumns(entries)
	for total := 0; n < len(entries) && total < enoughRows && !h.columns.isLong(entries[n].ID); n++ {
		c, out := h.columns.at(entries[n].ID), &into[n]
		if out.series = h.columns.owner(entries[n].ID); cap(out.Times) > enoughRows && n > 0 {
			out.Samples = rows.Samples{} // or each of the group could come to hold the longest series
		}
		out.Reset()
		h.columns.samples.read(c, math.MinInt64, math.MaxInt64, &out.Samples)
		total += out.Len()
	}
	return n
}

// entriesIn returns the columns whose key is in keys, sorted by series.
func (h *Head) entriesIn(keys extent.Range, yield func()) []entry {
	h.Index()
	h.sortArrivals(1)
	return h.order().within(h.series, keys, yield)
}

// EndsWithin reports whether the row of a series that came last lies from minT to maxT. It decodes nothing.
func (h *Head) EndsWithin(s rows.Name, minT, maxT int64) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	id, ok := h.columns.find(s)
	return ok && minT <= h.columns.at(id).time && h.columns.at(id).time <= maxT
}

// Pieces tiles keys with up to n ranges that have about equally many of the head's series.
// It looks only at a sample of those that are sorted already, so it is quick however large the head is.
func (h *Head) Pieces(keys extent.Range, n int) (pieces []extent.Range) {
	const samplesPerPiece = 16
	var sample []extent.Key
	stride := max(int(h.SeriesCount())/(n*samplesPerPiece), 1)
	for _, run := range h.order().runs {
		for i := stride / 2; i < len(run); i += stride {
			sample = append(sample, h.series(run[i].ID).Key)
		}
	}
	slices.SortFunc(sample, extent.Key.Compare)
	for i := 1; i < n && len(sample) > 0; i++ {
		if at := sample[i*len(sample)/n]; keys.First.Less(at) && keys.Contains(at) {
			pieces = append(pieces, extent.Range{First: keys.First, Last: at.Prev()})
			keys.First = at
		}
	}
	return append(pieces, keys)
}
