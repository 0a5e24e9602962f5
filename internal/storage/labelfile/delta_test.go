package labelfile_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

func sorted(all []parttest.Series) (series []*rows.Handle) {
	for i := range all {
		series = append(series, all[i].Handle())
	}
	slices.SortFunc(series, (*rows.Handle).Compare)
	return series
}

func open(t require.TestingT, file []byte) *labelfile.File {
	f, err := labelfile.Open(bytes.NewReader(file), int64(len(file)), nil)
	require.NoError(t, err)
	return f
}

func writeDelta(sectionSeries int, series []*rows.Handle) []byte {
	w := labelfile.NewWriter(labelfile.Footer{Day: parttest.Day, Delta: &labelfile.Delta{Needs: []labelfile.ID{7}, Distinct: true, MinTime: 5, MaxTime: 9}})
	w.SetSectionSeries(sectionSeries)
	w.Add(series)
	w.Finish()
	return w.Take()
}

func TestADeltaIsSearchedAsAWholeFileIs(t *testing.T) {
	all := parttest.Workload(6000, 0, 1)
	file := writeDelta(2500, sorted(all))
	require.Equal(t, &labelfile.Delta{Needs: []labelfile.ID{7}, Distinct: true, MinTime: 5, MaxTime: 9}, open(t, file).Delta)
	require.NoError(t, dump(file))
	check(t, file, all, labelfile.Wording{Name: "pod", Selector: labelfile.Selector{
		Tenant: all[0].Tenant, Within: everywhere,
		Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "code", "200"), labels.MustNewMatcher(labels.MatchNotRegexp, "handler", "/api.*")},
	}})
}

func TestFindTellsApartSeriesThatShareAKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Runs of one key cross pages and sections.
		n, keys := rapid.IntRange(1, 1500).Draw(t, "series"), rapid.SampledFrom([]uint64{1, 40, 1400, 1 << 40}).Draw(t, "keys")
		var all []parttest.Series
		for i := range n {
			s := series("t", "id", fmt.Sprint(i))
			s.Key = extent.Key{Hi: s.Key.Lo % keys % 5, Lo: s.Key.Lo % keys}
			all = append(all, s)
		}
		listed, asked := all[:rapid.IntRange(0, n).Draw(t, "listed")], sorted(all[rapid.IntRange(0, n).Draw(t, "not asked"):])
		onKey, isListed := map[extent.Key]int{}, map[string]int{}
		for _, s := range listed {
			onKey[s.Key]++
			isListed[s.Labels] = 1
		}
		file := writeDelta(rapid.SampledFrom([]int{3, 600, 5000}).Draw(t, "section"), sorted(listed))
		found := make([]int, len(asked))
		clash, err := open(t, file).Find(bytes.NewReader(file), labelfile.AppendEntriesOf(nil, asked, func() {}), func(i int) { found[i]++ })
		require.NoError(t, err)
		for i, s := range asked {
			require.Equal(t, isListed[s.Labels()], found[i])
		}
		require.Equal(t, slices.ContainsFunc(asked, func(s *rows.Handle) bool { return onKey[s.Key] > isListed[s.Labels()] }), clash)
	})
}

// copyOf returns a file of the sections that another has for some keys.
func copyOf(t require.TestingT, file []byte, keys extent.Range) ([]byte, error) {
	f := open(t, file)
	w := labelfile.NewWriter(f.Footer)
	for _, s := range f.Sections {
		if !s.Speaks(keys) {
			continue
		}
		if err := w.CopySection(f, bytes.NewReader(file), s, keys); err != nil {
			return nil, err
		}
	}
	w.Finish()
	return w.Take(), nil
}

func TestACopiedSectionSpeaksOnlyForTheKeysThatItWasCopiedFor(t *testing.T) {
	all := parttest.Workload(3000, 0, 1)
	file := write(t, 500, partOf(t, all, 0))
	same, err := copyOf(t, file, extent.All)
	require.NoError(t, err)
	require.Equal(t, file, same)
	for _, some := range [][]parttest.Series{all[700:2200], all[1498:1503]} { // the second is a copy of a copy
		file, err = copyOf(t, file, extent.Range{First: some[0].Key, Last: some[len(some)-1].Key})
		require.NoError(t, err)
		check(t, file, some, labelfile.Wording{Name: "pod", Selector: labelfile.Selector{Tenant: all[0].Tenant, Within: everywhere}})
	}
	require.Len(t, open(t, file).Sections, 2)
}

func TestNoDamagedSectionIsCopied(t *testing.T) {
	file, _ := smallFile(t)
	var size int64
	for _, s := range open(t, file).Sections {
		size += s.Bytes()
	}
	for at := range size {
		flipped := bytes.Clone(file)
		flipped[at] ^= 1
		_, err := copyOf(t, flipped, extent.All)
		require.ErrorIs(t, err, labelfile.ErrDamaged)
	}
}

func TestAFileOfVersion1IsSearchedAndCopied(t *testing.T) {
	file, w := smallFile(t)
	want, err := search(file, w)
	require.NoError(t, err)
	old, err := os.ReadFile("testdata/version1.labels") // smallFile, as release 0.6.0 wrote it
	require.NoError(t, err)
	copied, err := copyOf(t, old, extent.All)
	require.NoError(t, err)
	for _, file := range [][]byte{old, copied} {
		got, err := search(file, w)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}

// BenchmarkDelta lists a million series, copies that list, and finds each of them in it.
func BenchmarkDelta(b *testing.B) {
	series := sorted(parttest.Workload(1_000_000, 0, 1))
	file := writeDelta(1<<16, series)
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(writeDelta(1<<16, series)))/float64(len(series)), "bytes/series")
		}
	})
	b.Run("copy", func(b *testing.B) {
		for b.Loop() {
			_, err := copyOf(b, file, extent.All)
			require.NoError(b, err)
		}
	})
	b.Run("find", func(b *testing.B) {
		for b.Loop() {
			_, err := open(b, file).Find(bytes.NewReader(file), labelfile.AppendEntriesOf(nil, series, func() {}), func(int) {})
			require.NoError(b, err)
		}
	})
}

func TestADeltaOfAPartsBlocksHasPrintsAndSaysWhetherKeysAreShared(t *testing.T) {
	for _, shared := range []bool{false, true} {
		all := parttest.Workload(3000, 0, 1)
		if shared {
			all[1].Key = all[0].Key
		}
		reader := partOf(t, all, 1<<10)
		w := labelfile.NewWriter(labelfile.Footer{Day: parttest.Day, Delta: &labelfile.Delta{Distinct: true}})
		for block, err := range reader.ScanSeries(reader.Footer().Blocks) {
			require.NoError(t, err)
			require.NoError(t, w.AddBlock(block, labelfile.Choice{Keys: everywhere}))
		}
		w.Finish()
		file, found := w.Take(), 0
		require.NoError(t, dump(file))
		require.Equal(t, !shared, open(t, file).Delta.Distinct)
		clash, err := open(t, file).Find(bytes.NewReader(file), labelfile.AppendEntriesOf(nil, sorted(all), func() {}), func(int) { found++ })
		require.NoError(t, err)
		require.Equal(t, shared, clash)
		require.Equal(t, len(all), found)
	}
}

func TestAFileDoesNotDependOnWhatItsDraftWasUsedForBefore(t *testing.T) {
	few, many := sorted(parttest.Workload(300, 0, 1)), sorted(parttest.Workload(5000, 0, 2))
	first := writeDelta(128, few)
	for range 3 {
		writeDelta(1<<16, many)
		require.Equal(t, first, writeDelta(128, few))
	}
}
