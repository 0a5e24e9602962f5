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
	"github.com/corvane-telemetry/stemma/internal/sys/hangup"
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
