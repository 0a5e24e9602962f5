package lineage

import (
	"encoding/json"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// keys returns [first,end) on a key space of 100 steps.
func keys(first, end int) extent.Ranges { return extent.RangesOf(extent.All.Split(100)[first:end]...) }

func writes(first, last uint32) extent.Extent {
	return extent.Of(extent.All, extent.IDsOf(extent.Run{Stream: 1, First: first, Last: last}))
}

func flush(id PartID, roots extent.Extent) Claim {
	return Claim{Kind: Flush, Roots: roots, Outputs: []Output{{id, keys(0, 100)}}}
}

const p, q, r, s, t1, u, v PartID = 1, 2, 3, 4, 5, 6, 7

// family builds this catalog:
//
//	writes 1-6 ─flush→ p ─┐                  ┌→ s  [0,40)
//	                      ├─merge→ r ─split──┤              ┌→ u  [40,70)
//	writes 7-9 ─flush→ q ─┘                  └→ t1 ─split───┴→ v  [70,100)
func family(t testing.TB) *Catalog {
	c, err := Replay([]Claim{
		flush(p, writes(1, 6)),
		flush(q, writes(7, 9)),
		{Kind: Merge, Inputs: []PartID{p, q}, Outputs: []Output{{r, keys(0, 100)}}, Node: "n1", At: 1},
		{Kind: Split, Inputs: []PartID{r}, Outputs: []Output{{s, keys(0, 40)}, {t1, keys(40, 100)}}},
		{Kind: Split, Inputs: []PartID{t1}, Outputs: []Output{{u, keys(40, 70)}, {v, keys(70, 100)}}},
	})
	require.NoError(t, err)
	return c
}

func pieces(c *Catalog, live ...PartID) []Piece {
	out := make([]Piece, len(live))
	for i, id := range live {
		e, _ := c.Extent(id)
		out[i] = Piece{id, e, int64(1e6 * e.Keys().Fraction() * float64(e.IDs().Count()))}
	}
	return out
}

func TestDescendantsCoverAPartThatThePeerNeverHad(t *testing.T) {
	c := family(t)
	answers, chain := AnswerWants(c, pieces(c, s, u, v), []Want{{Extent: writes(5, 9)}, {Part: q}, {Part: 99}})
	cover := Answer{Picks: []Pick{{s, keys(0, 40)}, {u, keys(40, 70)}, {v, keys(70, 100)}}}
	require.Equal(t, []Answer{cover, cover, {Unknown: true}}, answers)
	require.Equal(t, c.Claims(), chain)
}

func TestHalfAGroupCoversOnlyItsKeys(t *testing.T) {
	_, rest := Cover(writes(5, 9), pieces(family(t), s, v))
	require.Equal(t, writes(5, 9).ClipTo(keys(40, 70)), rest)
}

func TestRivalSplitsCoverTogether(t *testing.T) {
	want := writes(1, 9)
	picks, rest := Cover(want, []Piece{{1, want.ClipTo(keys(0, 50)), 40}, {2, want.ClipTo(keys(25, 100)), 75}})
	require.True(t, rest.IsEmpty())
	require.Equal(t, []Pick{{1, keys(0, 50)}, {2, keys(50, 100)}}, picks)
}

func TestAnAncestorIsNeverReadWithItsDescendants(t *testing.T) {
	live := pieces(family(t), q, s, u, v)
	picks, _ := Cover(writes(1, 9), live)
	require.Equal(t, []Pick{{s, keys(0, 40)}, {u, keys(40, 70)}, {v, keys(70, 100)}}, picks)

	picks, _ = Cover(writes(7, 9), live)
	require.Equal(t, []Pick{{q, keys(0, 100)}}, picks, "alone it is enough, and a third of the bytes")
}

func TestFoldingKeepsTheNewestHistory(t *testing.T) {
	for limit, want := range map[int][]Kind{
		5: {Flush, Flush, Merge, Split, Split},
		4: {Fold, Split, Split},
		2: {Fold, Split},
		0: {Fold, Split}, // t1's claim also made s, so linking to it is free
	} {
		c := family(t)
		before := pieces(c, s, u, v)
		c.Fold([]PartID{s, u, v}, limit)
		var kinds []Kind
		for _, claim := range c.Claims() {
			kinds = append(kinds, claim.Kind)
		}
		require.Equal(t, want, kinds, "limit %d", limit)
		require.Equal(t, before, pieces(c, s, u, v))
		require.NoError(t, c.Recompute())
	}
}

func TestFoldedAndUnfoldedChainsMixInEitherOrder(t *testing.T) {
	whole, folded := family(t), family(t)
	folded.Fold([]PartID{v}, 1)
	for _, order := range [][2]*Catalog{{whole, folded}, {folded, whole}} {
		c, err := Replay(append(order[0].Claims(), order[1].Claims()...))
		require.NoError(t, err)
		require.Equal(t, pieces(whole, p, q, r, s, t1, u, v), pieces(c, p, q, r, s, t1, u, v))
		require.NoError(t, c.Recompute())
	}
	folded = family(t)
	folded.Fold([]PartID{u, v}, 1)
	require.NoError(t, folded.Record(whole.Claims()[4]), "its input is gone, but it says nothing new")
	require.Equal(t, 1, folded.Len())
}

func TestBadClaimsChangeNothing(t *testing.T) {
	fresh := Output{50, keys(0, 100)}
	for name, test := range map[string]struct {
		claim Claim
		want  error
	}{
		"no kind":        {Claim{Outputs: []Output{fresh}}, ErrInvalid},
		"no output":      {Claim{Kind: Merge, Inputs: []PartID{p}}, ErrInvalid},
		"output twice":   {Claim{Kind: Split, Outputs: []Output{fresh, fresh}}, ErrInvalid},
		"loop":           {Claim{Kind: Merge, Inputs: []PartID{50}, Outputs: []Output{fresh}}, ErrInvalid},
		"unsorted keys":  {Claim{Kind: Flush, Outputs: []Output{{50, append(keys(5, 6), keys(1, 2)...)}}}, ErrInvalid},
		"unknown input":  {Claim{Kind: Merge, Inputs: []PartID{p, 99}, Outputs: []Output{fresh}}, ErrUnknownPart},
		"another extent": {Claim{Kind: Flush, Roots: writes(1, 7), Outputs: []Output{fresh, {p, keys(0, 100)}}}, ErrMismatch},
	} {
		c := family(t)
		require.ErrorIs(t, c.Record(test.claim), test.want, name)
		require.Equal(t, family(t), c, name)
	}
}

func TestAChainMustProveTheExactExtent(t *testing.T) {
	chain, e := family(t).Chain(u), writes(1, 9).ClipTo(keys(40, 70))
	require.NoError(t, checkChain(chain, u, e))
	require.ErrorIs(t, checkChain(chain, u, writes(1, 9)), ErrMismatch)
	require.ErrorIs(t, checkChain(chain[1:], u, e), ErrUnknownPart)
	require.ErrorIs(t, checkChain(chain[:4], u, e), ErrUnknownPart)
}

// checkChain fails unless chain, taken alone, gives the part exactly the extent e.
func checkChain(chain []Claim, part PartID, e extent.Extent) error {
	c, err := Replay(chain)
	if err != nil {
		return err
	}
	return c.Check(part, e)
}

func TestAChainIsAPartsAncestors(t *testing.T) {
	c := family(t)
	require.Equal(t, c.Claims()[1:2], c.Chain(q))
	require.Equal(t, c.Claims()[:4], c.Chain(s))
	require.Equal(t, "flush [0,f]{1:1-6} -> 0000000000000001[0,f]", c.Chain(s)[0].String())
}

func TestANarrowedChainHasOnlyWhatLeadsToItsParts(t *testing.T) {
	c := family(t)
	require.Equal(t, c.Chain(s), Narrow(c.Claims(), 2, s))
	narrowed := Narrow(c.Claims(), 1, v)
	require.Equal(t, c.Claims()[:3], narrowed[:3])
	require.Equal(t, []Output{{t1, keys(40, 100)}}, narrowed[3].Outputs)
	require.Equal(t, []Output{{v, keys(70, 100)}}, narrowed[4].Outputs)
	require.Equal(t, family(t).Claims(), c.Claims(), "the catalog's own claims are untouched")
}

func TestClaimsSurviveCBORAndJSON(t *testing.T) {
	sent := family(t).Claims()
	var viaCBOR, viaJSON []Claim
	b, err := cbor.Marshal(sent)
	require.NoError(t, err)
	require.NoError(t, cbor.Unmarshal(b, &viaCBOR))
	require.Equal(t, sent, viaCBOR)
	b, err = json.Marshal(sent)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(b, &viaJSON))
	require.Equal(t, sent, viaJSON)
}

// FuzzChain checks that a peer's chain is either refused or builds a sound catalog.
func FuzzChain(f *testing.F) {
	seed, err := cbor.Marshal(family(f).Claims())
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, b []byte) {
		var chain []Claim
		if cbor.Unmarshal(b, &chain) != nil {
			return
		}
		c := NewCatalog()
		for _, claim := range chain {
			before := c.Len()
			if c.Record(claim) != nil {
				require.Equal(t, before, c.Len())
			}
		}
		require.NoError(t, c.Recompute())
		want := pieces(c, u)
		c.Fold([]PartID{u}, 2)
		require.NoError(t, c.Recompute())
		require.Equal(t, want, pieces(c, u))
	})
}
