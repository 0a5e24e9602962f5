package rulesapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/ruler"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestASlowFilterOfRulesEndsWhenItIsNotPaidFor(t *testing.T) {
	query := url.Values{"match[]": {`{text=~".*(?:[ab]{1,30}){1,30}[xy]"}`}}.Encode()
	f, err := parseFilter(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?"+query, nil))
	require.NoError(t, err)
	payments := 0
	f.shows(ruler.RuleState{Labels: map[string]string{"text": strings.Repeat("a", 50_000)}}, func(steps int) error {
		if steps > 0 {
			payments++
		}
		if payments == 2 {
			return context.Canceled
		}
		return nil
	})
	require.Equal(t, 2, payments)
}

func TestTooManyRepetitionsAreRefusedBeforeTheyReachTheRuler(t *testing.T) {
	ctx, selector := tenant.With(t.Context(), "t"), `up{a=~"`+strings.Repeat(".{1000}", 100)+`"}`
	for _, r := range []*http.Request{
		httptest.NewRequestWithContext(ctx, http.MethodGet, "/api/v1/rules?"+url.Values{"match[]": {selector}}.Encode(), nil),
		httptest.NewRequestWithContext(ctx, http.MethodPost, Prefix+"/n", strings.NewReader("name: g\nrules:\n- record: r\n  expr: "+selector)),
	} {
		w := httptest.NewRecorder()
		New(nil, nil, pace.NewShares(sched.Real, 2)).ServeHTTP(w, r)
		require.Equal(t, http.StatusBadRequest, w.Code, r.Method)
		require.Contains(t, w.Body.String(), "regular expressions exceed", r.Method)
	}
}
