package api

import (
	"context"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/api/prom"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// checkSender fails if the request's client has hung up. The server notices that by itself only after the body's end.
func (q *request) checkSender() error {
	if senderContext(q.Context()).Err() != nil {
		return unavailable("the sender has closed its connection")
	}
	return nil
}

// pause waits for a short time, and then fails if the request's client has hung up.
func (q *request) pause(d time.Duration) error {
	sched.Sleep(q.Context(), sched.Real, d)
	return q.checkSender()
}

// senderContext returns a request's context, or one that has ended if its client has hung up.
func senderContext(ctx context.Context) context.Context {
	if !hungUp(ctx) {
		return ctx
	}
	ended, end := context.WithCancel(ctx)
	end()
	return ended
}

// hungUp reports whether a request's client has closed its connection. The server ends the request's
// context then too, but from another goroutine, which in an overload runs only after the handler has.
func hungUp(ctx context.Context) (closed bool) {
	socket, ok := prom.Socket(ctx).(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	err = raw.Control(func(fd uintptr) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0) // a failure tells nothing
		closed = ready > 0
	})
	return closed || err != nil
}
