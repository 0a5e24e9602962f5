package prom

import (
	"net/http"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestASubqueryIsNotAnsweredForAnotherTime(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.answers("query?time=0&query=vector(1)[1s:1s] @ 9e9", "9000000000")
	for _, far := range []string{
		"vector(1)[1s:1s] @ -1e15", "vector(1)[1s:1s] @ -9e9", "vector(1)[1s:1s] @ 9e9 offset -100y", "vector(1)[200y:1y] offset 200y",
		"max_over_time(vector(1)[1s:1s] offset -200y)[1s:1s] offset -200y",
	} {
		f.fails("query?time=1800000000&query="+far, http.StatusBadRequest, "1678 and 2262")
	}
}
