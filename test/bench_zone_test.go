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
	for _, figure := range []string{
		"event_largest_write_worst_p99_over_calm", "return_other_query_worst_p99_ms", "event_largest_query_unrefused_worst_p99_ms",
		"cut_survivors_worst_cpu_over_calm", "slowest_status_seconds", "return_last_finished_seconds", "three_copies_seconds", "verified_rows",
		"three_copies_for_good_seconds",
	} {
		require.Positive(t, report[figure], figure)
	}
}

// Small nodes start within a health check's period, so clients meet both the stop and the start.
func TestAZonesRestartBehindHealthChecksFailsNoRequest(t *testing.T) {
	report := figures(parallel(t), t, "fleet", "zone-restart", "--dir", t.TempDir(), "--sticky", "--nodes=3", "--days=0",
		"--series=600", "--tenants=10", "--before=2", "--live=20000", "--queries=200", "--calm=1s", "--hold=2s")
	require.Positive(t, report["next_zone_seconds"])
	require.Positive(t, report["verified_rows"])
	require.Zero(t, report["failed"])
}

func TestBenchPricesARow(t *testing.T) {
	report := figures(parallel(t), t, "fleet", "cost", "--dir", t.TempDir(), "--nodes=3",
		"--series=600", "--tenants=10", "--live=2000", "--queries=20", "--calm=500ms", "--hold=1s", "--verify=1")
	for _, figure := range []string{"rows_per_node_cpu_second", "event_other_write_p99_ms", "verified_rows"} {
		require.Positive(t, report[figure], figure)
	}
}
