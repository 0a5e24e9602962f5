package pairs

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// BenchmarkLongWindow joins the windows of a day's graph of a day, over twins that each miss a scrape in fifty.
func BenchmarkLongWindow(b *testing.B) {
	const day = 24 * 60 * 60 * 1000
	scrape := func(add func(s *rows.Samples, at int64)) []*rows.Samples {
		random, twins := rand.New(rand.NewPCG(1, 2)), []*rows.Samples{{}, {}}
		for agent, s := range twins {
			for at := int64(agent) * 6000; at < 2*day; at += interval {
				if random.IntN(50) > 0 {
					add(s, at+random.Int64N(5))
				}
			}
		}
		return twins
	}
	floats := scrape(func(s *rows.Samples, at int64) { s.Append(at, math.Float64bits(float64(at)), "") })
	histograms := scrape(func(s *rows.Samples, at int64) { addHistogram(s, at, float64(at), 0, histogram.UnknownCounterReset) })
	run := func(name string, twins []*rows.Samples, window func(pair *Joined, after, until int64)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				pair := join(b, twins...)
				for end := int64(day); end < 2*day; end += 60_000 {
					window(pair, end-day, end)
				}
			}
		})
	}
	run("rate", floats, func(pair *Joined, after, until int64) { pair.Rise(after, until) })
	run("avg_over_time", floats, func(pair *Joined, after, until int64) { pair.Points("avg_over_time", after, until) })
	run("rate of histograms", histograms, func(pair *Joined, after, until int64) { pair.Points("rate", after, until) })
}
