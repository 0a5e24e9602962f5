package control

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	quiet, cramped, shards, shelves, standIns prometheus.Gauge
	steps                                     *prometheus.CounterVec
	evictions                                 prometheus.Counter
	commitSeconds                             prometheus.Histogram
}

func newMetrics(reg prometheus.Registerer, active func() bool) *metrics {
	with := promauto.With(reg)
	gauge := func(name, help string) prometheus.Gauge {
		return with.NewGauge(prometheus.GaugeOpts{Name: "stemma_control_" + name, Help: help})
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_control_active", Help: "1 on the control process that is active. The other gauges are 0 elsewhere.",
	}, func() float64 {
		if active() {
			return 1
		}
		return 0
	})
	return &metrics{
		quiet:    gauge("quiet_nodes", "Nodes that have been quiet for long enough to get a stand-in."),
		cramped:  gauge("cramped_nodes", "Live nodes with too little free space to be given seats."),
		shards:   gauge("shards", "Shards in the cluster."),
		shelves:  gauge("shelves", "Shelves in the cluster."),
		standIns: gauge("stand_ins", "Seats held by a stand-in."),
		steps: with.NewCounterVec(prometheus.CounterOpts{
			Name: "stemma_control_steps_total", Help: "Changes that placement made to records.",
		}, []string{"action", "why"}),
		evictions: with.NewCounter(prometheus.CounterOpts{
			Name: "stemma_control_evictions_total", Help: "Times that a running node lost its seats because it could not do its work.",
		}),
		commitSeconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: "stemma_control_commit_seconds", Help: "Time to commit one transaction.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 7),
		}),
	}
}

func (m *metrics) reset() {
	for _, g := range []prometheus.Gauge{m.quiet, m.cramped, m.shards, m.shelves, m.standIns} {
		g.Set(0)
	}
}
