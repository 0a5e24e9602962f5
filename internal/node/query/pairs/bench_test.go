package pairs

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// BenchmarkLongWindow joins the windows of a day's graph of a day, over twins that each miss a scrape in fifty.
func BenchmarkLongWindow(b *testing.B) {
	const day = 24 * 60 * 60 * 1000
	random, twins := rand.New(rand.NewPCG(1, 2)), []*rows.Samples{{}, {}}
	for agent, s := range twins {
		for at := int64(agent) * 6000; at < 2*day; at += interval {
			if random.IntN(50) > 0 {
				s.Append(at+random.Int64N(5), math.Float64bits(float64(at)), "")
			}
		}
	}
	for _, function := range []string{"rate", "avg_over_time"} {
		b.Run(function, func(b *testing.B) {
			for b.Loop() {
				pair := join(b, twins...)
				for end := int64(day); end < 2*day; end += 60_000 {
					pair.Points(function, end-day, end)
				}
			}
		})
	}
}
