package transport_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/peer/transport"
)

// slowToClose ends Accept some time before its first Close has ended, as a socket may. A second Close returns at once.
type slowToClose struct {
	net.Listener
	closed atomic.Bool
}

func (l *slowToClose) Close() error {
	if err := l.Listener.Close(); err != nil {
		return err
	}
	time.Sleep(50 * time.Millisecond)
	l.closed.Store(true)
	return nil
}

func TestServeReturnsOnlyOnceItsPortIsFree(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	l := &slowToClose{Listener: inner}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, transport.Serve(ctx, l, transport.Config{}, handler(echo), quiet))
	require.True(t, l.closed.Load())
}
