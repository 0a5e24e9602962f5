package prom

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestARangeOfOneStepWarnsThatASortHasNoEffect(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.writeSample()
	_, body := f.ask("query_range?query=sort(up)&start=0&end=30&step=60")
	require.Contains(t, body, "sort is ineffective")
}
