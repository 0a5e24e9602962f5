package bench

import (
	"fmt"
	"time"
)

// addUseful records the longest time, of some heals, from the nodes' start until their own clients were served well:
// that is the beginning of the first stretch with no failure, and with p99s within twice the calm's.
func (r *Report) addUseful(t traffic, calm window, heals []window, returned []string, after time.Duration) {
	const step, maxSeconds = 100 * time.Millisecond, 10
	span := min(5*time.Second, after/2)
	own := []requests{t.writes.via(returned), t.queries.via(returned)}
	limits := []float64{maxP99Ratio * t.writes.in(calm).P99, maxP99Ratio * t.queries.in(calm).P99}
	servedWell := func(from time.Time) bool {
		for i, rs := range own {
			// A node that is not ready has no clients, and so no slow ones.
			if s := rs.in(window{from, from.Add(span)}); s.Failed > 0 || s.P99 > limits[i] || rs.in(window{from, from.Add(step)}).Requests == 0 {
				return false
			}
		}
		return true
	}
	var longest time.Duration
	for _, heal := range heals {
		from, last := heal.from.Add(step), heal.to.Add(after-span)
		for !from.After(last) && !servedWell(from) {
			from = from.Add(step)
		}
		if longest = max(longest, from.Sub(heal.from)); from.After(last) {
			r.Misses = append(r.Misses, fmt.Sprintf("the node's own clients were still served badly %v after a heal", after))
		}
	}
	r.atMost("useful_seconds", longest.Seconds(), maxSeconds)
}
