package test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestControlProcessesUseNoProxy(t *testing.T) {
	const processes = 3
	ctx, fail := context.WithCancelCause(parallel(t))
	defer fail(nil)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fail(fmt.Errorf("the proxy was asked for %s", r.URL))
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer proxy.Close()
	port, release, err := harness.ReservePorts(3 * processes)
	require.NoError(t, err)
	t.Cleanup(release)
	addr := func(process, use int) string { return fmt.Sprint("127.0.0.1:", port+3*process+use) }

	for i := range processes {
		// Go never uses a proxy for 127.0.0.1. It does for 0.0.0.0, which leads to the same socket.
		cmd := stemma(t.Context(), "control", "--cluster", "c", "--dir", t.TempDir(), "--control", addr(0, 0)+","+addr(1, 0)+","+addr(2, 0),
			"--listen", addr(i, 0), "--metrics-listen", addr(i, 1),
			"--etcd-listen", addr(i, 2), "--etcd-advertise", strings.Replace(addr(i, 2), "127.0.0.1", "0.0.0.0", 1))
		cmd.Env = append(cmd.Environ(), "HTTP_PROXY="+proxy.URL, "HTTPS_PROXY="+proxy.URL, "NO_PROXY=", "no_proxy=")
		require.NoError(t, cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	}
	for i := range processes {
		err := harness.Await(ctx, "control", 100*time.Millisecond, func(ctx context.Context) error {
			return adminapi.NewClient("http://"+addr(i, 1), "", nil).Request(ctx, http.MethodGet, "/-/ready")
		})
		require.NoError(t, context.Cause(ctx))
		require.NoError(t, err)
	}
}
