package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// warmth finds when nodes that share the same rows and clients had all warmed up. A cold node has its peers read for it,
// so a node is warm from when it scans its part of the pages again. That shows in any build's metrics.
type warmth struct {
	// behind has the pages by which each node is short of its part, and furthest the most that it has been.
	behind, furthest []float64
	// since is when a node last fell further behind. Chance hardly moves that, as it would the first good look.
	since time.Time
}

func newWarmth(nodes int, from time.Time) *warmth {
	return &warmth{behind: make([]float64, nodes), furthest: make([]float64, nodes), since: from}
}

// note takes the pages that each node has scanned since the last look.
func (w *warmth) note(pages []float64, at time.Time) {
	const enoughOfMean = 0.9
	part := enoughOfMean * sum(pages) / float64(len(pages))
	for i := range pages {
		if w.behind[i] += part - pages[i]; w.behind[i] >= w.furthest[i] {
			w.furthest[i], w.since = w.behind[i], at
		}
	}
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

// awaitWarm returns the time since which running nodes have been warm, once that has lasted. If they are still
// not warm when its patience ends, it returns that time and false.
func awaitWarm(ctx context.Context, nodes []*harness.Node, lasted, patience time.Duration) (time.Time, bool) {
	const look = 250 * time.Millisecond
	began := time.Now()
	w, before := newWarmth(len(nodes), began), make([]float64, len(nodes))
	for first := true; time.Since(w.since) < lasted; first = false {
		pages := make([]float64, len(nodes))
		for i, n := range nodes {
			// One that does not answer yet has scanned nothing.
			if total, err := n.Counter(ctx, "stemma_query_pages_total"); err == nil {
				pages[i], before[i] = total-before[i], total
			}
		}
		if !first {
			w.note(pages, time.Now())
		}
		if !loadgen.Sleep(ctx, look) || w.since.Sub(began) > patience {
			return time.Now(), false
		}
	}
	return w.since, true
}

// watchWarmth begins to watch the nodes warm up. The function that it returns waits for that, and keeps the time from a heal's beginning.
func (p *pool) watchWarmth(ctx context.Context) (end func(heal window)) {
	if p.After == 0 || len(p.c.Nodes) != p.c.Copies() {
		return func(window) {}
	}
	var (
		since time.Time
		warm  bool
	)
	done, patience := make(chan struct{}), 3*p.After
	go func() {
		defer close(done)
		since, warm = awaitWarm(ctx, p.c.Nodes, p.warmFor, patience)
	}()
	return func(heal window) {
		if <-done; !warm {
			p.report.Misses = append(p.report.Misses, fmt.Sprintf("a node was still cold after %v", patience))
		}
		p.env.say("warm after %.1f s", since.Sub(heal.from).Seconds())
		p.report.add("warm_seconds", since.Sub(heal.from).Seconds())
		p.untilWarm = append(p.untilWarm, window{heal.from, slices.MaxFunc([]time.Time{since, heal.to}, time.Time.Compare)})
	}
}

// addUntilWarm records how requests fared in some windows, each of which ends when there are three copies and all nodes are warm.
// The worst ten seconds may also lie in some time after that, since nodes that are cold together seem warm too soon.
func (r *Report) addUntilWarm(t traffic, calm window, windows []window, after time.Duration) {
	var failed int
	for kind, rs := range t.writesAndQueries() {
		prefix, whole := "until_warm_"+kind, loadgen.Summarize(rs.during(windows...), nil)
		failed += whole.Failed
		r.addRequests(prefix, whole, 1)
		r.atMost(prefix+"_p99_over_calm", whole.P99/rs.in(calm).P99, maxP99Ratio)
		var worst float64
		for _, w := range windows {
			p99, _ := rs.worst(window{w.from, w.to.Add(after)})
			worst = max(worst, p99)
		}
		r.add(prefix+"_worst_p99_ms", worst)
	}
	r.add("until_warm_failed", float64(failed))
}
