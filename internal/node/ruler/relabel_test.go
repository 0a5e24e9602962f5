package ruler

import (
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/rulefile"
)

func TestARecordingThatIsTooLargeIsRefusedBeforeItIsBuilt(t *testing.T) {
	long := map[rulefile.Text]rulefile.Text{"long": rulefile.Text(strings.Repeat("x", 60_000))}
	compiled, err := compile(&rulefile.Group{Rules: []rulefile.Rule{{Record: "copy", Expr: "up", Labels: long}}})
	require.NoError(t, err)
	samples := make(promql.Vector, 2000)
	for i := range samples {
		samples[i].Metric = labels.FromStrings("i", strconv.Itoa(i))
	}
	g := &group{r: &Ruler{memory: newHoldings(nil, 16<<20)}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err = g.relabel(t.Context(), compiled[0], samples, 0, 0)
	runtime.ReadMemStats(&after)
	require.ErrorIs(t, err, errNoMemory)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16<<20))

	_, err = g.relabel(t.Context(), compiled[0], samples[:20], 0, 0)
	require.NoError(t, err)
	require.Zero(t, g.r.memory.used())
}
