package admin

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/sys/hangup"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAOneCallCommandIsDroppedIfItsClientHasGone(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()

	ctx, mux, made := hangup.WithSocket(t.Context(), server), http.NewServeMux(), 0
	routeCommand(mux, "change", func(context.Context, *form) (adminapi.Basis, error) { return 1, nil },
		func(context.Context, *form) (any, error) { made++; return made, nil })
	post := func() {
		mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, adminapi.Prefix+"change", nil))
	}
	post()
	require.Equal(t, 1, made)
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return hangup.Check(ctx) != nil }, time.Minute, time.Millisecond)
	post()
	require.Equal(t, 1, made)
}

// The steps have the fields that 0.3.0's commands send. The node has no components, so a step that it took would fail otherwise.
func TestTheCommandsOfD3e39d4AreRefused(t *testing.T) {
	mux := http.NewServeMux()
	a := &Admin{cfg: Config{Budget: pace.New(pace.Config{Runtime: sched.Real})}, Backups: new(backup.Server), Salvager: new(salvage.Receiver)}
	a.routeBackup(mux)
	a.routeSalvage(mux)
	server := httptest.NewServer(mux)
	defer server.Close()
	inventory := map[string]any{"Cluster": 0, "Day": 20_000, "Restoring": true}
	for path, step := range map[string]any{
		adminapi.OutlinePath: struct{}{}, adminapi.ComparePath: inventory, adminapi.AnnouncePath: inventory, adminapi.GivePath: map[string]any{"Restoring": true},
	} {
		_, err := adminapi.TakeStep[salvage.Empty](t.Context(), adminapi.NewClient(server.URL, "", nil), path, step)
		require.ErrorContains(t, err, "install the cluster's release of stemma on this machine", path)
	}
}
