package prom

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestKnownASumThatOverflowsIsTheEngines(t *testing.T) {
	known.MayFail(t, "sum-overflow-differs", `the replicas' sum is not the engine's`, func(t *testing.T) {
		f := newFixture(t, querytest.Options{}, Config{})
		// The engine adds in the order of the labels, in which the values cancel before they can overflow.
		for i := range 100 {
			f.Write(minutely(labels.FromStrings("__name__", "huge", "i", fmt.Sprintf("%02d", i)), float64(1-i%2*2)*1e308))
		}
		_, byEngine := f.ask("query?query=sum(huge @ 0)&time=0")
		require.Contains(t, byEngine, `[0,"0"]`)
		_, byReplicas := f.ask("query?query=sum(huge)&time=0")
		require.Equal(t, byEngine, byReplicas, "the replicas' sum is not the engine's")
	})
}
