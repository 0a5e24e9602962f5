package head

import (
	"iter"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/prefetch"
)

const (
	// prefetchRows is how far ahead memory is fetched.
	prefetchRows = 32
	// seriesOverheadBytes is what a series costs beyond its column and the labels that it does not share: its
	// handle, two slots and a place in the key order. The table counts the rest.
	seriesOverheadBytes = 8 + 16 + 16
)

// columnID numbers columns from 0 in order of arrival.
type columnID uint32

// columnSet holds exactly one column for each series.
type columnSet struct {
	// series has that of each column.
	series      rows.List
	columns     paged[column]
	samples     sampleStore
	seriesBytes int64
	// sizes has the bytes that each column keeps in samples, and longest the most of them.
	sizes   paged[uint32]
	longest int64
	// spans has the times of each page of columns.
	spans []span
	slots slotIndex
	order keyOrder
}

func (cs *columnSet) at(id columnID) *column { return cs.columns.at(uint32(id)) }

func (cs *columnSet) owner(id columnID) *rows.Handle { return cs.series.At(uint32(id)) }

func (cs *columnSet) count() columnID { return columnID(cs.columns.count) }

func (cs *columnSet) bytes() int64 {
	return cs.seriesBytes + cs.columns.bytes() + cs.sizes.bytes() + cs.samples.chunks.bytes() + cs.samples.extras.bytes() + cs.samples.extraBytes
}

// addBatch appends every row to its column.
//
// Clients send their series in the same order each time, so a row usually
// belongs to the column after the previous row's. Trying that first walks
// memory in order and touches neither the hash table nor the handle.
func (cs *columnSet) addBatch(b *rows.Batch) {
	var prefetched int
	var next columnID
	for i := 0; i < b.Len(); {
		n := cs.series.Match(uint32(next), b.Series[i:])
		if n == 0 {
			if i >= prefetched {
				prefetched = min(i+prefetchRows, len(b.Series))
				cs.prefetchSlots(b.Series[i:prefetched])
			}
			next, n = cs.columnFor(b.Series[i]), 1
		}
		n = cs.appendRun(next, b, i, i+n)
		i, next = i+n, next+columnID(n)
		end := i
		for end < len(b.Series) && b.Series[end] == b.Series[i-1] {
			end++
		}
		if end > i {
			cs.appendToOne(next-1, b, i, end)
			i = end
		}
	}
}

// columnFor returns the column of a series, which it adds if need be.
func (cs *columnSet) columnFor(s *rows.Handle) columnID {
	id, found := cs.find(s)
	if !found {
		return cs.add(s)
	}
	if cs.owner(id) != s {
		cs.series.Set(uint32(id), s) // it was interned anew, and later rows will use this pointer
	}
	return id
}

// appendRun appends some rows to consecutive columns, as far as the end of the first one's page. It returns how many.
func (cs *columnSet) appendRun(first columnID, b *rows.Batch, from, to int) int {
	columns := cs.columns.from(uint32(first))
	n := min(to-from, len(columns))
	times, values := b.Times[from:from+n], b.Values[from:from+n]
	for i := 0; i < n; i++ {
		if len(b.Extras) == 0 {
			if i += appendSteady(columns[i:], times[i:], values[i:]); i == n {
				break
			}
		}
		if i+columnsAhead < len(columns) && n > 1 {
			prefetch.Value(&columns[i+columnsAhead])
		}
		if grown := cs.samples.append(&columns[i], times[i], values[i], b.Extra(from+i)); grown > 0 {
			cs.noteGrowth(first+columnID(i), grown)
		}
	}
	cs.noteTimes(first, times)
	return n
}

// appendToOne appends some rows to one column. A client that is catching up sends many of each series together.
func (cs *columnSet) appendToOne(id columnID, b *rows.Batch, from, to int) {
	columns := cs.columns.from(uint32(id))
	if len(columns) > columnsAhead {
		prefetch.Value(&columns[columnsAhead])
	}
	c, times, values := &columns[0], b.Times[from:to], b.Values[from:to]
	for i := 0; i < len(times); i++ {
		if len(b.Extras) == 0 {
			if i += c.appendSteady(times[i:], values[i:]); i == len(times) {
				break
			}
		}
		if grown := cs.samples.append(c, times[i], values[i], b.Extra(from+i)); grown > 0 {
			cs.noteGrowth(id, grown)
		}
	}
	cs.noteTimes(id, times)
}

// noteGrowth counts bytes that a column has added to samples.
func (cs *columnSet) noteGrowth(id columnID, bytes int) {
	size := cs.sizes.at(uint32(id))
	*size = uint32(min(int64(*size)+int64(bytes), math.MaxUint32))
	cs.longest = max(cs.longest, int64(*size))
}

// prefetchSlots overlaps the cache misses of the lookups that are coming.
func (cs *columnSet) prefetchSlots(series []*rows.Handle) {
	if cs.count() == 0 {
		return
	}
	for _, s := range series {
		prefetch.Value(s)
	}
	for _, s := range series {
		cs.slots.prefetch(hashOf(s.Key))
	}
}

// prefetchColumns does the same for reading up to prefetchRows columns, which
// in key order lie all over memory.
func (cs *columnSet) prefetchColumns(entries []entry) {
	const maxChunks = 16 // for each column, so that all stay in the cache
	var series [prefetchRows]*rows.Handle
	var chunks [prefetchRows]chunkID
	for _, e := range entries {
		prefetch.Value(cs.at(e.ID))
		cs.series.Prefetch(uint32(e.ID))
	}
	for i, e := range entries {
		series[i], chunks[i] = cs.owner(e.ID), cs.at(e.ID).tail.previous
	}
	rows.Prefetch(series[:len(entries)])
	for pass, more := 0, true; more && pass < maxChunks; pass++ {
		more = false
		for _, id := range chunks[:len(entries)] {
			if id != 0 {
				prefetch.Value(cs.samples.chunk(id))
				more = true
			}
		}
		for i, id := range chunks[:len(entries)] {
			if id != 0 {
				chunks[i] = cs.samples.chunk(id).previous
			}
		}
	}
}

func (cs *columnSet) find(s rows.Name) (columnID, bool) {
	for id := range cs.candidates(s.SeriesKey()) {
		if s.Is(cs.owner(id)) {
			return id, true
		}
	}
	return 0, false
}

// withKey returns the series that have this key, sorted. There is rarely a second.
func (cs *columnSet) withKey(key extent.Key) []*rows.Handle {
	series := []*rows.Handle{}
	for id := range cs.candidates(key) {
		if s := cs.owner(id); s.Key == key {
			series = append(series, s)
		}
	}
	slices.SortFunc(series, (*rows.Handle).Compare)
	return series
}

// candidates yields the columns whose key hashes like this one.
func (cs *columnSet) candidates(key extent.Key) iter.Seq[columnID] {
	return func(yield func(columnID) bool) {
		hash := hashOf(key)
		for i, slots := hash, cs.slots.of(hash); len(slots) > 0; i++ {
			slot := slots[i&uint32(len(slots)-1)]
			if slot.next == 0 || slot.hash == hash && !yield(slot.next-1) {
				return
			}
		}
	}
}

func (cs *columnSet) add(s *rows.Handle) columnID {
	id := columnID(cs.columns.add(column{}))
	cs.series.Add(s)
	cs.sizes.add(0)
	cs.order.arrivals = append(cs.order.arrivals, rows.RankOf(s.Key, id))
	cs.seriesBytes += seriesOverheadBytes + s.OwnBytes()
	cs.slots.add(slot{hash: hashOf(s.Key), next: id + 1})
	return id
}
