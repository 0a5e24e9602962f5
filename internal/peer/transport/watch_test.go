package transport_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/peer/transport"
)

// forgetful is a listener whose connections discard what they receive once it has forgotten them.
type forgetful struct {
	net.Listener
	era atomic.Int64
	// lag is how long the next connection takes to begin reading.
	lag atomic.Int64
}

type forgettable struct {
	net.Conn
	from *forgetful
	era  int64
	wake time.Time
}

func (l *forgetful) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return forgettable{conn, l, l.era.Load(), time.Now().Add(time.Duration(l.lag.Swap(0)))}, err
}

func (c forgettable) Read(p []byte) (int, error) {
	time.Sleep(time.Until(c.wake))
	for {
		if n, err := c.Conn.Read(p); err != nil || c.era == c.from.era.Load() {
			return n, err
		}
	}
}

func TestAConnectionThatDiscardsRequestsIsReplaced(t *testing.T) {
	t.Parallel()
	var cases sync.WaitGroup
	for _, cfg := range []transport.Config{{Cluster: "c"}, {Cluster: "c", TLS: newTLS(t)}} {
		for _, lane := range []rpc.Lane{rpc.Small, rpc.Rows, rpc.Bulk} {
			cases.Go(func() {
				t.Run(fmt.Sprintf("lane %d, TLS %t", lane, cfg.TLS != nil), func(t *testing.T) { testReplacement(t, cfg, lane) })
			})
		}
	}
	cases.Wait()
}

func testReplacement(t *testing.T, cfg transport.Config, lane rpc.Lane) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	proxy := &forgetful{Listener: listener}
	proxy.lag.Store(int64(100 * time.Millisecond)) // as on a busy machine
	go func() { _ = transport.Serve(t.Context(), proxy, cfg, handler(echo), quiet) }()
	c := client(t, cfg)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range 3 {
		_, err = c.Call(ctx, listener.Addr().String(), "a.b", rpc.Message{Lane: lane})
		require.NoError(t, err)
		proxy.era.Add(1)
	}
}

func TestAnEarlierAnswerDoesNotHideADiscardedRequest(t *testing.T) {
	t.Parallel()
	cfg := transport.Config{Cluster: "c"}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	proxy := &forgetful{Listener: listener}
	forgotten := make(chan struct{})
	forget := sync.OnceFunc(func() {
		proxy.era.Add(1)
		close(forgotten)
		time.Sleep(50 * time.Millisecond) // for the second request to be sent
	})
	answer := handler(func(context.Context, string, rpc.Message) rpc.Message {
		forget()
		return rpc.Message{}
	})
	go func() { _ = transport.Serve(t.Context(), proxy, cfg, answer, quiet) }()
	c := client(t, cfg)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go func() { _, _ = c.Call(ctx, listener.Addr().String(), "a.b", rpc.Message{}) }()
	<-forgotten
	_, err = c.Call(ctx, listener.Addr().String(), "a.b", rpc.Message{})
	require.NoError(t, err)
}

func TestALongCallKeepsItsConnection(t *testing.T) {
	t.Parallel()
	var calls atomic.Int64
	cfg := transport.Config{Cluster: "c"}
	addr := serve(t, cfg, func(context.Context, string, rpc.Message) rpc.Message {
		calls.Add(1)
		time.Sleep(6 * transport.KnockAfter)
		return rpc.Message{}
	})
	c := client(t, cfg)
	_, err := c.Call(t.Context(), addr, "a.b", rpc.Message{})
	require.NoError(t, err)
	require.EqualValues(t, 1, calls.Load())
}
