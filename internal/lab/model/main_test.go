//go:build !race

package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Three epochs and one restart are the fewest with which every rule is needed.
// CI also runs the command itself, which explores more.
const testEpochs, testRestarts = 3, 1

func TestAllRulesGiveNoShortAnswer(t *testing.T) {
	_, path := checker{epochs: testEpochs, restarts: testRestarts}.search()
	require.Empty(t, path)
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, dropped := range rules {
		_, path := checker{dropped, testEpochs, testRestarts}.search()
		require.NotEmpty(t, path, "without %q", dropped)
	}
}
