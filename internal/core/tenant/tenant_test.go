package tenant_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

func TestCheck(t *testing.T) {
	longest := strings.Repeat("x", tenant.MaxNameBytes)
	for _, name := range []string{tenant.Default, "42", "Team-a_b.c", "!*'()", longest} {
		require.NoError(t, tenant.Check(name))
	}
	for _, name := range []string{"", ".", "..", "a|b", "a/b", "a b", "a\n", "<b>", "é", longest + "x"} {
		require.Error(t, tenant.Check(name), name)
	}
}

// A handler mounted without authentication must see no rows, not the default tenant's.
func TestAContextHasNoTenantUntilGivenOne(t *testing.T) {
	require.Empty(t, tenant.From(t.Context()))
	require.Equal(t, "a", tenant.From(tenant.With(t.Context(), "a")))
}
