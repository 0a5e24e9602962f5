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
	// at is the sender's ref of first, within its section.
	at, count uint16
}

// skip returns the span without its first n series, which must leave some.
func (s span) skip(n uint16) span {
	return span{s.first.after(int(n)), s.at + n, s.count - n}
}

// dictionary maps a sender's refs to series. The zero value is empty.
//
// Both nodes number series in the order in which clients send them, so a span often has a hundred.
type dictionary struct {
	sections map[uint64][]span // by ref / sectionRefs; each is sorted, and has no overlaps
	bytes    int
}

// dictionaryCursor remembers where it last looked, since refs mostly rise in small steps.
type dictionaryCursor struct {
	*dictionary
	section uint64
	spans   []span
	index   int
}

// seek moves to the first span of ref's section that ends after ref, and reports whether that has it.
func (c *dictionaryCursor) seek(ref uint64) (at uint16, found bool) {
	if c.spans == nil || c.section != ref/sectionRefs {
		c.section, c.spans, c.index = ref/sectionRefs, c.sections[ref/sectionRefs], 0
	}
	at = uint16(ref % sectionRefs)
	endsAfter := func(i int) bool { return i == len(c.spans) || c.spans[i].at+c.spans[i].count > at }
	if !endsAfter(c.index) {
		c.index++
	}
	if !endsAfter(c.index) || c.index > 0 && endsAfter(c.index-1) {
		c.index = sort.Search(len(c.spans), endsAfter)
	}
	return at, c.index < len(c.spans) && c.spans[c.index].at <= at
}

// from returns the series of ref, and how many of the refs from there on have those that follow it. That is 0 if ref is undefined.
func (c *dictionaryCursor) from(ref uint64) (first *Handle, count int) {
	// A cell's share of a request is short spans, each the next after the last.
	if next := c.index + 1; next < len(c.spans) && c.section*sectionRefs+uint64(c.spans[next].at) == ref {
		c.index = next
		return c.spans[next].first, int(c.spans[next].count)
	}
	at, found := c.seek(ref)
	if !found {
		return nil, 0
	}
	rest := c.spans[c.index].skip(at - c.spans[c.index].at)
	return rest.first, int(rest.count)
}

// set defines ref as an interned series, and reports whether it was undefined.
func (c *dictionaryCursor) set(ref uint64, h *Handle) (added bool) {
	at, found := c.seek(ref)
	spans, i := c.spans, c.index
	with, end := append(make([]span, 0, 3), span{h, at, 1}), i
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
	if c.sections == nil {
		c.sections = map[uint64][]span{}
	}
	if spans == nil {
		c.bytes += sectionBytes
	}
	c.spans = slices.Replace(spans, i, end, with...)
	c.sections[ref/sectionRefs] = c.spans
	c.bytes += (cap(c.spans) - cap(spans)) * spanBytes
	return !found
}

// leadsTo reports whether a definition comes right after the span, on both nodes.
func (s span) leadsTo(at uint16, h *Handle) bool {
	return s.at+s.count == at && h.isAfter(s.first, int(s.count))
}
