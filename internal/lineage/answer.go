package lineage

import (
	"cmp"
	"slices"
	"sort"

	"github.com/corvane-telemetry/stemma/internal/extent"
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
	shares := make([][]share, len(wants))
	lastSeen := make([]*Piece, len(wants))
	for i := range live {
		piece := &live[i]
		for _, span := range piece.Extent.Spans() {
			index.near(span, func(w int) {
				if lastSeen[w] != piece {
					lastSeen[w], shares[w] = piece, appendShare(shares[w], extents[w], piece)
				}
			})
		}
	}

	picked := make([]PartID, 0, len(live))
	for i := range answers {
		answers[i].Picks, answers[i].Rest = cover(extents[i], shares[i])
		for _, pick := range answers[i].Picks {
			picked = append(picked, pick.Part)
		}
	}
	return answers, c.Chain(picked...)
}

// wantIndex finds the wants that a span may overlap. It is sorted by stream and
// first seq.
type wantIndex []wantedRun

type wantedRun struct {
	run   extent.Run
	reach uint32       // the highest seq in this run and the earlier ones of its stream
	hull  extent.Range // of the want's keys
	want  int
}

func indexWants(wants []extent.Extent) wantIndex {
	index := make(wantIndex, 0, len(wants))
	for i, want := range wants {
		for _, run := range want.IDs().Runs() {
			index = append(index, wantedRun{run, run.Last, want.Hull(), i})
		}
	}
	slices.SortFunc(index, func(a, b wantedRun) int {
		return cmp.Or(cmp.Compare(a.run.Stream, b.run.Stream), cmp.Compare(a.run.First, b.run.First))
	})
	for i := 1; i < len(index); i++ {
		if index[i-1].run.Stream == index[i].run.Stream {
			index[i].reach = max(index[i].reach, index[i-1].reach)
		}
	}
	return index
}

// near visits every want that overlaps the span, some of them more than once,
// and perhaps a few that do not.
func (index wantIndex) near(span extent.Span, visit func(want int)) {
	for _, run := range span.IDs.Runs() {
		index = index[sort.Search(len(index), func(i int) bool {
			w := &index[i]
			return w.run.Stream > run.Stream || w.run.Stream == run.Stream && w.reach >= run.First
		}):]
		for i := range index {
			w := &index[i]
			if w.run.Stream != run.Stream || w.run.First > run.Last {
				break
			}
			if w.run.Last >= run.First && w.hull.Overlaps(span.Keys) {
				visit(w.want)
			}
		}
	}
}
