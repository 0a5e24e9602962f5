package api_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

// guarded is a front with credentials. Its read and admin handlers record
// whom they served.
type guarded struct {
	*front
	authority creds.Authority
	served    []string
	log       bytes.Buffer
}

func newGuarded(t *testing.T) *guarded {
	g := &guarded{authority: creds.Authority(t.TempDir())}
	require.NoError(t, g.authority.Init(nil))
	log := slog.New(slog.NewTextHandler(&g.log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	auth, err := creds.Load(g.authority.NodeDir(), log)
	require.NoError(t, err)
	record := func(access creds.Access) http.Handler {
		return http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			g.served = append(g.served, fmt.Sprint(access, " ", tenant.From(r.Context())))
		})
	}
	g.front = newFront(api.Config{Auth: auth, Log: log, Reads: record(creds.Read), Admin: record(creds.Admin), Deletes: record(creds.Delete)})
	return g
}

// addToken creates a token for the tenant "a".
func (g *guarded) addToken(t *testing.T, access creds.Access) (string, creds.Grant) {
	token, grant, err := g.authority.AddToken(access, "a")
	require.NoError(t, err)
	time.Sleep(time.Minute) // on the test's clock: the node notices the new file
	return token, grant
}

// Every token is tried on every path, naming each tenant in turn.
func TestATokenReachesOnlyItsOwnTenantAndAccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuarded(t)
		admin, err := os.ReadFile(g.authority.AdminTokenFile())
		require.NoError(t, err)
		tokens := map[string]creds.Grant{"": {}, "guess": {}, strings.TrimSpace(string(admin)): {Access: creds.Admin}}
		for _, access := range []creds.Access{creds.Read, creds.Write, creds.Delete} {
			token, grant := g.addToken(t, access)
			tokens[token] = grant
		}

		remoteWrite := v1(t, one(now, "up", "tenant", "b", "__tenant_id__", "b"))
		otlp, err := otlpRequest().MarshalProto()
		require.NoError(t, err)
		calls := []struct {
			method, path string
			body         []byte
			needs        creds.Access
		}{
			{"POST", "/api/v1/write", remoteWrite, creds.Write},
			{"POST", "/api/v1/push", remoteWrite, creds.Write},
			{"POST", "/prometheus/api/v1/write", remoteWrite, creds.Write},
			{"POST", "/otlp/v1/metrics", otlp, creds.Write},
			{"POST", "/api/v1/otlp/v1/metrics", otlp, creds.Write},
			{"POST", "/api/v1/import?tenant=b", []byte(upLine), creds.Write},
			{"POST", "/prometheus/api/v1/import", []byte(upLine), creds.Write},
			{"GET", "/api/v1/query?tenant=b", nil, creds.Read},
			{"POST", "/api/v1/export", nil, creds.Read},
			{"GET", "/api/v1/label/job/values", nil, creds.Read},
			{"GET", "/prometheus/api/v1/series", nil, creds.Read},
			{"GET", "/api/v1/%2e%2e/%2e%2e/admin/v1/status", nil, creds.Read},
			{"POST", "/api/v1/admin/tsdb/delete_series?match[]=up", nil, creds.Delete},
			{"PUT", "/prometheus/api/v1/admin/tsdb/clean_tombstones", nil, creds.Delete},
			{"GET", "/", nil, creds.Admin},
			{"GET", "/admin/v1/status", nil, creds.Admin},
			{"POST", "/admin/v1/holes/accept", nil, creds.Admin},
			{"GET", "/api/v1/../../admin/v1/status", nil, "nobody"},
			{"GET", "/prometheus/admin/v1/status", nil, "nobody"},
		}
		for token, grant := range tokens {
			for _, credential := range []string{"Bearer " + token, "Basic " + base64.StdEncoding.EncodeToString([]byte("b:"+token))} {
				for _, named := range []string{"", "a", "b", "a|b", "default"} {
					for _, call := range calls {
						g.saved, g.served = nil, nil
						w := g.do(call.method, call.path, bytes.NewReader(call.body),
							"Authorization", credential, tenant.Header, named, "Content-Type", "application/x-protobuf")
						if len(g.saved) > 0 {
							g.served = append(g.served, "write "+grant.Tenant)
						}
						for _, row := range g.saved {
							require.Equal(t, grant.Tenant, row.Tenant)
						}

						about := fmt.Sprintf("%s token naming %q: %s", grant.Access, named, call.path)
						if grant.Access == call.needs && (named == "" || named == "a" || call.needs == creds.Admin) {
							require.Equal(t, []string{fmt.Sprint(grant.Access, " ", grant.Tenant)}, g.served, about)
						} else {
							require.Empty(t, g.served, about)
							require.GreaterOrEqual(t, w.Code, 300, about)
						}
						if token != "" {
							require.NotContains(t, w.Body.String()+g.log.String(), token)
						}
					}
				}
			}
		}
	})
}

func TestTokensComeAndGoWithoutARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuarded(t)
		get := func(path, token string) int {
			return g.do(http.MethodGet, path, nil, "Authorization", "Bearer "+token).Code
		}
		require.Equal(t, http.StatusOK, get("/-/healthy", ""))
		require.Equal(t, http.StatusOK, get("/-/ready", ""))
		require.Equal(t, http.StatusUnauthorized, get("/metrics", ""))
		require.Equal(t, http.StatusUnauthorized, get("/api/v1/status/limits", ""))

		old, grant := g.addToken(t, creds.Read)
		require.Equal(t, http.StatusOK, get("/api/v1/query", old))
		require.Equal(t, http.StatusOK, get("/metrics", old))
		require.Equal(t, http.StatusForbidden, get("/debug/pprof/heap", old))

		require.NoError(t, g.authority.Revoke(grant.ID))
		renewed, _ := g.addToken(t, creds.Read)
		require.Equal(t, http.StatusUnauthorized, get("/api/v1/query", old))
		require.Equal(t, http.StatusOK, get("/api/v1/query", renewed))
	})
}

func TestAGatewaysTokenServesTheTenantThatItNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuarded(t)
		tokens, err := g.authority.AddTokens([]creds.Grant{{Access: creds.ReadWrite, AllTenants: true}, {Access: creds.Read, AllTenants: true}})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		gateway, reader := tokens[0], tokens[1]
		send := func(token, named, method, path string) int {
			return g.do(method, path, strings.NewReader(upLine), "Authorization", "Bearer "+token, tenant.Header, named).Code
		}
		for _, name := range []string{"a", "b"} {
			g.saved, g.served = nil, nil
			require.Equal(t, http.StatusNoContent, send(gateway, name, "POST", "/api/v1/import"))
			require.Equal(t, name, g.saved[0].Tenant)
			require.Equal(t, http.StatusOK, send(gateway, name, "GET", "/api/v1/query"))
			require.Equal(t, []string{"read " + name}, g.served)
		}
		g.saved, g.served = nil, nil
		require.Equal(t, http.StatusBadRequest, send(gateway, "", "POST", "/api/v1/import"))
		require.Equal(t, http.StatusBadRequest, send(gateway, "a|b", "POST", "/api/v1/import"))
		require.Equal(t, http.StatusForbidden, send(gateway, "a", "GET", "/admin/v1/status"))
		require.Equal(t, http.StatusForbidden, send(reader, "a", "POST", "/api/v1/import"))
		require.Empty(t, g.saved)
		require.Empty(t, g.served)

		require.Equal(t, http.StatusOK, send(reader, "b|a", "GET", "/api/v1/query"))
		require.Equal(t, []string{"read a|b"}, g.served)
		require.Equal(t, http.StatusOK, send(reader, "", "GET", "/metrics/tenants"))
	})
}
