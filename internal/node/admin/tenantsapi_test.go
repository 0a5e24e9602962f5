package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
)

func TestAnyNumberOfTenantsCanBeShown(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle(adminapi.Prefix+"tenants", serveJSON(func(_ context.Context, f *form) (any, error) {
		list := adminapi.Tenants{Uncounted: []string{"n1 is down"}}
		for _, name := range f.tenants() {
			list.Tenants = append(list.Tenants, adminapi.Tenant{Name: name})
		}
		return list, f.err
	}))
	mux.Handle(adminapi.Prefix+"tenants/limits", serveJSON(func(_ context.Context, f *form) (any, error) {
		list := adminapi.Limits{Tenants: map[string]map[quota.Limit]quota.Value{}}
		for _, name := range f.tenants() {
			list.Tenants[name] = nil
		}
		return list, f.err
	}))
	server := httptest.NewUnstartedServer(mux)
	server.Config.MaxHeaderBytes = 256 << 10 // as a node's limit on URLs
	server.Start()
	defer server.Close()
	client, names := adminapi.NewClient(server.URL, "", nil), make([]string, 12_001)
	for i := range names {
		names[i] = fmt.Sprintf("%05d%s", i%12_000, strings.Repeat("!", tenant.MaxNameBytes-5))
	}
	shown, err := client.Tenants(t.Context(), names...)
	require.NoError(t, err)
	require.Len(t, shown.Tenants, 12_000)
	require.Len(t, shown.Uncounted, 1)
	limits, err := client.Limits(t.Context(), names...)
	require.NoError(t, err)
	require.Len(t, limits.Tenants, 12_000)
}
