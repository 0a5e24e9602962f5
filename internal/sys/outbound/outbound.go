// Package outbound keeps an HTTP client from waiting on connections that a firewall or a NAT has forgotten.
package outbound

import (
	"errors"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// DeadAfter is how long a server's machine may acknowledge nothing before a connection to it ends, idle or not.
const DeadAfter = 10 * time.Second

// Watched has the kernel end a transport's dead connections after DeadAfter, and returns the transport.
// It then speaks only HTTP/1.1, where a request that times out takes its connection with it. With HTTP/2,
// all later requests would share one whose far end acknowledges and never answers.
func Watched(t *http.Transport) *http.Transport {
	dialer := net.Dialer{
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: DeadAfter / 2, Interval: DeadAfter / 10},
		Control: func(_, _ string, socket syscall.RawConn) (err error) {
			closed := socket.Control(func(fd uintptr) {
				err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(DeadAfter.Milliseconds()))
			})
			return errors.Join(closed, err)
		},
	}
	t.DialContext, t.Protocols = dialer.DialContext, new(http.Protocols)
	t.Protocols.SetHTTP1(true)
	return t
}
