package part

import (
	"iter"
	"math"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// RunBytes is about how much of one series is decoded at a time, by work that must not hold a long one whole.
const RunBytes = 1 << 20

// rowBytes is the size of a decoded float, and of the string that has an extra.
const rowBytes = 16

// Pages reads the pages of one series in order.
type Pages struct {
	contents *Contents
	// next is the page that Read decodes. It has no rows at the end.
	next pageHeader
	// Its body has size bytes, and begins at an offset among the block's samples. The series ends at end.
	at, size, end int64
	// window has the samples from at on, as far as they are in memory.
	window []byte
	err    error
	// wanted, if set, says whether a page with rows between two times is needed.
	wanted func(minT, maxT int64) bool
}

// Pages returns a reader of series i.
func (c *Contents) Pages(i int) Pages { return c.pagesFrom(i, math.MinInt64) }

// pagesFrom is Pages, but may pass over some that end before minT.
func (c *Contents) pagesFrom(i int, minT int64) Pages {
	p, expected := Pages{contents: c, at: c.start(i), end: c.ends[i]}, c.clock.start
	if c.unheld == nil || p.end <= int64(len(c.samples)) {
		p.window = c.samples[p.at:p.end]
	} else if m, ok := c.unheld.before(minT); ok {
		p.at, expected = m.at, m.after
	}
	p.readHeader(expected)
	return p
}

// load makes sure that the window has so many bytes, and reports whether it could.
func (p *Pages) load(size int64) bool {
	if p.err == nil && int64(len(p.window)) < size {
		p.window, p.err = p.contents.readSamples(p.at, size)
	}
	return p.err == nil
}

func (p *Pages) advance(size int64) {
	p.at, p.window = p.at+size, p.window[min(size, int64(len(p.window))):]
}

func (p *Pages) readHeader(expected int64) {
	most := min(maxPageHeaderBytes, p.end-p.at)
	if !p.load(most) {
		return
	}
	header := cursorAt(p.window[:most])
	p.next, p.size = header.pageHeader(expected)
	if p.advance(most - int64(len(header.Rest))); !p.next.more {
		p.size = p.end - p.at
	}
	if header.Failed || p.size > p.end-p.at {
		p.err = p.malformed()
	}
}

func (p *Pages) malformed() error {
	return corrupt(p.contents.name, p.contents.Block, "malformed samples")
}

// More reports whether Read has a page, or an error, to return.
func (p *Pages) More() bool { return p.next.rows > 0 || p.err != nil }

// First returns the time at which the next page begins.
func (p *Pages) First() int64 { return p.next.first }

// Read appends the next page to into, and returns about how much memory its rows take.
func (p *Pages) Read(into *rows.Samples) (bytes int, err error) {
	if !p.load(p.size) {
		return 0, p.err
	}
	page, at := cursorAt(p.window[:p.size]), into.Len()
	if page.page(into, p.next.rows, clock{p.next.first, p.contents.clock.step}, p.next.extras); !page.Done() {
		return 0, p.malformed()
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
	if !p.next.more {
		p.next.rows = 0
		return
	}
	p.advance(p.size)
	if c := p.contents; c.unheld != nil && p.end > int64(len(c.samples)) {
		c.unheld.note(mark{p.at, p.next.last})
	}
	p.readHeader(p.next.last)
}

// readRun replaces into with the next rows from minT to maxT, until they take maxBytes. It leaves none only at the end.
func (p *Pages) readRun(minT, maxT int64, maxBytes int, into *rows.Samples) error {
	into.Reset()
	for p.More() && (maxBytes > 0 || into.Len() == 0) {
		if p.err == nil && p.next.first > maxT {
			break
		}
		if p.err == nil && p.next.more && (p.next.last < minT || p.wanted != nil && !p.wanted(p.next.first, p.next.last)) {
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
	return c.RunsWhere(i, minT, maxT, nil, into)
}

// RunsWhere is Runs, but may pass over the rows between two times that are not wanted.
func (c *Contents) RunsWhere(i int, minT, maxT int64, wanted func(minT, maxT int64) bool, into *rows.Samples) iter.Seq2[*rows.Samples, error] {
	return func(yield func(*rows.Samples, error) bool) {
		p := c.pagesFrom(i, minT)
		for p.wanted = wanted; ; {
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
	p := c.pagesFrom(i, minT)
	err := p.readRun(minT, maxT, 0, scratch)
	return err == nil && scratch.Len() > 0, err
}
