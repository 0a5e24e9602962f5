//go:build integration

package test

import (
	"flag"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket/s3test"
)

// TestScenariosOnS3WithTLS runs the fault scenarios again, unchanged, in a copy of
// this program whose clusters keep their parts on S3 and use TLS and tokens.
func TestScenariosOnS3WithTLS(t *testing.T) {
	runOnS3WithTLS(t,
		"TestNodeHealsUnaidedAndProvesIt",
		"TestDamagedBlocksOnEveryReplicaHealEachOther",
		"TestClosureOf4000ClaimsAnswers256Wants",
		"TestTrimmedCatalogHealsADeepPartBesideItsStaleAncestor",
		"TestUnreadablePartsDoNotStopMerges",
		"TestControlIsRebuiltFromTheNodes",
		"TestSecondFailureStopsNothingOnceStandInsSit",
	)
}

func TestWideSplitOnS3WithTLS(t *testing.T) {
	runOnS3WithTLS(t, "TestWideSplitIsFetchedABlockAtATimeThroughARestart")
}

func runOnS3WithTLS(t *testing.T, scenarios ...string) {
	t.Helper()
	url := s3test.Start(t)
	width := flag.Lookup("test.parallel").Value.String()
	output := succeed(t, exec.CommandContext(t.Context(), os.Args[0], "-tls", "-bucket="+url,
		"-test.v", "-test.parallel="+width, "-test.run=^("+strings.Join(scenarios, "|")+")$"))
	t.Log(output)
	for _, name := range scenarios {
		require.Contains(t, output, "--- PASS: "+name)
	}
}

func TestBenchHealsAFlippedPartOnS3(t *testing.T) {
	args := []string{"heal", "--fault=flip", "--bucket", s3test.Start(t), "--tls", "--dir", t.TempDir()}
	report := figures(t.Context(), t, append(args, smallHeal...)...)
	require.Positive(t, report["fetched_mb"])
	require.Positive(t, report["proven_rows"])
}
