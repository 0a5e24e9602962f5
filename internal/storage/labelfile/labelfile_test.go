package labelfile_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

var everywhere = extent.Ranges{extent.All}

func series(tenant string, pairs ...string) (s parttest.Series) {
	s.Series = *rows.NewSeries(tenant, rows.EncodeLabels(labels.FromStrings(pairs...)))
	s.Append(parttest.Day.Start(), 0, "")
	return s
}

func partOf(t require.TestingT, all []parttest.Series, blockBytes int64) *part.Reader {
	all = slices.Clone(all)
	parttest.Sort(all)
	all = slices.CompactFunc(all, func(a, b parttest.Series) bool { return rows.Same(&a.Series, &b.Series) })
	return parttest.Open(t, parttest.Write(t, all, blockBytes))
}

// write indexes parts, in sections of the given number of series or, for 0, the usual one.
func write(t require.TestingT, sectionSeries int, parts ...*part.Reader) (file []byte) {
	w := labelfile.NewWriter(labelfile.Footer{Day: parttest.Day, Extent: extent.OfWrite(extent.All, extent.WriteID{Stream: 1, Seq: 1})})
	if sectionSeries > 0 {
		w.SetSectionSeries(sectionSeries)
	}
	for _, r := range parts {
		for block, err := range r.Scan(r.Footer().Blocks) {
			require.NoError(t, err)
			require.NoError(t, w.AddBlock(block, labelfile.Choice{Keys: everywhere}))
			file = append(file, w.Take()...)
		}
	}
	w.Finish()
	return append(file, w.Take()...)
}

// answer is what each kind of search returns.
type answer struct {
	keys, witnesses, first []labelfile.Entry
	words                  map[string]bool
}

func anyNumber(int) bool { return true }

func search(file []byte, w labelfile.Wording) (a answer, err error) {
	from := bytes.NewReader(file)
	f, err := labelfile.Open(from, int64(len(file)), nil)
	if err != nil {
		return a, err
	}
	if a.keys, err = f.Search(from, w.Selector, anyNumber); err != nil {
		return a, err
	}
	a.words, w.Found = map[string]bool{}, func(word string) bool { return word == "b" }
	for _, s := range f.Sections {
		all, allErr := f.Witnesses(from, s, w, math.MaxInt, func([]byte) {}, anyNumber)
		first, firstErr := f.Witnesses(from, s, w, 1, func([]byte) {}, anyNumber)
		a.witnesses, a.first = append(a.witnesses, all...), append(a.first, first...)
		err := f.Words(from, s, w, func(word string) bool {
			a.words[word] = true
			return true
		})
		if err := errors.Join(allErr, firstErr, err); err != nil {
			return a, err
		}
	}
	return a, nil
}

// check compares a file's answers with a look at every series.
func check(t require.TestingT, file []byte, all []parttest.Series, w labelfile.Wording) {
	got, err := search(file, w)
	require.NoError(t, err)
	keys, first := setOf(got.keys), setOf(got.first)
	words, borneOut, witnesses := map[string]bool{}, map[string]bool{}, map[extent.Key]bool{}
	for _, s := range all {
		fails := func(m *labels.Matcher) bool { return !m.Matches(rows.LabelValue(s.Labels, m.Name)) }
		if s.Tenant != w.Tenant || !w.Within.Contains(s.Key) || slices.ContainsFunc(w.Matchers, fails) {
			continue
		}
		require.True(t, keys[s.Key], "%v", &s.Series)
		for name, value := range rows.AllLabels(s.Labels) {
			word := value
			if w.Name == "" {
				word = name
			}
			if (w.Name == "" || name == w.Name) && word != "b" {
				words[word], witnesses[s.Key], borneOut[word] = true, true, borneOut[word] || first[s.Key]
			}
		}
	}
	require.Equal(t, words, got.words)
	require.Equal(t, words, borneOut)
	require.Equal(t, witnesses, setOf(got.witnesses))
}

func setOf(entries []labelfile.Entry) map[extent.Key]bool {
	set := map[extent.Key]bool{}
	for _, e := range entries {
		set[e.Key] = true
	}
	return set
}

func TestSearchesAgreeWithALookAtEverySeries(t *testing.T) {
	long := strings.Repeat("a", 9000) // each ends a page of terms
	value := rapid.SampledFrom([]string{"a", "b", "ab", "c", long, long + "b"})
	name := rapid.SampledFrom([]string{"__name__", "x", "xa", "b", "unused"})
	tenant := rapid.SampledFrom([]string{"t", "t", "tt"})
	matcher := rapid.Custom(func(t *rapid.T) *labels.Matcher {
		pattern := rapid.OneOf(value, rapid.SampledFrom([]string{"", "a|b", "a|a", "a|", ".*", ".+", "a.*", "(?i)A"}))
		return labels.MustNewMatcher(labels.MatchType(rapid.IntRange(0, 3).Draw(t, "type")), name.Draw(t, "name"), pattern.Draw(t, "value"))
	})
	one := rapid.Custom(func(t *rapid.T) parttest.Series {
		var pairs []string
		for _, name := range []string{"__name__", "x", "xa", "b"} {
			if rapid.Bool().Draw(t, "has") {
				pairs = append(pairs, name, value.Draw(t, name))
			}
		}
		s := series(tenant.Draw(t, "tenant"), pairs...)
		if rapid.Bool().Draw(t, "shares a key") {
			s.Key = extent.Key{Hi: 1}
		}
		return s
	})
	rapid.Check(t, func(t *rapid.T) {
		layers := rapid.SliceOfN(rapid.SliceOfN(one, 1, 60), 1, 3).Draw(t, "layers")
		var parts []*part.Reader
		for _, layer := range layers {
			parts = append(parts, partOf(t, layer, rapid.SampledFrom([]int64{0, 100}).Draw(t, "block bytes")))
		}
		all, file := slices.Concat(layers...), write(t, rapid.SampledFrom([]int{0, 1, 7}).Draw(t, "section series"), parts...)
		for range 10 {
			w := labelfile.Wording{Name: rapid.OneOf(name, rapid.Just("")).Draw(t, "words")}
			w.Tenant, w.Matchers, w.Within = tenant.Draw(t, "tenant"), rapid.SliceOfN(matcher, 0, 3).Draw(t, "matchers"), everywhere
			if key := rapid.SampledFrom(all).Draw(t, "edge").Key; rapid.Bool().Draw(t, "clipped") {
				w.Within = rapid.SampledFrom([]extent.Ranges{{extent.UpTo(key)}, everywhere.Subtract(extent.Ranges{extent.UpTo(key)})}).Draw(t, "within")
			}
			check(t, file, all, w)
		}
	})
}

// countingReader counts the bytes that are read.
type countingReader struct {
	io.ReaderAt
	bytes int
}

func (r *countingReader) ReadAt(p []byte, offset int64) (int, error) {
	r.bytes += len(p)
	return r.ReaderAt.ReadAt(p, offset)
}

func TestALargeFileIsSmallAndASearchReadsLittleOfIt(t *testing.T) {
	const n = 70_000 // more than a section has
	all := parttest.Workload(n, 0, 1)
	file := write(t, 0, partOf(t, all, 0))
	require.Less(t, len(file), 20*n)

	chosen := all[n/2]
	sel := labelfile.Selector{Tenant: chosen.Tenant, Within: extent.Ranges{{First: all[700].Key, Last: all[n-700].Key}}}
	check(t, file, all, labelfile.Wording{Selector: sel, Name: "pod"})
	sel.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "pod", rows.LabelValue(chosen.Labels, "pod"))}
	check(t, file, all, labelfile.Wording{Selector: sel, Name: "__name__"})

	sel.Within = extent.Ranges{rows.MetricRange(chosen.Tenant, rows.LabelValue(chosen.Labels, "__name__"))}
	from := &countingReader{ReaderAt: bytes.NewReader(file)}
	f, err := labelfile.Open(from, int64(len(file)), labelfile.NewCache(1<<20))
	require.NoError(t, err)
	keys, err := f.Search(from, sel, anyNumber)
	require.NoError(t, err)
	require.Contains(t, setOf(keys), chosen.Key)
	require.Less(t, len(keys), 100)
	require.Less(t, from.bytes, len(file)/8)

	from.bytes = 0
	_, err = f.Search(from, sel, anyNumber)
	require.NoError(t, err)
	require.Zero(t, from.bytes, "the second search is served from the cache")
	_, err = f.Search(from, sel, func(int) bool { return false })
	require.ErrorIs(t, err, labelfile.ErrTooMany)
}

func smallFile(t require.TestingT) ([]byte, labelfile.Wording) {
	var all []parttest.Series
	for i := range 20 {
		all = append(all, series("t", "__name__", "up", "pod", fmt.Sprint(i%7), "id", fmt.Sprint(i)))
	}
	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "pod", "[2-5].*")}
	sel := labelfile.Selector{Tenant: "t", Matchers: matchers, Within: everywhere}
	return write(t, 12, partOf(t, all, 0)), labelfile.Wording{Selector: sel, Name: "id"}
}

func dump(file []byte) error {
	f, err := labelfile.Open(bytes.NewReader(file), int64(len(file)), nil)
	if err != nil {
		return err
	}
	return labelfile.Dump(io.Discard, f, bytes.NewReader(file), true)
}

func TestEveryFlippedByteAndEveryCutIsFound(t *testing.T) {
	file, w := smallFile(t)
	want, err := search(file, w)
	require.NoError(t, err)
	require.NoError(t, dump(file))
	for at := range file {
		require.ErrorIs(t, dump(file[:at]), labelfile.ErrDamaged)
		flipped := bytes.Clone(file)
		flipped[at] ^= 1
		require.ErrorIs(t, dump(flipped), labelfile.ErrDamaged)
		if got, err := search(flipped, w); err == nil {
			require.Equal(t, want, got)
		}
	}
}

func TestALaterVersionIsNotRead(t *testing.T) {
	file, _ := smallFile(t)
	file[len(file)-20]++
	require.ErrorContains(t, dump(labelfile.Reseal(file)), "version 3")
}

func TestOnlyTheNamesOfLabelFilesParse(t *testing.T) {
	day, number, ok := labelfile.ParseName(labelfile.Name(parttest.Day, 12))
	require.True(t, ok && day == parttest.Day && number == 12)
	for _, name := range []string{"index", "2027-01-05_1", "2027-01-05_01.labels", "2027-01-05_1.labels.old"} {
		_, _, ok := labelfile.ParseName(name)
		require.False(t, ok, name)
	}
}

// requireHandled fails unless a file is searched and dumped, or said to be damaged.
func requireHandled(t *testing.T, file []byte, w labelfile.Wording) {
	_, searchErr := search(file, w)
	for _, err := range []error{searchErr, dump(file)} {
		if err != nil {
			require.ErrorIs(t, err, labelfile.ErrDamaged)
		}
	}
}

func FuzzFile(f *testing.F) {
	file, w := smallFile(f)
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) { requireHandled(t, labelfile.Reseal(file), w) })
}

func FuzzSection(f *testing.F) {
	_, w := smallFile(f)
	terms := "\x00\x03\x01t\x00\x02" + "\x02\x05\x02\x02id1\x01" + "\x03\x05\x03pod2\x02"
	f.Add(uint16(2), append([]byte{2}, make([]byte, 24)...), []byte(terms), []byte{1, 2, 0, 1, 2}, []byte{})
	f.Fuzz(func(t *testing.T, series uint16, keys, terms, postings, head []byte) {
		requireHandled(t, labelfile.Forge(series, keys, terms, postings, head), w)
	})
}

// BenchmarkWrite indexes a part of a million series.
func BenchmarkWrite(b *testing.B) {
	const n = 1_000_000
	r := partOf(b, parttest.Workload(n, 0, 1), 0)
	for b.Loop() {
		b.ReportMetric(float64(len(write(b, 0, r)))/n, "bytes/series")
	}
}

func TestASearchEndsBetweenValuesWhenItsCallerDoes(t *testing.T) {
	file, w := smallFile(t)
	asked := 0
	w.Err = func() error {
		if asked++; asked > 2 {
			return io.ErrClosedPipe
		}
		return nil
	}
	_, err := search(file, w)
	require.ErrorIs(t, err, io.ErrClosedPipe)
}
