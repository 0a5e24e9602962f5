package placement

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// The spans over which rates are measured. Agents send in bursts, a scrape apart,
// so both are multiples of the usual intervals.
const (
	RecentSpan = 30 * time.Second
	SteadySpan = 2 * time.Minute
)

// Load is what a node has measured of one shard.
type Load struct {
	_ struct{} `cbor:",toarray"`
	// Bytes is that of the open days, which are all that a new member copies.
	Bytes int64
	// Steady and Recent are rows a second, over their spans or as much of them as was Watched.
	// Balance goes by the first. Splits, which copy nothing, and relief go by the second.
	Steady, Recent int64
	Watched        time.Duration
	// Quantiles are sorted keys, each the middle of an equal share of whichever of the
	// rate and the bytes is heavier. Only a shard that is Heavy has any.
	Quantiles []extent.Key
}

// Heavy is the load above which a shard may be split. Its zero value makes none heavy.
type Heavy struct {
	Bytes, RowsPerSecond int64
	// ShelfBytes is the same for a shelf.
	ShelfBytes int64
	// MovingShelfBytes, if set, is the size above which a shelf that has a former keeper may be halved.
	MovingShelfBytes int64 `cbor:",omitempty"`
}

// Times returns how many times heavier than h a load is, in bytes and in rate.
func (h Heavy) Times(l Load) (bytes, rate float64) {
	if h.Bytes == 0 {
		return 0, 0
	}
	return float64(l.Bytes) / float64(h.Bytes), float64(l.Recent) / float64(h.RowsPerSecond)
}

// Share estimates the load on some of a shard's keys. It has no quantiles.
func (l Load) Share(keys extent.Range) Load {
	var inside int64
	for _, quantile := range l.Quantiles {
		if keys.Contains(quantile) {
			inside++
		}
	}
	of := func(n int64) int64 { return n * inside / int64(max(len(l.Quantiles), 1)) }
	return Load{Bytes: of(l.Bytes), Steady: of(l.Steady), Recent: of(l.Recent)}
}

// Plus returns the bytes and the rates of two loads together.
func (l Load) Plus(o Load) Load {
	return Load{Bytes: l.Bytes + o.Bytes, Steady: l.Steady + o.Steady, Recent: l.Recent + o.Recent}
}

func (f Fleet) total() (sum Load) {
	for _, s := range f.Shards {
		sum = sum.Plus(s.Load)
	}
	return sum
}

// Surging reports whether the fleet's recent rate is far from its steady one, as it is
// while agents send a backlog and for a while after. Neither then says what the load will be.
func (f Fleet) Surging() bool {
	const within = 0.2
	sum := f.total()
	return !f.idle(sum) && float64(max(sum.Recent-sum.Steady, sum.Steady-sum.Recent)) > within*float64(sum.Steady)
}

// Steady reports whether the rates have been fit to balance by for long enough.
func (f Fleet) Steady(policy Policy) bool {
	const settles = 4
	return f.Rested >= settles*policy.Settle || f.idle(f.total())
}

// idle reports whether there are too few rows to put any node out of balance.
func (f Fleet) idle(sum Load) bool {
	return f.perNode(max(sum.Steady, sum.Recent)) <= tolerance*slightRowsPerSecond
}
