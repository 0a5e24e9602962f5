package compact

import (
	"errors"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	jobs, bytes, seconds, failures *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer) metrics {
	counter := func(name, help, label string) *prometheus.CounterVec {
		return promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	return metrics{
		jobs:     counter("stemma_compaction_jobs_total", "Finished merges, splits and joins.", "kind"),
		bytes:    counter("stemma_compaction_input_bytes_total", "Size of the parts that finished jobs replaced.", "kind"),
		seconds:  counter("stemma_compaction_seconds_total", "Time that finished jobs took, pauses included.", "kind"),
		failures: counter("stemma_compaction_failures_total", "Jobs that were dropped, leaving their inputs as they were.", "cause"),
	}
}

func (m metrics) done(j job, took time.Duration) {
	m.jobs.WithLabelValues(string(j.kind)).Inc()
	m.bytes.WithLabelValues(string(j.kind)).Add(float64(j.bytes()))
	m.seconds.WithLabelValues(string(j.kind)).Add(took.Seconds())
}

func (m metrics) failed(err error) {
	cause := "write"
	switch {
	case errors.As(err, new(*inputError)):
		cause = "unreadable_input"
	case errors.Is(err, errRowsLost):
		cause = "rows_not_conserved"
	case errors.Is(err, syscall.ENOSPC):
		cause = "disk_full"
	}
	m.failures.WithLabelValues(cause).Inc()
}
