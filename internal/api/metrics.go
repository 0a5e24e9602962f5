package api

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

// metrics carry no tenant names: any token may read them, and there may be
// thousands of tenants.
type metrics struct {
	requests, saved, rejected, dropped, denied *prometheus.CounterVec
	duration                                   *prometheus.HistogramVec
}

func newMetrics(registry prometheus.Registerer, memory *memoryBudget) *metrics {
	factory := promauto.With(registry)
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_http_write_memory_bytes",
		Help: "Memory reserved by the write requests in progress.",
	}, func() float64 { return float64(memory.Held()) })
	m := &metrics{
		requests: counter("stemma_http_write_requests_total", "Write requests. The code is ok, partial (some rows were rejected) or the status of a failure.", "protocol", "code"),
		saved:    counter("stemma_http_rows_saved_total", "Rows that this node reported as saved.", "protocol"),
		rejected: counter("stemma_http_rows_rejected_total", "Rows that were refused for good.", "reason"),
		dropped:  counter("stemma_http_rows_dropped_total", "Rows that their tenant's relabelling left out.", "protocol"),
		denied:   counter("stemma_http_denied_requests_total", "Requests with a bad token or tenant, by the access that they needed.", "code", "access"),
		duration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "stemma_http_write_duration_seconds",
			Help:    "Time from a write request's headers to its reply.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2.5, 12),
		}, []string{"protocol"}),
	}
	for _, status := range []int{http.StatusUnauthorized, http.StatusForbidden} {
		m.denied.WithLabelValues(statusLabel(status), string(creds.Write)) // so that an alert sees the first one
	}
	return m
}

// protocolMetrics has one protocol's series looked up in advance.
type protocolMetrics struct {
	all       *metrics
	name      string
	ok, saved prometheus.Counter
	duration  prometheus.Observer
}

func (m *metrics) of(protocol string) protocolMetrics {
	m.requests.WithLabelValues(protocol, statusLabel(http.StatusServiceUnavailable)) // so that an alert sees the first one
	return protocolMetrics{
		all:      m,
		name:     protocol,
		ok:       m.requests.WithLabelValues(protocol, "ok"),
		saved:    m.saved.WithLabelValues(protocol),
		duration: m.duration.WithLabelValues(protocol),
	}
}

func (m protocolMetrics) observe(o *outcome, took time.Duration) {
	m.duration.Observe(took.Seconds())
	m.saved.Add(float64(o.saved))
	if o.failure == nil && o.rejects.Dropped > 0 {
		m.all.dropped.WithLabelValues(m.name).Add(float64(o.rejects.Dropped))
	}
	switch {
	case o.failure != nil:
		m.all.requests.WithLabelValues(m.name, statusLabel(o.failure.status)).Inc()
	case o.rejects.Len() > 0:
		m.all.requests.WithLabelValues(m.name, "partial").Inc()
		for reason, count := range o.rejects.Counts() {
			m.all.rejected.WithLabelValues(reason.String()).Add(float64(count))
		}
	default:
		m.ok.Inc()
	}
}

func statusLabel(status int) string { return strconv.Itoa(status) }
