package scan

import (
	"slices"
	"unsafe"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// A selection may span every block of the node. A page therefore reaches only
// so far, and what it holds is bounded however much is stored beyond.
const (
	// maxSources is how many sources a page takes, unless more than that have its first key.
	maxSources = 1024
	// locatedBytes is the memory of a block that a scan may read: its entry and its estimate, with room to grow.
	locatedBytes = 2 * int64(unsafe.Sizeof(part.Block{})+unsafe.Sizeof(estimate{}))
	// Located blocks take at most locatedShare of Limits.ScanBytes in one scan, by its denominator.
	// With more than fewLocatedShare, a scan is large.
	locatedShare, fewLocatedShare = 64, 512
)

// fewerSources drops the sources that begin last, if there are too many, and returns the keys that need none of those.
func (sc *scan) fewerSources(keys extent.Range) extent.Range {
	if len(sc.sources) <= maxSources {
		return keys
	}
	begins := func(src *source) extent.Key { return src.keys.Hull().First }
	firsts := make([]extent.Key, len(sc.sources))
	for i, src := range sc.sources {
		firsts[i] = begins(src)
	}
	slices.SortFunc(firsts, extent.Key.Compare)
	at := slices.IndexFunc(firsts[maxSources:], func(first extent.Key) bool { return firsts[0].Less(first) && keys.First.Less(first) })
	if at < 0 {
		return keys
	}
	end := firsts[maxSources+at]
	sc.sources = slices.DeleteFunc(sc.sources, func(src *source) bool { return !begins(src).Less(end) })
	if !keys.Last.Less(end) {
		keys.Last = end.Prev()
	}
	return keys
}

// reach returns the lower end of keys in which the blocks that can match fit a scan, and about how many those are.
func (sc *scan) reach(keys extent.Range) (_ extent.Range, blocks int64) {
	type stretch struct {
		last   extent.Key
		blocks int
	}
	var all []stretch
	for _, src := range sc.sources {
		for section, wanted := range sc.sections(src, keys) {
			s := stretch{wanted.Last, section.Blocks}
			if src.narrowed {
				s.blocks = min(s.blocks, len(keysIn(src.candidates, wanted)))
			} else if wanted != section.Keys {
				s.blocks = 1 // or a narrow read of many days would pass for large
			}
			all, blocks = append(all, s), blocks+int64(s.blocks)
		}
	}
	limit := sc.cfg.ScanBytes / locatedShare / locatedBytes
	if blocks <= limit {
		return keys, blocks
	}
	slices.SortFunc(all, func(a, b stretch) int { return a.last.Compare(b.last) })
	blocks = 0
	for _, s := range all {
		if keys.Last, blocks = s.last, blocks+int64(s.blocks); blocks >= limit {
			break
		}
	}
	return keys, blocks
}

func (sc *scan) located() (blocks int64) {
	for _, src := range sc.sources {
		blocks += int64(len(src.blocks))
	}
	return blocks
}
