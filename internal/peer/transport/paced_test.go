package transport_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/peer/transport"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// lastSocket is a listener that passes on the descriptor of each socket.
type lastSocket struct {
	net.Listener
	accepted chan int
}

func (l lastSocket) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	return conn, raw.Control(func(fd uintptr) { l.accepted <- int(fd) })
}

func TestOnlyAConnectionThatCarriesFilesIsPaced(t *testing.T) {
	dir, err := disk.OpenDir(t.TempDir())
	require.NoError(t, err)
	file, err := dir.Create("file")
	require.NoError(t, err)
	defer file.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	l := lastSocket{listener, make(chan int, 8)}
	serving := handler(func(_ context.Context, method string, _ rpc.Message) (reply rpc.Message) {
		if method == "read" {
			reply.Stream = fileStream{disk.SenderOf(file), 0, make(chan struct{}, 1)}
		}
		return reply
	})
	go func() { _ = transport.Serve(t.Context(), l, transport.Config{}, serving, quiet) }()
	c := client(t, transport.Config{})
	call := func(method string) {
		_, err := c.Call(t.Context(), l.Addr().String(), method, rpc.Message{})
		require.NoError(t, err)
	}
	call("ping")
	fd := <-l.accepted
	if err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
		t.Skip("this kernel does not allow BBR:", err)
	}
	require.NoError(t, unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
	for _, step := range [][2]string{{"ping", "reno"}, {"read", "bbr"}} {
		call(step[0])
		got, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		require.NoError(t, err)
		require.Equal(t, step[1], got)
	}
}
