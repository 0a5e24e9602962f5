package prom

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/memo"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestMetadataNamesNoMetricThatIsDroppedOrDeleted(t *testing.T) {
	for _, withholds := range []bool{false, true} {
		f := newFixture(t, querytest.Options{}, engine.Config{Now: func() (time.Time, error) { return time.Unix(400, 0), nil }})
		f.writeSample()
		f.api.Withholds = func(string) bool { return withholds }
		f.api.FindMemos = func(context.Context, memo.Query) (memo.Batch, []string, error) {
			return memo.Batch{Metadata: []memo.Metadata{{Metric: "leak", Type: "gauge"}, {Metric: "up", Type: "gauge"}}}, nil, nil
		}
		_, body := f.ask("metadata")
		require.Contains(t, body, `"up"`)
		if withholds {
			require.NotContains(t, body, "leak")
		} else {
			require.Contains(t, body, "leak")
		}
	}
}
