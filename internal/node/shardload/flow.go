package shardload

import (
	"math/rand/v2"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

const (
	recentSeconds = int64(placement.RecentSpan / time.Second)
	steadySeconds = int64(placement.SteadySpan / time.Second)
	// sampleKeys is how many rows' keys are kept. They turn over once in placement.RecentSpan.
	sampleKeys = 512
	// quantilesLast is how long quantiles are reused, since sorting the sample is most of the cost of a report.
	quantilesLast = time.Second
)

// flow is the rows that one shard has lately taken. Its times are whole seconds of uptime.
type flow struct {
	// counts has the rows of each second up to current, which is not over. recent sums the last few.
	counts         [steadySeconds + 1]uint32
	began, current int64
	recent         int64

	// sample is a ring, and next its oldest key. owed is the fraction of a key still to be drawn.
	sample []extent.Key
	next   int
	owed   float64
	random rand.PCG

	cached   []extent.Key
	cachedAt time.Duration
}

func newFlow(now time.Duration) *flow {
	second := int64(now / time.Second)
	return &flow{began: second, current: second}
}

// count returns the rows of the second that is ago before the current one.
func (f *flow) count(ago int64) *uint32 {
	n := int64(len(f.counts))
	return &f.counts[(f.current+n-ago)%n]
}

func (f *flow) advance(now time.Duration) {
	second := int64(now / time.Second)
	for range min(second-f.current, int64(len(f.counts))) {
		f.recent -= int64(*f.count(recentSeconds))
		f.current++
		*f.count(0) = 0
	}
	f.current = max(f.current, second)
}

func (f *flow) note(now time.Duration, series []*rows.Handle) {
	if len(series) == 0 {
		return
	}
	f.advance(now)
	*f.count(0) += uint32(len(series))
	f.recent += int64(len(series))
	for f.owed += sampleKeys * float64(len(series)) / float64(f.recent); f.owed >= 1; f.owed-- {
		key := series[f.random.Uint64()%uint64(len(series))].Key
		if len(f.sample) < sampleKeys {
			f.sample = append(f.sample, key)
		} else {
			f.sample[f.next], f.next = key, (f.next+1)%sampleKeys
		}
	}
}

// rates returns a load with only the rates. The steady one weighs the middle of its span most
// and the ends hardly at all, so that it does not jump when a burst enters or leaves.
func (f *flow) rates(now time.Duration) placement.Load {
	f.advance(now)
	watched := min(f.current-f.began, steadySeconds)
	if watched == 0 {
		return placement.Load{}
	}
	var weighted, weights int64
	for ago := int64(1); ago <= watched; ago++ {
		weight := min(2*ago-1, 2*(watched-ago)+1)
		weighted, weights = weighted+weight*int64(*f.count(ago)), weights+weight
	}
	recent := (f.recent - int64(*f.count(0))) / min(watched, recentSeconds)
	return placement.Load{Steady: (weighted + weights/2) / weights, Recent: recent, Watched: time.Duration(watched) * time.Second}
}

// quantiles returns the quantiles of the recent rows, of which there must be some.
func (f *flow) quantiles(now time.Duration) []extent.Key {
	if f.cached == nil || now-f.cachedAt >= quantilesLast {
		spots := make([]spot, len(f.sample))
		for i, key := range f.sample {
			spots[i] = spot{Key: key, Bytes: 1}
		}
		f.cached, f.cachedAt = quantilesOf(spots, quantiles), now
	}
	return f.cached
}
