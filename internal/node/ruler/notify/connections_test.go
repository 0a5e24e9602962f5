package notify_test

import (
	"context"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/ruler/notify"
	"github.com/corvane-telemetry/stemma/internal/sys/outbound/outboundtest"
)

// An alert is tried three times. With HTTP/2 each try would take the one dead connection, and with HTTP/1.1 another of the idle ones.
func TestAnAlertArrivesAfterEveryConnectionHasDied(t *testing.T) {
	const tenants = 8
	for _, offered := range []string{"HTTP/2", "HTTP/1.1"} {
		t.Run(offered, func(t *testing.T) {
			var together sync.WaitGroup
			together.Add(tenants)
			arrived := make(chan struct{})
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				if r.Header.Get("X-Scope-OrgID") == "later" {
					close(arrived)
					return
				}
				together.Done()
				together.Wait()
			}))
			firewall := outboundtest.Before(t, server)
			server.EnableHTTP2 = offered == "HTTP/2"
			server.StartTLS()
			trusted := filepath.Join(t.TempDir(), "ca.pem") // every test server has the same certificate
			require.NoError(t, os.WriteFile(trusted, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
			t.Setenv("SSL_CERT_FILE", trusted)

			n := notify.New(notify.Config{
				Alertmanagers: []*url.URL{{Scheme: "https", Host: server.Listener.Addr().String()}}, MemoryBytes: 1 << 20, Log: slog.New(slog.DiscardHandler),
			})
			for i := range tenants {
				n.Notify(fmt.Sprint(i), "up", firing(0, 1))
			}
			together.Wait()
			sent, cancel := context.WithCancel(t.Context())
			cancel()
			n.Run(sent) // which waits for the replies
			firewall.Forget()
			n.Notify("later", "up", firing(0, 1))
			select {
			case <-arrived:
			case <-time.After(time.Minute):
				t.Fatal("the alert was dropped")
			}
		})
	}
}
