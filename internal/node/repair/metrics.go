package repair

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/node/keep"
)

func (r *Repairer) register(registry prometheus.Registerer) {
	factory := promauto.With(registry)
	// gauge starts from what the node lacks as a keeper, and folds in the shards that have wants.
	gauge := func(name, help string, kept func(keep.Backlog) float64, add func(total float64, l lag) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "stemma_repair_" + name, Help: help}, func() float64 {
			total := kept(r.cfg.Keeper.Backlog())
			r.mu.Lock()
			defer r.mu.Unlock()
			for _, l := range r.lagging {
				total = add(total, l)
			}
			return total
		})
	}
	gauge("wants", "Key ranges, day by day, on which this node lacks writes, as a member or as a keeper.",
		func(b keep.Backlog) float64 { return float64(b.Wants) },
		func(total float64, l lag) float64 { return total + float64(l.wants) })
	gauge("one_copy_wants", "Wants that only one live node holds.",
		func(b keep.Backlog) float64 { return float64(b.OneCopy) },
		func(total float64, l lag) float64 { return total + float64(l.oneCopy) })
	gauge("oldest_want_seconds", "How long the shard or shelf that has lagged longest has had wants without a break, but for those that a stand-in defers.",
		func(b keep.Backlog) float64 { return b.Age.Seconds() },
		func(oldest float64, l lag) float64 {
			if l.deferred {
				return oldest
			}
			return max(oldest, (r.rt.Uptime() - l.since).Seconds())
		})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_repair_takeovers", Help: "Days of shelves that this node has yet to take over from nodes that still hold them.",
	}, func() float64 { return float64(r.cfg.Keeper.Backlog().Moving) })
}
