//go:build integration

package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket/s3test"
)

// The parts in S3 outlive the disks, and the next starts adopt them. Only the log has to be salvaged.
func TestSalvageOnS3(t *testing.T) {
	url := s3test.Start(t)
	t.Run("two disks rolled back", func(t *testing.T) {
		f := start(t, harness.Config{Bucket: url}, uneven)
		_, last := f.rollBackPeers()
		f.awaitDoubt()

		refuse(t, f.operator("salvage", last), "name the place that has the node's parts")
		report := ask[adminapi.Salvaged](f, "salvage", last, "--bucket", url, "--cluster", flagOf(f.victim.Process, "--cluster"), "--id", f.peers[0].ID)
		require.Positive(t, report.Settled)
		f.must(f.Check(f.ctx, f.d))
	})
}
