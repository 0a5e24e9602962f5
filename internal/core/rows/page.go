package rows

import (
	"math"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
	"github.com/corvane-telemetry/stemma/internal/sys/prefetch"
)

const (
	pageBytes = 8 << 10
	// A page has room for pageSeries handles if they have no text, and is given pageRefs refs.
	pageSeries = (pageBytes - headerBytes - 2*(maxSymbols+1)) / handleBytes
	pageRefs   = 256
	// maxPagedBytes is the most that the tenant and labels of a series in a page take.
	maxPagedBytes = pageBytes / 4

	maxSymbols, usualSymbols = math.MaxUint8, 96
	headerBytes              = int(unsafe.Sizeof(header{}))
	// strideBytes of a text are copied at a time, however few are left. Most labels take one stride, so no branch is mispredicted.
	strideBytes = 48
	// addedUnit lets a byte count up to maxPagedBytes.
	addedUnit = 16
)

// symbol names a text of a page: a tenant, or one label with its name and value.
type symbol uint8

// page holds series that were interned one after another. Those come from the same few targets, so they
// have most labels in common, and the page has each once. It has no pointer for the collector to follow,
// and is freed when nothing points to any of its handles.
//
// One writer may add to a page while any number read, and nothing that was added changes.
type page struct {
	header
	// Handles fill this room from its start, and texts from its end.
	handles [pageSeries]Handle
	// The text of symbol s lies from starts[s+1] to starts[s], counted from the start of the page.
	starts [maxSymbols + 1]uint16
}

// longSeries stands in for a page, for one series that would take too much of one.
type longSeries struct {
	header
	spelledHandle
}

// header is what a table knows of a page. The handles come right after it.
type header struct {
	firstRef uint64
	// used has a bit for each series that was used since the table last aged, and lastUsed is the table's clock at the latest use.
	used     [3]atomic.Uint64
	lastUsed atomic.Uint64
	// id is the page's place in the table's directory.
	id uint32
	// count is how many handles are set. bytes is their memory, or the whole page's once that is full.
	count, bytes atomic.Int32
	dropped      atomic.Bool
}

func (p *header) handle(i int) *Handle {
	return (*Handle)(unsafe.Add(unsafe.Pointer(p), headerBytes+i*handleBytes))
}

// touch notes the use of count series from an index on. It writes nothing when that is no news.
func (p *header) touch(index, count int, clock uint64) {
	if p.lastUsed.Load() != clock {
		p.lastUsed.Store(clock)
	}
	for end := index + count; index < end; {
		n := min(64-index%64, end-index)
		if word, mask := &p.used[index/64], (uint64(1)<<n-1)<<(index%64); word.Load()&mask != mask {
			word.Or(mask)
		}
		index += n
	}
}

// takeUsed returns how many series were used since the last call.
func (p *header) takeUsed() (n int) {
	for i := range p.used {
		n += bits.OnesCount64(p.used[i].Swap(0))
	}
	return n
}

func (p *page) asBytes() *[pageBytes]byte { return (*[pageBytes]byte)(unsafe.Pointer(p)) }

func (p *page) text(s symbol) string {
	start := p.starts[s+1]
	return unsafe.String((*byte)(unsafe.Add(unsafe.Pointer(p), start)), p.starts[s]-start)
}

// spelling is room for the labels of any series in a page.
type spelling [maxPagedBytes + strideBytes]byte

// spell joins the texts of some symbols in out, which must have strideBytes to spare.
func (p *page) spell(symbols []symbol, out []byte) []byte {
	all, n := p.asBytes(), 0
	for _, s := range symbols {
		from, end := int(p.starts[s+1]), int(p.starts[s])
		for ; from < end; from, n = from+strideBytes, n+strideBytes {
			stride := [strideBytes]byte(all[from:]) // for a direct copy, the compiler would call memmove
			*(*[strideBytes]byte)(out[n:]) = stride
		}
		n -= from - end
	}
	return out[:n]
}

// prefetch starts to load count handles from an index on, and all the texts.
func (p *page) prefetch(index, count int) {
	prefetch.Slice(p.handles[p.count.Load():])
	prefetch.Slice(p.handles[index:][:count])
}

// pageWriter fills a page. It is not safe for concurrent use.
type pageWriter struct {
	*page
	symbols symbol
	// byHash is a hash table with linear probing of the page's symbols, each plus one.
	byHash [2 * (maxSymbols + 1)]symbol
	// last ends with the labels of the last series, and tails has how much of them is left at each of its symbols.
	last  [maxPagedBytes]byte
	tails [handleSymbols]int
}

func (w *pageWriter) begin(p *page) {
	w.page, w.symbols = p, 0
	clear(w.byHash[:])
	p.starts[0] = uint16(unsafe.Offsetof(p.starts) - strideBytes)
}

// free returns the room between the handles and the texts.
func (w *pageWriter) free() int {
	return int(w.starts[w.symbols]) - headerBytes - int(w.count.Load())*handleBytes
}

// fits reports whether there is room for a series with so much text, even if it shares none.
func (w *pageWriter) fits(textBytes int) bool {
	return int(w.symbols)+1+handleSymbols <= maxSymbols && textBytes+handleBytes <= w.free()
}

// add appends a series that fits.
func (w *pageWriter) add(key extent.Key, tenant, labels string) *Handle {
	index, textFrom := w.count.Load(), w.starts[w.symbols]
	h, previous := &w.handles[index], &w.handles[max(index, 1)-1]
	h.Key, h.index, h.tenant = key, uint8(index), w.symbolOf(tenant, previous.tenant)
	all := labels
	for ; labels != ""; h.count++ {
		// Neighbours usually end in the same labels.
		if h.count < previous.count && len(labels) == w.tails[h.count] && labels == fields.View(w.last[maxPagedBytes-len(labels):]) {
			copy(h.symbols[h.count:], previous.symbols[h.count:])
			h.count = previous.count
			break
		}
		w.tails[h.count] = len(labels)
		_, rest, _ := cutField(labels, labelTag) // what is malformed is one text
		if h.count == handleSymbols-1 {
			rest = ""
		}
		h.symbols[h.count], labels = w.symbolOf(labels[:len(labels)-len(rest)], previous.symbols[h.count]), rest
	}
	copy(w.last[maxPagedBytes-len(all):], all[:len(all)-len(labels)])
	added := int(textFrom - w.starts[w.symbols])
	h.added = uint8((added + addedUnit - 1) / addedUnit)
	w.bytes.Add(int32(handleBytes + added))
	w.count.Store(index + 1)
	return h
}

// symbolOf returns the symbol of a text, which it adds if need be. It first tries a guess.
func (w *pageWriter) symbolOf(text string, guess symbol) symbol {
	if guess < w.symbols && w.text(guess) == text {
		return guess
	}
	for i := xxh3.HashString(text); ; i++ {
		slot := &w.byHash[i%uint64(len(w.byHash))]
		if *slot == 0 {
			start := int(w.starts[w.symbols]) - len(text)
			copy(w.asBytes()[start:], text)
			w.symbols++
			w.starts[w.symbols], *slot = uint16(start), w.symbols
		} else if w.text(*slot-1) != text {
			continue
		}
		return *slot - 1
	}
}
