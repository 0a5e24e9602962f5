package lineage

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// grid cuts the ids into atoms at every end of some runs. Each set made of those runs is then a set of bits, and
// comparing two costs a few words, however many runs all the others have.
type grid []edge

// edge is the first id of an atom. It may lie one past the last id of a stream.
type edge struct {
	stream extent.StreamID
	seq    uint64
}

func compareEdges(a, b edge) int {
	return cmp.Or(cmp.Compare(a.stream, b.stream), cmp.Compare(a.seq, b.seq))
}

func edgesOf(r extent.Run) (first, end edge) {
	return edge{r.Stream, uint64(r.First)}, edge{r.Stream, uint64(r.Last) + 1}
}

// word is 64 atoms of a sparse set.
type word struct {
	at   int
	bits uint64
}

// gridOf returns the grid that fits all the spans.
func gridOf(want []extent.Span, pieces []pieceSpan) (all grid) {
	add := func(ids extent.IDs) {
		for _, r := range ids.Runs() {
			first, end := edgesOf(r)
			all = append(all, first, end)
		}
	}
	for _, s := range want {
		add(s.IDs)
	}
	for _, s := range pieces {
		add(s.IDs)
	}
	slices.SortFunc(all, compareEdges)
	return slices.Compact(all)
}

// words returns how many words a dense set takes.
func (g grid) words() int { return len(g)/64 + 1 }

// set returns ids, which must be made of whole atoms, as a sparse set.
func (g grid) set(ids extent.IDs) (set []word) {
	for _, r := range ids.Runs() {
		first, end := edgesOf(r)
		from, _ := slices.BinarySearchFunc(g, first, compareEdges)
		to, _ := slices.BinarySearchFunc(g, end, compareEdges)
		for from < to {
			at, n := from/64, min(to-from, 64-from%64)
			if len(set) == 0 || set[len(set)-1].at != at {
				set = append(set, word{at: at})
			}
			set[len(set)-1].bits |= (1<<n - 1) << (from % 64)
			from += n
		}
	}
	return set
}
