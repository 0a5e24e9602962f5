package adminapi

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

func TestARepeatedPurgeTakesAsManyCallsAsItNeeds(t *testing.T) {
	var ids []tenant.DeletionID
	var floors []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, 1<<20)
		assert.NoError(t, r.ParseForm())
		assert.Empty(t, r.URL.RawQuery, "a proxy would log the selectors")
		var scopes tenant.Scopes
		if !strings.HasSuffix(r.URL.Path, PrepareSuffix) && assert.NoError(t, json.Unmarshal([]byte(r.Form.Get("series")), &scopes)) {
			floors = append(floors, r.Form.Get("floor"))
		}
		for _, scope := range scopes {
			ids = append(ids, scope.ID)
		}
		WriteJSON(w, struct{}{}, nil)
	}))
	defer server.Close()
	as := place.Reopening{Floor: 7}
	for i, size := range []int{tenant.MaxSelectorBytes, 10, 10, tenant.MaxSelectorBytes, tenant.MaxSelectorBytes} {
		as.Series = append(as.Series, &tenant.Scope{ID: tenant.DeletionID(i + 1), Selectors: []string{strings.Repeat("<", size)}})
	}
	_, err := (&Client{base: server.URL, http: server.Client()}).RepeatPurge(t.Context(), "acme", as, false)
	require.NoError(t, err)
	require.Equal(t, []tenant.DeletionID{1, 2, 3, 4, 5}, ids)
	require.Equal(t, []string{"7", "0", "0", "0"}, floors)
}
