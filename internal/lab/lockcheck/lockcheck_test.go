package lockcheck_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/lockcheck"
)

const module = "github.com/corvane-telemetry/stemma/"

// The order of Stemma's locks, which CONTRIBUTING.md explains.
func TestLocksAreTakenInOrderAndNothingIsCalledBackUnderOne(t *testing.T) {
	t.Parallel()
	rules := lockcheck.Rules{
		Root: module + "internal/",
		Order: []string{
			"api", "control", "node", "node/admin", "node/adminapi", "node/backup", "node/salvage", "node/usage", "node/verify", "node/census", "node/ask",
			"node/quota", "node/query", "node/repair", "node/keep", "node/fetch", "node/member", "node/vitals",
			"node/ingest", "node/shardload", "storage", "peer", "core", "sys",
		},
		Beneath: []string{"core", "sys"},
	}
	patterns := []string{module + "cmd/stemma"}
	for _, component := range rules.Order {
		patterns = append(patterns, rules.Root+component+"/...")
	}
	breaches, err := lockcheck.Check(rules, patterns...)
	require.NoError(t, err)
	for _, breach := range breaches {
		t.Error(breach)
	}
}

func TestEachKindOfBreachIsFound(t *testing.T) {
	t.Parallel()
	rules := lockcheck.Rules{Root: module + "internal/lab/lockcheck/testdata/", Order: []string{"outer", "inner"}}
	breaches, err := lockcheck.Check(rules, "./testdata/outer", "./testdata/inner")
	require.NoError(t, err)
	for i := range breaches {
		breaches[i], _, _ = strings.Cut(breaches[i], "\n")
	}
	require.ElementsMatch(t, []string{
		"(*inner.Inner).CallsBack$1 calls back into outer under inner.Inner.gate",
		"outer.Outer.mu is taken under inner.Inner.gate, against the order",
		"inner.Inner.gate is taken under inner.Inner.gate, which closes a cycle",
		"inner.Inner.left is taken under inner.Inner.right, which closes a cycle",
		"inner.Inner.right is taken under inner.Inner.left, which closes a cycle",
	}, breaches)
}
