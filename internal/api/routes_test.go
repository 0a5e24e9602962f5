package api_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/lab/routetest"
)

func TestOnlyRoutesThatApplyAFilterTakeOne(t *testing.T) {
	confines := regexp.MustCompile(`^(/prometheus)?/api/v1/(|write|push|import.*|rules|alerts|status/retention)$|/otlp/|^/(-/.*|health|ready)$`)
	tells := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "secret") })
	f := newFront(api.Config{Reads: tells, Rules: tells, Admin: tells})
	for _, pattern := range api.Patterns() {
		method := http.MethodPost
		path, onlyGet := strings.CutPrefix(strings.TrimPrefix(strings.TrimSuffix(pattern, "{$}"), "POST "), "GET ")
		if onlyGet {
			method = http.MethodGet
		}
		for _, filter := range []string{"extra_label=team=blue", "extra_filters[]=up", "extra_filters=up", "extra_filters%5B%5D=up"} {
			reply := f.do(method, path+"?seconds=1&"+filter, nil)
			require.Equal(t, !confines.MatchString(path), reply.Code == http.StatusForbidden, "%s %s?%s: %d", method, path, filter, reply.Code)
		}
		if !confines.MatchString(path) {
			requireReply(t, f.do(method, path+"?a;extra_label=team=blue", nil), http.StatusBadRequest)
		}
	}
}

// The routers to which the front passes requests on have such a test each.
func TestNoRouteTakesAMethodThatItDoesNotCarryOut(t *testing.T) {
	require.Equal(t, routetest.Found{Unnamed: []string{
		"POST /api/v1/import", "POST /api/v1/import/native", "POST /api/v1/otlp/v1/metrics", "POST /api/v1/push", "POST /api/v1/write",
		"POST /otlp/v1/metrics", "POST /prometheus/api/v1/import", "POST /prometheus/api/v1/import/native", "POST /prometheus/api/v1/write",
	}}, routetest.Walk(t, newFront(api.Config{}).handler))
}

// A node that has not registered knows no time, so that any row may be too new.
func TestAWriteToAStartingNodeIsJudgedOnceItKnowsTheTime(t *testing.T) {
	const later = now + 3_600_000
	var f *front
	f = newFront(api.Config{AwaitStart: func(context.Context) { f.timeDoubt = nil }})
	unknown := errors.New("the node has not heard the time")

	f.timeDoubt = unknown
	requireReply(t, f.write(v1(t, one(now, "first"), one(later, "last"))), http.StatusBadRequest, "saved 1 rows")
	f.timeDoubt = unknown
	lines := fmt.Appendf(nil, `{"metric":{"__name__":"m"},"values":[1,2],"timestamps":[%d,%d]}`, now, later)
	requireReply(t, f.post("/api/v1/import", lines), http.StatusBadRequest, "saved 1 rows")
	require.Len(t, f.saved, 2)
}
