package loadgen_test

import (
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

var start = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func TestReferenceWorkloadHasTheStatedShape(t *testing.T) {
	w := loadgen.New(loadgen.Config{Start: start})
	kinds := map[loadgen.Kind]int{}
	distinct := map[string]bool{}
	for series := range 10 * loadgen.PodSeries {
		kinds[loadgen.KindOf(series)]++
		ls := w.Labels(series, 0)
		require.Equal(t, 10, ls.Len())
		distinct[ls.String()] = true
	}
	require.Len(t, distinct, 3000)
	require.Equal(t, map[loadgen.Kind]int{
		loadgen.IntegerCounter: 41 * 30, loadgen.DecimalCounter: 9 * 30, loadgen.IntegerGauge: 20 * 30,
		loadgen.Float: 5 * 30, loadgen.Constant: 25 * 30,
	}, kinds)

	var size, rows int
	for group := range w.Groups() {
		b := loadgen.Batch{Group: group, From: 0, To: 1}
		size += len(w.AppendRequest(nil, b))
		rows += w.Rows(b)
	}
	require.Equal(t, 300_000, rows)
	require.InDelta(t, 295, size/rows, 5, "bytes a row before snappy")
}

func TestCountersNeverFall(t *testing.T) {
	w := loadgen.New(loadgen.Config{Start: start})
	for series := range 2 * loadgen.PodSeries {
		if kind := loadgen.KindOf(series); kind != loadgen.IntegerCounter && kind != loadgen.DecimalCounter {
			continue
		}
		for step := range 300 {
			require.LessOrEqual(t, w.Value(series, step), w.Value(series, step+1))
		}
	}
}

func TestTenantsAreUneven(t *testing.T) {
	w := loadgen.New(loadgen.Config{Start: start, Series: 45_000_000, Tenants: 12_000})
	sizes := map[string]int{}
	next := 0
	for _, g := range w.Groups() {
		require.Equal(t, next, g.First)
		sizes[g.Tenant] += g.End - g.First
		next = g.End
	}
	require.Equal(t, 45_000_000, next)
	require.Len(t, sizes, 12_000)
	require.InEpsilon(t, 15_000_000, sizes["tenant-0"], 0.01)
	require.Greater(t, sizes["tenant-1"], 1000*sizes["tenant-11999"])
}

func TestRequestsHoldTheWorkloadsRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := loadgen.New(loadgen.Config{
			Seed: rapid.Uint64().Draw(t, "seed"), Start: start, Series: 700, RequestRows: 7,
			Tenants:  rapid.IntRange(1, 9).Draw(t, "tenants"),
			Lifetime: rapid.SampledFrom([]int{0, 1, 40}).Draw(t, "lifetime"),
		})
		b := loadgen.Batch{Group: rapid.IntRange(0, len(w.Groups())-1).Draw(t, "group"), From: rapid.IntRange(0, 99).Draw(t, "from")}
		b.To = b.From + rapid.SampledFrom([]int{1, 1, 1, 5, 50, 1000}).Draw(t, "steps")

		type row struct {
			labels string
			time   int64
		}
		want, got := map[row]float64{}, map[row]float64{}
		for g, series := w.Groups()[b.Group], 0; g.First+series < g.End; series++ {
			for s, step := g.First+series, b.From; step < b.To; step++ {
				want[row{w.Labels(s, step).String(), w.Time(s, step)}] = w.Value(s, step)
			}
		}
		var req prompb.WriteRequest
		require.NoError(t, req.Unmarshal(w.AppendRequest(nil, b)))
		var scratch labels.ScratchBuilder
		for _, ts := range req.Timeseries {
			name := ts.ToLabels(&scratch, nil).String()
			for _, s := range ts.Samples {
				got[row{name, s.Timestamp}] = s.Value
			}
		}
		require.Len(t, want, w.Rows(b))
		require.Equal(t, want, got)
	})
}

func BenchmarkRequest(b *testing.B) {
	w := loadgen.New(loadgen.Config{Start: start})
	var raw, body []byte
	n := 0
	for b.Loop() {
		raw = w.AppendRequest(raw[:0], loadgen.Batch{Group: n % 150, From: n / 150, To: n/150 + 1})
		body = s2.EncodeSnappy(body[:cap(body)], raw)
		n++
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(n*loadgen.DefaultRequestRows), "ns/row")
	b.ReportMetric(float64(len(body))/loadgen.DefaultRequestRows, "B/row")
}
