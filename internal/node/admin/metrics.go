package admin

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// scrapeCheckTimeout bounds the look for holes that a scrape may cause.
const scrapeCheckTimeout = 2 * time.Second

// register exports what status says of this node's own shards, and of the cluster, for alerts.
func (a *Admin) register(registry prometheus.Registerer) {
	if registry == nil {
		return
	}
	registry.MustRegister(clusterCollector{a})
	factory := promauto.With(registry)
	perShard := func(name, help string, count func(*quorum.Record, *quorum.Member) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "stemma_node_" + name, Help: help}, func() (total float64) {
			for _, r := range a.cfg.View.Mine() {
				if seat := r.Member(a.cfg.View.Self()); seat != nil {
					total += float64(count(r, seat))
				}
			}
			return total
		})
	}
	perShard("shards", "Shards of which this node is a member.",
		func(*quorum.Record, *quorum.Member) int { return 1 })
	perShard("unproven_shards", "Shards for which this node is a member but may not vouch yet.",
		func(r *quorum.Record, _ *quorum.Member) int { return phrase.Choose(a.cfg.View.Proven(r), 0, 1) })
	perShard("stand_in_shards", "Shards in which this node stands in for one that is away.",
		func(_ *quorum.Record, seat *quorum.Member) int { return phrase.Choose(seat.For != "", 1, 0) })
	perShard("doubts", "Open doubts, counted once for each of this node's shards that has them.",
		func(r *quorum.Record, _ *quorum.Member) int { return len(r.Doubts) })
	perShard("accepted_losses", "Accepted losses on this node's shards.",
		func(r *quorum.Record, _ *quorum.Member) int { return len(r.ShownLosses(a.cfg.View.Horizon())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "stemma_node_holes", Help: "Open holes in this node's shards."}, a.countHoles)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_node_unconfirmed_rules", Help: "Tenants whose deletion or retention waits for `stemma tenants confirm`.",
	}, func() float64 { return float64(len(a.cfg.View.Tenants().Unconfirmed())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_node_started_without_rows", Help: "1 if this start found its disk or bucket empty, old or damaged, though the rows may be back by now.",
	}, func() float64 { return float64(phrase.Choose(a.cfg.Session.LostRows(), 1, 0)) })
}

func (a *Admin) countHoles() float64 {
	ctx, cancel := a.cfg.Runtime.WithTimeout(context.Background(), scrapeCheckTimeout)
	defer cancel()
	return float64(a.cfg.Repairer.CountHoles(ctx))
}
