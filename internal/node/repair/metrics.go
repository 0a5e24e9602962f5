package repair

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (r *Repairer) register(registry prometheus.Registerer) {
	factory := promauto.With(registry)
	// gauge folds a figure over the shards that have wants.
	gauge := func(name, help string, add func(total float64, l lag) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "stemma_repair_" + name, Help: help}, func() (total float64) {
			r.mu.Lock()
			defer r.mu.Unlock()
			for _, l := range r.lagging {
				total = add(total, l)
			}
			return total
		})
	}
	gauge("wants", "Key ranges, day by day, on which this node lacks writes.",
		func(total float64, l lag) float64 { return total + float64(l.wants) })
	gauge("one_copy_wants", "Wants that only one live partner holds.",
		func(total float64, l lag) float64 { return total + float64(l.oneCopy) })
	gauge("oldest_want_seconds", "How long the shard that has lagged longest has had wants without a break.",
		func(oldest float64, l lag) float64 { return max(oldest, (r.rt.Uptime() - l.since).Seconds()) })
}
