// Package outboundtest makes a test server's connections go dead.
package outboundtest

import (
	"net"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Firewall stands in front of a test's own server.
type Firewall struct {
	net.Listener
	t *testing.T

	mu    sync.Mutex
	conns []*net.TCPConn
}

// Before puts a Firewall before a server that has not started, and closes the server when the test ends.
func Before(t *testing.T, server *httptest.Server) *Firewall {
	f := &Firewall{Listener: server.Listener, t: t}
	server.Listener = f
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	return f
}

// Accept implements net.Listener.
func (f *Firewall) Accept() (net.Conn, error) {
	conn, err := f.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.conns, err = append(f.conns, tcp), tcp.SetKeepAlive(false) // its probes would be signs of life
	}
	return conn, err
}

// Forget drops every later packet of the connections so far, without a reply. New connections work.
func (f *Firewall) Forget() {
	f.mu.Lock()
	defer f.mu.Unlock()
	const unmetTTL = 255 // packets leave with 64, and the socket drops those with less than this
	for _, conn := range f.conns {
		socket, err := conn.SyscallConn()
		require.NoError(f.t, err)
		_ = socket.Control(func(fd uintptr) { // it fails only if the connection has been closed
			// It drops only what arrives, so the server must have nothing left to send again.
			require.Eventually(f.t, func() bool {
				unacknowledged, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
				return err != nil || unacknowledged == 0
			}, time.Minute, time.Millisecond)
			require.NoError(f.t, unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, unmetTTL))
		})
	}
	f.conns = nil
}
