// Package hangup tells a request's handler whether its client has closed the connection.
// The server ends the request's context then too, but from another goroutine, which may run only after the handler has.
package hangup

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

var errGone = errors.New("the client has closed its connection")

type socketKey struct{}

// WithSocket returns the context for the requests on a connection.
func WithSocket(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, conn)
}

// Socket returns that connection, or nil.
func Socket(ctx context.Context) net.Conn {
	conn, _ := ctx.Value(socketKey{}).(net.Conn)
	return conn
}

// Check fails if the context has a connection, and the kernel knows that its client has closed it.
func Check(ctx context.Context) error {
	socket, ok := Socket(ctx).(syscall.Conn)
	if !ok {
		return nil
	}
	ready := 0
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0) // a failure tells nothing
		})
	}
	if err != nil || ready > 0 {
		return errGone
	}
	return nil
}
