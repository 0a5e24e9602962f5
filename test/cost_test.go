//go:build integration

package test

import (
	"slices"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket/s3test"
)

// BenchmarkCost runs the reference heal and ingest benchmarks plain, with TLS, on
// SeaweedFS and with both. -short makes them a tenth of the size. The S3 server's
// own CPU is not counted.
func BenchmarkCost(b *testing.B) {
	heal, ingest := []string{"heal", "--backlog=1000", "--skip-proof"}, []string{"ingest", "reference"}
	if testing.Short() {
		heal, ingest = []string{"heal", "--backlog=100", "--skip-proof"}, append(ingest, "--scale=0.1")
	}
	for _, trial := range []struct{ args, figures []string }{
		{heal, []string{"heal_seconds", "fetched_mb"}},
		{ingest, []string{"rows_per_cpu_second", "write_p50_ms", "write_p99_ms", "one_series_ms", "wide_rate_ms"}},
	} {
		for _, setup := range []struct {
			name    string
			tls, s3 bool
		}{{"plain", false, false}, {"tls", true, false}, {"s3", false, true}, {"s3+tls", true, true}} {
			b.Run(trial.args[0]+"/"+setup.name, func(b *testing.B) {
				args := slices.Clone(trial.args)
				if setup.tls {
					args = append(args, "--tls")
				}
				if setup.s3 {
					args = append(args, "--bucket", s3test.Start(b))
				}
				for b.Loop() {
					report := figures(b.Context(), b, append(args, "--dir", b.TempDir())...)
					for _, name := range trial.figures {
						b.ReportMetric(report[name].(float64), name)
					}
				}
			})
		}
	}
}
