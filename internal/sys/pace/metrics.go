package pace

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct{ bytes, waited [classes]prometheus.Counter }

func newMetrics(b *Budget) (m metrics) {
	factory := promauto.With(b.cfg.Metrics)
	byClass := func(name, help string) (counters [classes]prometheus.Counter) {
		all := factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"class"})
		for class := range classes {
			counters[class] = all.WithLabelValues(class.String())
		}
		return counters
	}
	m.bytes = byClass("stemma_background_disk_bytes_total", "Bytes that background work has read and written.")
	m.waited = byClass("stemma_background_wait_seconds_total", "Time that background tasks have waited for the disk or a processor.")
	limit := func(direction string, l *lane) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "stemma_background_disk_limit_bytes", Help: "Bytes a second that background work may move beside requests, or 0 for no limit.",
			ConstLabels: prometheus.Labels{"direction": direction},
		}, func() float64 {
			l.mu.Lock()
			defer l.mu.Unlock()
			return l.rate.limit
		})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "stemma_overloaded", Help: "1 while the node's processors are so full that heavy tenants' queries are shed."}, func() float64 {
		if b.Shares.Overloaded() {
			return 1
		}
		return 0
	})
	limit("read", b.reads)
	limit("write", b.writes)
	return m
}
