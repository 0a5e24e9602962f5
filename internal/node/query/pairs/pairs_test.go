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
	lookback = 300_000
)

func join(t require.TestingT, twins ...*rows.Samples) *Joined {
	var all Twins
	for _, s := range twins {
		all.Members = append(all.Members, Series{Samples: s})
	}
	joined, err := all.Join()
	require.NoError(t, err)
	return joined
}

// floats returns what a function sees of twins from time 0 on.
func floats(j *Joined, function string, until int64) *rows.Samples {
	s := new(rows.Samples)
	for _, p := range j.Points(function, -1, until).Floats {
		s.Append(p.T, math.Float64bits(p.F), "")
	}
	return s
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
		pair := join(t, drawPair(t, outages, lead)...)
		joined := floats(pair, "rate", scrapes*interval+5)

		for at := int64(interval + 5); at < scrapes*interval; at += 1000 {
			_, found := pair.Latest(at-lookback, at)
			require.True(t, found, at)
		}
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
		step, width := rapid.Int64Range(1000, 20*interval).Draw(t, "step"), rapid.Int64Range(interval+10, 4*interval).Draw(t, "width")
		twins := drawPair(t, 0, 0)
		leader, pair := twins[0], join(t, twins...)
		for end := int64(20 * interval); end < 90*interval; end += step {
			want := slice(leader, firstAfter(leader.Times, end-width), firstAfter(leader.Times, end))
			require.Equal(t, &want, pair.Rows(end-width, end))
			latest, _ := pair.Latest(end-width, end)
			require.Equal(t, want.Times[want.Len()-1], latest.Time)
		}
	})
}

func TestJitterAtBothEdgesDoesNotChangeTheLeader(t *testing.T) {
	var leader, spare rows.Samples
	for _, at := range []int64{0, 15_000, 30_000, 45_000, 60_001} {
		leader.Append(at, 1, "")
	}
	for _, at := range []int64{1, 14_999, 30_001, 44_999, 59_999} {
		spare.Append(at, 2, "")
	}
	pair := join(t, &leader, &spare)
	require.Equal(t, []int64{15_000, 30_000, 45_000}, pair.Rows(0, 60_000).Times)
	require.Equal(t, []int64{45_000}, pair.Rows(30_000, 60_000).Times)
}

func TestASeriesEndsOnlyWhenNoTwinHasIt(t *testing.T) {
	for name, c := range map[string]struct {
		a, b *rows.Samples
		// It is absent from one second up to, but not including, another.
		from, to int64
	}{
		"when both say so":              {seconds(0, 1, 10, 1, 20, stale), seconds(3, 1, 13, 1, 23, stale), 23, 100},
		"not while a silent one has it": {seconds(0, 1, 10, 1), seconds(3, 1, 13, 1, 23, 1, 33, stale), 0, 0},
		"until one scrapes it again":    {seconds(0, 1, 10, 1, 20, stale), seconds(3, 1, 13, 1, 23, stale, 53, 1), 23, 53},
	} {
		for at := range int64(100) {
			_, found := join(t, c.a, c.b).Latest(-1, at*1000)
			require.Equal(t, at < c.from || at >= c.to, found, "%s, at %d", name, at)
		}
	}
}

func TestJoin(t *testing.T) {
	for name, c := range map[string]struct {
		function   string
		a, b, want *rows.Samples
	}{
		"the leader dies": {
			a: seconds(0, 1, 10, 2), b: seconds(3, 1, 13, 2, 23, 3, 33, 4), want: seconds(0, 1, 10, 2, 23, 3, 33, 4),
		},
		"the leader starts late": {
			a: seconds(20, 3, 30, 4), b: seconds(3, 1, 13, 2, 23, 3, 33, 4), want: seconds(3, 1, 13, 2, 20, 3, 30, 4),
		},
		"the interval grows": {
			a: seconds(0, 1, 1, 1, 2, 1, 3, 1, 4, 1, 14, 1, 24, 1, 34, 1), b: seconds(0, 2, 1, 2, 2, 2, 3, 2, 4, 2, 14, 2, 24, 2, 34, 2),
			want: seconds(0, 1, 1, 1, 2, 1, 3, 1, 4, 1, 14, 1, 24, 1, 34, 1),
		},
		"the time that a target was down is not its interval": {
			a: seconds(0, 1, 5, stale), b: seconds(2, 1, 7, stale, 37, 2), want: seconds(0, 1, 37, 2),
		},
		"a counter is taken from the twin that saw it all": {
			function: "rate",
			a:        seconds(0, 100, 10, 110), b: seconds(3, 13, 13, 23, 23, 2, 33, 12), want: seconds(3, 13, 13, 23, 23, 2, 33, 12),
		},
		"a true reset at the switch stays": {
			function: "rate",
			a:        seconds(0, 100, 10, 110), b: seconds(13, 113, 23, 2, 33, 12), want: seconds(0, 100, 10, 110, 23, 2, 33, 12),
		},
		"a counter of its own goes on from the other's, until it is reset": {
			function: "rate",
			a:        seconds(0, 100, 10, 110, 20, 120), b: seconds(20, 30, 30, 40, 39, 5), want: seconds(0, 100, 10, 110, 20, 120, 30, 130, 39, 5),
		},
		"the outgoing twin measures a switch to one that has just begun": {
			function: "rate",
			a:        seconds(20, 1e6, 30, 1e6+10), b: seconds(0, 1000, 10, 1010, 20, 1020), want: seconds(0, 1000, 10, 1010, 20, 1020, 30, 1030),
		},
		"a leap that neither twin saw is not the increase": {
			function: "rate",
			a:        seconds(0, 100, 10, 110), b: seconds(20, 1e6, 30, 1e6+10), want: seconds(0, 100, 10, 110, 20, 120, 30, 130),
		},
		"but a likely step is": {
			function: "rate",
			a:        seconds(0, 100, 10, 110), b: seconds(20, 122, 30, 130), want: seconds(0, 100, 10, 110, 20, 122, 30, 130),
		},
		"a gauge is never shifted": {
			a: seconds(0, 100, 10, 110), b: seconds(0, 10, 10, 20, 20, 30), want: seconds(0, 100, 10, 110, 20, 30),
		},
	} {
		require.Equal(t, c.want, floats(join(t, c.a, c.b), c.function, 39_000), name)
	}
	require.Equal(t, seconds(60, 5), floats(join(t, seconds(60, 5), seconds(420, 5)), "", 599_999), "one row of each is one scrape")
}

func TestThreeTwinsCountWithinOneOfTheBest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		twins := []*rows.Samples{{}, {}, {}}
		for agent, s := range twins {
			phase := rapid.Int64Range(0, interval-1).Draw(t, "phase")
			for i := range int64(scrapes) {
				if agent == 2 || rapid.IntRange(0, 2).Draw(t, "up") > 0 {
					s.Append(i*interval+phase, 0, "")
				}
			}
		}
		require.GreaterOrEqual(t, join(t, twins...).Rows(-1, scrapes*interval).Len(), scrapes-1)
	})
}
