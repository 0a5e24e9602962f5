package prom

import (
	"testing"

	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestKnownFewComputedValuesInASubqueryTakeLittleMemory(t *testing.T) {
	known.Fails(t, "count-values-overestimated", `exceeds the limit of 16 MiB in memory`, func(t *testing.T) {
		f := newFixture(t, querytest.Options{}, Config{MemoryBytes: 16 << 20})
		f.grid(30, 1500)
		f.answers(`query?time=1499&query=max_over_time(count(count_values("v",rate(m[5s])))[1400s:1s])`, `"1"`)
	})
}
