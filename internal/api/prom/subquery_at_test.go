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
	f.fails("query?time=0&query=vector(1)[1s:1s] @ -1e15", http.StatusBadRequest, "1678 and 2262")
}
