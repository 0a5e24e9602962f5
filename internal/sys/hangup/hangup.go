// Package hangup tells a request's handler whether its client has closed the connection.
// The server ends the request's context then too, but from another goroutine, which may run only after the handler has.
package hangup

import (
	"context"
	"errors"
	"net"
	"syscall"
	"unsafe"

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

// Check fails if the context has a connection, and the kernel knows that its client has closed it. See also WithOneCall.
func Check(ctx context.Context) error {
	if err := checkPauses(ctx); err != nil {
		return err
	}
	socket, ok := Socket(ctx).(syscall.Conn)
	if !ok {
		return nil
	}
	poll := unix.PollFd{Events: unix.POLLRDHUP}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			// It does not wait, and so need not wake the scheduler's monitor. A failure tells nothing.
			poll.Fd = int32(fd)
			_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&unix.Timespec{})), 0, 0, 0)
		})
	}
	if err != nil || poll.Revents != 0 {
		return errGone
	}
	return nil
}
