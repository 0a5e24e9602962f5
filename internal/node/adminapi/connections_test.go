package adminapi

import (
	"context"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/outbound/outboundtest"
)

// A load balancer with a public certificate may offer HTTP/2, and an import tries again for minutes.
func TestACallThatIsGivenUpTakesItsDeadConnectionWithIt(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	firewall := outboundtest.Before(t, server)
	server.EnableHTTP2 = true
	server.StartTLS()
	trusted := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(trusted, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("SSL_CERT_FILE", trusted)
	client := NewClient(server.URL, "", nil)
	require.NoError(t, client.Request(t.Context(), http.MethodGet, "/"))

	firewall.Forget()
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, client.Request(brief, http.MethodGet, "/"))
	require.NoError(t, client.Request(t.Context(), http.MethodGet, "/"))
}
