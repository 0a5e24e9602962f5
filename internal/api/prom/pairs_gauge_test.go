package prom

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// The gauges rise by one each second. The leader is away again and again, and the other either never or in turn with it.
func TestASwitchTakesNothingFromAGaugesChange(t *testing.T) {
	const targets = 20
	for _, inTurn := range []bool{false, true} {
		f := newFixture(t, querytest.Options{}, engine.Config{})
		var batch rows.Batch
		for id := range targets {
			g := newTarget(1, id, 0)
			away := g.outages()
			if !inTurn {
				away[1] = nil
			}
			g.scrape(&batch, agent{name: "a", away: away[0]})
			g.scrape(&batch, agent{name: "b", away: away[1]})
		}
		f.Write(&batch)
		want := map[string]float64{"delta(x[1m])": 60, "delta(x[5m])": 300, "histogram_count(delta(h[1m]))": 60}
		if want["deriv(x[1m])"] = 1; !inTurn {
			want["idelta(x[5m])"], want["deriv(x[30s])"], want["delta(x[30s])"] = scrapeSeconds, 1, 30
		}
		steps := len(f.graph("x"))
		for query, value := range want {
			got := f.graph(query)
			require.Len(t, got, steps, query)
			for at, v := range got {
				require.InDelta(t, value, v, 1e-6, fmt.Sprint(query, at, inTurn))
			}
		}
	}
}
