package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// usefulStep is how finely the time until a node is useful is measured.
const usefulStep = 100 * time.Millisecond

func usefulSpan(after time.Duration) time.Duration { return min(5*time.Second, after/2) }

// servedWell returns a test of the requests that went through some nodes in a span of time.
func (t traffic) servedWell(calm window, returned []string, span time.Duration) func(from time.Time) bool {
	own := []requests{t.writes.via(returned), t.queries.via(returned)}
	limits := []float64{maxP99Ratio * t.writes.in(calm).P99, maxP99Ratio * t.queries.in(calm).P99}
	return func(from time.Time) bool {
		for i, rs := range own {
			// A node that is not ready has no clients, and so no slow ones.
			if s := rs.in(window{from, from.Add(span)}); s.Failed > 0 || s.P99 > limits[i] || rs.in(window{from, from.Add(usefulStep)}).Requests == 0 {
				return false
			}
		}
		return true
	}
}

// awaitUseful waits for as long as Pooling.After, or until the victims' clients have been served well, which settles the figure.
func (p *pool) awaitUseful(ctx context.Context, heal window) {
	const look = 2 * time.Second // also the time that the requests of a span get to end
	span := usefulSpan(p.After)
	for end := time.Now().Add(p.After); ctx.Err() == nil && time.Now().Before(end); {
		wait(ctx, min(look, time.Until(end)))
		from := heal.from.Add((time.Since(heal.from) - span - look).Truncate(usefulStep))
		if from.After(heal.to) && p.traffic().servedWell(p.calm, harness.URLs(p.victims...), span)(from) {
			return
		}
	}
}

// addUseful records the longest time, of some heals, from the nodes' start until their own clients were served well:
// that is the beginning of the first stretch with no failure, and with p99s within twice the calm's.
func (r *Report) addUseful(t traffic, calm window, heals []window, returned []string, after time.Duration) {
	const step, maxSeconds = usefulStep, 10
	span := usefulSpan(after)
	servedWell := t.servedWell(calm, returned, span)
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

	// Work that a heal has only put off would show here.
	var aftermaths []window
	for _, heal := range heals {
		aftermaths = append(aftermaths, window{heal.to, heal.to.Add(span)})
	}
	r.add("after_write_p99_ms", loadgen.Summarize(t.writes.during(aftermaths...), nil).P99)
	r.add("after_query_p99_ms", loadgen.Summarize(t.queries.during(aftermaths...), nil).P99)
}
