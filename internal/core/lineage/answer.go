package lineage

import (
	"cmp"
	"slices"
	"sort"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Want asks for rows: those of Extent or, if that is empty, those of Part.
type Want struct {
	Part   PartID
	Extent extent.Extent
}

// Answer says which live parts hold a want's rows.
type Answer struct {
	Picks []Pick
	// Rest is the share of the want that no live part holds.
	Rest extent.Extent
	// Unknown says that the want named only a part, and one that the catalog does
	// not know. It is not evidence that the rows are absent.
	Unknown bool
}

// AnswerWants covers every want from live, as Cover would, in one sweep over the
// live parts. It returns the answers in the order of wants, and one chain from the
// roots to all the parts picked.
func AnswerWants(c *Catalog, live []Piece, wants []Want) (answers []Answer, chain []Claim) {
	answers = make([]Answer, len(wants))
	extents := make([]extent.Extent, len(wants))
	for i, w := range wants {
		if extents[i] = w.Extent; w.Extent.IsEmpty() {
			e, ok := c.Extent(w.Part)
			extents[i], answers[i].Unknown = e, !ok
		}
	}

	index := indexWants(extents)
	near := make([][]*Piece, len(wants))
	for i := range live {
		for _, span := range live[i].Extent.Spans() {
			index.near(span, func(w int32) {
				if n := len(near[w]); n == 0 || near[w][n-1] != &live[i] {
					near[w] = append(near[w], &live[i])
				}
			})
		}
	}

	var (
		scratch coverer
		pieces  []Piece
	)
	picked := make([]PartID, 0, len(live))
	for i := range answers {
		pieces = pieces[:0]
		for _, piece := range near[i] {
			pieces = append(pieces, *piece)
		}
		answers[i].Picks, answers[i].Rest = scratch.cover(extents[i], pieces)
		for _, pick := range answers[i].Picks {
			picked = append(picked, pick.Part)
		}
	}
	return answers, c.Chain(picked...)
}

// wantIndex finds the wants that a span may overlap.
type wantIndex struct {
	runs  []wantedRun    // sorted by stream and first seq
	hulls []extent.Range // of each want's keys
}

type wantedRun struct {
	extent.Run
	reach uint32 // the highest seq in this run and the earlier ones of its stream
	want  int32
}

func indexWants(wants []extent.Extent) wantIndex {
	runs, hulls := make([]wantedRun, 0, 3*len(wants)), make([]extent.Range, len(wants))
	for i, want := range wants {
		for _, run := range want.IDs().Runs() {
			runs, hulls[i] = append(runs, wantedRun{run, run.Last, int32(i)}), want.Hull()
		}
	}
	slices.SortFunc(runs, func(a, b wantedRun) int {
		if a.Stream != b.Stream {
			return cmp.Compare(a.Stream, b.Stream)
		}
		return cmp.Compare(a.First, b.First)
	})
	for i := 1; i < len(runs); i++ {
		if runs[i-1].Stream == runs[i].Stream {
			runs[i].reach = max(runs[i].reach, runs[i-1].reach)
		}
	}
	return wantIndex{runs, hulls}
}

// near visits every want that overlaps the span, some of them more than once,
// and perhaps a few that do not.
func (index wantIndex) near(span extent.Span, visit func(want int32)) {
	runs := index.runs
	for _, run := range span.IDs.Runs() {
		runs = runs[sort.Search(len(runs), func(i int) bool {
			return runs[i].Stream > run.Stream || runs[i].Stream == run.Stream && runs[i].reach >= run.First
		}):]
		for _, w := range runs {
			if w.Stream != run.Stream || w.First > run.Last {
				break
			}
			if w.Last >= run.First && index.hulls[w.want].Overlaps(span.Keys) {
				visit(w.want)
			}
		}
	}
}
