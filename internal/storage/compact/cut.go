package compact

import (
	"iter"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// weight says that some bytes of input end at a key.
type weight struct {
	last  extent.Key
	bytes int64
}

// A series that moves to a block under tinyBlockBytes shares few labels with its
// neighbours, and so grows by about unsharedLabelBytes. Ignoring that would leave
// every output of a fine split to be split again.
const (
	tinyBlockBytes     = 8 << 10
	unsharedLabelBytes = 100
)

// weigh returns where the bytes of sources lie within keys, in order. It goes by
// the footers, and opens only blocks too large to be cut around.
func weigh(sources []*source, keys extent.Range, maxBlockBytes int64) ([]weight, error) {
	var weights []weight
	for _, s := range sources {
		for _, b := range s.blocksIn(keys) {
			shared, _ := b.Keys.Intersect(keys)
			if b.Size <= maxBlockBytes || b.Series <= 1 {
				weights = append(weights, weight{shared.Last, b.Size})
				continue
			}
			var growth int64
			if maxBlockBytes < tinyBlockBytes {
				growth = unsharedLabelBytes
			}
			for e, err := range s.entries(shared) {
				if err != nil {
					return nil, err
				}
				bytes := b.Size / b.Series
				if b.Size > stepBytes { // nearly all of it is one series
					bytes = e.contents.Size(e.i)
				}
				weights = append(weights, weight{e.key(), bytes + growth})
			}
		}
	}
	slices.SortStableFunc(weights, func(a, b weight) int { return a.last.Compare(b.last) })
	return weights, nil
}

// divide tiles keys with ranges of about equal weight, none over maxBytes unless one key is.
func divide(keys extent.Range, weights []weight, maxBytes int64) (ranges []extent.Range) {
	var total, filled int64
	for _, w := range weights {
		total += w.bytes
	}
	even := total / max((total+maxBytes-1)/maxBytes, 1)
	for i, w := range weights {
		if i > 0 && w.last != weights[i-1].last && (filled >= even || filled+w.bytes > maxBytes) {
			ranges = append(ranges, extent.Range{First: keys.First, Last: weights[i-1].last})
			keys.First, filled = weights[i-1].last.Next(), 0
		}
		filled += w.bytes
	}
	return append(ranges, keys)
}

// fits reports whether a source's live blocks are within the size limit and one zone.
func (p policy) fits(s *source) bool {
	hull := s.keys.Hull()
	return part.Bytes(s.blocksIn(hull)) <= p.maxPartBytes &&
		slices.ContainsFunc(zonesOf(p.shards), func(zone extent.Range) bool { return zone.Covers(hull) })
}

// cuts returns the key ranges of a job's outputs. They cover the sources' live
// keys, each has some, and none crosses the edge of a shard.
func (p policy) cuts(sources []*source) (cuts []extent.Range, err error) {
	var live extent.Ranges
	for _, s := range sources {
		live = live.Union(s.keys)
	}
	narrow := func(keys extent.Range) (extent.Range, bool) {
		inside := live.Intersect(extent.Ranges{keys})
		if len(inside) == 0 {
			return keys, false
		}
		return inside.Hull(), true
	}
	for _, zone := range zonesOf(p.shards) {
		keys, ok := narrow(zone)
		if !ok {
			continue
		}
		weights, err := weigh(sources, keys, p.targetBytes()/2)
		if err != nil {
			return nil, err
		}
		for _, cut := range divide(keys, weights, p.targetBytes()) {
			if cut, ok = narrow(cut); ok {
				cuts = append(cuts, cut)
			}
		}
	}
	return cuts, nil
}

// stepBytes is about how much input one step merges. It bounds a task's memory.
const stepBytes = 2 << 20

// step makes the blocks of one key range of an output.
type step struct {
	keys extent.Range
	// bytes is about how much input it has. Only a long series makes that more than stepBytes.
	bytes int64
	// If from is set, no other source has these keys, and its blocks are copied as they are.
	from   *source
	blocks []part.Block
}

// stepsFor returns steps that cover the sources' live keys within cut, in order.
func stepsFor(sources []*source, cut extent.Range) ([]step, error) {
	var steps []step
	var copied []extent.Range
	var seen, shared extent.Ranges
	for _, s := range sources {
		keys := s.keys.Intersect(extent.Ranges{cut})
		seen, shared = seen.Union(keys), shared.Union(seen.Intersect(keys))
	}
	for _, s := range sources {
		whole := slices.DeleteFunc(s.blocksIn(cut), func(b part.Block) bool {
			return !cut.Covers(b.Keys) || !s.keys.Covers(b.Keys) || shared.Overlaps(b.Keys) || s.mayLoseRowsOf(b)
		})
		for run := range part.Runs(whole) {
			keys := part.KeysOf(run)
			steps, copied = append(steps, step{keys, part.Bytes(run), s, run}), append(copied, keys)
		}
	}
	for _, keys := range seen.Subtract(extent.RangesOf(copied...)) {
		weights, err := weigh(sources, keys, stepBytes)
		if err != nil {
			return nil, err
		}
		for _, r := range divide(keys, weights, stepBytes) {
			st := step{keys: r}
			for ; len(weights) > 0 && r.Contains(weights[0].last); weights = weights[1:] {
				st.bytes += weights[0].bytes
			}
			steps = append(steps, st)
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return a.keys.First.Compare(b.keys.First) })
	return steps, nil
}

// waves cuts steps into runs that may be in memory together: the long ones of each have at most maxBytes, or are one.
func waves(steps []step, maxBytes int64) iter.Seq[[]step] {
	return func(yield func([]step) bool) {
		first, long := 0, int64(0)
		for i, st := range steps {
			if st.bytes <= stepBytes {
				continue
			}
			if long > 0 && long+st.bytes > maxBytes {
				if !yield(steps[first:i]) {
					return
				}
				first, long = i, 0
			}
			long += st.bytes
		}
		yield(steps[first:])
	}
}
