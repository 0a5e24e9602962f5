package prom

import (
	"net/http"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestACensusTakesASelectorThatAMissingLabelMeets(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{Now: func() (time.Time, error) { return time.Unix(400, 0), nil }})
	f.writeSample()
	const call = "cardinality/label_values?label_names[]=job&selector="
	for selector, count := range map[string]string{`{team=""}`: "3", `{job!="api"}`: "1", `{job=~".*"}`: "3", `{ }`: "3", `{team=""}&extra_label=job=api`: "2"} {
		f.answers(call+selector, `"series_count_total":`+count)
	}
	f.fails(call+"{", http.StatusBadRequest, `\"selector\"`)
}
