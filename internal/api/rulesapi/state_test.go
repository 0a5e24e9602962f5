package rulesapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/ruler"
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
