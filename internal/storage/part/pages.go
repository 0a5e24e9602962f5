package part

import (
	"iter"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// RunBytes is about how much of one series is decoded at a time, by work that must not hold a long one whole.
const RunBytes = 1 << 20

// rowBytes is the size of a decoded float, and of the string that has an extra.
const rowBytes = 16

// Pages reads the pages of one series in order.
type Pages struct {
	contents *Contents
	rest     cursor
	// next is the page that Read decodes. It has no rows at the end.
	next pageHeader
	body []byte
}

// Pages returns a reader of series i.
func (c *Contents) Pages(i int) Pages {
	var start int64
	if i > 0 {
		start = c.ends[i-1]
	}
	p := Pages{contents: c, rest: cursorAt(c.samples[start:c.ends[i]])}
	p.next, p.body = p.rest.pageHeader(c.clock.start)
	return p
}

// More reports whether Read has a page, or an error, to return.
func (p *Pages) More() bool { return p.next.rows > 0 || p.rest.Failed }

// First returns the time at which the next page begins.
func (p *Pages) First() int64 { return p.next.first }

// Read appends the next page to into, and returns about how much memory its rows take.
func (p *Pages) Read(into *rows.Samples) (bytes int, err error) {
	page, at := cursorAt(p.body), into.Len()
	if !p.rest.Failed {
		page.page(into, p.next.rows, clock{p.next.first, p.contents.clock.step}, p.next.extras)
	}
	if p.rest.Failed || !page.Done() {
		return 0, corrupt(p.contents.name, p.contents.Block, "malformed samples")
	}
	if bytes = rowBytes * p.next.rows; p.next.extras {
		for _, extra := range into.Extras[at:] {
			bytes += rowBytes + len(extra)
		}
	}
	p.skip()
	return bytes, nil
}

func (p *Pages) skip() {
	if p.next.more {
		p.next, p.body = p.rest.pageHeader(p.next.last)
	} else {
		p.next.rows = 0
	}
}

// readRun replaces into with the next rows from minT to maxT, until they take maxBytes. It leaves none only at the end.
func (p *Pages) readRun(minT, maxT int64, maxBytes int, into *rows.Samples) error {
	into.Reset()
	for p.More() && (maxBytes > 0 || into.Len() == 0) {
		if !p.rest.Failed && p.next.first > maxT {
			break
		}
		if !p.rest.Failed && p.next.more && p.next.last < minT {
			p.skip()
			continue
		}
		at := into.Len()
		bytes, err := p.Read(into)
		if err != nil {
			return err
		}
		trim(into, at, minT, maxT)
		maxBytes -= bytes
	}
	return nil
}

// Runs is Samples for a series of any length. It yields into, each time with the next RunBytes or so of the rows.
// It ends after an error.
func (c *Contents) Runs(i int, minT, maxT int64, into *rows.Samples) iter.Seq2[*rows.Samples, error] {
	return func(yield func(*rows.Samples, error) bool) {
		for p := c.Pages(i); ; {
			if err := p.readRun(minT, maxT, RunBytes, into); err != nil {
				yield(nil, err)
				return
			}
			if into.Len() == 0 || !yield(into, nil) || !p.More() {
				return
			}
		}
	}
}

// HasRows reports whether series i has a row from minT to maxT, inclusive. It overwrites scratch.
func (c *Contents) HasRows(i int, minT, maxT int64, scratch *rows.Samples) (bool, error) {
	p := c.Pages(i)
	err := p.readRun(minT, maxT, 0, scratch)
	return err == nil && scratch.Len() > 0, err
}

// RunEnd goes over the pages of series i from minT on, without decoding them, until they may take maxBytes.
// It returns the last time that they can have, and about their size.
func (c *Contents) RunEnd(i int, minT int64, maxBytes int) (end int64, bytes int) {
	p := c.Pages(i)
	for ; p.next.rows > 0 && !p.rest.Failed; p.skip() {
		if p.next.more && p.next.last < minT {
			continue
		}
		if bytes += rowBytes*p.next.rows + len(p.body); bytes >= maxBytes && p.next.more {
			return p.next.last, bytes
		}
	}
	return c.Block.MaxTime, bytes
}
