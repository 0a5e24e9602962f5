package sim_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	knownbug "github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
)

func TestKnownAfterALimitARecordingWaitsForItsSourceInAnotherGroup(t *testing.T) {
	knownbug.Fails(t, "rules-read-a-failed-source", "it recorded its source's old row", func(t *testing.T) {
		playQueried(t, func(q *queried) {
			q.input("clock", func(at time.Time) float64 { return float64(at.Unix()) })
			q.load(`{name: source, interval: 5s, rules: [{record: copied, expr: clock}]}`)
			q.Sleep(15 * time.Second)
			for i := range 8 {
				q.load(`{name: g%d, interval: 5s, rules: [{record: age, expr: time() - copied, labels: {of: %[1]d}}]}`, i)
			}
			q.Sleep(15 * time.Second)
			q.onRecord = func(context.Context, *sim.Host, promql.Vector) error {
				return &ruler.RefusedError{Err: errStoryRefuses, Limit: true}
			}
			q.mayMiss(40 * time.Second)
			q.Sleep(40 * time.Second)
			q.onRecord = nil
			q.Sleep(takeover)
			for i := range 8 {
				for _, v := range q.valuesOf(fmt.Sprintf(`age{of="%d"}`, i)) {
					q.LessOrEqual(v.F, 6.0, "it recorded its source's old row")
				}
			}
		})
	})
}
