package part_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func add(w *part.Writer, all []parttest.Series) error {
	for i := range all {
		if err := w.Add(&all[i].Series, &all[i].Samples); err != nil {
			return err
		}
	}
	return nil
}

func addParallel(w *part.Writer, rt sched.Runtime, width int, all []parttest.Series) error {
	series := make(rows.Handles, len(all))
	for i := range all {
		series[i] = all[i].Handle()
	}
	ctx := pace.New(pace.Config{Runtime: rt, Processors: width}).For(context.Background(), pace.Flush)
	return w.Parallel(ctx, rt, part.Cuts(extent.All, series, 0, len(series)), func(keys extent.Range, w *part.Writer) error {
		from := sort.Search(len(all), func(i int) bool { return !all[i].Key.Less(keys.First) })
		to := sort.Search(len(all), func(i int) bool { return keys.Last.Less(all[i].Key) })
		return add(w, all[from:to])
	})
}

var oddValues = []uint64{
	value.StaleNaN, value.NormalNaN, 0xfff8_0000_dead_beef, 1 << 63, 1, math.MaxUint64,
	math.Float64bits(math.Inf(1)), math.Float64bits(math.Inf(-1)), math.Float64bits(math.MaxFloat64),
	math.Float64bits(1 << 53), math.Float64bits(-(1 << 63)), math.Float64bits(1<<62 - 512),
}

// drawSamples draws a regular series with the irregularities that real ones have.
func drawSamples(t *rapid.T) rows.Samples {
	var s rows.Samples
	at := parttest.Day.Start() + rapid.Int64Range(0, 60_000).Draw(t, "start")
	step := rapid.SampledFrom([]int64{0, 1, 15_000}).Draw(t, "step")
	v := rapid.SampledFrom([]float64{0, -3, 0.1, 1e15, 1e-9, math.Pi, 1e300}).Draw(t, "first")
	growth := rapid.SampledFrom([]float64{0, 1, 0.1, 4096, -0.25, math.E}).Draw(t, "growth")
	extra := rapid.SampledFrom([]string{"", "", "start"}).Draw(t, "extra")
	for range rapid.IntRange(1, 4).Draw(t, "runs") {
		for i := range rapid.SampledFrom([]int{0, 1, 2, 30, 256, 300}).Draw(t, "run") {
			at, v = at+step, v+growth*float64(i*i%7)
			s.Append(at, math.Float64bits(v), extra)
		}
		at += rapid.Int64Range(0, 100_000).Draw(t, "gap")
		s.Append(at, rapid.OneOf(rapid.SampledFrom(oddValues), rapid.Uint64(), rapid.Just(math.Float64bits(v))).Draw(t, "odd"),
			rapid.SampledFrom([]string{"", extra, strings.Repeat("buckets", 100)}).Draw(t, "odd extra"))
	}
	s.Normalize()
	return s
}

// drawSeries draws series with labels of every shape, some of which share a key.
func drawSeries(t *rapid.T) []parttest.Series {
	all := make([]parttest.Series, rapid.IntRange(0, 12).Draw(t, "series"))
	for i := range all {
		set := map[string]string{"n": fmt.Sprint(i)}
		for j := range rapid.SampledFrom([]int{0, 1, 3, 70}).Draw(t, "labels") {
			set[fmt.Sprint("label", j)] = strings.Repeat("é", 1+(i%3)*(j%2)*100)
		}
		all[i].Series = rows.Series{
			Key:    extent.Key{Hi: rapid.Uint64Range(0, 2).Draw(t, "hi"), Lo: rapid.SampledFrom([]uint64{0, 1, 99, math.MaxUint64}).Draw(t, "lo")},
			Tenant: rapid.SampledFrom([]string{"a", "b"}).Draw(t, "tenant"),
			Labels: rows.EncodeLabels(labels.FromMap(set)),
		}
		all[i].Samples = drawSamples(t)
	}
	parttest.Sort(all)
	return all
}

func requireSameSamples(t require.TestingT, want, got *rows.Samples) {
	require.Equal(t, want.Len(), got.Len())
	require.Contains(t, []int{0, got.Len()}, len(got.Extras))
	for i := range want.Times {
		if want.Times[i] != got.Times[i] || want.Values[i] != got.Values[i] || want.Extra(i) != got.Extra(i) {
			require.Equal(t, want, got, "row %d", i)
		}
	}
}

func requireSame(t require.TestingT, want, got []parttest.Series) {
	require.Len(t, got, len(want))
	for i := range want {
		require.Equal(t, want[i].Series, got[i].Series)
		requireSameSamples(t, &want[i].Samples, &got[i].Samples)
	}
}

func TestRowsRoundTripBitForBit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := drawSeries(t)
		r := parttest.Open(t, parttest.Write(t, all, rapid.SampledFrom([]int64{1, 500, 0}).Draw(t, "block")))
		requireSame(t, all, parttest.Read(t, r))
		require.Equal(t, extent.All, r.Footer().Keys)

		for _, s := range all {
			blocks := r.Footer().BlocksIn(extent.Range{First: s.Key, Last: s.Key})
			require.Len(t, blocks, 1)
			contents, err := r.Block(blocks[0])
			require.NoError(t, err)
			i, found, err := contents.Find(&s.Series)
			require.NoError(t, err)
			require.True(t, found)
			one, err := contents.Series(i)
			require.NoError(t, err)
			require.Equal(t, s.Series, *one)
			_, found, err = contents.Find(&rows.Series{Key: s.Key, Tenant: "other", Labels: s.Labels})
			require.NoError(t, err)
			require.False(t, found)

			minT := rapid.SampledFrom(s.Times).Draw(t, "min") + rapid.Int64Range(-1, 1).Draw(t, "nudge")
			maxT := rapid.SampledFrom(s.Times).Draw(t, "max")
			want, got := s.Clone(), rows.Samples{}
			want.Trim(minT, maxT)
			require.NoError(t, contents.Samples(i, minT, maxT, &got))
			requireSameSamples(t, &want, &got)
			require.True(t, want.Len() == 0 || blocks[0].During(minT, maxT))
		}
	})
}

func TestFooterRoundTrips(t *testing.T) {
	for _, n := range []int{0, 900} { // 900 blocks make a footer too long for the first read
		var file bytes.Buffer
		w := part.NewWriter(&file, 1)
		require.NoError(t, add(w, parttest.Workload(900, 0, 2)[:n]))
		written, err := w.Finish(parttest.Footer(7, extent.All))
		require.NoError(t, err)
		require.Equal(t, written, *parttest.Open(t, file.Bytes()).Footer())
		require.Len(t, written.Blocks, max(n, 1))
		require.EqualValues(t, 2*n, written.Rows)
	}
}

func TestCopiedBlocksKeepTheirRangesAndRows(t *testing.T) {
	all := parttest.Workload(600, 0, 20)
	source := parttest.Open(t, parttest.Write(t, all, 2000))
	blocks := source.Footer().Blocks[2:5]
	raw := make([]byte, part.Bytes(blocks))
	require.NoError(t, source.ReadRaw(blocks, raw))
	keys := extent.Range{First: blocks[0].Keys.First, Last: blocks[2].Keys.Last}

	var file bytes.Buffer
	w := part.NewWriter(&file, 0)
	require.NoError(t, w.AddBlocks(blocks, raw))
	f := parttest.Footer(2, keys)
	f.Tenants = []string{"default", "elsewhere"}
	f, err := w.Finish(f)
	require.NoError(t, err)
	require.Equal(t, []string{"default"}, f.Tenants)
	for i, b := range f.Blocks {
		require.Equal(t, blocks[i].Keys, b.Keys)
	}
	want := slices.DeleteFunc(all, func(s parttest.Series) bool { return !keys.Contains(s.Key) })
	requireSame(t, want, parttest.Read(t, parttest.Open(t, file.Bytes())))

	raw[len(raw)-1]++
	var damage *part.CorruptError
	require.ErrorAs(t, part.NewWriter(&file, 0).AddBlocks(blocks, raw), &damage)
	require.Equal(t, blocks[2].Keys, damage.Keys)
}

// A node that supplies blocks has several tasks fill one buffer. The race detector is this test's judge.
func TestDecodingReadsNothingPastTheBlock(t *testing.T) {
	source := parttest.Open(t, parttest.Write(t, parttest.Workload(600, 0, 20), 2000))
	for _, b := range source.Footer().Blocks {
		buf := make([]byte, b.Size+8)
		require.NoError(t, source.ReadRaw([]part.Block{b}, buf[:b.Size]))
		neighbour := sched.NewGroup(sched.Real)
		neighbour.Go(func() { copy(buf[b.Size:], "the next") })
		contents, err := part.Decode("part", b, buf[:b.Size])
		require.NoError(t, err)
		require.NoError(t, contents.Samples(contents.Len()-1, math.MinInt64, math.MaxInt64, &rows.Samples{}))
		neighbour.Wait()
	}
}

func TestParallelWriteHoldsTheSameRows(t *testing.T) {
	all := parttest.Workload(40_000, 0, 2)
	var file bytes.Buffer
	w := part.NewWriter(&file, 0)
	require.NoError(t, addParallel(w, sched.Real, 2, all))
	f, err := w.Finish(parttest.Footer(1, extent.All))
	require.NoError(t, err)
	require.Equal(t, []string{"default"}, f.Tenants)
	require.Equal(t, all, parttest.Read(t, parttest.Open(t, file.Bytes())))
}

func TestWriterRefusesDisorder(t *testing.T) {
	all := parttest.Workload(2, 0, 2)
	for _, blockBytes := range []int64{1, 0} {
		writer := func() *part.Writer { return part.NewWriter(new(bytes.Buffer), blockBytes) }
		require.ErrorContains(t, add(writer(), []parttest.Series{all[1], all[0]}), "out of order")
		require.ErrorContains(t, add(writer(), []parttest.Series{all[0], all[0]}), "out of order")
		require.ErrorContains(t, writer().Add(&all[0].Series, &rows.Samples{Times: []int64{2, 1}, Values: []uint64{0, 0}}), "out of order")

		w := writer()
		require.NoError(t, add(w, all))
		_, err := w.Finish(parttest.Footer(1, extent.Range{Last: all[0].Key}))
		require.ErrorContains(t, err, "outside")
	}
}

func TestReferenceWorkloadStaysSmall(t *testing.T) {
	const series, steps = 6000, 264
	file := parttest.Write(t, parttest.Workload(series, 0, steps), 0)
	require.Less(t, float64(len(file))/(series*steps), 1.3)
}

func TestNames(t *testing.T) {
	name := part.Name(parttest.Day, 0xc0ffee)
	require.Equal(t, "2024-10-04_0000000000c0ffee.part", name)
	day, id, ok := part.ParseName(name)
	require.Equal(t, []any{parttest.Day, lineage.PartID(0xc0ffee), true}, []any{day, id, ok})
	for _, bad := range []string{"", "x.part", name + ".upload", strings.TrimSuffix(name, part.Suffix), "2024-10-04_0000000000C0FFEE.part"} {
		_, _, ok := part.ParseName(bad)
		require.False(t, ok, bad)
	}
}
