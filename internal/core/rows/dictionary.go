package rows

import (
	"slices"
	"sort"
	"unsafe"
)

const (
	// sectionRefs is how many consecutive refs share an entry of a dictionary's map, and sectionBytes what that entry takes.
	sectionRefs  = 256
	sectionBytes = 64
	spanBytes    = int(unsafe.Sizeof(span{}))
)

// span is consecutive refs of a sender whose series lie side by side in one page.
type span struct {
	first *Handle
	// ref is that of first, at hand so that decoding need not visit it.
	ref uint64
	// at is the sender's ref of first, within its section.
	at, count uint16
}

// skip returns the span without its first n series, which must leave some.
func (s span) skip(n uint16) span {
	return span{s.first.after(int(n)), s.ref + uint64(n), s.at + n, s.count - n}
}

// dictionary maps a sender's refs to series. The zero value is empty.
//
// Both nodes number series in the order in which clients send them, so a span often has a hundred.
type dictionary struct {
	sections map[uint64][]span // by ref / sectionRefs; each is sorted, and has no overlaps
	bytes    int
}

// locate returns the index of the first span that ends after at, and whether that has it.
func locate(spans []span, at uint16) (i int, found bool) {
	i = sort.Search(len(spans), func(i int) bool { return spans[i].at+spans[i].count > at })
	return i, i < len(spans) && spans[i].at <= at
}

// from returns the series of ref and of some that follow it. The span is empty if ref is undefined.
func (d *dictionary) from(ref uint64) span {
	spans, at := d.sections[ref/sectionRefs], uint16(ref%sectionRefs)
	if i, found := locate(spans, at); found {
		return spans[i].skip(at - spans[i].at)
	}
	return span{}
}

// set defines ref as an interned series, and reports whether it was undefined.
func (d *dictionary) set(ref uint64, h *Handle) (added bool) {
	spans, at := d.sections[ref/sectionRefs], uint16(ref%sectionRefs)
	i, found := locate(spans, at)
	with, end := append(make([]span, 0, 3), span{h, h.Ref(), at, 1}), i
	switch {
	case found:
		old := spans[i]
		before := at - old.at
		if old.first.after(int(before)) == h {
			return false
		}
		if end++; before+1 < old.count {
			with = append(with, old.skip(before+1))
		}
		if old.count = before; before > 0 {
			with = slices.Insert(with, 0, old)
		}
	case i > 0 && spans[i-1].leadsTo(at, h):
		spans[i-1].count++
		return true
	}
	if d.sections == nil {
		d.sections = map[uint64][]span{}
	}
	if spans == nil {
		d.bytes += sectionBytes
	}
	grown := slices.Replace(spans, i, end, with...)
	d.sections[ref/sectionRefs] = grown
	d.bytes += (cap(grown) - cap(spans)) * spanBytes
	return !found
}

// leadsTo reports whether a definition comes right after the span, on both nodes.
func (s span) leadsTo(at uint16, h *Handle) bool {
	return s.at+s.count == at && s.ref+uint64(s.count) == h.Ref() && s.first.header() == h.header()
}
