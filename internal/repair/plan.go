package repair

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/lineage"
	"github.com/corvane-telemetry/stemma/internal/part"
	"github.com/corvane-telemetry/stemma/internal/quorum"
	"github.com/corvane-telemetry/stemma/internal/store"
)

const (
	// maxSliceBytes is the most that one call fetches, and so the size of a fetched part.
	maxSliceBytes = 8 << 20
	// shareBytes is the size above which a want is fetched from two sources at once.
	shareBytes = 4 << 20
	// flushRows is how many unflushed rows are cheaper to flush and copy as blocks than to send by id.
	flushRows = 100_000
	// sparseShare: a part of whose writes less than one in this many is wanted is
	// passed over for the log, where a row is about that much larger.
	sparseShare = 8
	// logRowBytes is the usual size of a row that is sent by id.
	logRowBytes = 12
)

// source is one partner's offer for one want.
type source struct {
	store.Offer
	node       quorum.NodeID
	sliceBytes int64
	// mayFlush is false for a source whose last job failed.
	mayFlush bool
}

// job is one call to one source. Exactly one of slice, writes and flush is set.
type job struct {
	from   *source
	day    extent.Day
	bytes  int64
	slice  *store.OfferedPart // with the adjacent blocks to copy
	writes extent.Extent
	flush  extent.Ranges
}

// plan chooses how to fetch a want from sources, which are in order of preference.
// It may leave some of the want to the next cycle, but always makes progress if it can.
func plan(day extent.Day, want extent.Extent, sources []*source) []job {
	var jobs []job
	var flushing, dense extent.Extent
	for _, s := range sources {
		dense = dense.Union(s.covered(func(e extent.Extent) bool {
			return e.Intersect(want).IDs().Count()*sparseShare >= e.IDs().Count()
		}))
	}
	// A flush costs its source far more than a copy, so only the one with the least to flush is asked.
	for _, s := range slices.SortedStableFunc(slices.Values(sources), func(a, b *source) int {
		return cmp.Compare(a.rowsOf(a.Unflushed), b.rowsOf(b.Unflushed))
	}) {
		unflushed := s.Unflushed.Intersect(want).Subtract(dense).Subtract(flushing)
		if s.mayFlush && (s.rowsOf(unflushed) > flushRows || !s.Logged.Contains(unflushed)) {
			jobs = append(jobs, job{from: s, flush: unflushed.Keys()})
			flushing = flushing.Union(unflushed)
		}
	}
	want = want.Subtract(flushing)
	for _, s := range sources {
		// What a short offer left out is in neither, and waits for a later one.
		byID := s.covered(nil).Union(s.Unflushed).Subtract(dense).Intersect(s.Logged).Intersect(want)
		if !byID.IsEmpty() {
			jobs = append(jobs, job{from: s, writes: byID, bytes: s.rowsOf(byID) * logRowBytes})
			want = want.Subtract(byID)
		}
	}
	copies := share(want, sources)
	if copies == nil {
		copies = cover(want, sources...)
	}
	jobs = append(jobs, copies...)
	for i := range jobs {
		jobs[i].day = day
	}
	return jobs
}

// rowsOf estimates the rows of some of the logged writes.
func (s *source) rowsOf(e extent.Extent) int64 {
	return s.LoggedRows * e.IDs().Count() / max(s.Logged.IDs().Count(), 1)
}

// covered returns what the offered blocks hold, in the parts whose extent keep accepts. A nil keep accepts all.
func (s *source) covered(keep func(extent.Extent) bool) extent.Extent {
	var extents []extent.Extent
	for i := range s.Parts {
		if e := supplied(&s.Parts[i]); keep == nil || keep(e) {
			extents = append(extents, e)
		}
	}
	return extent.UnionAll(extents...)
}

func supplied(p *store.OfferedPart) extent.Extent {
	keys := make([]extent.Range, len(p.Blocks))
	for i, b := range p.Blocks {
		keys[i] = b.Keys
	}
	return p.Info.Extent.ClipTo(extent.RangesOf(keys...))
}

// share divides what the first two sources both have between them, by key: their
// parts are cut differently, so only whole key ranges can be divided without
// fetching rows twice. It returns nil if one source alone is as good.
func share(want extent.Extent, sources []*source) []job {
	if len(sources) < 2 {
		return nil
	}
	a, b := sources[0], sources[1]
	common := want.Intersect(a.covered(nil)).Intersect(b.covered(nil))
	fromA := cover(common, a)
	bytesA, bytesB := bytesOf(fromA), bytesOf(cover(common, b))
	if least := min(bytesA, bytesB); least < shareBytes || max(bytesA, bytesB) > least+least/4 {
		return nil
	}
	lower := extent.Range{First: extent.All.First, Last: middleKey(fromA)}
	low, high := cover(common.Clip(lower), a), cover(common.Without(lower), b)
	// The two work toward each other, so a cycle that is cut short leaves one range in the middle.
	slices.Reverse(high)
	var jobs []job
	for i := range max(len(low), len(high)) {
		jobs = append(append(jobs, low[min(i, len(low)):min(i+1, len(low))]...), high[min(i, len(high)):min(i+1, len(high))]...)
	}
	return jobs
}

// middleKey returns the end of the block at which half of the jobs' bytes lie below.
func middleKey(jobs []job) extent.Key {
	var blocks []part.Block
	for _, j := range jobs {
		blocks = append(blocks, j.slice.Blocks...)
	}
	slices.SortStableFunc(blocks, func(a, b part.Block) int { return a.Keys.Last.Compare(b.Keys.Last) })
	at := 0
	for left := bytesOf(jobs)/2 - blocks[0].Size; left > 0; left -= blocks[at].Size {
		at++
	}
	return blocks[at].Keys.Last
}

// cover returns the cheapest slices that supply want, in key order.
func cover(want extent.Extent, sources ...*source) []job {
	var offered []job
	var pieces []lineage.Piece
	for _, s := range sources {
		for i := range s.Parts {
			p := &s.Parts[i]
			// Two nodes may have the same part, so pieces are numbered here.
			pieces = append(pieces, lineage.Piece{Part: lineage.PartID(len(offered)), Extent: supplied(p), Bytes: sizeOf(p.Blocks)})
			offered = append(offered, job{from: s, slice: p})
		}
	}
	picks, _ := lineage.Cover(want, pieces)
	var jobs []job
	for _, pick := range picks {
		whole := offered[pick.Part]
		var last *job
		for _, b := range whole.slice.Blocks {
			if !pick.Keys.Overlaps(b.Keys) {
				continue
			}
			if last == nil || !last.continuesWith(b) {
				slice := *whole.slice
				slice.Blocks = nil
				jobs = append(jobs, job{from: whole.from, slice: &slice})
				last = &jobs[len(jobs)-1]
			}
			last.slice.Blocks, last.bytes = append(last.slice.Blocks, b), last.bytes+b.Size
		}
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return a.slice.Blocks[0].Keys.First.Compare(b.slice.Blocks[0].Keys.First) })
	return jobs
}

// continuesWith reports whether b follows the job's slice in its file, and fits.
func (j *job) continuesWith(b part.Block) bool {
	last := j.slice.Blocks[len(j.slice.Blocks)-1]
	return last.Offset+last.Size == b.Offset && last.Keys.Last.Next() == b.Keys.First && j.bytes+b.Size <= j.from.sliceBytes
}

func sizeOf(blocks []part.Block) (size int64) {
	for _, b := range blocks {
		size += b.Size
	}
	return size
}

func bytesOf(jobs []job) (size int64) {
	for _, j := range jobs {
		size += j.bytes
	}
	return size
}
