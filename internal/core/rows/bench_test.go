package rows_test

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// BenchmarkSet measures what treating rows as a set costs one series of an hour.
func BenchmarkSet(b *testing.B) {
	const count = 240
	random := rand.New(rand.NewPCG(1, 1))
	var inOrder, retried, shuffled rows.Samples
	for i, other := range random.Perm(count) {
		inOrder.Append(int64(i), uint64(i), "")
		shuffled.Append(int64(other), uint64(other), "")
		retried.Append(int64(i), uint64(i), "")
		if earlier := max(0, i-random.IntN(40)); i%20 == 0 {
			retried.Append(int64(earlier), uint64(earlier), "")
		}
	}
	for _, c := range []struct {
		name  string
		input *rows.Samples
		apply func(*rows.Samples)
	}{
		{"in order", &inOrder, (*rows.Samples).Normalize},
		{"one in 20 retried", &retried, (*rows.Samples).Normalize},
		{"shuffled", &shuffled, (*rows.Samples).Normalize},
		{"merge with a copy", &inOrder, func(s *rows.Samples) { s.Merge(&inOrder) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			var s rows.Samples
			for b.Loop() {
				s.Reset()
				s.AppendAll(c.input)
				c.apply(&s)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/row")
		})
	}
}

// BenchmarkDecode reads one scrape whose series the decoder already knows.
func BenchmarkDecode(b *testing.B) {
	const count = 2000
	table, batch := rows.NewSeriesTable(0), new(rows.Batch)
	for i := range count {
		series := table.Intern("t", string(rows.AppendLabel(nil, "i", strconv.Itoa(i))))
		batch.Add(series, int64(i/10), math.Float64bits(float64(i)), "")
	}
	encoder, decoder := rows.NewEncoder(), rows.NewDecoder(table)
	buf, defined := encoder.Append(nil, batch.Pack())
	require.NoError(b, decoder.Learn(buf))
	encoder.Confirm(defined)
	buf, _ = encoder.Append(nil, batch.Pack())
	for b.Loop() {
		_, err := decoder.Decode(buf)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/row")
}
