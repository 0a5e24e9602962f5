package test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBenchCutsAZone(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil || os.Geteuid() != 0 || exec.Command("unshare", "--net", "true").Run() != nil {
		t.Skip("needs root, nft and network namespaces")
	}
	report := figures(parallel(t), t, "fleet", "zone-cut", "--dir", t.TempDir(), "--sticky", "--nodes=3", "--days=0",
		"--series=600", "--tenants=10", "--before=2", "--live=2000", "--queries=20", "--calm=1s", "--hold=4s")
	for _, figure := range []string{"event_largest_write_worst_p99_over_calm", "return_query_worst_p99_ms", "three_copies_seconds", "verified_rows"} {
		require.Positive(t, report[figure], figure)
	}
}
