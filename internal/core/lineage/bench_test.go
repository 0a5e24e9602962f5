package lineage

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// closure is a catalog in which every want lies eight claims above the live parts.
type closure struct {
	catalog *Catalog
	live    []Piece
	wants   []Want
}

// newClosure builds 4,000 claims and 256 wants, times scale. The claims form
// families of 16 with three streams between them. Two flushes are merged, and
// then split and merged again by turns, which ends in four live parts. A want
// names one family's first flush by id, so the catalog must resolve it.
func newClosure(t testing.TB, scale int) closure {
	c := closure{catalog: NewCatalog()}
	var last PartID
	claim := func(kind Kind, roots extent.Extent, inputs []PartID, cuts ...extent.Range) (made []PartID) {
		claim := Claim{Kind: kind, Roots: roots, Inputs: inputs, Node: "n0"}
		for _, keys := range cuts {
			last++
			made, claim.Outputs = append(made, last), append(claim.Outputs, Output{last, extent.Ranges{keys}})
		}
		require.NoError(t, c.catalog.Record(claim))
		return made
	}
	var flushes []PartID
	for seq := uint32(1); c.catalog.Len() < 4000*scale; {
		var parts []PartID
		for range 2 {
			var runs []extent.Run
			for stream := range extent.StreamID(3) {
				runs = append(runs, extent.Run{Stream: stream, First: seq, Last: seq + 99})
			}
			parts = append(parts, claim(Flush, extent.Of(extent.All, extent.IDsOf(runs...)), nil, extent.All)...)
			seq += 100
		}
		flushes = append(flushes, parts...)
		halves := claim(Merge, extent.Extent{}, parts, extent.All.Split(2)...)
		halves = claim(Merge, extent.Extent{}, halves, extent.All.Split(2)...)
		for i, keys := range extent.All.Split(2) {
			parts = halves[i : i+1]
			for range 3 {
				parts = claim(Merge, extent.Extent{}, parts, keys)
				parts = claim(Split, extent.Extent{}, parts, keys.Split(2)...)
			}
			c.live = append(c.live, pieces(c.catalog, parts...)...)
		}
	}
	for i := range 256 * scale {
		c.wants = append(c.wants, Want{Part: flushes[i*len(flushes)/(256*scale)]})
	}
	return c
}

func TestClosureIsAnsweredAsTheWalkWould(t *testing.T) {
	c := newClosure(t, 1)
	answers, chain := AnswerWants(c.catalog, c.live, c.wants)
	require.Equal(t, 4000, c.catalog.Len())
	require.Equal(t, c.catalog.Claims(), chain)
	for i := 0; i < len(c.wants); i += 32 {
		var picked []PartID
		for _, pick := range answers[i].Picks {
			picked = append(picked, pick.Part)
		}
		require.Subset(t, picked, naive(chain).descendants(c.wants[i].Part, c.isLive()))
		require.Len(t, picked, 4)
		require.True(t, answers[i].Rest.IsEmpty())
	}
}

func (c closure) isLive() map[PartID]bool {
	live := map[PartID]bool{}
	for _, piece := range c.live {
		live[piece.Part] = true
	}
	return live
}

func benchmarkAnswerWants(b *testing.B, scale int) {
	c := newClosure(b, scale)
	var chain []Claim
	for b.Loop() {
		_, chain = AnswerWants(c.catalog, c.live, c.wants)
	}
	require.Len(b, chain, 4000*scale)
}

// BenchmarkAnswerWants answers 256 wants from 4,000 claims, eight deep, chains included.
func BenchmarkAnswerWants(b *testing.B) { benchmarkAnswerWants(b, 1) }

// BenchmarkTenTimesTheWants has ten times the claims, live parts and wants.
func BenchmarkTenTimesTheWants(b *testing.B) { benchmarkAnswerWants(b, 10) }

// BenchmarkWalkPerWant is the baseline for BenchmarkAnswerWants: for each want it
// walks down to the live parts, and back up for their chain.
func BenchmarkWalkPerWant(b *testing.B) {
	c := newClosure(b, 1)
	claims, live := naive(c.catalog.Claims()), c.isLive()
	for b.Loop() {
		for _, want := range c.wants {
			found := map[PartID]rowSet{}
			for _, id := range claims.descendants(want.Part, live) {
				found[id] = rowSet{}
			}
			claims.chain(ids(found)...)
		}
	}
}

// BenchmarkReplay is what a start pays for the extents of 4,000 claims.
func BenchmarkReplay(b *testing.B) {
	claims := newClosure(b, 1).catalog.Claims()
	for b.Loop() {
		_, err := Replay(claims)
		require.NoError(b, err)
	}
}

// BenchmarkCoverWideGroup covers a part from its 500-way split, alone and beside a stale ancestor.
func BenchmarkCoverWideGroup(b *testing.B) {
	want := writes(1, 1000)
	var live []Piece
	for i, keys := range extent.All.Split(500) {
		live = append(live, Piece{PartID(i), want.Clip(keys), int64(1000 + i*7919%100)})
	}
	for name, live := range map[string][]Piece{"disjoint": live, "overlapping": append(live, Piece{500, writes(1, 10), 9000})} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Cover(want, live)
			}
		})
	}
}

// BenchmarkCoverOfOverlappingParts covers parts that all differ in their keys, and each repeat writes of the next few.
func BenchmarkCoverOfOverlappingParts(b *testing.B) {
	for _, n := range []int{200, 2000} {
		b.Run(strconv.Itoa(n), func(b *testing.B) {
			var live []Piece
			var extents []extent.Extent
			for i := range uint32(n) {
				keys := extent.Range{First: extent.Key{Hi: uint64(i * 7919 % uint32(n))}, Last: extent.Key{Hi: uint64(n) + uint64(i)}}
				var runs []extent.Run
				for stream := range extent.StreamID(3) {
					runs = append(runs, extent.Run{Stream: stream, First: 10*i + 1, Last: 10*i + 4}, extent.Run{Stream: stream, First: 10*i + 21, Last: 10*i + 26})
				}
				extents = append(extents, extent.Of(keys, extent.IDsOf(runs...)))
				live = append(live, Piece{Part: PartID(i + 1), Extent: extents[i], Bytes: int64(1000 + i*31%97)})
			}
			want := extent.Of(extent.All, extent.UnionAll(extents...).IDs())
			for b.Loop() {
				Cover(want, live)
			}
		})
	}
}
