package control

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/quorum"
)

// rateMemory is the time constant of each of a rate's two averages.
const rateMemory = 25 * time.Second

// The fleet has slumped once its rate has been under 1/slumpShare of its average for slumpAfter.
const slumpShare, slumpAfter = 4, 10 * time.Second

// rate is a shard's rows a second, smoothed. Agents send in bursts, a scrape
// apart. One moving average still swings with them; an average of that hardly does.
type rate struct {
	last, once, twice float64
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
	r.last, r.at = rowsPerSecond, now
	return int64(r.twice)
}

// surge returns how far the quicker average is ahead, or behind.
func (r *rate) surge() int64 { return int64(r.once - r.twice) }

func (r *rate) halve() { r.once, r.twice = r.once/2, r.twice/2 }

// forgetBacklog starts every rate afresh after a slump. The averages would show
// the shape of a large backlog for minutes after it has ended.
func (w *steward) forgetBacklog(table quorum.Table, now time.Duration) {
	var last, average float64
	for _, r := range table {
		last, average = last+w.notes[r.Keys.First].rate.last, average+w.notes[r.Keys.First].rate.once
	}
	if last*slumpShare >= average {
		w.lastBusy = now
	} else if now-w.lastBusy >= slumpAfter {
		w.began, w.lastBusy = now, now
		for _, n := range w.notes {
			n.rate.began = n.rate.at
		}
	}
}
