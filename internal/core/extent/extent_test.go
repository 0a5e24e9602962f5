package extent

import (
	"math"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// The model cuts keys and seqs into a few atoms, placed where carries and
// overflows happen, and keeps one bit for each pair of atoms.
var (
	keyCuts = []Key{{}, {0, 1}, {0, 2}, {0, math.MaxUint64}, {1, 0}, {7, 7}, {math.MaxUint64, 0}, All.Last}
	seqCuts = []uint32{1, 2, 3, 4, 5, 9, 200, 1 << 20, math.MaxUint32 - 1, math.MaxUint32}
	streams = []StreamID{0, 5, math.MaxUint64}
)

// model has, for each key atom, a bit for each stream and seq atom.
type model [8]uint32

func keyAtoms(first, last int) Range {
	if last+1 == len(keyCuts) {
		return Range{keyCuts[first], All.Last}
	}
	return Range{keyCuts[first], keyCuts[last+1].Prev()}
}

func idsOfBits(set uint32) IDs {
	var runs []Run
	for ; set != 0; set &= set - 1 {
		bit := bits.TrailingZeros32(set)
		atom := bit % len(seqCuts)
		run := Run{streams[bit/len(seqCuts)], seqCuts[atom], math.MaxUint32}
		if atom+1 < len(seqCuts) {
			run.Last = seqCuts[atom+1] - 1
		}
		runs = append(runs, run)
	}
	slices.Reverse(runs)
	return IDsOf(runs...)
}

// spans returns the model's canonical form, using none of the algebra under test.
func (m model) spans() []Span {
	var spans []Span
	first := 0
	for last := range m {
		if last+1 < len(m) && m[last+1] == m[first] {
			continue
		}
		if m[first] != 0 {
			spans = append(spans, Span{keyAtoms(first, last), idsOfBits(m[first])})
		}
		first = last + 1
	}
	return spans
}

func (m model) extent() Extent {
	var atoms []Extent
	for i, set := range m {
		atoms = append(atoms, Of(keyAtoms(i, i), idsOfBits(set)))
	}
	return UnionAll(atoms...)
}

// keys returns the model's keys, using none of the algebra under test.
func (m model) keys() Ranges {
	var keys Ranges
	for _, s := range m.with(m, func(a, _ uint32) uint32 { return min(a, 1) }).spans() {
		keys = append(keys, s.Keys)
	}
	return keys
}

func (m model) with(o model, op func(a, b uint32) uint32) model {
	for i := range m {
		m[i] = op(m[i], o[i])
	}
	return m
}

func or(a, b uint32) uint32     { return a | b }
func and(a, b uint32) uint32    { return a & b }
func andNot(a, b uint32) uint32 { return a &^ b }

const allBits = 1<<30 - 1

var (
	idBits = rapid.Custom(func(t *rapid.T) uint32 {
		set := rapid.Uint32Range(0, allBits).Draw(t, "bits")
		return bits.RotateLeft32(set, rapid.IntRange(0, 31).Draw(t, "rotation")) & allBits
	})
	// models draw from a small palette, so that neighbours are often equal or empty.
	models = rapid.Custom(func(t *rapid.T) (m model) {
		palette := append(rapid.SliceOfN(idBits, 1, 3).Draw(t, "palette"), 0)
		for i := range m {
			m[i] = rapid.SampledFrom(palette).Draw(t, "ids")
		}
		return m
	})
)

// drawBox returns a range and the model that has the given ids over it.
func drawBox(t *rapid.T, set uint32) (Range, model) {
	first := rapid.IntRange(0, len(keyCuts)-1).Draw(t, "first")
	last := rapid.IntRange(first, len(keyCuts)-1).Draw(t, "last")
	var m model
	for i := first; i <= last; i++ {
		m[i] = set
	}
	return keyAtoms(first, last), m
}

func requireIs(t *rapid.T, want model, got Extent) {
	t.Helper()
	require.Equal(t, want.spans(), got.Spans())
}

func TestIDsMatchBitSets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := idBits.Draw(t, "a"), idBits.Draw(t, "b")
		for _, b := range []uint32{b, a & b, a | b, b &^ a} {
			x, y := idsOfBits(a), idsOfBits(b)
			require.Equal(t, idsOfBits(a|b), x.Union(y))
			require.Equal(t, idsOfBits(a&b), x.Intersect(y))
			require.Equal(t, idsOfBits(a&^b), x.Subtract(y))
			require.Equal(t, b&^a == 0, x.Contains(y))
			require.Equal(t, a&b != 0, x.Overlaps(y))
			require.Equal(t, a == b, x.Equal(y))
			require.Equal(t, x.Count()+y.Count(), x.Union(y).Count()+x.Intersect(y).Count())
		}
		for bit := range 30 {
			id := WriteID{streams[bit/len(seqCuts)], seqCuts[bit%len(seqCuts)]}
			require.Equal(t, a&(1<<bit) != 0, idsOfBits(a).Has(id))
			require.True(t, idsOfBits(a).Add(id).Has(id))
		}
	})
}

func TestIDsAreExactSetsInOneForm(t *testing.T) {
	ids := IDsOf(Run{2, 7, 7}, Run{1, 3, 4}, Run{1, 9, 8}, Run{1, 1, 2}, Run{1, 6, 9}, Run{1, 7, 8})
	require.Equal(t, []Run{{1, 1, 4}, {1, 6, 9}, {2, 7, 7}}, ids.Runs())
	require.Equal(t, "{1:1-4,6-9 2:7}", ids.String())
	require.False(t, ids.Has(WriteID{1, 5}))
	require.Equal(t, IDs{}, IDsOf(Run{1, 9, 8}))
}

func TestExtentsMatchTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := models.Draw(t, "a"), models.Draw(t, "b")
		x := a.extent()
		for _, b := range []model{b, a.with(b, and), a.with(b, or), b.with(a, andNot)} {
			y := b.extent()
			requireIs(t, a.with(b, or), x.Union(y))
			requireIs(t, a.with(b, and), x.Intersect(y))
			requireIs(t, a.with(b, andNot), x.Subtract(y))
			require.Equal(t, b.with(a, andNot) == model{}, x.Contains(y))
			require.Equal(t, a.with(b, and) != model{}, x.Overlaps(y))
			require.Equal(t, a == b, x.Equal(y))
			require.Equal(t, a == b, x.Digest() == y.Digest())
			requireIs(t, b, y)
		}
		requireIs(t, a, x) // no operation wrote to its operands
	})
}

func TestSlicingMatchesTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, set := models.Draw(t, "a"), models.Draw(t, "b"), idBits.Draw(t, "set")
		keys, box := drawBox(t, allBits)
		x := a.extent()
		requireIs(t, a.with(box, and), x.Clip(keys))
		requireIs(t, a.with(box, andNot), x.Without(keys))
		requireIs(t, a.with(b, func(a, b uint32) uint32 { return a * min(b, 1) }), x.ClipTo(b.keys()))
		requireIs(t, a.with(a, func(a, _ uint32) uint32 { return a &^ set }), x.WithoutIDs(idsOfBits(set)))
		require.Equal(t, a.keys(), x.Keys())
		require.Equal(t, idsOfBits(a[0]|a[1]|a[2]|a[3]|a[4]|a[5]|a[6]|a[7]), x.IDs())

		keys, box = drawBox(t, 1)
		require.Equal(t, box.with(a, andNot) == model{}, x.HasWrite(keys, WriteID{streams[0], 1}))
		requireIs(t, box, OfWrite(keys, WriteID{streams[0], 1}))
		requireIs(t, a, x)
	})
}

func TestRangesMatchTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		flatten := func(a, _ uint32) uint32 { return min(a, 1) }
		a, b := models.Draw(t, "a").with(model{}, flatten), models.Draw(t, "b").with(model{}, flatten)
		x, y := a.keys(), b.keys()
		require.Equal(t, a.with(b, or).keys(), x.Union(y))
		require.Equal(t, a.with(b, or).keys(), RangesOf(slices.Concat(y, x)...))
		require.Equal(t, a.with(b, and).keys(), x.Intersect(y))
		require.Equal(t, a.with(b, andNot).keys(), x.Subtract(y))
		keys, box := drawBox(t, 1)
		require.Equal(t, box.with(a, andNot) == model{}, x.Covers(keys))
		require.Equal(t, box.with(a, and) != model{}, x.Overlaps(keys))
		for i, k := range keyCuts {
			require.Equal(t, a[i] != 0, x.Contains(k))
		}
	})
}

func TestSplitTilesItsRangeEvenly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys, _ := drawBox(t, 1)
		n := rapid.IntRange(1, 40).Draw(t, "n")
		pieces := keys.Split(n)
		require.Len(t, pieces, int(min(float64(n), keys.Fraction()*0x1p128)))
		next := keys.First
		for _, p := range pieces {
			require.Equal(t, next, p.First)
			require.InEpsilon(t, keys.Fraction()/float64(len(pieces)), p.Fraction(), 0.5)
			next = p.Last.Next()
		}
		require.Equal(t, keys.Last.Next(), next)
	})
	require.Equal(t, "[0,3]+[c,f]", Ranges{All.Split(4)[0], All.Split(4)[3]}.String())
}

func TestDaysTileTime(t *testing.T) {
	for _, day := range []Day{MinDay, -1, 0, 20823, MaxDay} {
		require.Equal(t, day, DayOf(day.Start()))
		require.Equal(t, day, DayOf(day.End()))
		require.Equal(t, day.End()+1, (day + 1).Start())
	}
	require.Equal(t, MinDay, DayOf(math.MinInt64))
	require.Equal(t, MaxDay, DayOf(math.MaxInt64))
	require.Equal(t, "2027-01-05", Day(20823).String())
}

// TestCommonCasesDoNotAllocate guards what every query and sync does.
func TestCommonCasesDoNotAllocate(t *testing.T) {
	known, held := fleetKnown().Extent, fleetKnown().Extent
	shard := known.Spans()[7].Keys
	require.Zero(t, testing.AllocsPerRun(10, func() {
		known.Union(held)
		known.Intersect(held)
		known.Subtract(held)
		known.Clip(shard).Digest()
		known.HasWrite(shard, WriteID{21, 1})
	}))
}
