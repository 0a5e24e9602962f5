package pairs

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// The oracle is the exact rule of journal/pairs.md again, a row at a time and with nothing kept between windows.

// sample is a row of a twin.
type sample struct {
	twin int
	t, v float64
}

// oracle has the live rows of a window, by twin.
type oracle struct {
	twins        [][]sample
	after, until float64
	// function is "", "delta" or "increase".
	function string
	step     float64
}

func within(all []sample, after, before float64) []sample {
	return slices.DeleteFunc(slices.Clone(all), func(s sample) bool { return s.t <= after || s.t >= before })
}

// adds returns what some rows of a twin add to the time between two others.
func (o *oracle) adds(own []sample, after, before float64) []sample {
	n, first, last := len(own), after == o.after, before > o.until
	missed, left, right := own, own[0].t-after, before-own[n-1].t
	switch leftIsNearer := last || !first && left <= right; {
	case first && last:
		return own
	case n == 1:
	case !first && !last && left+right < (own[1].t-own[0].t)/2:
		missed = own[1 : n-1]
	case leftIsNearer && left < own[1].t-own[0].t:
		missed = own[1:]
	case !leftIsNearer && right < own[n-1].t-own[n-2].t:
		missed = own[:n-1]
	}
	enough := len(missed) >= 2 || first && before-own[0].t >= 2*o.step || last && own[n-1].t-after >= 2*o.step
	reach := 1.1 * o.step
	mends := first && left < reach && before-after >= reach || last && right-1 < reach && o.until-after >= reach
	switch {
	case o.function == "" && enough:
		return missed
	case o.function != "" && (enough || mends):
		return own
	}
	return nil
}

// rows returns those that are taken between two times.
func (o *oracle) rows(after, before float64) (taken []sample) {
	var most []sample
	count := 0
	for _, tw := range o.twins {
		if own := within(tw, after, before); len(own) > count && o.adds(own, after, before) != nil {
			most, count = o.adds(own, after, before), len(own)
		}
	}
	if whole := after == o.after && before > o.until; count == 0 || whole && count == 1 {
		return most
	} else if whole {
		o.step = (most[count-1].t - most[0].t) / float64(count-1)
		spans := func(own []sample) bool {
			return len(own) > 1 && max(own[0].t-o.after, o.until-own[len(own)-1].t) < 1.1*o.step
		}
		if i := slices.IndexFunc(o.twins, spans); o.function != "" && !spans(most) && i >= 0 {
			most = o.twins[i]
		}
	}
	for i, s := range most {
		if i == 0 || o.function == "" || o.function == "increase" && o.resetWithin(after, s.t) {
			taken = append(taken, o.rows(after, s.t)...)
		}
		taken, after = append(taken, s), s.t
	}
	return append(taken, o.rows(after, before)...)
}

func (o *oracle) resetWithin(after, before float64) bool {
	for _, tw := range o.twins {
		for i := 1; i < len(tw); i++ {
			if tw[i].v < tw[i-1].v && tw[i].t > after && tw[i-1].t < before {
				return true
			}
		}
	}
	return false
}

// across returns the length and the rise of the shortest step that spans two rows, in either's twin. The length is infinite if none does.
func (o *oracle) across(from, to sample) (shortest, rise float64) {
	shortest = math.Inf(1)
	for _, tw := range [][]sample{o.twins[to.twin], o.twins[from.twin]} {
		for i := 1; i < len(tw); i++ {
			if a, b := tw[i-1], tw[i]; a.t <= from.t && to.t <= b.t && b.t-a.t < shortest {
				if shortest, rise = b.t-a.t, b.v-a.v; rise < 0 && o.function == "increase" {
					rise = b.v
				}
			}
		}
	}
	return shortest, rise
}

// avoidBursts moves each switch by up to two rows, to where a counter rose by less than half as much.
func (o *oracle) avoidBursts(taken []sample) []sample {
	var runs [][]sample
	for n, s := range taken {
		if n == 0 || s.twin != taken[n-1].twin {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], s)
	}
	for n := 1; n < len(runs); n++ {
		out, in := runs[n-1], runs[n]
		from, to := out[len(out)-1], in[0]
		later, earlier := within(o.twins[from.twin], from.t, math.Inf(1)), within(o.twins[to.twin], math.Inf(-1), to.t)
		_, least := o.across(from, to)
		for _, by := range []int{1, -1, 2, -2} {
			var a, b []sample
			if by > 0 && by <= len(later) {
				a, b = slices.Concat(out, later[:by]), within(in, later[by-1].t, math.Inf(1))
			} else if first := len(earlier) + by; by < 0 && first >= 0 {
				a, b = within(out, math.Inf(-1), earlier[first].t), slices.Concat(earlier[first:], in)
			}
			if len(a) == 0 || len(b) == 0 || o.resetWithin(min(from.t, a[len(a)-1].t), max(to.t, b[0].t)) {
				continue
			}
			if millis, rise := o.across(a[len(a)-1], b[0]); !math.IsInf(millis, 1) && rise < least/2 {
				runs[n-1], runs[n], least = a, b, rise
			}
		}
	}
	return slices.Concat(runs...)
}

// change returns the increase or the delta of the window.
func (o *oracle) change() float64 {
	taken := o.rows(o.after, o.until+1)
	if len(taken) < 2 {
		return math.NaN()
	} else if o.function == "increase" {
		taken = o.avoidBursts(taken)
	}
	var sum, seen, carried float64
	for n := 1; n < len(taken); n++ {
		from, to := taken[n-1], taken[n]
		shortest, rise := o.across(from, to)
		switch millis := to.t - from.t; {
		case !math.IsInf(shortest, 1):
			sum, seen = sum+rise*millis/shortest, seen+millis
		case millis <= 300_000 || millis < 2.2*o.step:
			carried += millis
		default:
			carried += o.step
		}
	}
	edges := []float64{taken[0].t - o.after, o.until - taken[len(taken)-1].t}
	for i := range edges {
		if edges[i] >= 1.1*o.step {
			edges[i] = o.step / 2
		}
	}
	if o.function == "increase" && sum > 0 {
		edges[0] = min(edges[0], seen*taken[0].v/sum)
	}
	return sum * (seen + carried + edges[0] + edges[1]) / seen
}

// flakyTwins returns the rows of two to four agents that fail now and then. Some count for themselves, and some clocks are wrong.
func flakyTwins(random *rand.Rand, interval int64) (twins []*rows.Samples) {
	target, resets := []float64{1e6}, pick(random, 0, 0.01, 0.1)
	for range scrapes {
		if target = append(target, target[len(target)-1]+pick(random, 0, 0, 6, 600.0)); random.Float64() < resets {
			target[len(target)-1] = 0
		}
	}
	for range pick(random, 2, 2, 3, 4) {
		s, up, jitter := new(rows.Samples), random.IntN(2) == 0, pick(random, 1, 5, interval/4)
		fails, returns, marks := pick(random, 0, 0.02, 0.1, 0.3), pick(random, 1, 0.3, 0.03), random.IntN(2) == 0
		skew, lead := pick(random, 0, 0, interval*4/5), pick(random, 0, 0, 6e4)
		for at := pick(random, 0, random.Int64N(interval)); at < scrapes*interval; at += interval {
			wasUp, t := up, at+skew+random.Int64N(jitter)
			if up = random.Float64() < map[bool]float64{true: 1 - fails, false: returns}[up]; up {
				s.Append(t, math.Float64bits(target[(at+interval/2)/interval]+lead), "")
			} else if wasUp && marks {
				s.Append(t, value.StaleNaN, "")
			}
		}
		twins = append(twins, s)
	}
	return twins
}

// asHistograms returns twins whose live rows are histograms with their values as counts.
func asHistograms(twins []*rows.Samples) (all []*rows.Samples) {
	for _, floats := range twins {
		s, live := new(rows.Samples), withoutMarkers(floats)
		for i, t := range live.Times {
			addHistogram(s, t, math.Float64frombits(live.Values[i]), 0, histogram.UnknownCounterReset)
		}
		all = append(all, s)
	}
	return all
}

func TestTheJoinIsTheOracles(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 2))
		twins := flakyTwins(random, interval)
		floats, histograms := join(t, twins...), join(t, asHistograms(twins)...)
		histograms.WithoutBuckets = seed%2 == 0
		for range 20 {
			until := random.Int64N(scrapes * interval)
			after := until - pick[int64](random, 30_000, 60_000, 300_000, 1_000_000)
			o := &oracle{after: float64(after), until: float64(until)}
			for n, s := range twins {
				var own []sample
				for i, at := range s.Times {
					if after < at && at <= until && s.Values[i] != value.StaleNaN {
						own = append(own, sample{n, float64(at), math.Float64frombits(s.Values[i])})
					}
				}
				o.twins = append(o.twins, own)
			}
			want := new(rows.Samples)
			for _, s := range o.rows(o.after, o.until+1) {
				want.Append(int64(s.t), math.Float64bits(s.v), "")
			}
			require.Equal(t, want, floats.Rows(after, until), "seed %d", seed)
			for _, o.function = range []string{"increase", "delta"} {
				for _, pair := range []*Joined{floats, histograms} {
					require.InDelta(t, o.change(), result(pair, o.function, after, until), 1e-5, "%s, seed %d", o.function, seed)
				}
			}
		}
	}
}

func TestNoChangeDependsOnTheDifferenceBetweenTwins(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 3))
		twins := flakyTwins(random, interval)
		// The counter is never reset, and far from zero.
		apart := func(by float64) *Joined {
			var all []*rows.Samples
			for n, s := range twins {
				moved := new(rows.Samples)
				for _, at := range withoutMarkers(s).Times {
					moved.Append(at, math.Float64bits(1e8+float64(at/40_000*7)+by*float64(n)), "")
				}
				all = append(all, moved)
			}
			return join(t, all...)
		}
		same, others := apart(0), []*Joined{apart(3), apart(-1e7)}
		for range 20 {
			until := random.Int64N(scrapes * interval)
			after := until - pick[int64](random, 30_000, 60_000, 300_000, 1_000_000)
			for _, function := range []string{"rate", "increase", "irate", "resets", "delta", "idelta", "deriv"} {
				for _, other := range others {
					require.InDelta(t, result(same, function, after, until), result(other, function, after, until), 1e-6, "%s, seed %d", function, seed)
				}
			}
		}
	}
}

func TestAnInstantNeverGoesBackToAnOlderRow(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 4))
		interval := pick[int64](random, 15_000, 60_000, 180_000, 400_000)
		twins := flakyTwins(random, interval)
		// What is shown changes only when a row enters the lookback or leaves it.
		var instants []int64
		for _, s := range twins {
			for _, at := range s.Times {
				instants = append(instants, at, at+lookback)
			}
		}
		slices.Sort(instants)
		pair, shown := join(t, twins...), int64(0)
		for _, at := range instants {
			row, found := pair.Latest(at-lookback, at)
			someHasIt := slices.ContainsFunc(twins, func(s *rows.Samples) bool {
				last := firstAfter(s.Times, at) - 1
				return last >= 0 && s.Times[last] > at-lookback && s.Values[last] != value.StaleNaN
			})
			if found != someHasIt || found && (row.Time < shown || row.Value == value.StaleNaN) {
				t.Fatalf("seed %d: at %d it shows %+v (%t), after a row of %d", seed, at, row, found, shown)
			}
			shown = max(shown, row.Time)
		}
	}
}
