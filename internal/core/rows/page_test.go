package rows

import (
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// A handle finds its page by arithmetic on its own address.
func TestHandlesLieRightAfterTheirHeader(t *testing.T) {
	require.EqualValues(t, headerBytes, unsafe.Offsetof(new(page).handles))
	require.EqualValues(t, headerBytes, unsafe.Offsetof(new(longSeries).spelledHandle))
	require.Zero(t, unsafe.Offsetof(new(spelledHandle).Handle))
	require.LessOrEqual(t, int(unsafe.Sizeof(page{})), pageBytes)
	require.LessOrEqual(t, pageSeries, min(64*len(new(header).used), unnumbered-1, pageRefs-1))
}

// Series have any number of labels, short or long, that repeat or not. A peer may define even malformed ones.
func TestAHandleSpellsWhatWasInterned(t *testing.T) {
	piece := rapid.Custom(func(t *rapid.T) string {
		value := strings.Repeat(rapid.StringN(0, 2, -1).Draw(t, "value"), rapid.SampledFrom([]int{1, 1, 1, 1, 1, 1, 9, 130}).Draw(t, "times"))
		if rapid.IntRange(0, 50).Draw(t, "malformed") == 50 {
			return value
		}
		return string(AppendLabel(nil, rapid.SampledFrom([]string{"a", "b"}).Draw(t, "name"), value))
	})
	rapid.Check(t, func(t *rapid.T) {
		table, model := NewSeriesTable(0), map[Series]*Handle{}
		for range rapid.IntRange(1, 80).Draw(t, "series") {
			tenant := rapid.SampledFrom([]string{"", "a", strings.Repeat("b", 150)}).Draw(t, "tenant")
			labels := string(AppendLabel(nil, MetricName, "up")) + strings.Join(rapid.SliceOfN(piece, 0, 2*handleSymbols).Draw(t, "labels"), "")
			model[*NewSeries(tenant, labels)] = table.Intern(tenant, labels)
		}
		for s, h := range model {
			require.Equal(t, s, *h.Series())
			require.Same(t, h, table.Lookup(s.Tenant, []byte(s.Labels)))
			require.True(t, s.Is(h) && h.Is(s.Handle()) && s.Handle().Is(h))
			for _, other := range []Series{{s.Key, s.Tenant + "x", s.Labels}, {s.Key, s.Tenant, s.Labels + "x"}, {s.Key, s.Tenant, s.Labels[:len(s.Labels)-1]}} {
				require.False(t, other.Is(h))
			}
		}
	})
}

func TestADictionaryMatchesAMap(t *testing.T) {
	const refs = 3 * sectionRefs
	table, series := NewSeriesTable(0), make([]*Handle, 2*refs)
	for i := range series {
		series[i] = table.Intern("a", string(AppendLabel(nil, "i", string(rune(i)))))
	}
	rapid.Check(t, func(t *rapid.T) {
		d := dictionaryCursor{dictionary: new(dictionary)}
		model := map[uint64]*Handle{}
		for range rapid.IntRange(1, 12).Draw(t, "runs") {
			ref, own := rapid.Uint64Range(1, refs).Draw(t, "ref"), rapid.IntRange(0, refs).Draw(t, "own")
			for _, h := range series[own:][:rapid.IntRange(1, refs).Draw(t, "length")] {
				require.Equal(t, model[ref] == nil, d.set(ref, h))
				model[ref] = h
				ref++
			}
		}
		for ref := range uint64(2 * refs) {
			first, count := d.from(ref)
			require.Same(t, model[ref], first)
			if count > 0 {
				require.Same(t, model[ref+uint64(count)-1], first.after(count-1))
				require.Equal(t, first.Ref()+uint64(count)-1, first.after(count-1).Ref())
			}
		}
	})
}
