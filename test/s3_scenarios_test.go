//go:build integration

package test

import (
	"flag"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket/s3test"
)

func TestNodeHealsOnS3WithTLS(t *testing.T) {
	runOnS3WithTLS(t, "TestNodeHealsUnaidedAndProvesIt")
}

func TestDamagedBlocksOnS3WithTLS(t *testing.T) {
	runOnS3WithTLS(t, "TestDamagedBlocksOnEveryReplicaHealEachOther")
}

func TestClosureOf4000ClaimsOnS3WithTLS(t *testing.T) {
	runOnS3WithTLS(t, "TestClosureOf4000ClaimsAnswers256Wants")
}

func TestTrimmedCatalogOnS3WithTLS(t *testing.T) {
	runOnS3WithTLS(t, "TestTrimmedCatalogHealsADeepPartBesideItsStaleAncestor")
}

func TestWideSplitOnS3WithTLS(t *testing.T) {
	runOnS3WithTLS(t, "TestWideSplitIsFetchedABlockAtATimeThroughARestart")
}

func TestUnreadablePartsOnS3WithTLS(t *testing.T) {
	runOnS3WithTLS(t, "TestUnreadablePartsDoNotStopMerges")
}

func TestControlIsRebuiltOnS3WithTLS(t *testing.T) {
	runOnS3WithTLS(t, "TestControlIsRebuiltFromTheNodes")
}

func TestSecondFailureOnS3WithTLS(t *testing.T) {
	runOnS3WithTLS(t, "TestSecondFailureStopsNothingOnceStandInsSit")
}

// runOnS3WithTLS runs a fault scenario again, unchanged, in a copy of this program whose
// clusters keep their parts on S3 and use TLS and tokens. Each has a test, and so a job, of its own.
func runOnS3WithTLS(t *testing.T, scenario string) {
	t.Helper()
	url := s3test.Start(t)
	width := flag.Lookup("test.parallel").Value.String()
	output := succeed(t, exec.CommandContext(t.Context(), os.Args[0], "-tls", "-bucket="+url,
		"-test.v", "-test.parallel="+width, "-test.run=^"+scenario+"$"))
	t.Log(output)
	require.Contains(t, output, "--- PASS: "+scenario)
}

func TestBenchHealsAFlippedPartOnS3(t *testing.T) {
	args := []string{"heal", "--fault=flip", "--bucket", s3test.Start(t), "--tls", "--dir", t.TempDir()}
	report := figures(t.Context(), t, append(args, smallHeal...)...)
	require.Positive(t, report["fetched_mb"])
	require.Positive(t, report["proven_rows"])
}
