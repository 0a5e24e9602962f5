package scan

import (
	"context"
	"iter"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/head"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// source is a part, a head or a borrowed page, and the keys at which a scan reads it.
type source struct {
	day  extent.Day
	keys extent.Ranges
	// extent is the writes that the source supplies at those keys.
	extent extent.Extent
	head   *head.Head
	part   *store.Part
	reader *part.Outline // nil for a head, and for a part that did not open
	// lent has the rows of a borrowed page, which take lentBytes.
	lent      map[*rows.Handle]*rows.Samples
	lentBytes int64

	// indexed says that the finders' files list all its series with rows in range, except for a head's latest. Those of them that may match are in newest.
	indexed bool
	finders []finder
	newest  []labelfile.Entry
	// If narrowed is set, only these keys can match. They are sorted, and their prints count only if sure is set.
	narrowed, sure bool
	candidates     []labelfile.Entry
	// blocks or series, which are sorted, are where matching rows can be.
	blocks []part.Block
	series []*rows.Handle
	// opened is the last block that a task has opened.
	opened atomic.Pointer[openedBlock]

	mu sync.Mutex
	// unread is where reading failed. The source supplies nothing there.
	unread extent.Ranges
}

func borrowedSource(p *Page) *source {
	src := &source{lent: make(map[*rows.Handle]*rows.Samples, len(p.Series)), lentBytes: p.Cost().Bytes}
	for i := range p.Series {
		s := &p.Series[i]
		handle := s.Handle()
		src.series = append(src.series, handle)
		src.lent[handle] = &s.Samples
	}
	return src
}

// hit is one series of one source: series, or else the index-th of a block.
type hit struct {
	key    extent.Key
	series *rows.Handle
	block  *part.Contents
	index  int
	// print, unless it is 0, is that of the only series which can have rows in range here.
	print uint64
}

// fail takes keys out of what the source supplies, and tells the store why.
func (sc *scan) fail(ctx context.Context, src *source, keys extent.Range, err error) {
	src.mu.Lock()
	known := src.unread.Covers(keys)
	src.unread = src.unread.Union(extent.Ranges{keys})
	src.mu.Unlock()
	// A read that hangs fails long after it was hedged. For such an error the store only checks the file itself.
	if !known && (ctx.Err() == nil || store.NeedsCheck(err)) {
		sched.Uncaught(func() { sc.store.Fail(ctx, src.part, err) })
	}
}

// locate finds the blocks or series of a source that can match, up to the end of reach.
func (sc *scan) locate(ctx context.Context, src *source, reach extent.Range) {
	src.blocks, src.series = nil, nil
	if src.sure && src.reader != nil && !src.reader.ExactAs(src.part.ID) {
		src.sure = false // see prints.go
	}
	if src.head != nil {
		sc.locateSeries(src, reach)
	}
	for section, keys := range sc.sections(src, reach) {
		blocks, err := src.reader.Blocks(section, keys)
		if err != nil {
			sc.fail(ctx, src, extent.All, err)
			return
		}
		for _, b := range blocks {
			repeated := len(src.blocks) > 0 && src.blocks[len(src.blocks)-1].Offset == b.Offset
			wanted, _ := b.Keys.Intersect(keys)
			if !repeated && b.Rows > 0 && sc.sel.Overlaps(b.MinTime, b.MaxTime) && src.mayMatch(wanted) {
				src.blocks = append(src.blocks, b)
			}
		}
	}
}

func (sc *scan) locateSeries(src *source, reach extent.Range) {
	for _, keys := range src.keys.Intersect(extent.Ranges{reach}) {
		if !src.narrowed {
			src.series = append(src.series, src.head.HandlesIn(keys)...)
			continue
		}
		candidates := func(yield func(extent.Key) bool) {
			for _, e := range keysIn(src.candidates, keys) {
				if !yield(e.Key) {
					return
				}
			}
		}
		src.series = src.head.AppendHandlesAt(src.series, candidates, sc.sel.earliest(), sc.sel.MaxTime)
	}
}

// sections yields the sections of a part's block table that can match within reach, and the keys wanted of each.
func (sc *scan) sections(src *source, reach extent.Range) iter.Seq2[part.Section, extent.Range] {
	return func(yield func(part.Section, extent.Range) bool) {
		for _, keys := range src.keys {
			keys, ok := keys.Intersect(reach)
			if !ok || src.reader == nil {
				continue
			}
			for _, s := range src.reader.SectionsIn(keys) {
				wanted, _ := s.Keys.Intersect(keys)
				if sc.sel.Overlaps(s.MinTime, s.MaxTime) && src.mayMatch(wanted) && !yield(s, wanted) {
					return
				}
			}
		}
	}
}

func (src *source) mayMatch(keys extent.Range) bool {
	return !src.narrowed || len(keysIn(src.candidates, keys)) > 0
}

// cursor steps through the series of a source that lie in a slice and can match.
// It holds one block at a time. No key spans two.
type cursor struct {
	src   *source
	slice extent.Range
	// hits come next, in order, and then those of blocks.
	hits   []hit
	blocks []part.Block
	buffer []hit
}

func (src *source) cursor(slice extent.Range) *cursor {
	first := sort.Search(len(src.blocks), func(i int) bool { return !src.blocks[i].Keys.Last.Less(slice.First) })
	c := &cursor{src: src, slice: slice, blocks: src.blocks[first:]}
	for _, s := range within(src.series, slice, func(s *rows.Handle) extent.Key { return s.Key }) {
		c.hits = append(c.hits, hit{key: s.Key, series: s})
	}
	return c
}

// advance reports whether a cursor has another hit. It may overwrite the earlier ones.
func (g *gather) advance(ctx context.Context, c *cursor) bool {
	for src := c.src; len(c.hits) == 0 && len(c.blocks) > 0; c.blocks = c.blocks[1:] {
		b := c.blocks[0]
		overlap, ok := b.Keys.Intersect(c.slice)
		if !ok {
			break
		}
		wanted := src.keys.Intersect(extent.Ranges{overlap})
		if len(wanted) == 0 || !src.mayMatch(wanted.Hull()) {
			continue
		}
		block, err := g.blockInTurn(ctx, src, b)
		if err != nil {
			g.fail(ctx, src, b.Keys, err)
			continue
		}
		if g.sel.readsWords() && !src.narrowed && !g.hasNews(block) {
			continue
		}
		clear(c.buffer) // or its tail would keep earlier blocks alive
		if c.buffer = src.appendMatches(c.buffer[:0], block, wanted); !src.narrowed {
			c.buffer = g.sift(c.buffer, block)
		}
		c.hits = c.buffer
	}
	return len(c.hits) > 0
}

// appendMatches appends the hits of a block at the wanted keys that can match.
func (src *source) appendMatches(hits []hit, block *part.Contents, wanted extent.Ranges) []hit {
	for _, keys := range wanted {
		if !src.narrowed {
			hits = appendHits(hits, block, keys)
			continue
		}
		for _, e := range keysIn(src.candidates, keys) {
			before := len(hits)
			if hits = appendHits(hits, block, extent.Range{First: e.Key, Last: e.Key}); src.sure && len(hits) == before+1 {
				hits[before].print = e.Print
			}
		}
	}
	return hits
}

func appendHits(hits []hit, block *part.Contents, keys extent.Range) []hit {
	from := block.Search(keys.First)
	if keys.First != keys.Last {
		hits = slices.Grow(hits, max(0, block.Search(keys.Last)-from))
	}
	for i := from; i < block.Len() && !keys.Last.Less(block.Key(i)); i++ {
		hits = append(hits, hit{key: block.Key(i), block: block, index: i})
	}
	return hits
}

func (h *hit) identify() (*rows.Series, error) {
	if h.block == nil {
		return h.series.Series(), nil
	}
	return h.block.Series(h.index)
}

func (h *hit) is(s *rows.Series) (bool, error) {
	if h.block == nil {
		return s.Is(h.series), nil
	}
	return h.block.Is(h.index, s)
}

func keysIn(sorted []labelfile.Entry, keys extent.Range) []labelfile.Entry {
	return within(sorted, keys, func(e labelfile.Entry) extent.Key { return e.Key })
}

// within returns the items of a list in key order that lie in keys.
func within[T any](sorted []T, keys extent.Range, key func(T) extent.Key) []T {
	sorted = sorted[sort.Search(len(sorted), func(i int) bool { return !key(sorted[i]).Less(keys.First) }):]
	return sorted[:sort.Search(len(sorted), func(i int) bool { return keys.Last.Less(key(sorted[i])) })]
}

// blockInTurn is openBlock, and gives up the turn while it waits for storage, which may be slow or away.
// To do so for every cached block too would cost a tenant whose queries queue far more than reading them does.
func (g *gather) blockInTurn(ctx context.Context, src *source, b part.Block) (*part.Contents, error) {
	if block := src.reader.Cached(b); block != nil && g.holds(b) {
		g.turn.Yield(ctx)
		return block, nil
	}
	defer g.turn.Pause(ctx)()
	return g.openBlock(src, b, func() func() { return g.turn.Pause(ctx) })
}
