package rows

import (
	"slices"
	"unsafe"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
	"github.com/corvane-telemetry/stemma/internal/sys/prefetch"
)

const (
	// handleSymbols is how many symbols a handle's labels may have. The last takes all the labels that are left.
	handleSymbols = 20
	handleBytes   = int(unsafe.Sizeof(Handle{}))
	// spelledOut is the count of a handle that lies in a spelledHandle, and unnumbered the index of one that no table has.
	spelledOut, unnumbered = 255, 255
)

// Handle is a series in the form in which writes carry it and heads keep it. It is immutable.
//
// It has no pointer, and finds its labels by its own address: in the page that it lies in, or right behind it.
// So it must never be copied. As with a [Series], two handles may be the same series: use [Handle.Is].
type Handle struct {
	_   noCopy
	Key extent.Key
	// index is its place in its page, and count the number of its symbols.
	index, count uint8
	// added is the text that it added to its page, in units of addedUnit.
	added   uint8
	tenant  symbol
	symbols [handleSymbols]symbol
}

// Name is a *Series or a *Handle.
type Name interface {
	SeriesKey() extent.Key
	Is(*Handle) bool
}

// SeriesKey returns the key.
func (h *Handle) SeriesKey() extent.Key { return h.Key }

// SeriesKey returns the key.
func (s *Series) SeriesKey() extent.Key { return s.Key }

// noCopy has go vet report a copy.
type noCopy struct{}

func (*noCopy) Lock()   {}
func (*noCopy) Unlock() {}

// spelledHandle is a handle that shares nothing: no table has it, or its labels are too long for a page.
type spelledHandle struct {
	Handle
	tenantText, labels string
}

func (s *spelledHandle) set(key extent.Key, tenant, labels string) *Handle {
	s.Key, s.index, s.count, s.tenantText, s.labels = key, unnumbered, spelledOut, tenant, labels
	return &s.Handle
}

// Handle returns a handle for the series that belongs to no [SeriesTable].
func (s *Series) Handle() *Handle { return new(spelledHandle).set(s.Key, s.Tenant, s.Labels) }

func (h *Handle) spelled() *spelledHandle { return (*spelledHandle)(unsafe.Pointer(h)) }

// after returns the handle that lies n further on in the same page.
func (h *Handle) after(n int) *Handle { return (*Handle)(unsafe.Add(unsafe.Pointer(h), n*handleBytes)) }

// isAfter reports whether h is first.after(n). It compares numbers, since a pointer past the last handle of a page would be invalid.
func (h *Handle) isAfter(first *Handle, n int) bool {
	return uintptr(unsafe.Pointer(h))-uintptr(unsafe.Pointer(first)) == uintptr(n*handleBytes)
}

// header is for a handle that a table has numbered.
func (h *Handle) header() *header {
	return (*header)(unsafe.Add(unsafe.Pointer(h), -int(h.index)*handleBytes-headerBytes))
}

// page is for a handle that is not spelled out.
func (h *Handle) page() *page { return (*page)(unsafe.Pointer(h.header())) }

// Ref returns the number that a SeriesTable gave the series, or 0 if none did. A table never gives one number to two series.
func (h *Handle) Ref() uint64 {
	if h.index == unnumbered {
		return 0
	}
	return h.header().firstRef + uint64(h.index)
}

// Tenant returns the series' tenant. The text may keep a few KB alive, so clone it to keep it for long.
func (h *Handle) Tenant() string {
	if h.count == spelledOut {
		return h.spelled().tenantText
	}
	return h.page().text(h.tenant)
}

// spell returns the labels, which may lie in scratch.
func (h *Handle) spell(scratch *spelling) string {
	if h.count == spelledOut {
		return h.spelled().labels
	}
	return fields.View(h.page().spell(h.symbols[:h.count], scratch[:]))
}

// AppendLabels appends the labels, in the canonical encoding. It may overwrite the spare capacity beyond them.
func (h *Handle) AppendLabels(buf []byte) []byte {
	if h.count == spelledOut {
		return append(buf, h.spelled().labels...)
	}
	buf = slices.Grow(buf, h.LabelBytes()+strideBytes)
	return buf[:len(buf)+len(h.page().spell(h.symbols[:h.count], buf[len(buf):cap(buf)]))]
}

// LabelBytes returns the length of that encoding.
func (h *Handle) LabelBytes() (n int) {
	if h.count == spelledOut {
		return len(h.spelled().labels)
	}
	p := h.page()
	for _, s := range h.symbols[:h.count] {
		n += int(p.starts[s] - p.starts[s+1])
	}
	return n
}

// Labels returns that encoding. It usually allocates.
func (h *Handle) Labels() string { return h.Series().Labels }

// Series spells the series out, in memory that does not keep its page alive.
func (h *Handle) Series() *Series {
	if h.count == spelledOut {
		return &Series{h.Key, h.spelled().tenantText, h.spelled().labels}
	}
	tenant := h.Tenant()
	text := fields.View(h.AppendLabels(append(make([]byte, 0, len(tenant)+h.LabelBytes()+strideBytes), tenant...)))
	return &Series{h.Key, text[:len(tenant)], text[len(tenant):]}
}

// Speller spells out one series at a time, in memory that it uses again.
type Speller struct {
	series Series
	text   spelling
}

// Spell is [Handle.Series] without allocating. The result, strings and all, is valid until the next call.
func (s *Speller) Spell(h *Handle) *Series {
	s.series = Series{h.Key, h.Tenant(), h.spell(&s.text)}
	return &s.series
}

// String is that of the [Series].
func (h *Handle) String() string { return h.Series().String() }

// OwnBytes returns the memory of the labels that the series does not share with an earlier one.
func (h *Handle) OwnBytes() int64 {
	if h.count == spelledOut {
		return int64(unsafe.Sizeof(longSeries{})) + int64(len(h.spelled().labels))
	}
	return addedUnit * int64(h.added)
}

// Is reports whether two handles are of the same series.
func (h *Handle) Is(other *Handle) bool { return h == other || h.Key == other.Key && h.equals(other) }

func (h *Handle) equals(other *Handle) bool {
	return h.is(other.Tenant(), other.spell(new(spelling)), new(spelling))
}

// Is reports whether the handle is of this series.
func (s *Series) Is(h *Handle) bool { return h.Key == s.Key && h.is(s.Tenant, s.Labels, new(spelling)) }

func (h *Handle) is(tenant, labels string, scratch *spelling) bool {
	return h.spell(scratch) == labels && h.Tenant() == tenant
}

// Compare orders handles as [Compare] does their series.
func (h *Handle) Compare(other *Handle) int {
	if c := h.Key.Compare(other.Key); c != 0 {
		return c
	}
	return Compare(h.Series(), other.Series())
}

// Prefetch starts to bring a few dozen series and their labels into the processor's cache.
func Prefetch(series []*Handle) {
	for _, h := range series {
		prefetch.Value(h)
	}
	// Series of one page share most of their texts, so one of them stands for the rest.
	var recent [16]*page
	firsts := make([]*Handle, 0, ChunkSeries)
	for _, h := range series {
		if h.count == spelledOut {
			prefetch.String(h.spelled().labels)
			continue
		}
		p := h.page()
		if seen := &recent[uintptr(unsafe.Pointer(p))/pageBytes%uintptr(len(recent))]; *seen != p {
			*seen, firsts = p, append(firsts, h)
			prefetch.Slice(p.starts[:usualSymbols])
		}
	}
	for _, h := range firsts {
		p := h.page()
		all := p.asBytes()
		for _, s := range h.symbols[:h.count] {
			prefetch.Slice(all[p.starts[s+1]:p.starts[s]])
		}
	}
}
