package api

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/prom"
)

func TestAHangUpShowsBeforeAnythingHasReadIt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	ctx := prom.ConnContext(t.Context(), server)

	_, err = client.Write([]byte("a request that is still unread"))
	require.NoError(t, err)
	require.NoError(t, senderContext(ctx).Err())
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return senderContext(ctx).Err() != nil }, time.Minute, time.Millisecond)
}
