package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMetersCountThroughARestart(t *testing.T) {
	reading := func(started, cpu, rows, mib float64) map[string]float64 {
		return map[string]float64{
			"process_start_time_seconds": started, "process_cpu_seconds_total": cpu,
			"stemma_ingest_replica_rows_total": rows, "process_resident_memory_bytes": mib * mebibyte,
		}
	}
	meters := make(fleetMeter, 2)
	meters[0].note(reading(1, 100, 5000, 10))
	meters[0].note(reading(1, 102, 5600, 90))
	meters[0].note(reading(2, 1, 300, 20))
	meters[1].note(reading(1, 50, 0, 10))
	meters[1].note(reading(1, 51, 300, 40))

	require.Equal(t, []Figure{
		{"nodes", 2}, {"rows_per_second", 40}, {"cores", 0.4}, {"rows_per_cpu_second", 100},
		{"busiest_over_mean", 1.5}, {"mean_node_mib", 30}, {"peak_node_mib", 90},
	}, meters.report(10).Figures)
}
