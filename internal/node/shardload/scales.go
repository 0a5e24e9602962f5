package shardload

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

const (
	// nodeSpots is how finely a node's bytes are located: a few dozen spots for each shelf.
	// A pile that would have under two is never opened, which bounds those that are.
	nodeSpots = 8192
	// minSpots is the fewest that an opened part is remembered by.
	minSpots = 32
	// sampledParts is how many of a pile's parts are opened.
	sampledParts = 3
)

// spot is some load at a key.
type spot = shelving.Spot

// pile is parts that have the same keys, as a shard's do from day to day. Their bytes are taken to lie alike.
type pile struct {
	pileKeys
	parts []*store.Part
	bytes int64
}

// pileKeys are the keys of a part's file, and those of them that have not been released.
type pileKeys struct{ stored, live extent.Range }

func pilesOf(days []store.DayView) (piles []*pile) {
	byKeys := map[pileKeys]*pile{}
	for _, day := range days {
		for _, p := range day.Parts {
			keys := pileKeys{p.Keys, p.Extent.Hull()}
			if byKeys[keys] == nil {
				byKeys[keys] = &pile{pileKeys: keys}
				piles = append(piles, byKeys[keys])
			}
			found := byKeys[keys]
			found.parts, found.bytes = append(found.parts, p), found.bytes+p.Size
		}
	}
	return piles
}

// bins are sorted, disjoint ranges: a node's shards, or all shelves.
type bins struct {
	count int
	keys  func(int) extent.Range
}

// overlapping returns the bins, from from to to-1, that overlap keys.
func (b bins) overlapping(keys extent.Range) (from, to int) {
	from = sort.Search(b.count, func(i int) bool { return !b.keys(i).Last.Less(keys.First) })
	for to = from; to < b.count && b.keys(to).Overlaps(keys); {
		to++
	}
	return from, to
}

// scales divide the parts' bytes among bins. Bytes lie unevenly over keys: a tenant is 2^-32 of
// them, whatever its size. So a part that bins share is divided by what is in it, not by its range.
type scales struct {
	// total is the bytes of all the node's parts.
	total int64
	// opened has the samples that the last weighing used, and kept those of this one.
	opened, kept map[lineage.PartID]sample
}

// sample is where one part's bytes lie, and how many spots were asked for.
type sample struct {
	spots  []spot
	wanted int64
}

// begin starts a weighing of all the node's piles, and forgets the parts that the last one did not open.
func (s *scales) begin(all []*pile) {
	s.total, s.opened, s.kept = 0, s.kept, map[lineage.PartID]sample{}
	for _, p := range all {
		s.total += p.bytes
	}
}

// weigh returns the bytes in each bin that has any.
func (s *scales) weigh(ctx context.Context, piles []*pile, into bins) map[int]int64 {
	bytes := map[int]int64{}
	for _, p := range piles {
		from, to := into.overlapping(p.live)
		if from < to && p.live == p.stored && into.keys(from).Covers(p.live) {
			bytes[from] += p.bytes
		} else if from < to {
			s.scatter(ctx, p, into, func(bin int, at spot) { bytes[bin] += at.Bytes })
		}
	}
	return bytes
}

// locate returns where the bytes of the chosen bins lie.
func (s *scales) locate(ctx context.Context, piles []*pile, into bins, chosen func(bin int) bool) map[int][]spot {
	spots := map[int][]spot{}
	for _, p := range piles {
		from, to := into.overlapping(p.live)
		for from < to && !chosen(from) {
			from++
		}
		if from == to {
			continue
		}
		s.scatter(ctx, p, into, func(bin int, at spot) {
			if chosen(bin) {
				spots[bin] = append(spots[bin], at)
			}
		})
	}
	return spots
}

// scatter calls add with each spot of a pile. One that is too slight to open, or
// cannot be read, is divided equally. Damage is for the scrubber to act on.
func (s *scales) scatter(ctx context.Context, p *pile, into bins, add func(bin int, at spot)) {
	var samples []sample
	var sampled int64
	if wanted := p.bytes * nodeSpots / max(s.total, 1); wanted > 1 {
		slices.SortStableFunc(p.parts, func(a, b *store.Part) int { return cmp.Compare(b.Size, a.Size) })
		for _, largest := range p.parts[:min(len(p.parts), sampledParts)] {
			if found := s.sampleOf(ctx, largest, max(wanted/sampledParts, minSpots)); len(found.spots) > 0 {
				samples, sampled = append(samples, found), sampled+largest.Size
			}
		}
	}
	if sampled == 0 {
		from, to := into.overlapping(p.live)
		for bin := from; bin < to; bin++ {
			both, _ := p.live.Intersect(into.keys(bin))
			add(bin, spot{Key: both.First, Bytes: p.bytes / int64(to-from)})
		}
		return
	}
	scale := float64(p.bytes) / float64(sampled)
	for _, found := range samples {
		for _, at := range found.spots {
			if bin, next := into.overlapping(extent.Range{First: at.Key, Last: at.Key}); bin < next && p.live.Contains(at.Key) {
				add(bin, spot{Key: at.Key, Bytes: int64(scale * float64(at.Bytes))})
			}
		}
	}
}

func (s *scales) sampleOf(ctx context.Context, p *store.Part, wanted int64) sample {
	found, ok := s.kept[p.ID]
	if !ok {
		found = s.opened[p.ID]
	}
	if 2*found.wanted < wanted {
		spots, err := spotsOf(ctx, p, wanted)
		if err != nil {
			return sample{}
		}
		found = sample{thin(spots, p.Size, wanted), wanted}
	}
	s.kept[p.ID] = found
	return found
}

// spotsOf returns a part's blocks, or runs of its series if those are too few, in order.
func spotsOf(ctx context.Context, p *store.Part, wanted int64) (spots []spot, err error) {
	const fewShare, runsPerSpot = 4, 8
	reader, err := p.Reader(ctx)
	if err != nil {
		return nil, err
	}
	blocks := slices.DeleteFunc(slices.Clone(reader.Footer().Blocks), func(b part.Block) bool { return b.Series == 0 })
	if int64(len(blocks))*fewShare >= wanted {
		for _, b := range blocks {
			spots = append(spots, spot{Key: b.Keys.First, Bytes: b.Size})
		}
		return spots, nil
	}
	runBytes := p.Size / wanted / runsPerSpot // a part may have millions of series
	for contents, err := range reader.ScanSeries(blocks) {
		if err != nil {
			return nil, err
		}
		for i := range contents.Len() {
			size := max(contents.Size(i), 1)
			if last := len(spots) - 1; last >= 0 && spots[last].Bytes+size <= runBytes {
				spots[last].Bytes += size
			} else {
				spots = append(spots, spot{Key: contents.Key(i), Bytes: size})
			}
		}
	}
	return spots, nil
}

// thin returns at most some number of spots, which lie as the given ones do and have size bytes between them.
func thin(spots []spot, size, wanted int64) (few []spot) {
	var drawn int64
	for _, key := range quantilesOf(spots, int(wanted)) {
		if len(few) == 0 || few[len(few)-1].Key != key {
			few = append(few, spot{Key: key})
		}
		few[len(few)-1].Bytes += size*(drawn+1)/wanted - size*drawn/wanted
		drawn++
	}
	return few
}

// quantilesOf returns the middles of some number of equal shares of the spots, which it sorts.
func quantilesOf(spots []spot, count int) []extent.Key {
	slices.SortFunc(spots, func(a, b spot) int { return a.Key.Compare(b.Key) })
	var total, passed int64
	for _, s := range spots {
		total += s.Bytes
	}
	keys := make([]extent.Key, 0, count)
	for _, s := range spots {
		for passed += s.Bytes; len(keys) < count && passed*2*int64(count) > total*int64(2*len(keys)+1); {
			keys = append(keys, s.Key)
		}
	}
	return keys
}
