package pairs

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

const (
	interval = 15_000
	scrapes  = 100
	stale    = -1
)

func join(r Reading, twins ...*rows.Samples) *rows.Samples {
	var t Twins
	for _, s := range twins {
		t.Members = append(t.Members, Series{Samples: s})
	}
	return t.Join(r)
}

// seconds returns samples from times in seconds, each followed by its value.
func seconds(points ...float64) *rows.Samples {
	s := new(rows.Samples)
	for p := range slices.Chunk(points, 2) {
		bits := math.Float64bits(p[1])
		if p[1] == stale {
			bits = value.StaleNaN
		}
		s.Append(int64(p[0]*1000), bits, "")
	}
	return s
}

// drawPair returns two agents' rows of a counter that rises by one each millisecond. The agents
// take turns to be down, and may leave a stale marker when they go.
func drawPair(t *rapid.T, outages int, lead float64) []*rows.Samples {
	var down [2][scrapes]bool
	for i := range outages {
		agent, from := rapid.IntRange(0, 1).Draw(t, "agent"), 10+20*i
		for n := range rapid.IntRange(1, 12).Draw(t, "length") {
			down[agent][from+n] = true
		}
	}
	twins, marks := []*rows.Samples{{}, {}}, rapid.Bool().Draw(t, "marks")
	for agent, s := range twins {
		phase := rapid.Int64Range(0, interval-1).Draw(t, "phase")
		for i := range int64(scrapes) {
			at := i*interval + phase + rapid.Int64Range(0, 5).Draw(t, "jitter")
			if !down[agent][i] {
				s.Append(at, math.Float64bits(1e9+float64(at)+lead*float64(agent)), "")
			} else if marks && !down[agent][i-1] {
				s.Append(at, value.StaleNaN, "")
			}
		}
	}
	return twins
}

func TestAPairLooksLikeOneAgentThatNeverFails(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		outages := rapid.IntRange(0, 4).Draw(t, "outages")
		lead := rapid.SampledFrom([]float64{0, 20_000, -20_000, 5e8, -5e8}).Draw(t, "lead")
		joined := join(Reading{MaxTime: scrapes*interval + 5, Counter: true}, drawPair(t, outages, lead)...)

		require.NotContains(t, joined.Values, value.StaleNaN)
		require.InDelta(t, scrapes, joined.Len(), float64(outages)) // jitter may tip one row at each
		for i := 1; i < joined.Len(); i++ {
			step := joined.Times[i] - joined.Times[i-1]
			require.InDelta(t, interval, step, interval/2+20)
			rise := math.Float64frombits(joined.Values[i]) - math.Float64frombits(joined.Values[i-1])
			require.InDelta(t, step, rise, min(math.Abs(lead), 2*interval)+0.01)
			require.GreaterOrEqual(t, rise, 0.0)
		}
	})
}

func TestAHealthyPairIsItsLeaderInAnyWindows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := Reading{Start: 20 * interval, Step: rapid.Int64Range(8*interval, 20*interval).Draw(t, "step")}
		r.Width = rapid.Int64Range(interval+10, 4*interval).Draw(t, "width")
		twins := []*rows.Samples{{}, {}}
		for agent, s := range drawPair(t, 0, 0) {
			for end := r.Start; end < 90*interval; end += r.Step {
				window := slice(s, firstAfter(s.Times, end-r.Width), firstAfter(s.Times, end))
				twins[agent].AppendAll(&window)
			}
		}
		require.Equal(t, twins[0], join(r, twins...))
	})
}

func TestJoin(t *testing.T) {
	for name, c := range map[string]struct {
		counter    bool
		a, b, want *rows.Samples
	}{
		"the leader dies": {
			a: seconds(0, 1, 10, 2), b: seconds(3, 1, 13, 2, 23, 3, 33, 4), want: seconds(0, 1, 10, 2, 23, 3, 33, 4),
		},
		"the leader starts late": {
			a: seconds(20, 3, 30, 4), b: seconds(3, 1, 13, 2, 23, 3, 33, 4), want: seconds(3, 1, 13, 2, 20, 3, 30, 4),
		},
		"the series ends when both say so": {
			a: seconds(0, 1, 10, 1, 20, stale), b: seconds(3, 1, 13, 1, 23, stale), want: seconds(0, 1, 10, 1, 23, stale),
		},
		"or when the only one alive does": {
			a: seconds(0, 1, 10, 1), b: seconds(3, 1, 13, 1, 23, 1, 33, stale), want: seconds(0, 1, 10, 1, 23, 1, 33, stale),
		},
		"the interval grows": {
			a: seconds(0, 1, 1, 1, 2, 1, 3, 1, 4, 1, 14, 1, 24, 1, 34, 1), b: seconds(0, 2, 1, 2, 2, 2, 3, 2, 4, 2, 14, 2, 24, 2, 34, 2),
			want: seconds(0, 1, 1, 1, 2, 1, 3, 1, 4, 1, 14, 1, 24, 1, 34, 1),
		},
		"a true reset at the switch stays": {
			counter: true,
			a:       seconds(0, 100, 10, 110), b: seconds(3, 103, 13, 113, 23, 2, 33, 12), want: seconds(0, 100, 10, 110, 23, 2, 33, 12),
		},
		"a counter of its own goes on from the other's, until it is reset": {
			counter: true,
			a:       seconds(0, 100, 10, 110), b: seconds(0, 10, 10, 20, 20, 30, 30, 5), want: seconds(0, 100, 10, 110, 20, 120, 30, 5),
		},
		"a gauge is never shifted": {
			a: seconds(0, 100, 10, 110), b: seconds(0, 10, 10, 20, 20, 30), want: seconds(0, 100, 10, 110, 20, 30),
		},
	} {
		require.Equal(t, c.want, join(Reading{MaxTime: 39_000, Counter: c.counter}, c.a, c.b), name)
	}
}
