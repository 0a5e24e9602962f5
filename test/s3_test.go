//go:build integration

package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket/s3test"
)

func TestNodeHealsOnS3(t *testing.T) {
	url := s3test.Start(t) // clusters keep their objects apart
	for _, name := range []string{"killed", "paused", "wiped", "rolled back"} {
		t.Run(name, func(t *testing.T) { healAndProve(t, harness.Config{Bucket: url}, faults[name]) })
	}
	t.Run("only the disk wiped", func(t *testing.T) {
		healAndProve(t, harness.Config{Bucket: url}, func(f *fixture, _ string) func() error {
			f.must(f.victim.Kill(f.ctx))
			f.must(os.RemoveAll(f.victim.Dir))
			return f.victim.Start
		})
	})
	t.Run("the benchmark, with TLS", func(t *testing.T) {
		report := figures(parallel(t), t, append([]string{"heal", "--bucket", url, "--tls", "--dir", t.TempDir()}, smallHeal...)...)
		require.Positive(t, report["proven_rows"])
	})
}
