package bench

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// The benchmarks themselves are run, at small sizes, by the end-to-end tests in test/.

func TestReportNamesItsMisses(t *testing.T) {
	r := &Report{Name: "example"}
	r.atMost("ratio", 2.5, 2)
	r.atLeast("share", 1, 0.9)
	r.add("undefined", math.NaN())
	r.addRequests("write", loadgen.Summary{Requests: 10, Failed: 1, FirstError: "HTTP 503"}, minServedShare)

	text, err := json.Marshal(r)
	require.NoError(t, err)
	require.JSONEq(t, `{"name": "example", "ratio": 2.5, "share": 1,
		"write_count": 10, "write_served_share": 0.9, "write_p50_ms": 0, "write_p99_ms": 0, "write_max_ms": 0,
		"misses": ["ratio is 2.5, above 2", "write_served_share is 0.9, below 0.999; first of 1 failures: HTTP 503"]}`, string(text))
}

func TestMidnightFallsInsideTheBacklog(t *testing.T) {
	h := Heal{Before: 240, Backlog: 40, Midnight: true, Live: 20_000, Window: 2 * time.Second}
	w := h.workload(Env{})
	day := func(step int) int64 { return w.StepStart(step) / (24 * time.Hour).Milliseconds() }
	require.Equal(t, day(h.Before+10)+1, day(h.Before+30))
	require.Less(t, w.StepStart(h.Before+30), time.Now().UnixMilli())
}
