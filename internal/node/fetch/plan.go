package fetch

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

const (
	// maxSliceBytes is the most that one batch copies, and so the largest size of a fetched part.
	maxSliceBytes = 16 << 20
	// sparseShare: a part of whose rows less than one in this many is wanted is
	// passed over for the log, where a row is about that much larger.
	sparseShare = 8
	// logRowBytes is the usual size of a row that is sent by id, and partRowBytes that of one just flushed.
	logRowBytes  = 12
	partRowBytes = 2
	// minSavedBytes is the least that makes up for decoding rows, and flushing them again.
	minSavedBytes = 8 << 10
)

// source is one partner's offer for one want.
type source struct {
	store.Offer
	node       quorum.NodeID
	want       *Want
	sliceBytes int64
	// offerBytes is the most that is worth listing at the source's speed.
	offerBytes int64
	flushRows  int64
	shareBytes int64
	// mayFlush is false for a source whose last job failed.
	mayFlush bool
	// slow says that it is known to be slow, here or by the fleet.
	slow bool
	// shipping is when its log is worth shipping.
	shipping shipping
	// origin checks the offer's chain, once for all its jobs.
	origin func() (*store.Origin, error)
}

// terms returns the limits on an offer of at most maxBytes from the source.
func (s *source) terms(maxBytes int64) store.Terms {
	return store.Terms{MaxBytes: maxBytes, WholeBytes: min(s.sliceBytes, callBytes), Sift: true}
}

// offering returns the source with another offer.
func (s source) offering(o store.Offer) *source {
	s.Offer = o
	o.Trusted = o.Trusted && !s.want.Unvouched
	s.origin = sync.OnceValues(o.Origin)
	return &s
}

// job is one piece of work for one source. Exactly one of slice, writes and flush is set.
type job struct {
	from   *source
	cycle  *cycle
	bytes  int64
	slice  *store.OfferedPart // with the adjacent blocks to copy
	writes extent.Extent
	flush  extent.Extent // to have flushed, and then copy
	// piece says that flush is only some keys of a head.
	piece bool
	// cargo, if set, has writes shipped as log records, and not sent by id.
	cargo *cargo
	// patience is how long its batch runs before it may be overtaken.
	patience time.Duration
}

type jobKind string

const (
	copying  jobKind = "blocks"
	byID     jobKind = "writes"
	shipped  jobKind = "log"
	flushing jobKind = "flush"
)

func (j job) kind() jobKind {
	switch {
	case j.slice != nil:
		return copying
	case j.cargo != nil:
		return shipped
	case j.flush.IsEmpty():
		return byID
	default:
		return flushing
	}
}

// plan chooses how to fetch a want from sources, which are in order of preference.
// It may leave some of the want to the next cycle, but always makes progress if it can.
func plan(want extent.Extent, sources []*source) []job {
	if jobs := asOffered(want, sources); jobs != nil {
		return jobs
	}
	var jobs []job
	if j, ok := shipmentFor(want, sources); ok {
		jobs, want = j.bySegment(), want.Subtract(j.writes)
	}
	for _, j := range flushes(want, sources) {
		jobs, want = append(jobs, j), want.Subtract(j.flush)
	}
	cheap := inRichParts(want, sources)
	for _, s := range sources {
		// What a short offer left out is neither covered nor unflushed, and waits for a later one.
		if byID := s.covered().Union(s.Unflushed).Subtract(cheap).Intersect(s.Logged).Intersect(want); !byID.IsEmpty() {
			jobs = append(jobs, job{from: s, writes: byID, bytes: s.logBytesOf(byID)})
			want = want.Subtract(byID)
		}
	}
	if shared := share(want, sources); shared != nil {
		rest := want
		for _, j := range shared {
			rest = rest.Subtract(supplied(j.slice))
		}
		if !slices.ContainsFunc(sources, func(s *source) bool { return s.rowsOf(rest.Intersect(s.Logged)) > s.flushRows }) {
			// A remainder that is a small share of its parts may come cheaper in the next cycle.
			jobs, sources, want = append(jobs, shared...), richIn(rest, sources), rest
		} else if all := slices.Concat(shared, cover(rest, sources...)); aboutAsCheap(bytesOf(all), bytesOf(cover(want, sources...))) {
			// One source has flushed more. That is a little of every series on half the keys, which cannot be shipped and is too much to send by id.
			return append(jobs, all...)
		}
	}
	cheapest := cover(want, sources...)
	if len(sources) > 1 && sources[0].covered().Contains(broughtBy(cheapest).Intersect(want)) {
		if preferred := cover(want, sources[0]); aboutAsCheap(bytesOf(preferred), bytesOf(cheapest)) {
			return append(jobs, preferred...)
		}
	}
	return append(jobs, cheapest...)
}

// asOffered plans the usual small want, for which the preferred source has offered whole parts with all of it and nothing else.
// A source offers no part that it need not, so there is nothing to choose. For any other want it returns nil.
func asOffered(want extent.Extent, sources []*source) []job {
	if len(sources) == 0 {
		return nil
	}
	first := sources[0]
	jobs, extents := make([]job, len(first.Parts)), make([]extent.Extent, len(first.Parts))
	for i := range first.Parts {
		p := &first.Parts[i]
		if !p.Whole || len(p.Blocks) != 1 {
			return nil
		}
		jobs[i], extents[i] = job{from: first, slice: p, bytes: p.Blocks[0].Size}, p.Info.Extent.Clip(p.Blocks[0].Keys)
	}
	bytes := bytesOf(jobs)
	cheaper := func(s *source) bool { return !aboutAsCheap(bytes, s.offeredBytes()) }
	if len(jobs) == 0 || bytes >= first.shareBytes || slices.ContainsFunc(sources[1:], cheaper) || !extent.UnionAll(extents...).Equal(want) {
		return nil
	}
	return jobs
}

func (s *source) offeredBytes() (bytes int64) {
	for i := range s.Parts {
		bytes += part.Bytes(s.Parts[i].Blocks)
	}
	return bytes
}

// aboutAsCheap reports whether fetching so many bytes in place of least is a fair price for sharing the work.
func aboutAsCheap(bytes, least int64) bool { return bytes <= least+least/8 }

// flushes picks the sources that have too much of want unflushed to send it by
// id. A flush costs far more than a copy, so a source is spared if others have
// those rows in parts, or have much less to flush, or as much and are preferred.
func flushes(want extent.Extent, sources []*source) (jobs []job) {
	magnitude := func(s *source) int { return bits.Len64(uint64(s.rowsOf(s.Unflushed))) }
	sources = slices.SortedStableFunc(slices.Values(sources), func(a, b *source) int { return cmp.Compare(magnitude(a), magnitude(b)) })
	slices.Reverse(sources)
	for i, s := range sources {
		unflushed := s.Unflushed.Intersect(want)
		if unflushed.IsEmpty() {
			continue
		}
		// A part that is fetched for the rest of want brings these rows too.
		only := unflushed.Subtract(inRichParts(want, sources))
		for _, other := range sources[i+1:] {
			only = only.Subtract(other.Unflushed)
		}
		if s.mayFlush && (s.paysToFlush(only) && !s.hasFewRows(only) || !s.Logged.Contains(only)) {
			unflushed = s.sharedOf(unflushed, sources)
			jobs, want = append(jobs, s.flushesOf(unflushed)...), want.Subtract(unflushed)
		}
	}
	return jobs
}

// paysToFlush reports whether e is too much to send by id. So is most of a head with many series, whose rows would each bring their labels,
// if a cycle can take all its pieces. Otherwise each cycle would go on the newest rows of the first keys, and the other keys would starve.
func (s *source) paysToFlush(e extent.Extent) bool {
	rows := s.rowsOf(e)
	return rows > s.flushRows || len(s.Pieces) > 1 && 2*rows > s.PiecesRows && rows*partRowBytes <= s.sliceBytes
}

// sharedOf takes out of e the few writes that keep another source from sharing its pieces. Replicas never end their heads at quite the same write.
func (s *source) sharedOf(e extent.Extent, sources []*source) extent.Extent {
	const fewShare = 4
	for _, other := range sources {
		rest := e.Subtract(other.Unflushed)
		few := s.rowsOf(rest) <= min(s.flushRows, s.rowsOf(e)/fewShare) && s.Logged.Contains(rest)
		if other != s && len(s.Pieces) > 1 && few && e.Overlaps(other.Unflushed) {
			return e.Subtract(rest)
		}
	}
	return e
}

// flushesOf returns the jobs that have the source flush e, in pieces if it has offered that.
func (s *source) flushesOf(e extent.Extent) (jobs []job) {
	bytes := s.rowsOf(e) * partRowBytes
	for _, keys := range s.Pieces {
		if piece := e.Clip(keys); !piece.IsEmpty() {
			jobs = append(jobs, job{from: s, flush: piece, piece: true, bytes: bytes / int64(len(s.Pieces))})
		}
	}
	if len(jobs) == 0 {
		return []job{{from: s, flush: e, bytes: bytes}}
	}
	return jobs
}

// richIn returns the sources with only those parts that are a cheaper way to their share of e than the log would be.
func richIn(e extent.Extent, sources []*source) []*source {
	rich := make([]*source, len(sources))
	for i, s := range sources {
		// Parts that were cut from one another have the same writes, and a write's rows are spread over them all.
		siblingRows, siblingBytes := map[string]int64{}, map[string]int64{}
		for _, p := range s.Parts {
			siblingRows[writesOf(&p)] += rowsOffered(&p)
			siblingBytes[writesOf(&p)] += part.Bytes(p.Blocks)
		}
		rich[i] = new(*s)
		rich[i].Parts = slices.DeleteFunc(slices.Clone(s.Parts), func(p store.OfferedPart) bool {
			has := supplied(&p)
			wanted := has.Intersect(e)
			if at := slices.IndexFunc(sources, func(o *source) bool { return o.Logged.Contains(wanted) }); at >= 0 {
				return logIsCheaper(sources[at].rowsOf(wanted), sources[at].logBytesOf(wanted), siblingRows[writesOf(&p)], siblingBytes[writesOf(&p)])
			}
			return wanted.IDs().Count()*sparseShare < has.IDs().Count()
		})
	}
	return rich
}

// inRichParts returns what the parts of richIn hold.
func inRichParts(e extent.Extent, sources []*source) (held extent.Extent) {
	for _, s := range richIn(e, sources) {
		held = held.Union(s.covered())
	}
	return held
}

// logIsCheaper reports whether so many wanted rows, of some size in the log, are better sent by id than as a part of so many rows and bytes.
// Rows that compress badly are about as large in a part as in the log, so even half of them may be.
func logIsCheaper(wanted, logBytes, rows, bytes int64) bool {
	return wanted*sparseShare < rows || 2*wanted < rows && logBytes+minSavedBytes < bytes
}

func writesOf(p *store.OfferedPart) string { return string(p.Info.Extent.IDs().Append(nil)) }

// rowsOffered returns the rows that a source would read for a part's offered blocks.
func rowsOffered(p *store.OfferedPart) (rows int64) {
	for i := range p.Blocks {
		rows += p.Blocks[i].Rows
	}
	return rows
}

// rowsOf estimates the rows of some of the logged writes.
func (s *source) rowsOf(e extent.Extent) int64 {
	return s.LoggedRows * e.IDs().Count() / max(s.Logged.IDs().Count(), 1)
}

// logBytesOf estimates the size of some of the logged writes, sent by id.
func (s *source) logBytesOf(e extent.Extent) int64 {
	return s.rowsOf(e) * max(s.LoggedBytes/max(s.LoggedRows, 1), logRowBytes)
}

// covered returns what the offered blocks hold.
func (s *source) covered() extent.Extent {
	extents := make([]extent.Extent, len(s.Parts))
	for i := range s.Parts {
		extents[i] = supplied(&s.Parts[i])
	}
	return extent.UnionAll(extents...)
}

func supplied(p *store.OfferedPart) extent.Extent {
	var keys []extent.Range // thousands of blocks usually make one run
	for i := range p.Blocks {
		if last, b := len(keys)-1, &p.Blocks[i]; last >= 0 && keys[last].Last != extent.All.Last && keys[last].Last.Next() == b.Keys.First {
			keys[last].Last = b.Keys.Last
		} else {
			keys = append(keys, b.Keys)
		}
	}
	return p.Info.Extent.ClipTo(extent.RangesOf(keys...))
}

// share divides what the first two sources both have between them, by key: their
// parts are cut differently, so only whole key ranges can be divided without
// fetching rows twice. It returns nil if one source alone is as good.
func share(want extent.Extent, sources []*source) []job {
	if len(sources) < 2 || sources[1].slow {
		return nil
	}
	a, b := sources[0], sources[1]
	common := want.Intersect(a.covered()).Intersect(b.covered())
	fromA := cover(common, a)
	if len(fromA) == 0 || bytesOf(fromA) < a.shareBytes {
		return nil
	}
	lower := extent.Range{First: extent.All.First, Last: middleKey(fromA)}
	low, high := cover(common.Clip(lower), a), cover(common.Without(lower), b)
	if !aboutAsCheap(bytesOf(low)+bytesOf(high), min(bytesOf(fromA), bytesOf(cover(common, b)))) {
		return nil
	}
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
	type end struct {
		key   extent.Key
		bytes int64
	}
	var ends []end
	for _, j := range jobs {
		for i := range j.slice.Blocks {
			ends = append(ends, end{j.slice.Blocks[i].Keys.Last, j.slice.Blocks[i].Size})
		}
	}
	slices.SortFunc(ends, func(a, b end) int { return a.key.Compare(b.key) })
	at := 0
	for left := bytesOf(jobs)/2 - ends[0].bytes; left > 0; left -= ends[at].bytes {
		at++
	}
	return ends[at].key
}

// cover returns the cheapest slices that supply want, in key order.
func cover(want extent.Extent, sources ...*source) []job {
	var offered []job
	var pieces []lineage.Piece
	for _, s := range sources {
		for i := range s.Parts {
			p := &s.Parts[i]
			// Two nodes may have the same part, so pieces are numbered here.
			pieces = append(pieces, lineage.Piece{Part: lineage.PartID(len(offered)), Extent: supplied(p), Bytes: part.Bytes(p.Blocks)})
			offered = append(offered, job{from: s, slice: p})
		}
	}
	picks, _ := lineage.Cover(want, pieces)
	var jobs []job
	for _, pick := range picks {
		jobs = offered[pick.Part].appendSlices(jobs, pick.Keys)
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return a.slice.Blocks[0].Keys.First.Compare(b.slice.Blocks[0].Keys.First) })
	return jobs
}

// appendSlices appends jobs for those of j's blocks that overlap keys.
func (j job) appendSlices(jobs []job, keys extent.Ranges) []job {
	for rest := j.slice.Blocks; len(rest) > 0; {
		n, size := 1, rest[0].Size
		if keys.Overlaps(rest[0].Keys) {
			for ; n < len(rest) && size+rest[n].Size <= j.from.sliceBytes && joins(&rest[n], &rest[n-1]) && keys.Overlaps(rest[n].Keys); n++ {
				size += rest[n].Size
			}
			slice := *j.slice
			slice.Blocks = rest[:n:n]
			jobs = append(jobs, job{from: j.from, slice: &slice, bytes: size})
		}
		rest = rest[n:]
	}
	return jobs
}

// joins reports whether b comes straight after last in their file, and can share its slice. A long block has its own.
func joins(b, last *part.Block) bool {
	return last.Offset+last.Size == b.Offset && last.Keys.Last.Next() == b.Keys.First && !b.IsLong() && !last.IsLong()
}

func bytesOf(jobs []job) (size int64) {
	for _, j := range jobs {
		size += j.bytes
	}
	return size
}
