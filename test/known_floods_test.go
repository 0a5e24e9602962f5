//go:build known

package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownOthersAreServedBesideAFloodOfWrites(t *testing.T) {
	requireServedBeside(t, "series", "burst")
}

func TestKnownOthersAreServedBesideAFloodOfQueries(t *testing.T) {
	requireServedBeside(t, "dashboards")
}

// requireServedBeside requires every request of the other tenants to succeed at its first attempt, and each node to keep to its budget.
func requireServedBeside(t *testing.T, customers ...string) {
	for _, customer := range customers {
		report := figures(t.Context(), t, "fair", customer, "--dir", t.TempDir(), "--calm=1s", "--duration=7s")
		t.Log(customer, report)
		require.Positive(t, report["customer_served_per_second"], customer)
		require.EqualValues(t, 1, report["write_served_share"], customer)
		require.EqualValues(t, 1, report["query_served_share"], customer)
		require.LessOrEqual(t, report["peak_share_of_memory"], 1.0, customer)
	}
}
