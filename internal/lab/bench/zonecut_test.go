package bench

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestRefusalsAreCountedApart(t *testing.T) {
	rs := steady(func(i int, r *loadgen.Request) {
		if i%10 == 0 {
			r.Took, r.First, r.Err = time.Minute, 2*time.Second, &loadgen.StatusError{Code: http.StatusServiceUnavailable}
		} else if i == 1 {
			r.Err = errors.New("timed out")
		}
	})
	r := &Report{}
	r.addRefusals("query", rs, window{second(0), second(100)})
	require.Equal(t, []Figure{
		{"query_refused", 1000}, {"query_failed", 1}, {"query_unrefused_worst_p99_ms", 1}, {"query_slowest_refusal_seconds", 2},
	}, r.Figures)
}

func TestSurvivorsAreJudgedByTheirBusiestTenSeconds(t *testing.T) {
	// Two nodes use a core each, but for ten seconds of the cut in which one uses three.
	var log cpuLog
	for i := range 121 {
		at := float64(i)
		log = append(log, cpuAt{second(at), []float64{at, at + 2*min(max(at-50, 0), 10)}})
	}
	r := &Report{}
	r.addSurvivors(log, window{second(0), second(20)}, []phase{{"cut", window{second(20), second(120)}}})
	require.Equal(t, []string{"cut_survivors_worst_cpu_over_calm is 2, above 1.65"}, r.Misses)
	require.Subset(t, r.Figures, []Figure{{"cut_survivors_cpu_over_calm", 1.1}, {"cut_busiest_survivor_cores", 3}})
}

func TestASpellHoldsFromItsLastBeginning(t *testing.T) {
	var s spell
	for i, holds := range []bool{false, true, true, false, false, true, false, true, true} {
		s.note(second(float64(i)), holds)
	}
	require.Equal(t, spell{holds: true, since: second(7), lapses: 2}, s)
}
