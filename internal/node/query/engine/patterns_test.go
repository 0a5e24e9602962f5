package engine

import (
	"context"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

func TestASlowMatchOfSeveralSelectorsEndsWithItsCall(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	c := New(Config{}).NewCall(ctx, "t")
	defer c.Finish()
	slow := labels.MustNewMatcher(labels.MatchRegexp, "url", strings.Repeat("a*b*", 500))
	_, err := c.MatcherOfAny(ctx, [][]*labels.Matcher{{slow}})(rowstest.Labels("x", "url", strings.Repeat("a", 20_000)))
	require.ErrorIs(t, err, context.Canceled)
}

// Prometheus's matcher would take years over this name.
func TestNestedWildcardsOnATenantsNameHoldUpNoCall(t *testing.T) {
	nested := labels.MustNewMatcher(labels.MatchRegexp, TenantLabel, strings.Repeat(".+a(?:", 20)+"b"+strings.Repeat("|xy)", 20))
	require.True(t, View{Tenant: strings.Repeat("a", 100)}.isExcludedBy(nested))
}
