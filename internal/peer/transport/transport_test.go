package transport_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/peer/creds"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/peer/transport"
)

var quiet = slog.New(slog.DiscardHandler)

type handler func(ctx context.Context, method string, req rpc.Message) rpc.Message

func (h handler) Serve(ctx context.Context, method string, req rpc.Message) rpc.Message {
	return h(ctx, method, req)
}

func echo(_ context.Context, method string, req rpc.Message) rpc.Message {
	body := rpc.NewBuffer(len(req.Body))
	copy(body, req.Body)
	return rpc.Message{Head: append([]byte(method), req.Head...), Body: body, Recycle: true}
}

// counter counts the connections that a listener accepts.
type counter struct {
	net.Listener
	accepted atomic.Int64
}

func (c *counter) Accept() (net.Conn, error) {
	conn, err := c.Listener.Accept()
	if err == nil {
		c.accepted.Add(1)
	}
	return conn, err
}

func serveAt(t testing.TB, addr string, cfg transport.Config, h handler) (l *counter, stop func()) {
	listener, err := net.Listen("tcp", addr)
	require.NoError(t, err)
	l = &counter{Listener: listener}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- transport.Serve(ctx, l, cfg, h, quiet) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-done)
	})
	t.Cleanup(stop)
	return l, stop
}

func serve(t testing.TB, cfg transport.Config, h handler) string {
	l, _ := serveAt(t, "127.0.0.1:0", cfg, h)
	return l.Addr().String()
}

func client(t testing.TB, cfg transport.Config) *transport.Client {
	c := transport.NewClient(cfg)
	t.Cleanup(c.Close)
	return c
}

func newTLS(t testing.TB) *tls.Config {
	a := creds.Authority(t.TempDir())
	require.NoError(t, a.Init(nil))
	c, err := creds.Load(a.NodeDir(), quiet)
	require.NoError(t, err)
	return c.PeerTLS()
}

func TestMessagesArriveWhole(t *testing.T) {
	for _, cfg := range []transport.Config{{Cluster: "c"}, {Cluster: "c", TLS: newTLS(t)}} {
		l, _ := serveAt(t, "127.0.0.1:0", cfg, echo)
		c := client(t, cfg)
		sizes := []int{0, 1, 4096, 70_000, 3 << 20}
		for _, headBytes := range sizes {
			for _, bodyBytes := range sizes {
				req := rpc.Message{Head: bytes.Repeat([]byte{'h'}, headBytes), Body: bytes.Repeat([]byte{'b'}, bodyBytes)}
				reply, err := c.Call(t.Context(), l.Addr().String(), "a.b", req)
				require.NoError(t, err)
				require.Equal(t, "a.b"+string(req.Head), string(reply.Head))
				require.Equal(t, string(req.Body), string(reply.Body))
				rpc.FreeBuffer(reply.Body)
			}
		}
		require.EqualValues(t, 1, l.accepted.Load(), "calls in turn share a connection")
	}
}

func TestStrangersAreRefused(t *testing.T) {
	ours := newTLS(t)
	addr := serve(t, transport.Config{Cluster: "c", TLS: ours}, func(context.Context, string, rpc.Message) rpc.Message {
		t.Error("the call was served")
		return rpc.Message{}
	})
	trusting := newTLS(t)
	trusting.VerifyConnection = nil
	anonymous := ours.Clone()
	anonymous.GetClientCertificate = nil
	for name, cfg := range map[string]transport.Config{
		"no TLS":                       {Cluster: "c"},
		"no certificate":               {Cluster: "c", TLS: anonymous},
		"distrusts the server":         {Cluster: "c", TLS: newTLS(t)},
		"another authority's identity": {Cluster: "c", TLS: trusting},
	} {
		_, err := client(t, cfg).Call(t.Context(), addr, "m", rpc.Message{})
		require.Error(t, err, name)
	}
	_, err := client(t, transport.Config{Cluster: "other", TLS: ours}).Call(t.Context(), addr, "m", rpc.Message{})
	require.ErrorContains(t, err, `in cluster "c", not "other"`)
}

func TestHandlerLearnsThatItsCallerGaveUp(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	addr := serve(t, transport.Config{}, func(served context.Context, _ string, _ rpc.Message) rpc.Message {
		cancel()
		<-served.Done()
		close(ended)
		return rpc.Message{}
	})
	_, err := client(t, transport.Config{}).Call(ctx, addr, "m", rpc.Message{})
	require.ErrorIs(t, err, context.Canceled)
	<-ended
}

func TestSlowCallsShareAConnection(t *testing.T) {
	l, _ := serveAt(t, "127.0.0.1:0", transport.Config{}, func(ctx context.Context, method string, req rpc.Message) rpc.Message {
		time.Sleep(40 * time.Millisecond)
		assert.NoError(t, ctx.Err())
		return echo(ctx, method, req)
	})
	c := client(t, transport.Config{})
	for _, method := range []string{"a", "b", "c"} {
		reply, err := c.Call(t.Context(), l.Addr().String(), method, rpc.Message{})
		require.NoError(t, err)
		require.Equal(t, method, string(reply.Head))
	}
	require.EqualValues(t, 1, l.accepted.Load())
}

func TestStuckPeerGetsOneConnection(t *testing.T) {
	const calls = 50
	arrived, release := make(chan struct{}, calls+1), make(chan struct{})
	l, _ := serveAt(t, "127.0.0.1:0", transport.Config{}, func(context.Context, string, rpc.Message) rpc.Message {
		arrived <- struct{}{}
		<-release
		return rpc.Message{}
	})
	c := client(t, transport.Config{})
	var callers sync.WaitGroup
	for range calls {
		callers.Go(func() {
			_, err := c.Call(t.Context(), l.Addr().String(), "m", rpc.Message{})
			assert.NoError(t, err)
		})
	}
	for range calls {
		<-arrived
	}
	impatient, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := c.Call(impatient, l.Addr().String(), "m", rpc.Message{})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	close(release)
	callers.Wait()
	require.EqualValues(t, 1, l.accepted.Load())
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	cfg := transport.Config{TLS: newTLS(t)}
	addr, c := serve(t, cfg, echo), client(t, cfg)
	var callers sync.WaitGroup
	for i := range 300 {
		callers.Go(func() {
			req := rpc.Message{Body: bytes.Repeat([]byte{byte(i)}, i*1000), Lane: rpc.Lane(i % 3)}
			reply, err := c.Call(t.Context(), addr, fmt.Sprint(i), req)
			assert.NoError(t, err)
			assert.Equal(t, fmt.Sprint(i), string(reply.Head))
			assert.True(t, bytes.Equal(req.Body, reply.Body))
		})
	}
	callers.Wait()
}

func TestACallToAFrozenPeerEndsWithItsContext(t *testing.T) {
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer frozen.Close()
	for _, cfg := range []transport.Config{{}, {TLS: newTLS(t)}} {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		_, err = client(t, cfg).Call(ctx, frozen.Addr().String(), "m", rpc.Message{Body: make([]byte, 64<<20)})
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
}

func TestCallReachesARestartedPeer(t *testing.T) {
	l, stop := serveAt(t, "127.0.0.1:0", transport.Config{}, echo)
	c, addr := client(t, transport.Config{}), l.Addr().String()
	_, err := c.Call(t.Context(), addr, "m", rpc.Message{})
	require.NoError(t, err)
	stop()
	serveAt(t, addr, transport.Config{}, echo)
	_, err = c.Call(t.Context(), addr, "m", rpc.Message{})
	require.NoError(t, err)
}

func TestOnlyIdleConnectionsAreClosed(t *testing.T) {
	const idle = 10 * time.Millisecond
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	c := client(t, transport.Config{})
	c.SetIdleTimeout(idle)
	for range 2 { // sweeps end with the last connection, and must begin again
		replied := make(chan error)
		go func() {
			_, err := c.Call(t.Context(), l.Addr().String(), "m", rpc.Message{})
			replied <- err
		}()
		peer, err := l.Accept()
		require.NoError(t, err)
		time.Sleep(5 * idle)
		// The peer echoes the request, which reads as a refusal, until the client hangs up.
		_, err = io.Copy(peer, peer)
		require.NoError(t, err)
		require.ErrorContains(t, <-replied, "refused", "a call keeps its connection, however long it takes")
		require.NoError(t, peer.Close())
	}
}

func TestOversizeMessageIsRefused(t *testing.T) {
	_, err := client(t, transport.Config{}).Call(t.Context(), serve(t, transport.Config{}, echo), "m", rpc.Message{Body: make([]byte, rpc.MaxMessageBytes+1)})
	require.ErrorContains(t, err, "over the limit")
}

// BenchmarkCall makes calls in turn over loopback, and reports the CPU time of both ends.
func BenchmarkCall(b *testing.B) {
	cpu := func() float64 {
		var usage unix.Rusage
		require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
	}
	for _, cfg := range []transport.Config{{}, {TLS: newTLS(b)}} {
		for _, size := range [][2]int{{0, 0}, {32 << 10, 0}, {0, 4 << 20}} {
			b.Run(fmt.Sprintf("tls=%t/send=%d/receive=%d", cfg.TLS != nil, size[0], size[1]), func(b *testing.B) {
				req, answer := rpc.Message{Head: make([]byte, 64), Body: make([]byte, size[0])}, rpc.Message{Head: make([]byte, 64), Body: make([]byte, size[1])}
				addr := serve(b, cfg, func(context.Context, string, rpc.Message) rpc.Message { return answer })
				c, began := client(b, cfg), cpu()
				b.SetBytes(int64(size[0] + size[1]))
				for b.Loop() {
					reply, err := c.Call(b.Context(), addr, "m", req)
					if err != nil {
						b.Fatal(err)
					}
					rpc.FreeBuffer(reply.Body)
				}
				b.ReportMetric((cpu()-began)/float64(b.N), "cpu-µs/op")
			})
		}
	}
}

// A caller of another version cannot read the reply, but its first bytes show that the versions differ.
func TestAnotherVersionIsAnsweredBeforeItIsHungUpOn(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = transport.Serve(t.Context(), l, transport.Config{}, handler(echo), quiet) }()
	conn, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write(append([]byte("STP\x01"), make([]byte, 64)...))
	require.NoError(t, err)
	reply, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Regexp(t, "(?s)^STP\x02.*does not speak this version", string(reply))
}
