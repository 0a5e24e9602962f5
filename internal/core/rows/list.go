package rows

import (
	"iter"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/prefetch"
)

// Requests queue while the garbage collector marks, and it follows every pointer each time.
// So nothing keeps a pointer for each of millions of series.

// Sequence is series in some order, of which only a few are needed at a time.
type Sequence interface {
	Len() int
	// Slice returns those from one position up to another. The caller must not change them.
	Slice(from, to int) []*Handle
}

// Handles is a Sequence that is short enough to be held whole.
type Handles []*Handle

// Len returns the number of series.
func (h Handles) Len() int { return len(h) }

// Slice returns some of them.
func (h Handles) Slice(from, to int) []*Handle { return h[from:to] }

// KeyAt returns the key of series i of a sequence.
func KeyAt(s Sequence, i int) extent.Key { return s.Slice(i, i+1)[0].Key }

// Steps yields a sequence so many series at a time, with the position of the first.
func Steps(s Sequence, size int) iter.Seq2[int, []*Handle] {
	return func(yield func(int, []*Handle) bool) {
		for first := 0; first < s.Len(); first += size {
			if !yield(first, s.Slice(first, min(first+size, s.Len()))) {
				return
			}
		}
	}
}

// listBlockSeries is how many handles of a List share their pointers.
const listBlockSeries = 512

// List is a growing list of handles that has a pointer for each of their pages, and not for each handle. The zero value is empty.
type List struct{ blocks []listBlock }

type listBlock struct {
	entries []listEntry
	pages   []listedPage
}

// listEntry is a position among a block's pages, and an index in that page.
type listEntry struct {
	page  uint16
	index uint8
}

type listedPage struct {
	first *Handle // nil once no entry uses it
	uses  int
}

func (b *listBlock) handle(e listEntry) *Handle { return b.pages[e.page].first.after(int(e.index)) }

// use returns an entry for a handle.
func (b *listBlock) use(h *Handle) (e listEntry) {
	if h.count != spelledOut {
		e.index = h.index
	}
	first, at := h.after(-int(e.index)), len(b.pages)
	for i, p := range slices.Backward(b.pages) {
		if p.first == first {
			at = i
			break
		} else if p.first == nil {
			at = i
		}
	}
	if at == len(b.pages) {
		b.pages = append(b.pages, listedPage{})
	}
	b.pages[at], e.page = listedPage{first, b.pages[at].uses + 1}, uint16(at)
	return e
}

// Add appends a handle.
func (l *List) Add(h *Handle) {
	if n := len(l.blocks); n == 0 || len(l.blocks[n-1].entries) == listBlockSeries {
		l.blocks = append(l.blocks, listBlock{entries: make([]listEntry, 0, min(n, 1)*listBlockSeries)})
	}
	b := &l.blocks[len(l.blocks)-1]
	b.entries = append(b.entries, b.use(h))
}

// At returns handle i.
func (l *List) At(i uint32) *Handle {
	b := &l.blocks[i/listBlockSeries]
	return b.handle(b.entries[i%listBlockSeries])
}

// Set replaces handle i.
func (l *List) Set(i uint32, h *Handle) {
	b := &l.blocks[i/listBlockSeries]
	e := &b.entries[i%listBlockSeries]
	if old := &b.pages[e.page]; old.uses == 1 {
		*old = listedPage{}
	} else {
		old.uses--
	}
	*e = b.use(h)
}

// Prefetch starts to load what At(i) reads.
func (l *List) Prefetch(i uint32) {
	prefetch.Value(&l.blocks[i/listBlockSeries].entries[i%listBlockSeries])
}

// Match returns how many of some handles are, in turn, the very ones that the list has from i on. It may stop short.
func (l *List) Match(i uint32, handles []*Handle) int {
	if int(i/listBlockSeries) == len(l.blocks) {
		return 0
	}
	b := &l.blocks[i/listBlockSeries]
	entries := b.entries[i%listBlockSeries:]
	entries = entries[:min(len(entries), len(handles))]
	for n, e := range entries {
		if b.handle(e) != handles[n] {
			return n
		}
	}
	return len(entries)
}
