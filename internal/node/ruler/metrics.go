package ruler

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	evaluations, refused, failed prometheus.Counter
	iterations, skipped, givenUp prometheus.Counter
	delay                        prometheus.Histogram
}

func newMetrics(r *Ruler) metrics {
	const prefix = "stemma_ruler_"
	factory := promauto.With(r.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help})
	}
	gauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, read)
	}
	countGroups := func(counts func(*group) bool) func() float64 {
		return func() (n float64) {
			var all []*group
			r.locked(func() { all = r.allGroups() })
			for _, g := range all {
				if counts(g) {
					n++
				}
			}
			return n
		}
	}
	gauge("groups", "Rule groups that this node evaluates or holds.", countGroups(func(*group) bool { return true }))
	gauge("stalled_groups", "Those of them whose latest rules or state could not be read.", countGroups(func(g *group) (stalled bool) {
		g.locked(func() { stalled = g.trouble != nil })
		return stalled
	}))
	gauge("unreadable_shards", "Shards of this node whose list of rule groups could not be read whole.", func() (n float64) {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, s := range r.shards {
			if s.refusal != nil {
				n++
			}
		}
		return n
	})
	gauge("memory_bytes", "Memory of the rules, alerts and recorded series that the node remembers.", r.memory.used)
	return metrics{
		evaluations: counter("evaluations", "Evaluations of a rule when it was due."),
		refused:     counter("evaluations_refused", "Those whose query or write the cluster refused. Their alerts stay as they were."),
		failed:      counter("evaluations_failed", "Those that failed for another reason, such as the tenant's limits or its PromQL."),
		iterations:  counter("iterations", "Evaluations of a group when it was due."),
		skipped:     counter("iterations_skipped", "Times that one of this node's groups was due, and not evaluated then."),
		givenUp:     counter("iterations_given_up", "Times that a group was due, for which some rule has no answer and never will."),
		delay: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "iteration_delay_seconds", Help: "Time from when a group was due until it was evaluated and its rows saved.",
			Buckets: prometheus.ExponentialBuckets(0.125, 2, 11),
		}),
	}
}

func (m *metrics) count(err error) {
	m.evaluations.Inc()
	switch refusal := refusalOf(err); {
	case refusal != nil && !refusal.Limit:
		m.refused.Inc()
	case err != nil:
		m.failed.Inc()
	}
}
