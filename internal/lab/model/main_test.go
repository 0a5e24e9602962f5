//go:build !race

package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/model/vouching"
)

// CI also runs the command itself, which has the other models and explores more.
func TestTheRulesOfVouchingSufficeAndEachIsNeeded(t *testing.T) {
	for _, check := range vouching.Checks(vouching.FewestEpochs, vouching.FewestRestarts) {
		_, err := check.Run()
		require.NoError(t, err)
	}
}
