package store

import (
	"github.com/prometheus/client_golang/prometheus"
)

// metrics is a store's counters, and a collector of them and of its Stats.
type metrics struct {
	store                       *Store
	rows, busy, damaged         prometheus.Counter
	commitSeconds, flushSeconds prometheus.Histogram
	partBytes                   *prometheus.CounterVec
	gauges                      []*prometheus.Desc // parallel to gauges
}

const metricPrefix = "stemma_store_"

var gauges = []struct {
	name, help string
	value      func(*Stats) int64
}{
	{"parts", "Parts in the index.", func(s *Stats) int64 { return int64(s.Parts) }},
	{"quarantined_parts", "Damaged part files that are being kept.", func(s *Stats) int64 { return int64(s.Quarantined) }},
	{"claims", "Claims in the catalog.", func(s *Stats) int64 { return int64(s.Claims) }},
	{"part_bytes", "Size of all parts.", func(s *Stats) int64 { return s.Bytes }},
	{"log_bytes", "Size of the write log, flushed segments included.", func(s *Stats) int64 { return s.LogBytes }},
	{"head_bytes", "Memory of unflushed rows.", func(s *Stats) int64 { return s.HeadBytes }},
	{"parked_rows", "Rows that a stand-in keeps only in its log.", func(s *Stats) int64 { return s.ParkedRows }},
	{"disk_free_bytes", "Free space on the fuller of the data disk and a local bucket's.", func(s *Stats) int64 { return s.FreeBytes }},
	{"disk_total_bytes", "Size of that disk.", func(s *Stats) int64 { return s.TotalBytes }},
	{"disk_failing", "1 while writes to the disk or bucket fail, or S3 is away.", func(s *Stats) int64 {
		return int64(min(len(s.DiskError)+len(s.BucketError), 1))
	}},
	{"scrub_interval_seconds", "The time in which a scrub should read everything once.", func(s *Stats) int64 { return int64(s.ScrubInterval.Seconds()) }},
	{"last_scrub_timestamp_seconds", "When a scrub last finished, or 0.", func(s *Stats) int64 { return max(s.LastScrub.Unix(), 0) }},
}

func newMetrics(s *Store) *metrics {
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name, Help: help}
	}
	seconds := func(name, help string, least float64) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(least, 2, 14),
		})
	}
	m := &metrics{
		store:         s,
		rows:          prometheus.NewCounter(counter("rows_total", "Rows committed to the log or replayed from it.")),
		busy:          prometheus.NewCounter(counter("busy_total", "Appends refused because too many rows were unflushed.")),
		damaged:       prometheus.NewCounter(counter("damage_total", "Findings of damage to parts.")),
		commitSeconds: seconds("commit_seconds", "Time to write and sync one group commit.", 0.000125),
		flushSeconds:  seconds("flush_seconds", "Time to flush one head.", 0.004),
		partBytes:     prometheus.NewCounterVec(counter("written_bytes_total", "Bytes of new parts, by kind of claim."), []string{"kind"}),
	}
	if s.cfg.Metrics != nil {
		for _, g := range gauges {
			m.gauges = append(m.gauges, prometheus.NewDesc(metricPrefix+g.name, g.help, nil, nil))
		}
		s.cfg.Metrics.MustRegister(m)
	}
	return m
}

func (m *metrics) unregister() {
	if registerer := m.store.cfg.Metrics; registerer != nil {
		registerer.Unregister(m)
	}
}

func (m *metrics) counters() []prometheus.Collector {
	return []prometheus.Collector{m.rows, m.busy, m.damaged, m.commitSeconds, m.flushSeconds, m.partBytes}
}

// Describe implements prometheus.Collector.
func (m *metrics) Describe(out chan<- *prometheus.Desc) {
	for _, c := range m.counters() {
		c.Describe(out)
	}
	for _, desc := range m.gauges {
		out <- desc
	}
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(out chan<- prometheus.Metric) {
	for _, c := range m.counters() {
		c.Collect(out)
	}
	stats := m.store.Stats()
	for i, g := range gauges {
		out <- prometheus.MustNewConstMetric(m.gauges[i], prometheus.GaugeValue, float64(g.value(&stats)))
	}
}
