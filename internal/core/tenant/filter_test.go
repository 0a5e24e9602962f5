package tenant_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

func TestAFilterLacksOnlyWhatItWasNotGiven(t *testing.T) {
	filter := tenant.FilterOf([]string{"payments", "svc-5121"})
	require.False(t, filter.Lacks("payments"))
	require.False(t, filter.Lacks("svc-5121"))
	require.True(t, filter.Lacks("svc-20830"), "though it has the same keys as svc-5121")
	require.False(t, tenant.Filter(nil).Lacks("payments"), "a part listed by an earlier release has no filter")
}

// Filters are stored. With another hash, a tenant would get a short answer over its own lost rows.
func TestAFiltersBytesNeverChange(t *testing.T) {
	require.Equal(t, tenant.Filter{0xae, 0xbf, 0x48, 0xb9}, tenant.FilterOf([]string{"payments", "svc-5121"}))
}
