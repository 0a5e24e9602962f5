package test

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The soak itself fails on a wrong answer, a crash, a cluster that does not converge, or a day that does not expire.
func TestAShortSoak(t *testing.T) {
	plot := filepath.Join(t.TempDir(), "soak.svg")
	report := figures(parallel(t), t, "soak", "--days=10", "--day=2s", "--retention=4", "--nodes=4", "--added=1",
		"--series=300", "--day-steps=12", "--queries=10", "--dir", t.TempDir(), "--plot", plot)
	require.EqualValues(t, 10, report["days"])
	require.EqualValues(t, 10*12*(300+150), report["saved_rows"])
	require.GreaterOrEqual(t, report["exported_rows"], 4*12*(300+150.0), "the days that are kept")
	require.Positive(t, report["query_served_share"])

	svg, err := os.ReadFile(plot)
	require.NoError(t, err)
	require.NoError(t, xml.Unmarshal(svg, new(struct{})))
	require.Contains(t, string(svg), ">descriptors<")
}
