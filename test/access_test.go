package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

func (f *fixture) adminToken() string {
	token, err := os.ReadFile(f.Authority().AdminTokenFile())
	f.must(err)
	return strings.TrimSpace(string(token))
}

func (f *fixture) caFile() string { return filepath.Join(f.Authority().NodeDir(), creds.CAFile) }

func TestControlsMetricsTakeATokenInEitherForm(t *testing.T) {
	port, release, err := harness.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(release)
	addr := fmt.Sprint("127.0.0.1:", port)
	f := start(t, harness.Config{TLS: true, Edit: func(c *launch.Cluster) {
		c.Control[0].Command = append(c.Control[0].Command, "--metrics-listen="+addr)
	}}, oneTenant)
	config, err := creds.ClientTLS(f.caFile())
	f.must(err)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	scrape := func(path string, authorize func(*http.Request)) (status int) {
		f.must(harness.Await(f.ctx, "control's metrics", 10*time.Millisecond, func(ctx context.Context) error {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+addr+path, nil)
			f.must(err)
			authorize(request)
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			status = response.StatusCode
			return response.Body.Close()
		}))
		return status
	}
	for token, want := range map[string]int{f.adminToken(): http.StatusOK, "guess": http.StatusUnauthorized} {
		require.Equal(t, want, scrape("/metrics", func(r *http.Request) { r.SetBasicAuth("prometheus", token) }))
		require.Equal(t, want, scrape("/metrics", func(r *http.Request) { r.Header.Set("Authorization", "Bearer "+token) }))
	}
	tenants := f.d.Client.Tokens[f.d.Workload.Tenant(0)].Read
	for token, want := range map[string]int{f.adminToken(): http.StatusOK, tenants: http.StatusForbidden, "guess": http.StatusUnauthorized} {
		require.Equal(t, want, scrape("/debug/pprof/heap", func(r *http.Request) { r.SetBasicAuth("operator", token) }))
	}
}

func TestCredentialsAreReadAsWindowsSavesThem(t *testing.T) {
	f := start(t, harness.Config{TLS: true}, oneTenant)
	ca, err := os.ReadFile(f.caFile())
	f.must(err)
	save := func(text string) string {
		path := filepath.Join(t.TempDir(), "file")
		f.must(os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	for _, encode := range []func(string) (string, error){
		unicode.UTF8BOM.NewEncoder().String,
		unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String,
	} {
		token, tokenErr := encode(f.adminToken() + "\r\n")
		authority, authorityErr := encode(strings.ReplaceAll(string(ca), "\n", "\r\n"))
		f.must(errors.Join(tokenErr, authorityErr))
		succeed(t, f.operator("holes", "--token-file", save(token), "--ca", save(authority)))
	}
	refuse(t, f.operator("holes", "--token-file", save("# admin\n"+f.adminToken())), "one token and nothing else")
}

func TestAHoleAndItsReasonStayWithTheTenantThatLostRows(t *testing.T) {
	f := start(t, harness.Config{NodeFlags: []string{forgetLog}}, oneTenant)
	const unlucky, twin = "svc-5121", "svc-20830" // they have the same keys
	expect := func(name, call, body string, want int) string {
		status, text := f.as(name, f.Nodes[0], "/api/v1/"+call, body)
		require.Equal(t, want, status, text)
		return text
	}
	expect(unlucky, "import", line(`"__name__":"up"`, 1), http.StatusNoContent)
	f.loseEverything()
	// After this start, only the index says whose rows the parts had.
	f.must(harness.Each(f.Nodes, func(n *harness.Node) error { return errors.Join(n.Stop(f.ctx), n.Run(f.ctx)) }))
	f.awaitStatus("holes", func(s adminapi.Status) bool { return s.Holes > 0 })
	expect(twin, "import", line(`"__name__":"up"`, 777), http.StatusNoContent)

	expect(unlucky, "query?query=up", "", http.StatusServiceUnavailable)
	require.Contains(t, expect(twin, "query?query=up", "", http.StatusOK), `"777"`)
	require.Equal(t, []string{unlucky}, f.datedHoles()[0].Tenants)
	succeed(t, f.operator("holes", "accept", "--all", "--reason=disk fire"))
	require.Contains(t, expect(unlucky, "query?query=up", "", http.StatusOK), "an operator accepted")
	require.NotContains(t, expect(twin, "query?query=up", "", http.StatusOK), "an operator accepted")
}
