package main

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/sys/logs"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// processMetrics returns a registry with what every node and control process exports about itself.
func processMetrics(credentials *creds.Credentials) *prometheus.Registry {
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(metrics)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "stemma_build_info", Help: "Always 1, with the version as a label.", ConstLabels: prometheus.Labels{"version": version()},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_certificate_expiry_timestamp_seconds", Help: "When this process's certificate expires, or 0 if it has none.",
	}, func() float64 { return float64(max(credentials.Expiry().Unix(), 0)) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stemma_credentials_broken", Help: "1 while a file of --credentials or --tls-cert cannot be loaded, and the last good one stays in use.",
	}, func() float64 {
		if credentials.Err() != nil {
			return 1
		}
		return 0
	})
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "stemma_caught_panics_total", Help: "Requests and rules that have failed by a bug, which the process has logged and outlived.",
	}, func() float64 { return float64(sched.Mistakes()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "stemma_log_lines_dropped_total", Help: "Lines that were not logged because the reader of standard error had stalled or gone.",
	}, func() float64 { return float64(logs.Stderr.Dropped()) })
	return metrics
}
