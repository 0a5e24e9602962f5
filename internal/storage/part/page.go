package part

import (
	"encoding/binary"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/rows"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// maxPageRows bounds a page, the unit of decoding. A longer series is cut into
// equal pages, and a read skips those outside its times.
const maxPageRows = 256

// A page starts with its row count, shifted past these flags.
const (
	pageMore     = 1 << iota // another page follows, so this one gives its last time and its size
	pageExtras               // the page ends with extras
	pageFlagBits = iota
)

// clock is what a block's pages expect of their timestamps. Series that were
// scraped alike then spend a byte on their first time and a byte on their step.
type clock struct{ start, step int64 }

// pageEncoder encodes the samples of one series after another.
type pageEncoder struct {
	scratch
	body, extras []byte
}

func (e *pageEncoder) appendSeries(dst []byte, s *rows.Samples, expected clock) []byte {
	total := s.Len()
	pages := (total + maxPageRows - 1) / maxPageRows
	for page := range pages {
		from, to := page*total/pages, (page+1)*total/pages
		times, header := s.Times[from:to], (to-from)<<pageFlagBits

		e.body = e.appendSteps(e.body[:0], times, expected.step)
		e.body = e.appendValues(e.body, s.Values[from:to])
		if len(s.Extras) > 0 && slices.ContainsFunc(s.Extras[from:to], func(x string) bool { return x != "" }) {
			header |= pageExtras
			e.extras = appendExtras(e.extras[:0], s.Extras[from:to])
			e.body = appendText(e.body, e.extras)
		}

		if to < total {
			header |= pageMore
		}
		dst = binary.AppendVarint(fields.AppendCount(dst, header), times[0]-expected.start)
		if to < total {
			expected.start = times[len(times)-1]
			dst = fields.AppendCount(binary.AppendUvarint(dst, uint64(expected.start-times[0])), len(e.body))
		}
		dst = append(dst, e.body...)
	}
	return dst
}

// appendSteps writes the frame of the differences between times, which are usually all equal.
func (e *pageEncoder) appendSteps(dst []byte, times []int64, expected int64) []byte {
	if len(times) == 1 {
		return dst
	}
	step, next := times[1]-times[0], times[0]
	for _, t := range times {
		if t != next {
			return appendFrame(dst, differences(e.deltas[:], times), expected)
		}
		next += step
	}
	return frame{base: step}.append(dst, nil, expected)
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

// decodeSeries appends the rows from minT to maxT to into, and reports whether
// the pages that it read were well formed.
func decodeSeries(src []byte, expected clock, minT, maxT int64, into *rows.Samples) bool {
	c := cursorAt(src)
	for more := true; more; {
		header := c.Count(maxPageRows<<pageFlagBits | pageMore | pageExtras)
		n, first := header>>pageFlagBits, expected.start+c.Varint()
		body := c.Rest
		if more = header&pageMore != 0; more {
			expected.start = first + int64(c.Uvarint())
			body = c.Sized()
		}
		switch {
		case c.Failed || n == 0:
			return false
		case first > maxT:
			return true
		case more && expected.start < minT:
			continue
		}
		at, page := into.Len(), cursorAt(body)
		if page.page(into, n, clock{first, expected.step}, header&pageExtras != 0); !page.Done() {
			return false
		}
		trim(into, at, minT, maxT)
	}
	return true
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
