package pairs

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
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

// call returns what the engine's function makes of a window's points.
func call(function string, points promql.Series, after, until int64) (promql.Vector, annotations.Annotations) {
	if len(points.Floats)+len(points.Histograms) == 0 {
		return nil, nil
	}
	args := parser.Expressions{&parser.MatrixSelector{VectorSelector: &parser.VectorSelector{}, Range: time.Duration(until-after) * time.Millisecond}}
	return promql.FunctionCalls[function](nil, promql.Matrix{points}, args, &promql.EvalNodeHelper{Ts: until})
}

// result returns a function's value for a window, or that histogram's count. It is NaN if there is none.
func result(j *Joined, function string, after, until int64) float64 {
	got, _ := call(function, j.Points(function, after, until), after, until)
	if len(got) == 0 {
		return math.NaN()
	}
	return amount{got[0].F, got[0].H}.size()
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
		const end = scrapes*interval + 5
		outages := rapid.IntRange(0, 4).Draw(t, "outages")
		lead := rapid.SampledFrom([]float64{0, 20_000, -20_000, 5e8, -5e8}).Draw(t, "lead")
		twins, width := drawPair(t, outages, lead), rapid.Int64Range(4*interval, end).Draw(t, "width")
		pair := join(t, twins...)
		for at := int64(interval + 5); at < scrapes*interval; at += 1000 {
			_, found := pair.Latest(at-lookback, at)
			require.True(t, found, at)
			if at >= width {
				require.InEpsilon(t, 1000, result(pair, "rate", at-width, at), 1e-6, at)
			}
		}
		// One missed scrape is not filled. Nor are two, at times, if the twins scrape within jitter of each other.
		joined, unfilled := pair.Rows(-1, end), 1
		if apart := (twins[0].Times[0] - twins[1].Times[0] + interval) % interval; min(apart, interval-apart) <= 20 {
			unfilled = 2
		}
		require.NotContains(t, joined.Values, value.StaleNaN)
		require.GreaterOrEqual(t, joined.Len(), max(withoutMarkers(twins[0]).Len(), withoutMarkers(twins[1]).Len(), scrapes-unfilled*outages))
		require.LessOrEqual(t, joined.Len(), scrapes)
		for i := 1; i < joined.Len(); i++ {
			require.GreaterOrEqual(t, joined.Times[i]-joined.Times[i-1], int64(interval/2-10), "one scrape is there twice")
			require.LessOrEqual(t, joined.Times[i]-joined.Times[i-1], int64((1+unfilled)*interval+10), "a gap is not filled")
		}
		levelled := pair.PointsAround("rate", -1, end).Floats
		for i := 1; i < len(levelled); i++ {
			require.InDelta(t, levelled[i].T-levelled[i-1].T, levelled[i].F-levelled[i-1].F, 0.01)
		}
	})
}

func TestAHealthyPairIsOneOfItsTwinsInAnyWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		step, width := rapid.Int64Range(1000, 20*interval).Draw(t, "step"), rapid.Int64Range(interval+10, 4*interval).Draw(t, "width")
		twins, jitter := []*rows.Samples{{}, {}}, rapid.SampledFrom([]int64{5, 3000}).Draw(t, "jitter")
		for agent, s := range twins {
			for at := rapid.Int64Range(0, interval-1).Draw(t, "phase"); at < scrapes*interval; at += interval {
				s.Append(at+rapid.Int64Range(0, jitter).Draw(t, "late"), uint64(agent), "")
			}
		}
		pair := join(t, twins...)
		for end := int64(20 * interval); end < 90*interval; end += step {
			leader, spare := twins[0].Times, twins[1].Times
			leader = leader[firstAfter(leader, end-width):firstAfter(leader, end)]
			spare = spare[firstAfter(spare, end-width):firstAfter(spare, end)]
			want, agent := leader, uint64(0)
			if len(spare) > len(leader) {
				want, agent = spare, 1
			}
			got := pair.Rows(end-width, end)
			require.True(t, slices.Equal(want, got.Times), "%v, not %v", got.Times, want)
			require.True(t, slices.Equal(slices.Repeat([]uint64{agent}, len(want)), got.Values), "not all of twin %d: %v", agent, got.Values)
		}
	})
}

func TestAnInstantOfAHealthyPairIsItsLeaders(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		step, width := rapid.Int64Range(1000, 20*interval).Draw(t, "step"), rapid.Int64Range(interval+10, 4*interval).Draw(t, "width")
		twins := drawPair(t, 0, 0)
		leader, spare, pair := twins[0].Times, twins[1].Times, join(t, twins...)
		for end := int64(20 * interval); end < 90*interval; end += step {
			want := leader[firstAfter(leader, end)-1]
			if newer := spare[firstAfter(spare, want):firstAfter(spare, end)]; len(newer) >= 2 { // they scrape within jitter of each other
				want = newer[len(newer)-1]
			}
			latest, _ := pair.Latest(end-width, end)
			require.Equal(t, want, latest.Time)
		}
	})
}

// Every row is within half a second of a multiple of 15 s.
func TestALeaderThatJittersHasNoGap(t *testing.T) {
	pair := join(t, seconds(0, 1, 15.5, 1, 29.5, 1, 45, 1), seconds(0.5, 2, 15.5, 2, 30.5, 2, 45, 2))
	require.Equal(t, []int64{15_500, 29_500}, pair.Rows(0, 30_000).Times)
}

// The twins scrape half an interval apart, and jitter moves the second one's rows 2 ms into each of the leader's two gaps.
func TestAGapGetsNoMoreRowsThanItLacks(t *testing.T) {
	const each = 20
	for _, spareMisses := range [][]int64{nil, {16, 18}} {
		leader, spare := seconds(), seconds()
		jitter := map[int64]int64{4: 2, 5: -2, 11: 2, 12: -2}
		for i := range int64(each) {
			if i != 5 && i != 12 {
				leader.Append(i*interval, 1, "")
			}
			if !slices.Contains(spareMisses, i) {
				spare.Append(i*interval+interval/2+jitter[i], 2, "")
			}
		}
		require.Equal(t, each-len(spareMisses), join(t, leader, spare).Rows(-3000, each*interval-3000).Len())
	}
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

func TestWhichRowsAWindowHas(t *testing.T) {
	for name, c := range map[string]struct{ a, b, want *rows.Samples }{
		"the leader dies": {
			seconds(0, 1, 10, 2), seconds(3, 1, 13, 2, 23, 3, 33, 4), seconds(3, 1, 13, 2, 23, 3, 33, 4),
		},
		"one takes over from the other": {
			seconds(0, 1, 10, 2, 20, 3, 30, 4), seconds(33, 40, 43, 50, 53, 60), seconds(0, 1, 10, 2, 20, 3, 30, 4, 43, 50, 53, 60),
		},
		"one came before the other": {
			seconds(30, 4, 40, 5, 50, 6), seconds(3, 10, 13, 20), seconds(3, 10, 13, 20, 30, 4, 40, 5, 50, 6),
		},
		"one row is taken if it is far away": {
			seconds(0, 1, 10, 2), seconds(30, 40), seconds(0, 1, 10, 2, 30, 40),
		},
		"a gap is filled": {
			seconds(0, 1, 10, 2, 40, 5, 50, 6), seconds(13, 20, 23, 30, 33, 40), seconds(0, 1, 10, 2, 23, 30, 33, 40, 40, 5, 50, 6),
		},
		"one missed scrape is not": {
			seconds(0, 1, 10, 2, 30, 4, 40, 5), seconds(3, 10, 13, 20, 23, 30), seconds(0, 1, 10, 2, 30, 4, 40, 5),
		},
		"the interval grows": {
			seconds(0, 1, 1, 1, 2, 1, 3, 1, 4, 1, 14, 1, 24, 1, 34, 1), seconds(0, 2, 1, 2, 2, 2, 3, 2, 4, 2, 14, 2, 24, 2, 34, 2),
			seconds(0, 1, 1, 1, 2, 1, 3, 1, 4, 1, 14, 1, 24, 1, 34, 1),
		},
		"a marker is no row":            {seconds(0, 1, 5, stale), seconds(2, 1, 7, stale, 37, 2), seconds(2, 1, 37, 2)},
		"one row of each is one scrape": {seconds(6, 5), seconds(42, 5), seconds(6, 5)},
	} {
		require.Equal(t, c.want, join(t, c.a, c.b).Rows(-1, 59_000), name)
	}
}

func TestWhatACounterCountsAcrossASwitch(t *testing.T) {
	for name, c := range map[string]struct {
		a, b             *rows.Samples
		increase, resets float64
	}{
		"one twin saw it all":                      {seconds(1, 100, 11, 110), seconds(1, 11, 11, 21, 21, 2, 31, 12, 41, 22), 32 * 41.0 / 40, 1},
		"the incoming twin measures the switch":    {seconds(1, 100, 11, 110, 21, 120), seconds(16, 900, 26, 918, 41, 933), (20 + 18.0/2 + 15) * 41 / 40, 0},
		"the switch moves ahead of a burst":        {seconds(1, 100, 11, 110, 21, 120), seconds(16, 900, 26, 940, 41, 955), (10 + 10.0/2 + 55) * 41 / 40, 0},
		"the outgoing twin measures it":            {seconds(21, 1e6, 31, 1e6+10, 41, 1e6+20), seconds(1, 1000, 16, 1015, 26, 1025), 41, 0},
		"a leap that neither saw is no increase":   {seconds(1, 100, 11, 110), seconds(31, 1e6, 41, 1e6+10), 41, 0},
		"nor is a drop a reset":                    {seconds(1, 1e6, 11, 1e6+10), seconds(31, 100, 41, 110), 41, 0},
		"twins that stand still apart count none":  {seconds(1, 1e6, 11, 1e6), seconds(31, 1.03e6, 41, 1.03e6), 0, 0},
		"a reset at the switch stays":              {seconds(1, 100, 11, 110, 21, 120), seconds(21, 120, 31, 10, 41, 20), 41, 1},
		"a reset that both saw counts once":        {seconds(1, 100, 11, 110, 21, 10), seconds(16, 115, 26, 10, 41, 25), 41, 1},
		"a reset that a gap hides is found":        {seconds(1, 1, 2, 2, 3, 3, 4, 4, 41, 27), seconds(4, 4, 14, 14, 24, 10, 34, 20, 41, 27), 41, 1},
		"a twin that spans the window has a burst": {seconds(1, 50, 11, 50, 21, 50), seconds(1, 50, 41, 90), 41, 0},
		"a burst in a twin's own gap is all there": {seconds(1, 50, 2, 50, 3, 50, 4, 50, 41, 90), seconds(3, 50, 13, 90, 23, 90, 33, 90), 41, 0},
	} {
		pair := join(t, c.a, c.b)
		require.InDelta(t, c.increase, result(pair, "increase", 0, 41_000), 1e-9, name)
		require.InDelta(t, c.resets, result(pair, "resets", 0, 41_000), 0, name)
		require.Equal(t, slices.Max(c.a.Times) < c.b.Times[0], pair.Unseen, name)
	}
}

func TestALongTimeThatNeitherTwinSawIsLeftOutWithAWarning(t *testing.T) {
	for hole, want := range map[float64]float64{300: 320, 301: 30} {
		pair := join(t, seconds(0, 100, 10, 110), seconds(10+hole, 5000, 20+hole, 5010))
		require.InDelta(t, want, result(pair, "increase", -1, int64(20+hole)*1000), 0.01)
		require.True(t, pair.Unseen)
	}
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
