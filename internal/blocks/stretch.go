package blocks

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/prometheus/prometheus/tsdb/tombstones"
)

// interval has a first and a last time.
type interval = tombstones.Interval

func overlap(a, b interval) bool { return max(a.Mint, b.Mint) <= min(a.Maxt, b.Maxt) }

// stretch picks some of a series' rows within an interval.
type stretch struct {
	interval
	// but has a bit for each of those rows in turn, which is set if it is not picked.
	but *big.Int
	// passed counts the rows that have been asked about.
	passed int
}

// picks must be asked about each row in turn.
func (s *stretch) picks(t int64) bool {
	if !s.InBounds(t) {
		return false
	}
	s.passed++
	return s.but == nil || s.but.Bit(s.passed-1) == 0
}

// picker returns a function that reports whether any stretch picks a row. It must be asked about each in turn.
func picker(all []stretch) func(t int64) bool {
	all = slices.SortedFunc(slices.Values(all), func(a, b stretch) int { return cmp.Compare(a.Mint, b.Mint) })
	return func(t int64) (picked bool) {
		for len(all) > 0 && all[0].Maxt < t {
			all = all[1:]
		}
		for i := 0; i < len(all) && all[i].Mint <= t; i++ {
			picked = all[i].picks(t) || picked
		}
		return picked
	}
}
