package prom

import (
	"math"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestTwoValuesAtOneTimeAreReported(t *testing.T) {
	f := newFixture(t, querytest.Options{}, Config{})
	twice := labels.FromStrings("__name__", "twice")
	f.Write(minutely(twice, 1, 2, 3))
	f.Write(minutely(twice, 1, 5, -3))
	f.Write(minutely(twice, 1, 2, math.Float64frombits(value.StaleNaN)))

	// A stale marker is no value, and a start timestamp is not part of one.
	agreed := minutely(labels.FromStrings("__name__", "agreed"), 1, 2)
	agreed.Add(agreed.Series[0], 0, value.StaleNaN, "")
	agreed.Add(agreed.Series[0], 60_000, math.Float64bits(2), rows.EncodeExtra(rows.Extra{Start: 1}))
	f.Write(agreed)

	// The replicas evaluate the first two, and the engine the others.
	for _, text := range []string{"NAME", "1 + sum(rate(NAME[5m]))", "NAME[5m]", "NAME @ 120"} {
		before := testutil.ToFloat64(f.api.conflicts)
		_, body := f.ask("query?time=120&query=" + strings.ReplaceAll(text, "NAME", "agreed"))
		require.NotContains(t, body, "warnings", text)
		_, body = f.ask("query?time=120&query=" + strings.ReplaceAll(text, "NAME", "twice"))
		require.Contains(t, body, `"warnings":["conflicting values`, text)
		require.Contains(t, body, `{__name__=\"twice\"} at 1970-01-01T00:01:00Z`, text)
		require.InDelta(t, before+2, testutil.ToFloat64(f.api.conflicts), 0, text)
	}
}
