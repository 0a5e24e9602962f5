package control

import "time"

// rateMemory is the time constant of each of a rate's two averages.
const rateMemory = 25 * time.Second

// rate is a shard's rows a second, smoothed. Agents send in bursts, a scrape
// apart. One moving average still swings with them; an average of that hardly does.
type rate struct {
	once, twice float64
	// It has been observed from began until at.
	began, at time.Duration
}

// observe notes that the rate has been rowsPerSecond since the last call, and returns the smoothed one.
func (r *rate) observe(now time.Duration, rowsPerSecond float64) int64 {
	// At first the average is over all there is. Starting from zero, a new controller would overlook hot shards.
	memory := min(r.at-r.began, rateMemory)
	share := float64(now-r.at) / float64(max(now-r.at+memory, 1))
	r.once += (rowsPerSecond - r.once) * share
	r.twice += (r.once - r.twice) * share
	r.at = now
	return int64(r.twice)
}

// surge returns how far the quicker average is ahead.
func (r *rate) surge() int64 { return int64(max(r.once-r.twice, 0)) }

func (r *rate) halve() { r.once, r.twice = r.once/2, r.twice/2 }
