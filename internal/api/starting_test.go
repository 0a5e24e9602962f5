package api_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
)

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
