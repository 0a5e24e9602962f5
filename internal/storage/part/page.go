package part

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/rows"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// These bound a page, the unit of decoding. A longer series is cut into
// about equal pages, and a read skips those outside its times.
const maxPageRows, maxPageExtraBytes = 256, 512 << 10

// A page starts with its row count, shifted past these flags.
const (
	pageMore     = 1 << iota // another page follows, so this one gives its last time and its size
	pageExtras               // the page ends with extras
	pageFlagBits = iota
)

// clock is what a block's pages expect of their timestamps. Series that were
// scraped alike then spend a byte on their first time and a byte on their step.
type clock struct{ start, step int64 }

// pageHeader is what comes before a page's body. It gives the last time only if more pages follow.
type pageHeader struct {
	rows         int
	first, last  int64
	extras, more bool
}

// append adds the header and the body, for a reader that expects some first time.
func (h pageHeader) append(dst []byte, expected int64, body []byte) []byte {
	flags := h.rows << pageFlagBits
	if h.extras {
		flags |= pageExtras
	}
	if h.more {
		flags |= pageMore
	}
	dst = binary.AppendVarint(fields.AppendCount(dst, flags), h.first-expected)
	if h.more {
		dst = fields.AppendCount(binary.AppendUvarint(dst, uint64(h.last-h.first)), len(body))
	}
	return append(dst, body...)
}

// maxPageHeaderBytes bounds a header's four fields.
const maxPageHeaderBytes = 4 * binary.MaxVarintLen64

// pageHeader also returns the size of the body, if more pages follow.
func (c *cursor) pageHeader(expected int64) (h pageHeader, size int64) {
	flags := c.Count(maxPageRows<<pageFlagBits | pageMore | pageExtras)
	h = pageHeader{rows: flags >> pageFlagBits, first: expected + c.Varint(), extras: flags&pageExtras != 0, more: flags&pageMore != 0}
	if h.more {
		h.last = h.first + int64(c.Uvarint())
		size = int64(c.Count(math.MaxInt))
	}
	if h.rows == 0 {
		c.Fail()
	}
	return h, size
}

// pageEncoder encodes the samples of one series after another.
type pageEncoder struct {
	scratch
	body, extras []byte

	// The last page, whose body is kept, began at an offset and was expected at a time.
	header   pageHeader
	offset   int
	expected int64
}

func (e *pageEncoder) appendSeries(dst []byte, s *rows.Samples, expected clock) []byte {
	total := s.Len()
	for from := 0; from < total; {
		pagesLeft := (total - from + maxPageRows - 1) / maxPageRows
		to, hasExtras := endOfPage(s, from, from+(total-from)/pagesLeft)
		times := s.Times[from:to]

		e.body = e.appendSteps(e.body[:0], times, expected.step)
		e.body = e.appendValues(e.body, s.Values[from:to])
		if hasExtras {
			e.extras = appendExtras(e.extras[:0], s.Extras[from:to])
			e.body = appendText(e.body, e.extras)
		}
		e.header = pageHeader{rows: to - from, first: times[0], last: times[len(times)-1], extras: hasExtras, more: to < total}
		e.offset, e.expected = len(dst), expected.start
		dst = e.header.append(dst, e.expected, e.body)
		from, expected.start = to, e.header.last
	}
	return dst
}

// extendSeries is appendSeries for more rows of the series with which dst ends.
func (e *pageEncoder) extendSeries(dst []byte, s *rows.Samples, step int64) []byte {
	e.header.more = true
	return e.appendSeries(e.header.append(dst[:e.offset], e.expected, e.body), s, clock{e.header.last, step})
}

// endOfPage returns where a page of the rows [from, to) must end for the size of its extras, and whether it has any.
func endOfPage(s *rows.Samples, from, to int) (end int, hasExtras bool) {
	if len(s.Extras) == 0 {
		return to, false
	}
	bytes := len(s.Extras[from])
	for end = from + 1; end < to && bytes < maxPageExtraBytes; end++ {
		if s.Extras[end] != s.Extras[end-1] {
			bytes += len(s.Extras[end])
		}
	}
	return end, bytes > 0
}

// appendSteps writes the frame of the differences between times, which are usually all equal.
func (e *pageEncoder) appendSteps(dst []byte, times []int64, expected int64) []byte {
	if len(times) == 1 {
		return dst
	}
	// A few missed scrapes become patches, without a search for the best frame.
	const stepsPerPatch = 12
	step, odd := times[len(times)/2]-times[len(times)/2-1], e.deltas[:0]
	for i, t := range times[1:] {
		if t-times[i] != step {
			odd = append(odd, int64(i))
		}
	}
	if len(odd)*stepsPerPatch >= len(times) {
		return appendFrame(dst, differences(e.deltas[:], times), expected)
	}
	dst = frame{base: step, patches: len(odd)}.append(dst, nil, expected)
	for _, i := range odd {
		dst = appendPatch(dst, int(i), times[i+1]-times[i]-step)
	}
	return dst
}

// appendExtras encodes runs of equal extras: a start timestamp rarely changes.
func appendExtras(dst []byte, extras []string) []byte {
	for len(extras) > 0 {
		run := 1
		for run < len(extras) && extras[run] == extras[0] {
			run++
		}
		dst = fields.AppendSized(fields.AppendCount(dst, run), extras[0])
		extras = extras[run:]
	}
	return dst
}

func (c *cursor) extras(out []string) {
	runs := c.text().open()
	for len(out) > 0 && !runs.Failed {
		run, extra := runs.Count(len(out)), string(runs.Sized())
		for i := range run {
			out[i] = extra
		}
		out = out[run:]
	}
	if !runs.Done() {
		c.Fail()
	}
}

// page appends a page's n rows to into.
func (c *cursor) page(into *rows.Samples, n int, at clock, hasExtras bool) {
	from := into.Len()
	into.Times, into.Values = slices.Grow(into.Times, n)[:from+n], slices.Grow(into.Values, n)[:from+n]
	times := into.Times[from:]
	c.sums(times, at.start, at.step)

	var ints [maxPageRows]int64
	c.values(into.Values[from:], ints[:])

	if hasExtras || into.Extras != nil {
		into.Extras = append(into.Extras, make([]string, from+n-len(into.Extras))...)
	}
	if hasExtras {
		c.extras(into.Extras[from:])
	}
}

// trim drops the rows outside minT to maxT from the page that starts at row at.
func trim(s *rows.Samples, at int, minT, maxT int64) {
	from, to := at, s.Len()
	for from < to && s.Times[from] < minT {
		from++
	}
	for from < to && s.Times[to-1] > maxT {
		to--
	}
	if to-from == s.Len()-at {
		return
	}
	s.Times = append(s.Times[:at], s.Times[from:to]...)
	s.Values = append(s.Values[:at], s.Values[from:to]...)
	if s.Extras != nil {
		s.Extras = append(s.Extras[:at], s.Extras[from:to]...)
	}
}
